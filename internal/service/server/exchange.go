package server

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/service/auth"
)

const (
	requestIDHeader = "X-Request-Id"
	// statusClientClosed is recorded, and never sent, when the client left before the response.
	statusClientClosed = 499
)

var requestIDPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,64}$`)

// exchange is one request and its response. It is an http.ResponseWriter, and is used by one goroutine.
type exchange struct {
	server    *Server
	route     *route
	backend   *Backend
	writer    http.ResponseWriter
	request   *http.Request
	requestID string
	startTime time.Time

	identity auth.Identity
	// isAnonymous is true if the request was refused for its origin or its credentials.
	isAnonymous bool
	// searchRequest and recordRequest are nil until a request of their kind is decoded.
	searchRequest *api.SearchRequest
	recordRequest *api.RecordReference
	// status is zero until the header is written.
	status int
	// problem is the reason for a refusal, or for the error line of an export.
	problem            *api.Problem
	rowCount           int
	sourceRequestCount int
	hasChargedPlan     bool
	// rank is that of engine.Caller.
	rank uint64
	// profile is nil until a search has returned.
	profile *api.Profile
}

func (s *Server) startExchange(writer http.ResponseWriter, request *http.Request, matched *route) *exchange {
	s.metrics.activeRequests.Inc()
	x := &exchange{
		server: s, route: matched, backend: s.acquireBackend(), writer: writer, request: request,
		requestID: selectRequestID(request), startTime: time.Now(),
	}
	header := writer.Header()
	header[requestIDHeader] = []string{x.requestID}
	header["Cache-Control"] = cacheControlNoStore
	header["X-Content-Type-Options"] = contentTypeOptionsNoSniff
	return x
}

// selectRequestID keeps the id that a balancer assigned, so that both logs can be joined.
func selectRequestID(request *http.Request) string {
	if values := request.Header[requestIDHeader]; len(values) == 1 && requestIDPattern.MatchString(values[0]) {
		return values[0]
	}
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	return hex.EncodeToString(id[:])
}

func (x *exchange) authenticate() error {
	identity, problem := x.backend.Authenticator.Authenticate(x.request)
	if problem != nil {
		x.isAnonymous = true
		return problem
	}
	x.identity = identity
	return nil
}

func (x *exchange) getCaller() engine.Caller {
	return engine.Caller{ID: x.identity.ID, CanRead: x.identity.CanRead, PlanObserver: x, Rank: x.rank}
}

func newRetryableProblem(detail string) *api.Problem {
	problem := api.NewProblem(api.CodeOverloaded, "%s", detail)
	problem.RetryAfterSeconds = 1
	return problem
}

// convertError sets x.problem from err and audits the refusal. It returns false if the client has gone.
func (x *exchange) convertError(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	if !ok && (errors.Is(err, errClientGone) || x.request.Context().Err() != nil) {
		return false
	}
	if !ok {
		x.server.logger.Error("request failed", "request_id", x.requestID, "error", err)
		problem = api.NewProblem(api.CodeInternal, "internal error; the log has the cause under request id %s", x.requestID)
	}
	if problem.Code == api.CodeForbidden && x.identity.DenialReason != "" {
		problem.Detail += ": " + x.identity.DenialReason
	}
	problem.Profile = x.getRequestedProfile()
	x.problem = problem
	x.auditRefusal()
	return true
}

func (x *exchange) reportError(err error) {
	switch isConnected := x.convertError(err); {
	case x.status != 0:
		// Closing the connection tells the client that the response is incomplete.
		panic(http.ErrAbortHandler)
	case isConnected:
		x.writeProblem()
		if x.problem.Code == api.CodeRequestTooLarge {
			x.discardBody()
		}
	default:
		x.status = statusClientClosed
		// A client that closed only its sending side would otherwise read an empty response with status 200.
		panic(http.ErrAbortHandler)
	}
}

// recoverPanic logs the stack but not the panic's value, which could hold row data.
func (x *exchange) recoverPanic() {
	value := recover()
	if value == nil {
		return
	}
	err, _ := value.(error)
	if !errors.Is(err, http.ErrAbortHandler) {
		description := fmt.Sprintf("%T", value)
		if runtimeError, ok := errors.AsType[runtime.Error](err); ok {
			description = runtimeError.Error()
		}
		if x.convertError(fmt.Errorf("panic: %s\n%s", description, debug.Stack())) && x.status == 0 {
			x.writeProblem()
			return
		}
	}
	// Closing the connection tells the client that the response is incomplete.
	panic(http.ErrAbortHandler)
}

func (x *exchange) finish() {
	x.backend.usage.RUnlock()
	duration := time.Since(x.startTime)
	x.server.metrics.recordRequest(x, duration)

	level := slog.LevelDebug
	if x.problem != nil && x.route.access != accessProbe && x.server.failureLog.Allow() {
		level = slog.LevelInfo
		if x.problem.Status >= http.StatusInternalServerError {
			level = slog.LevelWarn
		}
	}
	if x.server.logger.Enabled(context.Background(), level) {
		x.writeLog(level, duration)
	}
}

func (x *exchange) writeLog(level slog.Level, duration time.Duration) {
	attributes := []slog.Attr{
		slog.String("request_id", x.requestID), slog.String("route", x.route.name), slog.Int("status", x.status),
		slog.Float64("duration_ms", float64(duration.Microseconds())/1000), slog.String("user", x.identity.ID),
		slog.Int("row_count", x.rowCount),
	}
	if x.problem != nil {
		attributes = append(attributes, slog.String("code", string(x.problem.Code)))
		// The detail of a client error can quote the query.
		if x.problem.Status >= http.StatusInternalServerError {
			attributes = append(attributes, slog.String("detail", x.problem.Detail), slog.Any("sources", x.problem.Sources))
		}
	}
	x.server.logger.LogAttrs(context.Background(), level, "request", attributes...)
}
