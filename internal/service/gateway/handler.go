package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/site"
)

// writeTimeout bounds how long a client that does not read holds the memory of its reply.
const writeTimeout = 30 * time.Second

var errBodyCut = errors.New("the body of the reply was not written whole")

// operation computes the reply to an admitted request, and returns the function that writes its body.
type operation func(ctx context.Context, x *exchange) (writeBody func(http.ResponseWriter) error, err error)

func (g *Gateway) buildRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if g.isDraining.Load() {
			writeProblem(writer, api.NewProblem(api.CodeOverloaded, "the gateway is draining"))
		}
	})
	metricsHandler := promhttp.HandlerFor(g.registry, promhttp.HandlerOpts{})
	routes.Handle("GET /metrics", g.requireAccess(func(writer http.ResponseWriter, request *http.Request, _ *generation) {
		metricsHandler.ServeHTTP(writer, request)
	}))
	routes.Handle("GET /v1/sources/health", g.requireAccess(serveSourceHealth))
	routes.Handle("POST /"+site.Path, g.stripes.StatePath(g.requireAccess(g.serveSite)))
	routes.Handle("POST /"+native.GatewayStripePath, g.stripes.StatePath(g.requireAccess(g.serveStripe)))
	routes.Handle("POST /"+native.GatewayValuesPath, g.buildSummaryHandler(listValues))
	routes.Handle("POST /"+native.GatewayScopesPath, g.buildSummaryHandler(fetchScope))
	for endpoint, handler := range map[string]http.Handler{
		"search":    g.requireAccess(refuseEarlierProtocol),
		"search/v2": g.requireAccess(refuseEarlierProtocol),
		"count":     g.requireAccess(refuseEarlierProtocol),
		"record":    gzhttp.GzipHandler(g.buildHandler(fetchRecord)),
		"content":   g.buildHandler(openContent),
		"describe":  g.buildHandler(describeSource),
	} {
		routes.Handle("POST /{source}/"+endpoint, handler)
	}
	return routes
}

func serveSourceHealth(writer http.ResponseWriter, _ *http.Request, current *generation) {
	list := api.SourceHealthList{Sources: []api.SourceHealth{}}
	for index := range current.settings.Sources {
		list.Sources = append(list.Sources, current.upstreamByName[current.settings.Sources[index].Name].poller.GetHealth())
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(list) // The client has gone.
}

func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if g.isDraining.Load() {
		writer.Header().Set("Connection", "close")
	}
	writer.Header().Set("Cache-Control", "no-store")
	// It fails only for a writer that is not a connection.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(g.current.Load().settings.SourceTimeout + writeTimeout))
	g.routes.ServeHTTP(writer, request)
}

// requireAccess passes the requests with valid credentials to next, with the generation that stays open until it returns.
func (g *Gateway) requireAccess(next func(http.ResponseWriter, *http.Request, *generation)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := g.acquireGeneration()
		defer current.usage.RUnlock()
		if problem := current.access.checkRequest(request); problem != nil {
			g.metrics.deniedRequests.Inc()
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeProblem(writer, problem)
			return
		}
		if g.adoptReplicaCount(request, current) {
			current = g.acquireGeneration()
			defer current.usage.RUnlock()
		}
		next(writer, request, current)
	})
}

// waitForProcessor returns the caller of request once the process has CPU for it, before its body is read.
func (g *Gateway) waitForProcessor(request *http.Request) (host string, _ error) {
	host, _, _ = net.SplitHostPort(request.RemoteAddr)
	if g.gate == nil {
		return host, nil
	}
	return host, g.gate.Admit(request.Context(), host)
}

func (g *Gateway) buildHandler(operate operation) http.Handler {
	return g.requireAccess(func(writer http.ResponseWriter, request *http.Request, current *generation) {
		name := request.PathValue("source")
		target := current.upstreamByName[name]
		if target == nil {
			problem := api.NewProblem(api.CodeNotFound, "no source is named %.64q; check the path of url", name)
			problem.Sources = []api.SourceFailure{{Code: api.SourceReconfigured, Detail: problem.Detail}}
			writeProblem(writer, problem)
			return
		}
		start, code := time.Now(), "ok"
		x := &exchange{
			generation: current, upstream: target, writer: writer, isHTTP10: !request.ProtoAtLeast(1, 1),
		}
		err := g.serveSource(x, request, operate)
		switch {
		case request.Context().Err() != nil:
			code = "canceled"
		case errors.Is(err, errBodyCut):
			code = string(api.SourceInvalidResponse)
		case err != nil:
			code = g.writeFailure(x, err)
		}
		target.metrics.recordRequest(code, time.Since(start))
		// net/http also cancels a request whose body has timed out, and its client is still waiting.
		if errors.Is(err, errBodyCut) || err != nil && code == "canceled" {
			panic(http.ErrAbortHandler) // A return would end the body as if it were whole.
		}
	})
}

// serveSource writes a reply, or returns an error. Unless that is errBodyCut, it has written at most a heartbeat.
func (g *Gateway) serveSource(x *exchange, request *http.Request, operate operation) (err error) {
	callerID, err := g.waitForProcessor(request)
	if err != nil {
		return err
	}
	request = new(*request) // The body is replaced, and net/http inspects the original.
	releaseBody, err := g.bodyBudget.reserveBody(request)
	if err != nil {
		return err
	}
	defer releaseBody()
	x.request, err = decodeRequest(x.writer, request)
	if err != nil {
		return err
	}
	var ctx context.Context
	ctx, x.cancel = context.WithCancel(request.Context())
	defer x.cancel()
	if err := x.admit(ctx, g.limiter, callerID); err != nil {
		return err
	}
	defer x.lease.Release()
	defer x.heartbeat.stop() // After a panic too, the writer must not be used.
	x.writer.Header().Set("Content-Type", "application/json")
	writeBody, err := operate(ctx, x)
	if err != nil {
		return err
	}
	x.heartbeat.stop()
	if err := writeBody(x.writer); err != nil {
		return errBodyCut
	}
	return nil
}

// writeFailure answers with the problem that err stands for, and returns its code for the metrics.
func (g *Gateway) writeFailure(x *exchange, err error) (code string) {
	problem, code := g.convertError(x.upstream.name, err)
	if x.heartbeat.isSent {
		writeLateProblem(x.writer, problem)
	} else {
		writeGatewayProblem(x.writer, problem)
	}
	return code
}
