package daemon

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const (
	// smallHeaderBytes is the part of a request's header that memoryPerConnection covers.
	smallHeaderBytes = 16 << 10
	// headerMemoryDivisor gives the share of the memory limit for the remaining parts of all headers.
	headerMemoryDivisor = 16
	// A header of many short fields takes ten times its length, and TLS hides the fields from this layer. So while live memory
	// is above maxLivePercent of the runtime's limit, only minLongHeaderCount headers may exceed minHeaderBytes.
	minLongHeaderCount = 256
	minHeaderBytes     = 2 << 10
	maxLivePercent     = 85
)

// errHeaderBudget is a read error, for which net/http sends no 400: a client may retry.
var errHeaderBudget = &net.OpError{Op: "read", Net: "tcp", Err: errors.New("too many large request headers are in memory")}

func isMemoryExhausted() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > samples[2].Value.Uint64()/100*maxLivePercent
}

// headerBudget is a semaphore of bytes.
type headerBudget struct {
	*semaphore.Weighted
	// longHeaderCount counts the headers in memory that exceed minHeaderBytes.
	longHeaderCount atomic.Int64
}

// headerBudgetListener bounds the memory of large request headers, which net/http reads before any handler runs.
type headerBudgetListener struct {
	net.Listener
	budget *headerBudget
}

// newHeaderBudgetListener derives the budget from the limit of the process. TuneGarbageCollector must have run.
func newHeaderBudgetListener(inner net.Listener) headerBudgetListener {
	return headerBudgetListener{inner, &headerBudget{Weighted: semaphore.NewWeighted(debug.SetMemoryLimit(-1) / headerMemoryDivisor)}}
}

func (l headerBudgetListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConnection{Conn: accepted, budget: l.budget}, nil
}

// meteredConnection charges what it reads between two requests to budget, until the second one has ended.
type meteredConnection struct {
	net.Conn
	budget                       *headerBudget
	isServing, isDeadlineRenewed atomic.Bool

	mutex                     sync.Mutex
	headerBytes, chargedBytes int64
}

// NetConn returns the socket, as that of tls.Conn does.
func (c *meteredConnection) NetConn() net.Conn { return c.Conn }

// Read closes the connection if there is no memory for the header. An error alone would not do: net/textproto ignores
// that of a peek, and would go on without the bytes that were read.
func (c *meteredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount == 0 && errors.Is(err, os.ErrDeadlineExceeded) && !c.isServing.Load() {
		if c.renewHeaderDeadline() {
			return c.Read(buffer)
		}
		_ = c.Close() // net/http would parse the incomplete line and send 400, which no client retries.
	}
	if c.isServing.Load() || c.chargeHeaderBytes(int64(byteCount)) {
		return byteCount, err
	}
	_ = c.Close() // It fails only if the connection is closed already.
	return 0, errHeaderBudget
}

// renewHeaderDeadline renews the deadline once for each request, if unread input shows that this process was late, as after a pause.
func (c *meteredConnection) renewHeaderDeadline() (isRenewed bool) {
	hasInput, _ := rawconn.PeekInput(c.Conn)
	return hasInput && !c.isDeadlineRenewed.Swap(true) && c.SetReadDeadline(time.Now().Add(ReadHeaderTimeout)) == nil
}

func (c *meteredConnection) chargeHeaderBytes(byteCount int64) (isAccepted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isServing.Load() {
		return true
	}
	c.headerBytes += byteCount
	if c.headerBytes <= minHeaderBytes {
		return true
	}
	if c.headerBytes-byteCount <= minHeaderBytes {
		c.budget.longHeaderCount.Add(1)
	}
	if c.budget.longHeaderCount.Load() > minLongHeaderCount && isMemoryExhausted() {
		return false
	}
	if excessBytes := c.headerBytes - smallHeaderBytes - c.chargedBytes; excessBytes > 0 {
		if !c.budget.TryAcquire(excessBytes) {
			return false
		}
		c.chargedBytes += excessBytes
	}
	return true
}

// CloseWrite lets net/http send a FIN before it closes a connection with unread input.
func (c *meteredConnection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

// updateHeaderBudget is a part of http.Server.ConnState.
func updateHeaderBudget(connection net.Conn, state http.ConnState) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	metered, isMetered := connection.(*meteredConnection)
	if !isMetered {
		return
	}
	metered.mutex.Lock()
	defer metered.mutex.Unlock()
	metered.isServing.Store(state != http.StateNew && state != http.StateIdle)
	metered.isDeadlineRenewed.Store(false)
	if state != http.StateActive {
		if metered.chargedBytes > 0 {
			metered.budget.Release(metered.chargedBytes)
		}
		if metered.headerBytes > minHeaderBytes {
			metered.budget.longHeaderCount.Add(-1)
		}
		metered.headerBytes, metered.chargedBytes = 0, 0
	}
}
