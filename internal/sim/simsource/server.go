// Package simsource is a simulated source: it serves generated rows or a JSON Lines file in the native protocol,
// behind an emulated link, and misbehaves on command.
package simsource

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/httpserve"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

const (
	maxRequestBytes      = 4 << 20
	maxConcurrentStreams = 1000
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Server is one simulated source.
type Server struct {
	// Certificate, if it is set before Serve, makes the native protocol use TLS.
	Certificate *tls.Certificate

	settings  federation.Source
	catalog   *catalog
	startTime time.Time
	// rateLimiter is nil without a rate limit.
	rateLimiter *rate.Limiter
	faults      atomic.Pointer[faultSet]
	changes     changeLog

	requestCount, rateLimitedCount, rowCount, mintedCursorCount atomic.Int64
	roundTripCount                                              atomic.Int64
}

// New validates settings and loads the rows.
func New(settings *federation.Source) (*Server, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	catalog, err := newCatalog(settings)
	if err != nil {
		return nil, err
	}
	s := &Server{startTime: time.Now(), settings: *settings, catalog: catalog}
	s.faults.Store(&faultSet{})
	if generated, ok := catalog.table.(*generatedTable); ok {
		s.changes.present = settings.NewLiveState(generated.rows)
	}
	if limit := settings.RequestsPerSecond; limit > 0 {
		s.rateLimiter = rate.NewLimiter(rate.Limit(limit), int(math.Ceil(limit)))
	}
	return s, nil
}

// Serve serves the native protocol over HTTP/1.1 and HTTP/2 on listener, behind the link, and the admin endpoint on
// adminListener. It closes both and returns nil when ctx is done.
func (s *Server) Serve(ctx context.Context, listener, adminListener net.Listener) error {
	linkListener := link.NewListener(listener, s.settings.Link)
	listener = linkListener
	if s.Certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{*s.Certificate}, NextProtos: []string{"h2", "http/1.1"}})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return httpserve.ServeUntilDone(ctx, newHTTPServer(s), listener) })
	group.Go(func() error {
		return httpserve.ServeUntilDone(ctx, &http.Server{Handler: s.newAdminHandler(linkListener)}, adminListener)
	})
	return group.Wait()
}

func newHTTPServer(handler http.Handler) *http.Server {
	server := &http.Server{
		Handler:   handler,
		Protocols: new(http.Protocols),
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	return server
}

// ServeHTTP serves the native protocol without a link.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	faults := s.faults.Load().drawFaults()
	path := request.URL.Path
	isQuery := request.Method == http.MethodPost && (path == "/search" || path == "/count")
	if isQuery {
		s.requestCount.Add(1)
	}
	switch {
	case faults.has(admin.FaultUnreachable):
		closeConnection(request.Context())
	case isQuery:
		s.serveQuery(writer, request, faults)
	case path != "/healthz":
		http.Error(writer, "expected POST /search, POST /count or GET /healthz", http.StatusNotFound)
	}
}

