package stripe

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
)

// Request is one request of a Link.
type Request struct {
	Header http.Header
	// Body is not empty.
	Body []byte
	// MaxBytes is a size that the reply rarely exceeds. It is zero if throughput matters more than latency, and the request then gets no
	// stripes.
	MaxBytes int
	// PostWhole sends the request in the ordinary way. It returns a response with status 200, or an error.
	PostWhole func(ctx context.Context) (*http.Response, error)
	// IsInsideWrite is called during a read of the body. It reports whether the server has written the awaited bytes together with earlier
	// ones, so that only the network can delay them.
	IsInsideWrite func() bool
}

// PostStripe sends a request, with query as that of its URL, to a handler that calls Table.Serve. It returns a response with status 200,
// or an error.
type PostStripe func(ctx context.Context, query string, header http.Header, body []byte) (*http.Response, error)

// Link is the network path to some servers in one place. It is safe for concurrent use.
type Link struct {
	// id identifies the link in its probes.
	id string
	// maxWriteInterval is the longest time between two writes of a reply.
	maxWriteInterval time.Duration
	// Tests replace inspectPath, and a benchmark maxSpacing and selectShape.
	inspectPath func(net.Conn) rawconn.Path
	maxSpacing  time.Duration
	selectShape func(requestBytes int, reply replySize, needsParity bool) Shape
	ctx         context.Context //nolint:containedctx // It ends the maintenance and the probes at Close.
	cancel      context.CancelFunc

	// mutex guards the remaining fields, and those of the servers.
	mutex   sync.Mutex
	servers []*Server
	path    pathState
	size    sizeEstimator
	// warmCount is the number of stripes of the largest reply that is expected. useTime is when any were last needed.
	warmCount    int
	useTime      time.Time
	isMaintained bool
}

// Server is one address of a Link.
type Server struct {
	link *Link
	pool *httppool.Client
	post PostStripe

	// neededCount counts the stripes that would be in flight at a prompt server, and stripeCount those that are. peakCount is the
	// recent peak of neededCount.
	neededCount, stripeCount int
	peakCount                float64
	// maxStripeCount is this client's part of the server's connections. It is zero unless a probe has shown that the requests with one id
	// reach one process. No probe starts before probeTime.
	maxStripeCount int
	probeTime      time.Time
	// probeBackoff follows a probe that has failed.
	probeBackoff time.Duration
	// spentDials is the part of dialBurst that is used.
	spentDials float64
	isolation  isolationFilter
}

// ForcesNewLinks makes each new link use parity whatever its timing. Tests set it, since a process that is short of CPU uses no stripes.
var ForcesNewLinks atomic.Bool

// NewLink returns a link without servers. Each must begin a reply at once, and then write at least once in each maxWriteInterval.
func NewLink(maxWriteInterval time.Duration) *Link {
	l := &Link{id: rand.Text(), maxWriteInterval: maxWriteInterval, inspectPath: rawconn.InspectPath, maxSpacing: maxSpacing, selectShape: selectShape}
	l.path.load, l.path.sharedLoss, l.path.isForced = processLoad, processLoss, ForcesNewLinks.Load()
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// AddServer precedes the first request. post uses pool, a result of NewHTTP1Client, which then belongs to the
// link. It opens no connection before a reply needs stripes.
func (l *Link) AddServer(pool *httppool.Client, post PostStripe) *Server {
	l.servers = append(l.servers, &Server{link: l, pool: pool, post: post})
	return l.servers[len(l.servers)-1]
}

// Close closes the connections of the pools once their requests have ended.
func (l *Link) Close() {
	l.cancel()
	for _, server := range l.servers {
		server.pool.Close()
	}
}

// IsSlow reports whether many recent replies of the link have begun late, so that further requests and dials would add to an overload.
func (l *Link) IsSlow() bool { return l.path.ownLoad.getLateShare() > maxDialShare }

// RecordOverload follows a refusal by s. The link is then slow, and has no stripes, until several replies have been prompt.
func (s *Server) RecordOverload() { s.link.path.ownLoad.saturate() }

// ExpectPeakBytes opens the connections for a reply of byteCount bytes ahead of its request, if it would need stripes.
func (l *Link) ExpectPeakBytes(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needsParity, needsStripes := l.path.getNeeds(time.Now())
	if !needsStripes {
		return
	}
	if l.warmCount = l.selectShape(0, l.size.predictSize(byteCount), needsParity).countStripes(); l.warmCount > 1 {
		l.startMaintenance()
	}
}

// Send returns the response to request, whose body the caller closes. ctx also bounds reading the body.
func (s *Server) Send(ctx context.Context, request *Request) (*http.Response, error) {
	if first := s.planRequest(request); first.id != "" {
		if response, err := s.sendStripes(ctx, request, first); !errors.Is(err, errNotJoined) {
			return response, err
		}
	}
	return s.sendWhole(ctx, request)
}

// planRequest returns the first stripe of request, which has no id if it must be sent whole. No request waits for a dial: it gets fewer
// stripes while the pool is too small.
func (s *Server) planRequest(request *Request) (first reference) {
	if request.MaxBytes == 0 || len(request.Body) > MaxRequestBytes {
		return first
	}
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needsParity, needsStripes := l.path.getNeeds(time.Now())
	if !needsStripes {
		return first
	}
	shape := l.selectShape(len(request.Body), l.size.predictSize(request.MaxBytes), needsParity)
	count := shape.countStripes()
	if count == 1 {
		return first
	}
	l.startMaintenance()
	s.recordNeed(count)
	if s.maxStripeCount == 0 {
		return first
	}
	if shape = shape.limitStripes(s.resizePool()); shape.countStripes() < 2 {
		return first
	}
	s.stripeCount += shape.countStripes()
	l.path.countStripedReply()
	first = reference{id: rand.Text(), shape: shape, flushDelay: l.path.getFlushDelay()}
	if shape.ParityCount > 0 {
		first.spacing = min(first.flushDelay/time.Duration(shape.countStripes()-1), l.maxSpacing).Round(time.Millisecond)
	}
	return first
}

// recordHeader is called as soon as header has arrived on connection.
func (l *Link) recordHeader(header http.Header, connection usedConnection) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if header.Get(lossHeader) != "" {
		l.path.parityReplyCount = max(l.path.parityReplyCount, statedLossReplyCount)
	}
	if connection.isReused {
		l.path.queue.addHeader(header, now.Sub(connection.sendTime), now)
	}
}

// usedConnection is the connection that carries a request.
type usedConnection struct {
	socket   net.Conn
	sendTime time.Time
	isReused bool
}

// trace returns a context whose request fills c before it is sent.
func (c *usedConnection) trace(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		*c = usedConnection{socket: info.Conn, sendTime: time.Now(), isReused: info.Reused}
	}})
}
