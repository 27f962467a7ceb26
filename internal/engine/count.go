package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/count"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// CountReport is one line of a count.
type CountReport struct {
	api.CountLine
	// Query, Order and SourceNames describe the walk.
	Query       string
	Order       api.Order
	SourceNames []string
	// Terms is nil unless the count is a term report.
	Terms []string
	// SourceRequestCount counts the source requests of the call so far.
	SourceRequestCount int
}

// Count counts all matches of a query or of a token's walk, or continues from a checkpoint. It calls emit on admission, with
// each checkpoint, and with the result. If sources failed, it emits a last checkpoint and then fails with their names.
func (e *Engine) Count(ctx context.Context, caller Caller, request *api.SearchRequest, emit func(*CountReport) error) error {
	ctx, caller, err := e.beginRequest(ctx, caller, request)
	if err != nil {
		return err
	}
	defer caller.memory.release()
	current, progress, err := e.openCount(caller, *request)
	if err != nil {
		return err
	}
	if token.IsCheckpoint(request.PageToken) && len(request.DropSources)+len(request.RestartSources) == 0 {
		current.lastCheckpoint = removeWhitespace(request.PageToken)
	}
	options := count.Options{Limiter: e.limiter, CallerID: caller.ID, AllowIncomplete: request.AllowIncomplete, OpenSource: current.openCountedSource}
	report := func(progress count.Progress) error { return current.reportCount(progress, false, emit) }
	last, err := count.Run(ctx, options, progress, report)
	if errors.Is(err, count.ErrCheckpointVoid) {
		last, err = count.Run(ctx, options, current.rewindCount(), report)
	}
	switch {
	case errors.Is(err, limiter.ErrOverloaded):
		return newOverloadedProblem()
	case err != nil:
		return err
	case len(last.Failures) == 0:
		return current.reportCount(last, true, emit)
	}
	if err := report(last); err != nil {
		return err
	}
	return newSourceProblem(current.listCountFailures(last))
}

// openCount returns the walk of request and the point at which its count starts.
func (e *Engine) openCount(caller Caller, request api.SearchRequest) (*openedWalk, count.Progress, error) {
	terms, err := e.openTermReport(&request)
	if err != nil {
		return nil, count.Progress{}, err
	}
	pageToken, sealedTally := token.CutCheckpoint(request.PageToken)
	if sealedTally != "" {
		request.PageToken = pageToken
	}
	request.StartTime = ""
	current := &openedWalk{engine: e, caller: caller, termReport: terms}
	if err := current.openRequest(&request, true); err != nil {
		return nil, count.Progress{}, err
	}
	if sealedTally == "" {
		return current, current.rewindCount(), nil
	}
	tally, err := e.keys.OpenTally(current.token, pageToken, sealedTally)
	if err != nil {
		return nil, count.Progress{}, newInvalidTokenProblem(err)
	}
	state := current.token.State
	current.resetFormatPins()
	if terms != nil {
		tally.Terms = terms.Tally
	}
	for index := range state.Sources {
		// The months are summed over the sources, so one source's share cannot be taken out.
		if each := &state.Sources[index]; each.IsRestarted || each.Status == merge.Dropped && tally.HasShare(index, each) {
			return current, current.rewindCount(), nil
		}
	}
	if tally.LacksWithheldCounts && (terms != nil || current.mayHaveWithheldRows(tally)) {
		return current, current.rewindCount(), nil
	}
	if timeHash := current.hashTimeSettings(tally); timeHash != tally.TimeHash && timeHash != 0 && tally.TimeHash != 0 {
		return current, current.rewindCount(), nil
	}
	return current, count.Progress{State: state, Tally: tally}, nil
}

// mayHaveWithheldRows reports whether tally has rows of a source that can withhold content.
func (w *openedWalk) mayHaveWithheldRows(tally *count.Tally) bool {
	for index, bound := range w.sources {
		if bound != nil && tally.Counts[index] > 0 {
			if _, listsParts := bound.capabilities.Schema.Find(query.UnsearchablePartsField); listsParts {
				return true
			}
		}
	}
	return false
}

// hashTimeSettings returns count.Tally.TimeHash for the present configuration, or 0 if that lacks a source with counted rows.
func (w *openedWalk) hashTimeSettings(tally *count.Tally) uint16 {
	var hash uint64
	for index, bound := range w.sources {
		if tally.Counts[index] == 0 {
			continue
		}
		if bound == nil {
			return 0
		}
		hash = 31*hash + bound.capabilities.SettingHashes.HashField(source.TimeField, false)
	}
	return uint16(hash%math.MaxUint16) + 1
}

// rewindCount returns the start of a count over the sources that the walk has not dropped.
func (w *openedWalk) rewindCount() count.Progress {
	w.token = w.token.Rewind()
	w.resetFormatPins()
	tally := count.NewTally(len(w.sources))
	tally.Terms = w.termReport.newTally()
	return count.Progress{State: w.token.State, Tally: tally}
}

func (w *openedWalk) openCountedSource(index int) (count.Source, *source.Error) {
	opened, err := w.openSource(index)
	return count.Source{
		Definition: opened.Definition, Policy: opened.Policy, RowSize: opened.RowSize,
		MaxEmptyReplies: w.getMaxEmptyReplies(index), CanExpire: w.token.Plan.Sources[index].CanExpire,
	}, err
}

