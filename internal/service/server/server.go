// Package server implements the HTTP API and serves the web page.
package server

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/service/auth"
	"github.com/fedsearch/fedsearch/internal/source"
)

// failureLogRate bounds the log lines a second about refused requests, so that an overload does not also
// saturate the log. The metrics count every request.
const failureLogRate = 50

// slowPageLogRate does the same for profiles, which take about 200 bytes for each source.
const slowPageLogRate = 10

// Engine is the part of *engine.Engine that the handlers call.
type Engine interface {
	Search(ctx context.Context, caller engine.Caller, request *api.SearchRequest) (*engine.Page, error)
	Export(ctx context.Context, caller engine.Caller, request *api.SearchRequest, emit func(*engine.Page) error) error
	Count(ctx context.Context, caller engine.Caller, request *api.SearchRequest, emit func(*engine.CountReport) error) error
	Explain(ctx context.Context, caller engine.Caller, request *api.ExplainRequest) (*engine.Explanation, error)
	ListSources(caller engine.Caller) api.SourceList
	ListPeople(caller engine.Caller, prefix string) (api.PersonList, error)
	FetchSources(ctx context.Context, caller engine.Caller) api.SourceList
	FetchRecord(ctx context.Context, caller engine.Caller, reference api.RecordReference, emit func(*api.Row) error) error
	StreamContent(ctx context.Context, caller engine.Caller, reference api.RecordReference, emit func(*source.Content) error) error
}

// Backend is everything that a reload replaces. A request uses one Backend throughout, except that an export
// or a count moves to the current one at a checkpoint.
type Backend struct {
	Engine        Engine
	Authenticator auth.Authenticator
	UserLimiter   *auth.UserLimiter
	// Gate lasts for the life of the process. Nil admits every request.
	Gate Gate
	// GetSourceHealth takes the name of a source of Engine, and performs no I/O.
	GetSourceHealth func(sourceName string) api.SourceHealth
	// AuditLog may be nil.
	AuditLog          *audit.Log
	CompressResponses bool
	// SlowPageThreshold is the duration above which a page logs its profile, or zero for none.
	SlowPageThreshold time.Duration

	// usage is read-locked by each request that uses the backend.
	usage sync.RWMutex
}

// WaitUntilUnused blocks until every request that uses b has ended. b must have been replaced.
func (b *Backend) WaitUntilUnused() {
	b.usage.Lock()
}

// Phase is a stage in the life of a server. Requests are answered in every phase.
type Phase int32

// The phases, in order.
const (
	// PhaseStarting fails /readyz.
	PhaseStarting Phase = iota
	// PhaseReady passes /readyz.
	PhaseReady
	// PhaseDraining fails /readyz, closes each connection after its response, and ends each export at a checkpoint.
	PhaseDraining
)

// Server is the http.Handler of a node.
type Server struct {
	logger         *slog.Logger
	failureLog     *rate.Limiter
	anonymousAudit *refusalBatcher
	slowPageLog    *rate.Limiter
	metrics        *metrics
	routes         map[string]*route
	webRoute       *route
	largeBodySlots bodySlots

	backend atomic.Pointer[Backend]
	phase   atomic.Int32
}

// New returns a server in PhaseStarting. It adds its metrics to registry, and serves registry at /metrics.
func New(backend *Backend, logger *slog.Logger, registry *prometheus.Registry) *Server {
	s := &Server{
		logger:         logger,
		failureLog:     rate.NewLimiter(failureLogRate, failureLogRate),
		anonymousAudit: newRefusalBatcher(),
		slowPageLog:    rate.NewLimiter(slowPageLogRate, slowPageLogRate),
		metrics:        newMetrics(registry),
		largeBodySlots: bodySlots{countByCaller: map[string]int{}},
	}
	s.backend.Store(backend)
	s.buildRoutes(registry)
	return s
}

// SetBackend makes new requests use backend.
func (s *Server) SetBackend(backend *Backend) { s.backend.Store(backend) }

// AdvancePhase moves the server to phase, unless it is already in a later one.
func (s *Server) AdvancePhase(phase Phase) {
	for current := s.getPhase(); current < phase; current = s.getPhase() {
		s.phase.CompareAndSwap(int32(current), int32(phase))
	}
}

func (s *Server) getPhase() Phase { return Phase(s.phase.Load()) }

// acquireBackend returns the current backend with its usage read-locked.
func (s *Server) acquireBackend() *Backend {
	for {
		// TryRLock fails only after WaitUntilUnused was called, and by then a newer backend is stored.
		if backend := s.backend.Load(); backend.usage.TryRLock() {
			return backend
		}
	}
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	matched, ok := s.routes[request.URL.Path]
	if !ok {
		matched = s.webRoute
	}
	x := s.startExchange(writer, request, matched)
	defer x.finish()
	defer x.recoverPanic()
	if err := matched.serve(x); err != nil {
		x.reportError(err)
	}
}
