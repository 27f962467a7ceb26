package engine

import (
	"fmt"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/record"
)

// parseStartTime returns the key at which a walk in order starts. A bare date includes its whole UTC day.
func parseStartTime(text string, order api.Order) (iterator.Key, error) {
	text, isDescending := strings.ToUpper(strings.TrimSpace(text)), order == api.OrderNewest
	if order != api.OrderOldest && !isDescending {
		return iterator.Key{}, api.NewProblem(api.CodeInvalidRequest, `start_time requires the order "newest" or "oldest"`)
	}
	start, isTime := record.ParseRFC3339([]byte(text))
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		start = day
		isTime = true
		if isDescending {
			start = day.AddDate(0, 0, 1).Add(-time.Nanosecond)
		}
	}
	key := iterator.NewTimeKey(start, isDescending)
	if _, hasTime := key.GetTime(isDescending); !isTime || !hasTime {
		return key, api.NewProblem(api.CodeInvalidRequest, "start_time is %.64q, expected a date such as 2024-03-01 or a time such as 2024-03-01T08:00:00Z", text)
	}
	return key, nil
}

// moveToStartTime moves the new walk to the start_time of request. With allow_incomplete it drops the sources that cannot follow.
func (w *openedWalk) moveToStartTime(request *api.SearchRequest) error {
	key, err := parseStartTime(request.StartTime, request.Order)
	if err != nil {
		return err
	}
	var unseekable []api.SourceFailure
	for index := range w.token.Plan.Sources {
		bound := w.engine.sourcesByName[w.token.Plan.Sources[index].Name]
		if w.token.State.Sources[index].Status == merge.Active && !bound.canSeekTime() {
			unseekable = append(unseekable, newUnseekableFailure(bound))
			w.token.State.Drop(index)
		}
	}
	if len(unseekable) > 0 && !request.AllowIncomplete {
		return newProblemWithSources(api.CodeInvalidRequest, unseekable, "leave them out of sources, set allow_incomplete, or bound time in the query")
	}
	w.token, err = w.token.Reposition(request.Order)
	if err != nil {
		return api.NewProblem(api.CodeTokenBudgetExceeded, "%v", err)
	}
	for index := range w.token.Plan.Sources {
		// A source has another class only if the token has no space for its key.
		if planned := &w.token.Plan.Sources[index]; w.token.State.Sources[index].Status == merge.Active && planned.Method.Class != iterator.ClassSeekable {
			return api.NewProblem(api.CodeTokenBudgetExceeded,
				"a page token cannot hold the query and the time of each of %d sources, which start_time requires: shorten the query, select fewer sources, or bound time in the query",
				len(w.token.Plan.Sources))
		}
	}
	w.token.State.StartAt(key)
	return nil
}

// formatStartTime returns the start_time of the walk, or "".
func (w *openedWalk) formatStartTime() string {
	if start, hasTime := w.token.State.StartKey.GetTime(w.token.GetUserOrder() == api.OrderNewest); hasTime {
		return start.Format(time.RFC3339Nano)
	}
	return ""
}

func newUnseekableFailure(bound *boundSource) api.SourceFailure {
	detail := "it applies no range on time, which start_time requires"
	switch {
	case bound.lacksNullKeys():
		detail = "its entry has no null_keys, which start_time requires; `fedsearch check` prints the line to add"
	case bound.hasTimeRanges:
		detail = "it has read_mode: sequential, and start_time requires ranges"
	}
	return api.SourceFailure{Source: bound.Name, Code: api.SourceUnsupportedOrder, Detail: detail}
}