func (w *openedWalk) listCountFailures(progress count.Progress) (failures []api.SourceFailure) {
	for _, index := range slices.Sorted(maps.Keys(progress.Failures)) {
		failures = append(failures, newSourceFailure(w.token.Plan.Sources[index].Name, progress.Failures[index]))
	}
	return failures
}

func (w *openedWalk) reportCount(progress count.Progress, isEnd bool, emit func(*CountReport) error) (err error) {
	walkPlan := w.token.Plan
	report := &CountReport{
		CountLine: api.CountLine{End: isEnd, Counts: w.describeCounts(progress)},
		Query:     walkPlan.QueryText, Order: walkPlan.Order, SourceNames: walkPlan.ListSourceNames(), SourceRequestCount: progress.RequestCount,
	}
	if !isEnd {
		for index := range w.formatPins {
			progress.State.Sources[index].StreamFormat = w.formatPins[index].Load()
		}
		tally := *progress.Tally
		tally.TimeHash = w.hashTimeSettings(&tally)
		report.PageToken, err = w.engine.keys.SealCheckpoint(w.token, progress.State, &tally)
		if err != nil {
			return err
		}
	}
	if w.termReport != nil {
		if isEnd {
			report.Notices = append(report.Notices, w.listTermNotices(report.SkippedSources)...)
		}
		if err := w.termReport.addCounts(report, progress.Tally.Terms, w.engine.termKeys[0]); err != nil {
			return err
		}
	}
	if !isEnd { // A checkpoint that no request can hold gives way to an earlier one, from which the count is as right.
		if len(report.PageToken) <= maxTermCheckpointBytes || w.lastCheckpoint == "" {
			w.lastCheckpoint = report.PageToken
		}
		report.PageToken = w.lastCheckpoint
	}
	return emit(report)
}

func (w *openedWalk) describeCounts(progress count.Progress) *api.Counts {
	walkPlan, tally := w.token.Plan, progress.Tally
	var unverifiedIndexes []int
	for index, isUnverified := range tally.IsUnverified {
		if isUnverified {
			unverifiedIndexes = append(unverifiedIndexes, index)
		}
	}
	counts := &api.Counts{
		Count: tally.Months.GetTotal(), CountsBySource: map[string]int64{}, CountsByMonth: map[string]int64{}, CountWithoutTime: tally.Months[count.NoMonth],
		PendingSources: []api.CountProgress{}, UnavailableSources: w.appendDropped(w.listCountFailures(progress)),
		Notices:        w.listNotices(),
		SkippedSources: listSkipped(walkPlan), UnverifiedSources: w.listUnverified(unverifiedIndexes...), SourceCount: w.countSelectedSources(), RowsScanned: progress.State.CountRowsScanned(),
	}
	var uncountedIndexes []int
	for index := range tally.Counts {
		if tally.LacksUnreadRows && !walkPlan.Sources[index].IsEmpty {
			uncountedIndexes = append(uncountedIndexes, index)
		}
	}
	counts.UnreadRows = w.describeUnreadRows(&tally.UnreadCounts, uncountedIndexes)
	counts.UnreadRowCount = counts.UnreadRows.GetRowCount()
	addWithheldCounts(counts, tally.WithheldCounts, walkPlan.ListSourceNames())
	counts.Complete = len(counts.UnavailableSources)+len(counts.WithheldCountsBySource) == 0
	for month, rowCount := range tally.Months {
		if month != count.NoMonth {
			counts.CountsByMonth[month.String()] = rowCount
		}
	}
	for index := range walkPlan.Sources {
		name, state := walkPlan.Sources[index].Name, &progress.State.Sources[index]
		isSkipped := slices.ContainsFunc(counts.SkippedSources, func(skipped api.SourceFailure) bool { return skipped.Source == name })
		if state.Status != merge.Dropped && !isSkipped && !w.isExcluded(index) {
			counts.CountsBySource[name] = tally.Counts[index]
		}
		if state.HasRemainingRows() {
			counts.PendingSources = append(counts.PendingSources, api.CountProgress{Source: name, RowsScanned: state.RowCount, RowsToScan: tally.RowsToScan[index]})
		}
	}
	return counts
}

// addWithheldCounts sets counts.WithheldCountsBySource from rowCounts, which is parallel to sourceNames, and adds the notice.
func addWithheldCounts(counts *api.Counts, rowCounts []int64, sourceNames []string) {
	var total int64
	var names []string
	for index, rowCount := range rowCounts {
		if rowCount == 0 {
			continue
		}
		if names == nil {
			counts.WithheldCountsBySource = map[string]int64{}
		}
		counts.WithheldCountsBySource[sourceNames[index]] = rowCount
		total, names = total+rowCount, append(names, sourceNames[index])
	}
	if total > 0 {
		detail := fmt.Sprintf("the count is incomplete: %d of its rows stand for content that the source withheld, such as a refused folder or "+
			"mailbox, and may be no match or many; unsearchable:true lists them", total)
		counts.Notices = append(counts.Notices, newSharedNotice(api.SourceWithheld, detail, names))
	}
}

// newSharedNotice returns one notice for all of sourceNames.
func newSharedNotice(code api.SourceCode, detail string, sourceNames []string) api.SourceFailure {
	notice := api.SourceFailure{Source: sourceNames[0], Code: code, Detail: detail}
	if len(sourceNames) > 1 {
		notice.Sources = sourceNames
	}
	return notice
}
