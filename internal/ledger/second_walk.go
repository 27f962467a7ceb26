package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

// A pass reads every source in the order interleave. A second walk, by time and without ranges, covers the sources for
// which that is no second access path.

// SecondWalkOrder is the order of the second walk of a pass.
const SecondWalkOrder = api.OrderOldest

var (
	refusalCodes = []api.ErrorCode{api.CodeInvalidRequest, api.CodeInvalidQuery, api.CodeTokenBudgetExceeded, api.CodeSourceFailed}
	outageCodes  = []api.SourceCode{api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited}
	// uncappedTypes are the types of sources whose protocol has no result cap.
	uncappedTypes = []string{"imap", "mysql", "opensearch", "postgres"}
)

// ErrGroupChanged ends the stream of a group that no longer needs one of its sources. Run then continues with the others.
var ErrGroupChanged = errors.New("the group of the second walk has changed")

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
	// ProbedSources are read in that order only up to their first row with a time, and FinishedProbes have reached it.
	ProbedSources  []string `json:"probed_sources,omitempty"`
	FinishedProbes []string `json:"finished_probes,omitempty"`
}

// RecordBatch follows each batch of the present group. rows includes those that the ledger has. If it returns ErrGroupChanged, the
// caller stores the rows and then returns that error to Run.
func (w *SecondWalk) RecordBatch(rows []api.Row, nextPageToken string) error {
	if w.RowCounts == nil {
		w.RowCounts = map[string]int64{}
	}
	finishedCount := len(w.FinishedProbes)
	for index := range rows {
		name := rows[index].Source
		w.RowCounts[name]++
		if slices.Contains(w.ProbedSources, name) && !slices.Contains(w.FinishedProbes, name) && hasTime(&rows[index]) {
			w.FinishedProbes = append(w.FinishedProbes, name)
		}
	}
	w.PageToken = cmp.Or(nextPageToken, w.PageToken)
	if len(w.FinishedProbes) > finishedCount && nextPageToken != "" {
		return ErrGroupChanged
	}
	return nil
}

func hasTime(row *api.Row) bool {
	var valueByName map[string]json.RawMessage
	_ = json.Unmarshal(row.Fields, &valueByName) // Fields that are no object have no time.
	_, isTime := record.ParseRFC3339([]byte(record.FormatValue(valueByName["time"])))
	return isTime
}

// reverseShortWalks selects the sources that have given fewer rows than in first, as at a result cap, which a source need not
// report. Rows without a time may then lie at the end that the walk has not reached. A cap can also follow the last match with a
// time, so it probes that end of each other source that can have one, if the ranges of first have omitted such rows.
func (w *SecondWalk) reverseShortWalks(first *FirstWalk) {
	w.IsReversed = true
	for _, source := range first.Summary.Sources {
		switch name := source.Source; {
		case !slices.Contains(w.WalkedSources, name):
		case w.RowCounts[name] < first.RowCounts[name]:
			w.Sources = append(w.Sources, name)
		case source.ReadsByRanges && !slices.Contains(uncappedTypes, source.Type):
			w.Sources, w.ProbedSources = append(w.Sources, name), append(w.ProbedSources, name)
		}
	}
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
		if errors.Is(err, ErrGroupChanged) {
			continue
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
		if slices.Contains(dropSources, name) || slices.Contains(w.FinishedProbes, name) {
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
	isRefused := false
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		failures, isRefused = problem.Sources, problem.Code != api.CodeSourceFailed || len(problem.Sources) == 0
	}
	for _, name := range w.Sources {
		index := slices.IndexFunc(failures, func(failure api.SourceFailure) bool { return failure.Source == name })
		switch {
		case slices.Contains(w.FinishedProbes, name):
			w.WalkedSources = append(w.WalkedSources, name)
		case isRefused || slices.Contains(dropSources, name):
		case index < 0:
			w.WalkedSources = append(w.WalkedSources, name)
		case failures[index].IsResultCap:
			w.CappedSources = append(w.CappedSources, name)
		}
	}
}
