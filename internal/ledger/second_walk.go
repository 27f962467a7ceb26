package ledger

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
)

// A pass reads every source in the order interleave. A second walk, by time and without ranges, covers the sources for
// which that is no second access path.

// SecondWalkOrder is the order of the second walk of a pass.
const SecondWalkOrder = api.OrderOldest

var (
	refusalCodes = []api.ErrorCode{api.CodeInvalidRequest, api.CodeInvalidQuery, api.CodeTokenBudgetExceeded, api.CodeSourceFailed}
	outageCodes  = []api.SourceCode{api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited}
	// resultCapDetails identify the failure of a source whose cursors cannot reach its end, so that ranges are its only access path.
	resultCapDetails = []string{"as under a result cap", "response.max_results is "}
)

// SecondWalk is the stored progress of a second walk. It reads its sources in groups, since a token has space for only so many cursors.
type SecondWalk struct {
	// Sources is the present group, and PageToken its position.
	Sources   []string `json:"sources,omitempty"`
	PageToken string   `json:"page_token,omitempty"`
	// PendingGroups follow the present one.
	PendingGroups [][]string `json:"pending_groups,omitempty"`
	// WalkedSources were read to their end, and CappedSources to the end of what their cursors reach.
	WalkedSources []string `json:"walked_sources,omitempty"`
	CappedSources []string `json:"capped_sources,omitempty"`
	// RowCounts counts the rows that each source has given.
	RowCounts map[string]int64 `json:"row_counts,omitempty"`
	// IsReversed is true once the sources whose walk was short are read in the opposite order.
	IsReversed bool `json:"reversed,omitempty"`
}

// RecordBatch follows each batch of the present group. rows includes those that the ledger has.
func (w *SecondWalk) RecordBatch(rows []api.Row, nextPageToken string) {
	if w.RowCounts == nil {
		w.RowCounts = map[string]int64{}
	}
	for index := range rows {
		w.RowCounts[rows[index].Source]++
	}
	w.PageToken = cmp.Or(nextPageToken, w.PageToken)
}

// reverseShortWalks selects the sources that have given fewer rows than in first, as at a result cap, which a source need not
// report. Rows without a time may then lie at the end that the walk has not reached.
func (w *SecondWalk) reverseShortWalks(first *FirstWalk) {
	w.IsReversed, w.Sources = true, slices.DeleteFunc(slices.Clone(w.WalkedSources), func(name string) bool {
		return w.RowCounts[name] >= first.RowCounts[name]
	})
	w.WalkedSources = slices.DeleteFunc(w.WalkedSources, func(name string) bool { return slices.Contains(w.Sources, name) })
	w.Sources, w.CappedSources = append(w.Sources, w.CappedSources...), nil
}

// FirstWalk describes the finished first walk of a pass.
type FirstWalk struct {
	Query string
	// Order is that of the search.
	Order   api.Order
	Summary *api.ExportSummary
	// InfoByName describes the sources that the caller may read.
	InfoByName map[string]api.SourceInfo
	// RowCounts is the result of CountSeenRows.
	RowCounts map[string]int64
}

// listSecondWalkSources returns the sources that a pass reads again in SecondWalkOrder. These can sort. Either the first walk has
// read them by ranges, or the search was an interleave too and their own order is unverified or only declared.
func (f *FirstWalk) listSecondWalkSources() (names []string) {
	for _, source := range f.Summary.Sources {
		hasDeclaredOrder := source.Type == "native" || source.Type == "rest"
		isUnverified := slices.Contains(f.Summary.UnverifiedSources, source.Source)
		lacksSecondPath := source.ReadsByRanges || f.Order == api.OrderInterleave && (hasDeclaredOrder || isUnverified)
		if source.Searched && f.InfoByName[source.Source].Sortable && lacksSecondPath {
			names = append(names, source.Source)
		}
	}
	return names
}

// NewSecondWalk returns the start of the walk that follows f.
func (f *FirstWalk) NewSecondWalk() *SecondWalk {
	return &SecondWalk{Sources: f.listSecondWalkSources()}
}

// ListUncheckedSources returns the sources that need a second walk and have no evidence of one in walk, whatever the cause.
func (f *FirstWalk) ListUncheckedSources(walk *SecondWalk) []string {
	return slices.DeleteFunc(f.listSecondWalkSources(), func(name string) bool {
		return slices.Contains(walk.WalkedSources, name) || slices.Contains(walk.CappedSources, name)
	})
}

