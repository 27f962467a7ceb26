package admission

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// handshakeRate is the TLS handshakes a second and core of one address while requests wait. With RSA they take up to half of the CPU.
	handshakeRate, handshakeBurst = 150, 32
	// While the gate sheds, further connections would only bring more refusals, so a handshake counts as shedHandshakeWeight.
	shedHandshakeWeight = 5
	// maxHandshakeWait leaves a handshake half of its timeout.
	maxHandshakeWait = 5 * time.Second
	maxAddressCount  = 1024
	// maxWaitingHandshakeCount of one address, for each core, are as many as the pace of a shedding gate serves within a second.
	maxWaitingHandshakeCount = handshakeRate / shedHandshakeWeight
	// maxShedConnectionCount bounds the kernel's memory for the further connections, which wait for their reset.
	maxShedConnectionCount = 16384
	// minDialFloodCount such connections show a client that dials for nearly every request.
	minDialFloodCount = 2048
)

// PaceHandshakes makes the handshakes of config wait while the CPU is short. An HTTP/1.1 client opens a connection for each request
// that finds none free, and a handshake costs more than a page. So a late node would receive handshakes until it served nothing else.
// Each address has its own pace, so a health check does not wait behind them. config may be nil.
func (g *Gate) PaceHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	paced := config.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		if err := g.waitForHandshake(hello.Context(), host); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return paced
}

// ShedConnection takes a new connection that would wait for its handshake in vain, and resets it after maxHandshakeWait. It then holds no
// goroutine and no buffer. An earlier reset only makes its client dial again, but is needed beyond spareDescriptorCount such connections.
func (g *Gate) ShedConnection(connection net.Conn, spareDescriptorCount int) (isTaken bool) {
	if !g.hasExcessHandshakes(connection.RemoteAddr()) {
		return false
	}
	reset := func() {
		if socket, isTCP := connection.(*net.TCPConn); isTCP {
			_ = socket.SetLinger(0) // Without it, the socket only stays in the kernel for longer.
		}
		_ = connection.Close() // Nothing was sent.
		g.shedConnectionCount.Add(-1)
	}
	if g.shedConnectionCount.Add(1) > int64(min(spareDescriptorCount, maxShedConnectionCount)) {
		reset()
	} else {
		time.AfterFunc(maxHandshakeWait, reset)
	}
	return true
}

// hasExcessHandshakes reports whether the gate has recently refused a request, and enough handshakes of the host of address wait.
func (g *Gate) hasExcessHandshakes(address net.Addr) bool {
	maxCount := int64(maxWaitingHandshakeCount * runtime.GOMAXPROCS(0))
	if g.waitingHandshakeCount.Load() < maxCount {
		return false
	}
	host, _, _ := net.SplitHostPort(address.String())
	g.mutex.Lock()
	defer g.mutex.Unlock()
	waiting, isKnown := g.handshakeQueues.Peek(host)
	return isKnown && waiting.waitingCount.Load() >= maxCount && time.Since(g.lastRefusalTime) < maxHandshakeWait
}

// delaysRefusals is false while a few handshakes wait: a delayed refusal holds its connection, and a client without a free one opens another.
// Far more than the pace allows show a client that does so in any case, and then only the delay slows its requests and its dials.
func (g *Gate) delaysRefusals() bool {
	return g.waitingHandshakeCount.Load() == 0 || g.shedConnectionCount.Load() >= minDialFloodCount
}

// handshakeQueue paces the handshakes of one address. Only the holder of turn waits for limiter, so that the pace of those that already
// wait changes when the gate begins to shed.
type handshakeQueue struct {
	turn         *semaphore.Weighted
	limiter      *rate.Limiter
	waitingCount atomic.Int64
}

// waitForHandshake fails only after maxHandshakeWait, because the client would dial again at once.
func (g *Gate) waitForHandshake(ctx context.Context, host string) error {
	if !g.IsBusy() {
		return nil
	}
	g.waitingHandshakeCount.Add(1)
	defer g.waitingHandshakeCount.Add(-1)
	waitContext, cancel := context.WithTimeout(ctx, maxHandshakeWait)
	defer cancel()
	waiting := g.getHandshakeQueue(host)
	waiting.waitingCount.Add(1)
	defer waiting.waitingCount.Add(-1)
	if waiting.turn.Acquire(waitContext, 1) != nil {
		return ErrOverloaded
	}
	defer waiting.turn.Release(1)
	weight := 1
	if g.IsShedding() {
		weight = shedHandshakeWeight
	}
	return sleep.For(ctx, waiting.limiter.ReserveN(time.Now(), weight).Delay())
}

func (g *Gate) getHandshakeQueue(host string) *handshakeQueue {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	waiting, isKnown := g.handshakeQueues.Get(host)
	if !isKnown {
		coreCount := runtime.GOMAXPROCS(0)
		waiting = &handshakeQueue{turn: semaphore.NewWeighted(1), limiter: rate.NewLimiter(rate.Limit(handshakeRate*coreCount), handshakeBurst*coreCount)}
		g.handshakeQueues.Add(host, waiting)
	}
	return waiting
}
