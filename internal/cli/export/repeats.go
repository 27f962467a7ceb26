package export

import (
	"context"
	"io"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// The ledger of an export is no file of its own. Each run builds it from the output, which it has just verified, so the
// two cannot disagree after a crash, and the output of an earlier release has one too.

// prepareLedger builds the ledger for a stream that restarts restartSources, unless the present one is still right.
func (e *exporter) prepareLedger(ctx context.Context, restartSources []string) error {
	e.recordReconfiguredSources(ctx, restartSources)
	rescopedNames := e.listRescopedSources(restartSources)
	if e.ledger != nil && slices.Equal(rescopedNames, e.rescopedNames) {
		return nil
	}
	e.capturePassState()
	e.ledger, e.rescopedNames, e.mailIndexBySource = nil, rescopedNames, map[string]mailIndex{}
	built := ledger.New()
	for _, name := range rescopedNames {
		built.MarkRescoped(name)
	}
	observeRow := built.Observe
	if e.state.Pass != nil {
		if err := e.loadExportedRows(ctx, built); err != nil {
			return err
		}
		observeRow = built.ObserveInPass
	}
	for row, err := range e.iterateWrittenRows() {
		if err != nil {
			return err
		}
		identity := row.identify(built)
		observeRow(identity)
		e.recordMail(row.Source, row.ID, identity)
	}
	e.ledger = built
	return nil
}

// iterateWrittenRows reads the rows that the state describes.
func (e *exporter) iterateWrittenRows() storedRows {
	if e.state.ByteCount == 0 { // A pass has no spool yet.
		return func(func(*storedRow, error) bool) {}
	}
	return iterateStoredRows(io.NewSectionReader(e.sink, 0, e.state.ByteCount), e.getSinkFormat(), e.state.EscapesInnerFormulas)
}

// recordReconfiguredSources asks whether the sources that are about to restart have been reconfigured. A scope does not show
// every setting that changes the ids.
func (e *exporter) recordReconfiguredSources(ctx context.Context, restartSources []string) {
	if len(restartSources) == 0 {
		return
	}
	request := api.SearchRequest{PageToken: e.state.PageToken, DropSources: e.Request.DropSources}
	explanation, err := e.server.Explain(ctx, api.ExplainRequest{SearchRequest: request})
	for _, name := range restartSources {
		if err != nil || slices.ContainsFunc(explanation.Sources, func(source api.SourceExplanation) bool {
			return source.Source == name && (source.Status == api.StatusReconfigured || source.Status == api.StatusDropped)
		}) {
			e.state.ReconfiguredSources = uniteNames(e.state.ReconfiguredSources, []string{name})
		}
	}
}

// listRescopedSources returns the sources that are read again in another configuration, in which an id of the output
// can name another record.
func (e *exporter) listRescopedSources(restartSources []string) []string {
	names := slices.Clone(e.state.ReconfiguredSources)
	for name, history := range e.state.HistoryBySource {
		scopes := slices.Concat(history.ScopesBeforeRestart, history.Scopes)
		if info := e.sourceInfoByName[name]; info.Scope != "" && !info.IsScopeStale {
			scopes = append(scopes, info.Scope)
		}
		if summary := e.state.Summary; summary != nil {
			for _, source := range summary.Sources {
				if source.Source == name && source.Searched && source.Scope != "" && !source.IsScopeStale {
					scopes = append(scopes, source.Scope)
				}
			}
		}
		isReadAgain := e.state.Pass != nil || slices.Contains(restartSources, name) || slices.Contains(e.state.RestartedSources, name)
		if isReadAgain && hasDifferentScopes(append(scopes, e.base.listScopes(name)...)) {
			names = append(names, name)
		}
	}
	return uniteNames(names, nil)
}

// selectNewRows records rows in the ledger, and returns those that it lacked, in the memory of rows.
func (e *exporter) selectNewRows(rows []api.Row) []api.Row {
	observeRow := e.ledger.Observe
	if pass := e.state.Pass; pass != nil && pass.SecondWalk != nil {
		observeRow = e.ledger.ObserveInSecondWalk
	} else if pass != nil {
		observeRow = e.ledger.ObserveInPass
	}
	newRows := rows[:0]
	for _, row := range rows {
		identity := e.ledger.IdentifyRow(&row)
		switch observeRow(identity) {
		case ledger.StatusNew, ledger.StatusHeld:
			row.MayRepeat = row.MayRepeat && !identity.HasStableID()
			newRows = append(newRows, row)
		case ledger.StatusNewVersion:
			row.MayRepeat = true
			newRows = append(newRows, row)
		case ledger.StatusRepeated:
			if !row.MayRepeat && !e.state.IsAtEnd { // The second walk of a pass repeats every row.
				e.recordUnmarkedRepeat(&row)
			}
		case ledger.StatusKnown:
			if e.withheld.isServedVersion(&row) {
				newRows = append(newRows, row)
			}
		}
	}
	return newRows
}

func (e *exporter) recordUnmarkedRepeat(row *api.Row) {
	if e.state.UnmarkedRepeatCounts == nil {
		e.state.UnmarkedRepeatCounts = map[string]int64{}
	}
	e.state.UnmarkedRepeatCounts[row.Source]++
	if e.state.UnmarkedRepeatCounts[row.Source] == 1 && e.OnRepeat != nil {
		e.OnRepeat(row.GetReference())
	}
}