// formatNullKeysAdvice returns the end of the message that refuses walkPlan for its size.
func (e *Engine) formatNullKeysAdvice(walkPlan *plan.Plan) string {
	var names []string
	for index := range walkPlan.Sources {
		if bound := e.sourcesByName[walkPlan.Sources[index].Name]; bound.lacksNullKeys() {
			names = append(names, bound.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("; %d of them, such as %q, need a cursor only because their entries have no null_keys", len(names), names[0])
}

// turnReader is the iterator.BatchReader of a time order. It observes what turning the walk around depends on.
type turnReader struct {
	iterator.BatchReader
	walk *openedWalk
	// watermarkIndex is the source of the token's watermark, and firstBatch holds its first match.
	watermarkIndex int
	firstBatch     *iterator.Batch
	// hasUnorderedTies is true once a source has broken its declared order of ties.
	hasUnorderedTies bool
}

// ReadBatch implements iterator.BatchReader.
func (r *turnReader) ReadBatch(index int) (*iterator.Batch, error) {
	batch, err := r.BatchReader.ReadBatch(index)
	if batch == nil {
		return nil, err
	}
	if index == r.watermarkIndex && r.firstBatch == nil && len(batch.Matches) > 0 {
		r.firstBatch = batch
	}
	if batch.BreaksTieOrder && !r.walk.sources[index].capabilities.ReversesTies {
		r.hasUnorderedTies = true
	}
	return batch, nil
}

// findObstacle returns why the opposite order from state would not be the reverse of the walk, or "".
func (w *openedWalk) findObstacle(state *merge.State) (obstacle api.NoPreviousReason) {
	if state.HasUnorderedTies {
		obstacle = api.NoPreviousUnorderedTies
	}
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		switch class := planned.Method.Class; {
		case planned.IsEmpty || state.Sources[index].Status == merge.Dropped:
		case bound == nil:
			return api.NoPreviousIncomplete
		case w.token.Plan.ReadsSequentially:
			return api.NoPreviousUnseekable
		case bound.lacksNullKeys():
			return api.NoPreviousNullKeys
		case !bound.canSeekTime() || class != iterator.ClassSeekable && class != iterator.ClassKeyset || w.token.Plan.IsFormat1:
			return api.NoPreviousUnseekable
		case !bound.capabilities.OrdersTiesByID && !bound.capabilities.ReversesTies:
			obstacle = api.NoPreviousUnorderedTies
		}
	}
	if state.IsIncomplete {
		return api.NoPreviousIncomplete
	}
	return obstacle
}

// startsInsideRun reports whether the source of the watermark has further matches with its key.
func (r *walkRun) startsInsideRun() bool {
	batch := r.turn.firstBatch
	return batch != nil && batch.Reversed != nil && batch.Matches[0].Key == r.token.State.Watermark.Key
}

// buildReverseToken returns the token of the opposite order at the start of the run's only page, or the reason for none.
func (r *walkRun) buildReverseToken() (*token.Token, api.NoPreviousReason) {
	start, next, index := r.token.State, r.state, r.turn.watermarkIndex
	var inRun *iterator.Continuation
	switch batch, state := r.turn.firstBatch, &next.Sources[index]; {
	case r.startsInsideRun():
		inRun = batch.Reversed
	case batch == nil && state.HasRemainingRows() && state.Bound.Compare(start.Watermark.Key) <= 0:
		return nil, api.NoPreviousScanning
	}
	turned, err := r.token.Reverse()
	if err != nil {
		return nil, api.NoPreviousTokenSize
	}
	turned.State = start.Reverse(turned.Plan.GetMergePlan(), inRun, next)
	return turned, ""
}

// hasRowsBefore reports whether rows of the user's walk may precede state. The user's row offset does not tell, since rows
// that arrive behind a position move the start below zero.
func hasRowsBefore(state *merge.State) bool { return state.HasStartTime() || state.RowOffset > 0 }

// addPreviousToken gives the first page of a forward run its previous_page_token or the reason for none.
func (r *walkRun) addPreviousToken(page *Page) (err error) {
	if r.turn == nil || !hasRowsBefore(r.token.State) {
		return nil
	}
	page.NoPreviousReason = r.findObstacle(r.state)
	if page.NoPreviousReason != "" {
		return nil
	}
	var turned *token.Token
	turned, page.NoPreviousReason = r.buildReverseToken()
	if turned != nil {
		page.PreviousPageToken, err = r.sealToken(turned, turned.State)
	}
	return err
}

// readBackwardPage returns the page that ends where the run starts, in the user's order.
func (r *walkRun) readBackwardPage() (*Page, error) {
	page, err := r.readPage(r.token.PageSize)
	if err != nil {
		return nil, err
	}
	var turned *token.Token
	if page.StopReason != api.StopRecovering {
		turned, _ = r.buildReverseToken()
	}
	if turned == nil { // The page has no rows, and both tokens continue the search for its end.
		page.StopReason, page.PreviousPageToken = api.StopRecovering, page.NextPageToken
		return page, nil
	}
	page.reverseRows()
	page.RowOffset = r.state.GetUserOffset()
	obstacle := r.findObstacle(r.state)
	hasReachedStart, err := r.hasReachedStart()
	if err != nil {
		return nil, r.describeError(err)
	}
	switch {
	case page.StopReason == api.StopEnd:
		page.StopReason = api.StopPageFull
	case hasReachedStart:
	case obstacle != "":
		page.NoPreviousReason = obstacle
	default:
		page.PreviousPageToken = page.NextPageToken
	}
	page.NextPageToken, err = r.sealToken(turned, turned.State)
	return page, err
}

// hasReachedStart reports whether no row precedes the backward page that r has read. It looks for one where the walk began.
func (r *walkRun) hasReachedStart() (bool, error) {
	if r.state.IsAtEnd() || r.state.HasStartTime() || r.state.GetUserOffset() > 0 {
		return r.state.IsAtEnd(), nil
	}
	return r.merge.IsAtEnd()
}
