package stripe

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
)

const (
	// The pools keep the connections of one reply until idleTimeout after the last request that needed stripes.
	maintenanceInterval, idleTimeout = time.Second, 10 * time.Minute
	// peakDecay applies to Server.peakCount in each maintenanceInterval. The peak is forgotten after peakLifetime without stripes.
	peakDecay, peakLifetime = 0.99, 10 * time.Second
	// A balancer that chooses between two servers at random passes probeCount requests once in 128 times.
	probeCount   = 8
	probeTimeout = 5 * time.Second
	// probeInterval follows a probe that was answered, and maintenanceInterval one that has failed.
	probeInterval = time.Minute
)

// Request is one request of a Link.
type Request struct {
	Header http.Header
	// Body is not empty.
	Body []byte
	// Weight is proportional to the expected size of the reply. It is zero if throughput matters more than latency, and the request then
	// gets no stripes.
	Weight int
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
	// A benchmark replaces maxSpacing and selectShape.
	maxSpacing  time.Duration
	selectShape func(requestBytes int, reply replySize, needsParity bool) Shape
	ctx         context.Context //nolint:containedctx // It ends the maintenance and the probes at Close.
	cancel      context.CancelFunc

	// mutex guards the remaining fields, and those of the servers.
	mutex   sync.Mutex
	servers []*Server
	path    pathState
	size    sizeEstimator
	// warmCount is the number of stripes of the last reply that needed any, at useTime. It is zero while no maintenance runs.
	warmCount int
	useTime   time.Time
}

// Server is one address of a Link.
type Server struct {
	link *Link
	pool *httppool.Client
	post PostStripe

	// neededCount counts the stripes that the requests in flight need, and stripeCount those in flight. peakCount is the
	// recent peak of neededCount.
	neededCount, stripeCount int
	peakCount                float64
	// maxStripeCount is this client's part of the server's connections. It is zero unless a probe has shown that the requests with one id
	// reach one process. No probe starts before probeTime.
	maxStripeCount int
	probeTime      time.Time
	isolation      isolationFilter
}

// NewLink returns a link without servers. Each must begin a reply at once, and then write at least once in each maxWriteInterval.
func NewLink(maxWriteInterval time.Duration) *Link {
	l := &Link{id: rand.Text(), maxWriteInterval: maxWriteInterval, maxSpacing: maxSpacing, selectShape: selectShape}
	l.path.load = processLoad
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l
}

// AddServer precedes the first request. post uses pool, which must give each request a connection of its own, and then belongs to the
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

// Send returns the response to request, whose body the caller closes. ctx also bounds reading the body.
func (s *Server) Send(ctx context.Context, request *Request) (*http.Response, error) {
	first, neededCount := s.planRequest(request)
	if first.id != "" {
		if response, err := s.sendStripes(ctx, request, first, neededCount); !errors.Is(err, errNotJoined) {
			return response, err
		}
		neededCount = 0
	}
	return s.sendWhole(ctx, request, neededCount)
}

// planRequest returns the first stripe of request, which has no id if it must be sent whole, and what it has added to neededCount. No
// request waits for a dial: it gets fewer stripes while the pool is too small.
func (s *Server) planRequest(request *Request) (first reference, neededCount int) {
	if request.Weight == 0 || len(request.Body) > MaxRequestBytes {
		return first, 0
	}
	l := s.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	needsParity, needsStripes := l.path.getNeeds(time.Now())
	if !needsStripes {
		return first, 0
	}
	shape := l.selectShape(len(request.Body), l.size.predictSize(request.Weight), needsParity)
	count := shape.countStripes()
	if count == 1 {
		return first, 0
	}
	if l.warmCount == 0 {
		go l.maintainServers()
	}
	l.warmCount, l.useTime = count, time.Now()
	s.neededCount += count
	if l.path.getLateShare() <= maxDialShare { // Late replies inflate neededCount.
		s.peakCount = max(s.peakCount, float64(s.neededCount))
	}
	if s.maxStripeCount == 0 {
		return first, count
	}
	if shape = shape.limitStripes(s.growPool() - s.stripeCount); shape.countStripes() < 2 {
		return first, count
	}
	s.stripeCount += shape.countStripes()
	l.path.countStripedReply()
	first = reference{id: rand.Text(), shape: shape, flushDelay: l.path.getFlushDelay()}
	if shape.ParityCount > 0 {
		first.spacing = min(first.flushDelay/time.Duration(shape.countStripes()-1), l.maxSpacing).Round(time.Millisecond)
	}
	return first, count
}

// growPool asks for the connections of the recent peak and of one more reply, and returns how many are open. It requires the mutex.
func (s *Server) growPool() (openCount int) {
	return min(s.pool.ExpectDemand(min(int(s.peakCount)+s.link.warmCount, s.maxStripeCount)), s.maxStripeCount)
}

// distrust makes s use no stripes before another probe. It requires the mutex.
func (s *Server) distrust() {
	if s.maxStripeCount > 0 {
		s.maxStripeCount, s.probeTime = 0, time.Now()
	}
}

// maintainServers verifies the servers and keeps their pools warm, for as long as requests need stripes.
func (l *Link) maintainServers() {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	for _, server := range l.servers {
		go server.pool.KeepWarm(ctx)
	}
	for l.checkServers() && sleep.For(ctx, maintenanceInterval) == nil { //nolint:revive // The condition does the work.
	}
}

// checkServers reports whether it must be called again.
func (l *Link) checkServers() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.useTime) > idleTimeout || l.path.forgetIfOverloaded() {
		l.warmCount = 0
		return false
	}
	for _, server := range l.servers {
		if time.Now().After(server.probeTime) {
			server.probeTime = time.Now().Add(probeTimeout)
			go server.probe()
		}
		if server.peakCount *= peakDecay; time.Since(l.useTime) > peakLifetime {
			server.peakCount = 0
		}
		server.growPool()
	}
	return true
}

// probe asks for maxStripeCount, and finds a balancer that would send the stripes of a reply to different processes.
func (s *Server) probe() {
	ctx, cancel := context.WithTimeout(s.link.ctx, probeTimeout)
	defer cancel()
	query, serverIDs, maxCounts := reference{id: s.link.id, isProbe: true}.formatQuery(), make([]string, probeCount), make([]int, probeCount)
	var probes sync.WaitGroup
	for index := range serverIDs {
		probes.Go(func() {
			if response, err := s.post(ctx, query, http.Header{}, nil); err == nil {
				serverIDs[index] = response.Header.Get(executionHeader)
				maxCounts[index], _ = strconv.Atoi(response.Header.Get(maxStripeCountHeader)) // Without it, no stripe is sent.
				closeEmptyBody(response)
			}
		})
	}
	probes.Wait()
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	s.maxStripeCount, s.probeTime = 0, time.Now().Add(probeInterval)
	if slices.Contains(serverIDs, "") {
		s.probeTime = time.Now().Add(maintenanceInterval)
	} else if len(slices.Compact(serverIDs)) == 1 {
		s.maxStripeCount = max(slices.Min(maxCounts), 0)
	}
}

// closeEmptyBody reads the end of the body, after which its connection is reused at once.
func closeEmptyBody(response *http.Response) {
	_, _ = response.Body.Read(make([]byte, 1))
	_ = response.Body.Close()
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
