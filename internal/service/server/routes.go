package server

import (
	_ "embed"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/auth"
	"github.com/fedsearch/fedsearch/web"
)

//go:embed openapi.json
var openAPIDocument []byte

// access is the set of checks that precede a handler. Each level includes the previous one.
type access int

const (
	// accessProbe has no check, because a balancer's health check sends an arbitrary Host header.
	accessProbe access = iota
	// accessPublic checks the Host and Origin headers.
	accessPublic
	// accessUser authenticates the caller and applies user_limits.
	accessUser
	// accessAdmitted waits for the node's CPU, or refuses the request.
	accessAdmitted
)

type route struct {
	// name labels the metrics, the log and the audit log.
	name   string
	method string
	access access
	// handle writes the response or returns an error, which is a *api.Problem if the client may see it.
	handle func(*exchange) error
}

func (s *Server) buildRoutes(gatherer prometheus.Gatherer) {
	s.routes = map[string]*route{
		"/v1/search":          {"search", http.MethodPost, accessAdmitted, handleSearch},
		"/v1/export":          {"export", http.MethodPost, accessAdmitted, handleExport},
		"/v1/count":           {"count", http.MethodPost, accessAdmitted, handleCount},
		"/v1/explain":         {"explain", http.MethodPost, accessAdmitted, handleExplain},
		"/v1/records":         {"record", http.MethodGet, accessAdmitted, handleRecord},
		"/v1/records/content": {"content", http.MethodGet, accessAdmitted, handleContent},
		"/v1/sources":         {"sources", http.MethodGet, accessUser, handleSources},
		"/v1/sources/health":  {"source_health", http.MethodGet, accessUser, handleSourceHealth},
		"/v1/people":          {"people", http.MethodGet, accessUser, handlePeople},
		"/v1/session":         {"session", http.MethodGet, accessUser, handleSession},
		"/auth/login":         {"login", http.MethodGet, accessPublic, adaptSignIn(auth.SignInHandler.StartSignIn)},
		"/auth/callback":      {"callback", http.MethodGet, accessPublic, adaptSignIn(auth.SignInHandler.FinishSignIn)},
		"/auth/token":         {"token", http.MethodPost, accessPublic, adaptSignIn(auth.SignInHandler.IssueToken)},
		"/auth/logout":        {"logout", http.MethodPost, accessPublic, adaptSignIn(auth.SignInHandler.SignOut)},
		"/openapi.json":       {"openapi", http.MethodGet, accessPublic, handleOpenAPI},
		"/metrics":            {"metrics", http.MethodGet, accessPublic, adaptMetrics(promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))},
		"/healthz":            {"health", http.MethodGet, accessProbe, handleHealth},
		"/readyz":             {"readiness", http.MethodGet, accessProbe, handleReadiness},
	}
	s.webRoute = &route{"web", http.MethodGet, accessPublic, adaptHandler(web.NewHandler())}
}

func (r *route) serve(x *exchange) error {
	if err := r.checkTarget(x); err != nil {
		return err
	}
	if r.access >= accessPublic {
		if problem := x.backend.Authenticator.CheckOrigin(x.request); problem != nil {
			x.isAnonymous = true
			return problem
		}
	}
	if r.access >= accessUser {
		if err := x.authenticate(); err != nil {
			return err
		}
		limiter := x.backend.UserLimiter
		if problem := limiter.Acquire(x.identity.ID); problem != nil {
			x.decodeForAudit()
			return problem
		}
		defer limiter.Release(x.identity.ID)
	}
	if r.access >= accessAdmitted {
		return x.serveAdmitted()
	}
	return r.handle(x)
}

func (r *route) checkTarget(x *exchange) error {
	method, path := x.request.Method, x.request.URL.Path
	if r == x.server.webRoute && path != "/" && !strings.HasPrefix(path, "/assets/") && !strings.HasPrefix(path, "/#") {
		return api.NewProblem(api.CodeNotFound, "no endpoint has the path %.100q; /openapi.json lists them", path)
	}
	if method == r.method || method == http.MethodHead && r.method == http.MethodGet {
		return nil
	}
	x.Header().Set("Allow", r.method)
	problem := api.NewProblem(api.CodeInvalidRequest, "the method must be %s, not %.20s", r.method, method)
	problem.Status, problem.Title = http.StatusMethodNotAllowed, http.StatusText(http.StatusMethodNotAllowed)
	return problem
}

func adaptHandler(handler http.Handler) func(*exchange) error {
	return func(x *exchange) error {
		handler.ServeHTTP(x, x.request)
		return nil
	}
}

// adaptMetrics keeps the metrics, which name the sources and need no credentials, from the users' side of the balancer.
func adaptMetrics(handler http.Handler) func(*exchange) error {
	return func(x *exchange) error {
		if oidc, hasSignIn := x.backend.Authenticator.(*auth.OIDC); hasSignIn && oidc.IsPublicRequest(x.request) {
			return api.NewProblem(api.CodeForbidden, "/metrics is not served through a proxy or at auth.public_url; use the node's own address")
		}
		return adaptHandler(handler)(x)
	}
}

func adaptSignIn(method func(auth.SignInHandler, http.ResponseWriter, *http.Request) *api.Problem) func(*exchange) error {
	return func(x *exchange) error {
		handler, ok := x.backend.Authenticator.(auth.SignInHandler)
		if !ok {
			return api.NewProblem(api.CodeNotFound, "auth.mode %s has no sign-in", x.backend.Authenticator.GetMode())
		}
		if problem := method(handler, x, x.request); problem != nil {
			return problem
		}
		return nil
	}
}

func handleOpenAPI(x *exchange) error {
	return x.writeBody(http.StatusOK, contentTypeJSON, openAPIDocument)
}

func handleHealth(x *exchange) error {
	return x.writeBody(http.StatusOK, contentTypeText, []byte("ok\n"))
}

func handleReadiness(x *exchange) error {
	switch x.server.getPhase() {
	case PhaseStarting:
		return newRetryableProblem("the node is opening connections to its sources")
	case PhaseDraining:
		return newRetryableProblem("the node is shutting down")
	default:
		return handleHealth(x)
	}
}
