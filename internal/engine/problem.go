package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxFailuresInDetail bounds the failures that a problem's detail repeats from its list of sources.
const maxFailuresInDetail = 3

func isGatewayOverload(failure api.SourceFailure) bool {
	return source.IsGatewayOverload(failure.Code, failure.Detail)
}

// newProblemWithSources leaves out a source whose gateway was overloaded. If no other has failed, the code is overloaded.
func newProblemWithSources(code api.ErrorCode, failures []api.SourceFailure, advice string) *api.Problem {
	hasGatewayOverload := slices.ContainsFunc(failures, isGatewayOverload)
	failures = slices.DeleteFunc(slices.Clone(failures), isGatewayOverload)
	if hasGatewayOverload && len(failures) == 0 {
		problem := newOverloadedProblem()
		problem.Detail = "a gateway has no CPU or memory for another request; retry with the same request"
		return problem
	}
	var parts []string
	for _, failure := range failures[:min(len(failures), maxFailuresInDetail)] {
		parts = append(parts, fmt.Sprintf("source %q: %s: %s", failure.Source, failure.Code, failure.Detail))
	}
	if len(failures) > maxFailuresInDetail {
		parts = append(parts, fmt.Sprintf("and %d more sources", len(failures)-maxFailuresInDetail))
	}
	problem := api.NewProblem(code, "%s (%s)", strings.Join(parts, "; "), advice)
	problem.Sources = failures
	return problem
}

const retiredDetail = api.RetiredSourceDetail

func newSourceProblem(failures []api.SourceFailure) *api.Problem {
	advice := "the position is kept: retry, use allow_incomplete, or leave the source out, by sources with query or by drop_sources with page_token"
	if slices.ContainsFunc(failures, func(failure api.SourceFailure) bool {
		return failure.Code.IsPositionLost() && failure.Detail != retiredDetail || failure.Code == api.SourceCursorLoop
	}) {
		advice += "; restart_sources reads a source again from its start"
	}
	return newProblemWithSources(api.CodeSourceFailed, failures, advice)
}

// replaceAdvice returns err with advice in its detail if it is a source_failed problem, and otherwise unchanged.
func replaceAdvice(err error, advice string) error {
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeSourceFailed {
		return newProblemWithSources(problem.Code, problem.Sources, advice)
	}
	return err
}

func newOverloadedProblem() *api.Problem {
	problem := api.NewProblem(api.CodeOverloaded, "this node has no memory for another page, or has lost its connections to other nodes; retry with the same request")
	problem.RetryAfterSeconds = 1
	return problem
}

func newSourceFailure(name string, err *source.Error) api.SourceFailure {
	return api.SourceFailure{Source: name, Code: err.Code, Detail: err.Detail, IsResultCap: err.IsResultCap}
}

func newForbiddenFailure(name string) api.SourceFailure {
	return api.SourceFailure{Source: name, Code: api.SourceForbidden, Detail: "none of your groups grants it"}
}

func newUnsortableFailure(name string, order api.Order) api.SourceFailure {
	return api.SourceFailure{Source: name, Code: api.SourceUnsupportedOrder, Detail: fmt.Sprintf("it is not sortable, which order %q requires", order)}
}