// listFieldSources returns sources of the first walk that together have each field which those of group lack.
func (f *FirstWalk) listFieldSources(group []string) (names []string) {
	isCovered := map[[2]string]bool{}
	addFields := func(sourceName string) (hasNewField bool) {
		for name, field := range f.InfoByName[sourceName].Fields {
			key := [2]string{name, field.Type}
			hasNewField, isCovered[key] = hasNewField || !isCovered[key], true
		}
		return hasNewField
	}
	for _, name := range group {
		addFields(name)
	}
	for _, source := range f.Summary.Sources {
		if source.Status != api.StatusNotSelected && source.Status != api.StatusAddedSince && addFields(source.Source) {
			names = append(names, source.Source)
		}
	}
	return names
}

// Run continues w to its end, without dropSources. readGroup reads the stream of a request, and calls RecordBatch after each
// batch. Run returns the error of an outage, after which it can be called again.
func (w *SecondWalk) Run(first *FirstWalk, dropSources []string, readGroup func(api.SearchRequest) error) error {
	for len(w.Sources) > 0 {
		request := w.buildRequest(first.Query, dropSources)
		var err error
		if len(request.DropSources) < len(w.Sources) {
			err = readGroup(request)
		}
		// A query is invalid unless some selected source has each of its fields, so such sources are selected and dropped.
		if fieldSources := first.listFieldSources(w.Sources); w.isRefused(err, api.CodeInvalidQuery) && len(fieldSources) > 0 {
			request.Sources, request.DropSources = slices.Concat(w.Sources, fieldSources), slices.Concat(request.DropSources, fieldSources)
			err = readGroup(request)
		}
		if err != nil && !isLastingFailure(err) {
			return err
		}
		if half := len(w.Sources) / 2; w.isRefused(err, api.CodeTokenBudgetExceeded) && half > 0 {
			w.PendingGroups = append(w.PendingGroups, w.Sources[half:], w.Sources[:half])
		} else {
			w.recordGroup(request.DropSources, err)
		}
		w.Sources, w.PageToken = nil, ""
		if last := len(w.PendingGroups) - 1; last >= 0 {
			w.Sources, w.PendingGroups = w.PendingGroups[last], w.PendingGroups[:last]
		} else if !w.IsReversed {
			w.reverseShortWalks(first)
		}
	}
	return nil
}

func (w *SecondWalk) buildRequest(query string, dropSources []string) api.SearchRequest {
	request := api.SearchRequest{PageToken: w.PageToken, AllowIncomplete: true}
	if w.PageToken == "" {
		request.Query, request.Sources, request.Order, request.ReadMode = query, w.Sources, SecondWalkOrder, api.ReadModeSequential
		if w.IsReversed {
			request.Order = api.OrderNewest
		}
	}
	for _, name := range w.Sources {
		if slices.Contains(dropSources, name) {
			request.DropSources = append(request.DropSources, name)
		}
	}
	return request
}

// isRefused reports whether err has refused the start of the present group with code.
func (w *SecondWalk) isRefused(err error, code api.ErrorCode) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == code && w.PageToken == ""
}

// isLastingFailure reports whether a rerun would not get past err, so that the pass ends without the sources that it concerns.
func isLastingFailure(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && slices.Contains(refusalCodes, problem.Code) && !slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool {
		return slices.Contains(outageCodes, failure.Code)
	})
}

// recordGroup takes the result of the present group. source_failed follows the rows of every source that it does not name.
func (w *SecondWalk) recordGroup(dropSources []string, err error) {
	var failures []api.SourceFailure
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		if failures = problem.Sources; problem.Code != api.CodeSourceFailed || len(failures) == 0 {
			return
		}
	}
	for _, name := range w.Sources {
		index := slices.IndexFunc(failures, func(failure api.SourceFailure) bool { return failure.Source == name })
		switch {
		case slices.Contains(dropSources, name):
		case index < 0:
			w.WalkedSources = append(w.WalkedSources, name)
		case slices.ContainsFunc(resultCapDetails, func(detail string) bool { return strings.Contains(failures[index].Detail, detail) }):
			w.CappedSources = append(w.CappedSources, name)
		}
	}
}
