// Package httppool is the HTTP client of all sources. It sends requests that only read, and so may be repeated, to one
// distant origin.
//
// It differs from http.Transport where round trips are long and requests are many: connections are opened ahead
// of demand, large replies use the connections whose congestion windows are open, a waiting request holds no buffer
// and no goroutine but its caller's, and a cancelled request keeps its connection. journal/decisions/source-transport.md and
// journal/decisions/source-owners.md have the measurements.
package httppool

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	maintenanceInterval    = 500 * time.Millisecond
	maxResponseHeaderBytes = 64 << 10
	// maxStaleRetryCount bounds the repeats of a request whose connection the server had closed.
	maxStaleRetryCount = 2
	// demandWindow is how long a peak of demand keeps its connections open: between one and two windows.
	demandWindow = 10 * time.Second
	// minimalWarmCount leaves a hedge another connection.
	minimalWarmCount = 2
	// processWarmBudget is divided among the warm clients of a process whose WarmConnections is a default. It binds from about 170 sources on.
	processWarmBudget = 2048
	// idleTimeout is how long the last connections stay open without KeepWarm. A new one costs 1 to 3 round trips.
	idleTimeout = 5 * time.Minute
	// redialDelay pauses the dials ahead of demand after a dial has failed or the server has refused to keep a
	// connection.
	redialDelay = time.Second
)

// processWarmerCount counts the clients that have a running call of KeepWarm.
var processWarmerCount atomic.Int64

// ErrClosed is the error of a request that needs a connection after Close.
var ErrClosed = errors.New("httppool: client is closed")

// Options configures a Client.
type Options struct {
	// URL gives the scheme and the host.
	URL *url.URL
	// TLSConfig is required for https.
	TLSConfig *tls.Config
	Dialer    network.Dialer
	// UnencryptedHTTP2 selects HTTP/2 with prior knowledge for http. With https the protocol is negotiated.
	UnencryptedHTTP2 bool
	// WarmConnections is the least number of connections that KeepWarm holds open.
	WarmConnections int
	// IsWarmCountFixed exempts WarmConnections from processWarmBudget.
	IsWarmCountFixed bool
	// BurstConnections, if set, is the number of connections that one reply needs at once. They are opened without a ramp.
	BurstConnections int
	MaxConnections   int
	// WaitsForCancelled makes a cancelled Send over HTTP/1.1, which cannot abort a request, return only after its response or after
	// drainTimeout. A caller that limits its requests in flight then counts that one too.
	WaitsForCancelled bool
	// DialTimeout includes the TLS handshake.
	DialTimeout time.Duration
	// PrimingURL, if set, gets a HEAD request on each HTTP/1.1 connection that is kept ahead of demand, because servers soon close one that
	// has had no request.
	PrimingURL *url.URL

	// hasReservedSize is true if only Client.Reserve opens connections ahead of demand, and keeps them.
	hasReservedSize bool
	// requiresHTTP1 is shared by the pools of a client. It is true once the server has answered HTTP_1_1_REQUIRED.
	requiresHTTP1 *atomic.Bool
}

// Request is read by the client until its response is closed.
type Request struct {
	Method string
	// URL is on the client's origin.
	URL *url.URL
	// Header is not modified, so requests may share it.
	Header http.Header
	Body   []byte
}

var errInvalidHeader = errors.New("httppool: the request's method, URL or header holds an invalid character")

func (r *Request) validate() error {
	isValid := httpguts.ValidHeaderFieldName(r.Method) && httpguts.ValidHostHeader(r.URL.Host) &&
		!strings.ContainsFunc(r.URL.RawQuery, func(character rune) bool { return character <= ' ' })
	for name, values := range r.Header {
		for _, value := range values {
			isValid = isValid && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
		}
	}
	if !isValid {
		return errInvalidHeader
	}
	return nil
}

func (r *Request) hasContentLength() bool { return len(r.Body) > 0 || r.Method != http.MethodGet }

// Client is a connection pool for one origin. It is safe for concurrent use.
type Client struct {
	http1   *http1Pool
	http2   *http2Pool
	isHTTP2 atomic.Bool
	// warmerCount counts the running calls of KeepWarm, and fullWarmerCount those without network.MarkMinimal.
	warmerCount, fullWarmerCount atomic.Int64
	isMaintaining                atomic.Bool
}

