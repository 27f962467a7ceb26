package ledger

import (
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// A pass reads every source in the order interleave. A second walk, by time and without ranges, covers the sources for
// which that is no second access path.

// SecondWalkOrder is the order of the second walk of a pass.
const SecondWalkOrder = api.OrderOldest

// ListSecondWalkSources returns the sources that a pass reads again in SecondWalkOrder, given the order of the search
// and the summary of the pass's first walk. These can sort. Either the first walk has read them by ranges, or the
// search was an interleave too and their own order is unverified or only declared.
func ListSecondWalkSources(order api.Order, summary *api.ExportSummary, isSortable func(name string) bool) (names []string) {
	for _, source := range summary.Sources {
		hasDeclaredOrder := source.Type == "native" || source.Type == "rest"
		isUnverified := slices.Contains(summary.UnverifiedSources, source.Source)
		lacksSecondPath := source.ReadsByRanges || order == api.OrderInterleave && (hasDeclaredOrder || isUnverified)
		if source.Searched && isSortable(source.Source) && lacksSecondPath {
			names = append(names, source.Source)
		}
	}
	return names
}

// IsOrderUnavailable reports whether err, the error of a second walk, means that its sources cannot serve that walk, so
// that the pass ends without it. A failure that may be temporary does not.
func IsOrderUnavailable(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && slices.Contains(refusalCodes, problem.Code) && !slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool {
		return slices.Contains(outageCodes, failure.Code)
	})
}

var (
	refusalCodes = []api.ErrorCode{api.CodeInvalidRequest, api.CodeInvalidQuery, api.CodeTokenBudgetExceeded, api.CodeSourceFailed}
	outageCodes  = []api.SourceCode{api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited}
)

// BuildSecondWalkRequest returns the request that starts the second walk of sourceNames, or continues it at pageToken.
// isNeeded is false if dropSources leaves no source.
func BuildSecondWalkRequest(query string, sourceNames []string, pageToken string, dropSources []string) (_ api.SearchRequest, isNeeded bool) {
	request := api.SearchRequest{PageToken: pageToken, AllowIncomplete: true}
	if pageToken == "" {
		request.Query, request.Sources, request.Order = query, sourceNames, SecondWalkOrder
		request.ReadMode = api.ReadModeSequential
	}
	for _, name := range sourceNames {
		if slices.Contains(dropSources, name) {
			request.DropSources = append(request.DropSources, name)
		}
	}
	return request, len(request.DropSources) < len(sourceNames)
}

// ListWalkedSources returns those of sourceNames that a second walk has read to their end. err is nil, or satisfies
// IsOrderUnavailable. Such an error follows the rows of every source that it does not name.
func ListWalkedSources(sourceNames, dropSources []string, err error) []string {
	problem, isProblem := errors.AsType[*api.Problem](err)
	if isProblem && problem.Code != api.CodeSourceFailed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(sourceNames), func(name string) bool {
		return slices.Contains(dropSources, name) ||
			isProblem && slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool { return failure.Source == name })
	})
}
