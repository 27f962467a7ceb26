package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/service/admission"
	"github.com/fedsearch/fedsearch/internal/source"
)

// statusBySourceCode lets a client that reads only the status act correctly. Every other code is a 502.
var statusBySourceCode = map[api.SourceCode]int{
	api.SourceCursorExpired: http.StatusGone,
	api.SourceRateLimited:   http.StatusTooManyRequests,
	api.SourceTimeout:       http.StatusGatewayTimeout,
	api.SourceChanged:       http.StatusConflict,
	api.SourceReconfigured:  http.StatusConflict,
}

// problemByError holds the answers of a source.RecordReader that are no failures of the source.
var problemByError = map[error]api.Problem{
	source.ErrRecordNotFound: {Status: http.StatusNotFound, Code: native.GatewayCodeRecordNotFound},
	errors.ErrUnsupported:    {Status: http.StatusUnprocessableEntity, Code: native.GatewayCodeUnsupported},
}

// convertError logs a failure of the source, and returns the problem that err stands for with its code for the metrics.
func (g *Gateway) convertError(sourceName string, err error) (_ *native.GatewayProblem, code string) {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return &native.GatewayProblem{Problem: *problem}, string(problem.Code)
	}
	for known, problem := range problemByError {
		if errors.Is(err, known) {
			problem.Title = http.StatusText(problem.Status)
			problem.Detail = known.Error()
			return &native.GatewayProblem{Problem: problem}, string(problem.Code)
		}
	}
	failure := g.reportFailure(sourceName, err)
	problem := api.NewProblem(api.CodeSourceFailed, "source %q failed", sourceName)
	problem.Sources = []api.SourceFailure{{Source: sourceName, Code: failure.Code, Detail: failure.Detail}}
	problem.RetryAfterSeconds = int(math.Ceil(failure.RetryAfter.Seconds()))
	if status, ok := statusBySourceCode[failure.Code]; ok {
		problem.Status, problem.Title = status, http.StatusText(status)
	}
	return &native.GatewayProblem{Problem: *problem, IsAuthenticationFailure: failure.IsAuthenticationFailure}, string(failure.Code)
}

// reportFailure logs err, and returns it as the failure of the source.
func (g *Gateway) reportFailure(sourceName string, err error) *source.Error {
	failure := g.classifyError(err)
	g.failureLog.Do(func() {
		g.logger.Warn("request failed", "source", fmt.Sprintf("%.64s", sourceName), "code", failure.Code, "detail", failure.Detail)
	})
	return failure
}

func (g *Gateway) classifyError(err error) *source.Error {
	failure, isFailure := errors.AsType[*source.Error](err)
	switch {
	case isFailure:
		return failure
	case errors.Is(err, context.DeadlineExceeded):
		return source.Errorf(api.SourceTimeout, "the reply was not complete in time; if the source is slow and not down, "+
			"raise source_timeout from %v", g.current.Load().settings.SourceTimeout)
	case errors.Is(err, limiter.ErrOverloaded):
		return source.Errorf(api.SourceRateLimited, source.GatewayOverloadDetail)
	case errors.Is(err, admission.ErrCostlySource):
		return source.Errorf(api.SourceRateLimited, source.CostlySourcePrefix+source.GatewaySaturationDetail)
	case errors.Is(err, admission.ErrOverloaded):
		return source.Errorf(api.SourceRateLimited, source.GatewaySaturationDetail)
	}
	// The text of an unknown error may hold row content.
	return source.Errorf(api.SourceInvalidResponse, "internal error of type %T", err)
}

func writeProblem(writer http.ResponseWriter, problem *api.Problem) {
	writeGatewayProblem(writer, &native.GatewayProblem{Problem: *problem})
}

func writeGatewayProblem(writer http.ResponseWriter, problem *native.GatewayProblem) {
	if problem.RetryAfterSeconds > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(problem.RetryAfterSeconds))
	}
	writer.Header().Set("Content-Type", "application/problem+json")
	writer.WriteHeader(problem.Status)
	_ = json.NewEncoder(writer).Encode(problem) // The client has gone.
}

// writeLateProblem reports problem in the body of a reply whose status a heartbeat has sent.
func writeLateProblem(writer http.ResponseWriter, problem *native.GatewayProblem) {
	_ = json.NewEncoder(writer).Encode(map[string]any{"problem": problem}) // The client has gone.
}