// New returns a client without opening a connection.
func New(options Options) *Client {
	options.requiresHTTP1 = new(atomic.Bool)
	c := &Client{http2: newHTTP2Pool(options)}
	c.http1 = newHTTP1Pool(options, func() { c.isHTTP2.Store(true) })
	c.isHTTP2.Store(options.UnencryptedHTTP2 && options.URL.Scheme == "http")
	return c
}

// Send returns once the response header has arrived. ctx also bounds reading the body, which the caller must close
// exactly once. It follows no redirect and decodes no content coding.
func (c *Client) Send(ctx context.Context, request *Request) (*http.Response, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	c.startMaintenance()
	if !c.isHTTP2.Load() {
		response, err := c.http1.send(ctx, request)
		if !errors.Is(err, errNegotiatedHTTP2) {
			return response, err
		}
	}
	response, err := c.http2.send(ctx, request)
	if errors.Is(err, errHTTP1Required) {
		c.http1.options.requiresHTTP1.Store(true)
	}
	if errors.Is(err, errNegotiatedHTTP1) || errors.Is(err, errHTTP1Required) {
		c.isHTTP2.Store(false)
		return c.http1.send(ctx, request)
	}
	return response, err
}

// GetCapacity returns the number of requests that MaxConnections connections can carry.
func (c *Client) GetCapacity() int {
	if c.isHTTP2.Load() {
		return c.http1.options.MaxConnections * initialMaxStreamCount
	}
	return c.http1.options.MaxConnections
}

// KeepWarm holds WarmConnections open, and opens more ahead of demand, until ctx is done. It sends no request.
func (c *Client) KeepWarm(ctx context.Context) {
	if c.warmerCount.Add(1) == 1 {
		processWarmerCount.Add(1)
	}
	defer func() {
		if c.warmerCount.Add(-1) == 0 {
			processWarmerCount.Add(-1)
		}
	}()
	if !network.IsMinimal(ctx) {
		c.fullWarmerCount.Add(1)
		defer c.fullWarmerCount.Add(-1)
	}
	c.maintain() // The next periodic pass may come after the node has become ready.
	c.startMaintenance()
	<-ctx.Done()
}

// startMaintenance runs maintain periodically, for as long as the client is kept warm or has a connection.
func (c *Client) startMaintenance() {
	if c.isMaintaining.Load() || c.isMaintaining.Swap(true) {
		return
	}
	go func() {
		// The request that started this has opened a connection by the second pass.
		c.maintain()
		time.AfterFunc(maintenanceInterval, c.repeatMaintenance)
	}()
}

// repeatMaintenance runs on the timer, so that an idle client has no goroutine.
func (c *Client) repeatMaintenance() {
	if isActive := c.maintain(); isActive {
		time.AfterFunc(maintenanceInterval, c.repeatMaintenance)
		return
	}
	// A request or KeepWarm may have begun after the last pass.
	c.isMaintaining.Store(false)
	if isActive := c.maintain(); isActive {
		c.startMaintenance()
	}
}

// maintain reports whether it needs to be called again.
func (c *Client) maintain() bool {
	isWarm := c.warmerCount.Load() > 0
	isHTTP2 := c.isHTTP2.Load()
	warmCount := c.http1.options.WarmConnections
	if c.fullWarmerCount.Load() == 0 {
		warmCount = min(warmCount, minimalWarmCount)
	} else if !c.http1.options.IsWarmCountFixed {
		warmCount = min(warmCount, max(processWarmBudget/int(max(processWarmerCount.Load(), 1)), minimalWarmCount))
	}
	isHTTP1Active := c.http1.maintain(isWarm && !isHTTP2, warmCount)
	isHTTP2Active := c.http2.maintain(isWarm && isHTTP2, warmCount)
	return isHTTP1Active || isHTTP2Active
}

// Close closes the idle connections now, and the others when their requests end.
func (c *Client) Close() {
	c.http1.close()
	c.http2.close()
}