func (s *Server) serveQuery(writer http.ResponseWriter, request *http.Request, faults *faultSet) {
	var body searchRequest
	if err := decodeBody(writer, request, &body); err != nil {
		writeError(writer, err)
		return
	}
	earlierRoundTripCount := s.roundTripCount.Load()
	if !s.admitRequest(request.Context(), writer, faults) {
		return
	}
	s.roundTripCount.CompareAndSwap(earlierRoundTripCount, earlierRoundTripCount+1)
	writer.Header().Set("Content-Type", "application/json")
	if request.URL.Path == "/count" {
		s.serveCount(writer, &body, faults)
		return
	}
	result, err := s.buildPage(&body, faults)
	if err != nil {
		writeError(writer, err)
		return
	}
	s.rowCount.Add(int64(len(result.rows)))
	if body.IDs != nil {
		body.Fields = nil
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	*buffer = result.appendJSON((*buffer)[:0], s.catalog.table.newRowEncoder(body.Fields), faults.has(admin.FaultMissingID))
	if !writeFaultyBody(request.Context(), writer, *buffer, faults) {
		writeBody(writer, *buffer, selectEncoding(s.settings.Encodings, request.Header.Get("Accept-Encoding")))
	}
}

// admitRequest answers 429 or 503, or waits for the service time. It reports whether the request is to be served.
func (s *Server) admitRequest(ctx context.Context, writer http.ResponseWriter, faults *faultSet) bool {
	if faults.has(admin.FaultRateLimited) || s.rateLimiter != nil && !s.rateLimiter.Allow() {
		s.rateLimitedCount.Add(1)
		seconds := math.Ceil(faults.getDelay(admin.FaultRateLimited, time.Second).Seconds())
		writer.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
		http.Error(writer, "rate limit exceeded", http.StatusTooManyRequests)
		return false
	}
	if faults.has(admin.FaultServerError) {
		http.Error(writer, "simulated failure", http.StatusServiceUnavailable)
		return false
	}
	delay := s.settings.DrawServiceTime(time.Since(s.startTime))
	if faults.has(admin.FaultSlow) {
		delay += faults.getDelay(admin.FaultSlow, time.Minute)
	}
	return sleep.For(ctx, delay) == nil
}

func (s *Server) serveCount(writer http.ResponseWriter, request *searchRequest, faults *faultSet) {
	base, err := s.catalog.getStream(request.Filter, orderSource)
	if err != nil {
		writeError(writer, err)
		return
	}
	edited := faults.applyEdits(base, s.changes.getState(false))
	_, _ = fmt.Fprintf(writer, `{"count":%d,"exact":%t}`, edited.getOffset(edited.getEndPosition()), base.isExact)
}

func decodeBody(writer http.ResponseWriter, request *http.Request, target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("decode request body: %w", err)
	}
	return nil
}

func writeError(writer http.ResponseWriter, err error) {
	status := http.StatusBadRequest
	if errors.Is(err, ErrCursorExpired) {
		status = http.StatusGone
	}
	http.Error(writer, err.Error(), status)
}

// writeBody compresses body unless encoding is empty.
func writeBody(writer http.ResponseWriter, body []byte, encoding string) {
	if encoding != "" {
		buffer := bufferPool.Get().(*[]byte)
		defer bufferPool.Put(buffer)
		*buffer = compressors[encoding]((*buffer)[:0], body)
		body = *buffer
		writer.Header().Set("Content-Encoding", encoding)
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body) // The client has gone.
}

// ReadRows serves one search in memory, without the link, the service time and the faults of the transport. A row is
// valid until the next one. nextCursor is nil at the end.
func (s *Server) ReadRows(filter query.Filter, order, cursor string, limit int) (rows iter.Seq[[]byte], nextCursor *string, err error) {
	s.requestCount.Add(1)
	base, err := s.catalog.buildStream(filter, order)
	if err != nil {
		return nil, nil, err
	}
	result, err := s.readStream(base, &searchRequest{Cursor: cursor, Limit: limit}, s.faults.Load().drawFaults())
	if err != nil {
		return nil, nil, err
	}
	s.rowCount.Add(int64(len(result.rows)))
	if !result.isLast {
		nextCursor = &result.nextCursor
	}
	return func(yield func([]byte) bool) {
		encodeRow, row := s.catalog.table.newRowEncoder(nil), []byte(nil)
		for _, key := range result.rows {
			row = encodeRow(row[:0], key)
			if !yield(row) {
				return
			}
		}
	}, nextCursor, nil
}

// GetCounters returns the counts of requests, rows and round trips.
func (s *Server) GetCounters() admin.Counters {
	return admin.Counters{
		Requests: s.requestCount.Load(), RateLimitedRequests: s.rateLimitedCount.Load(), Rows: s.rowCount.Load(), RoundTrips: s.roundTripCount.Load(),
	}
}
