package engine

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/bookmark"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// RowListResult says what became of the row list of a page.
type RowListResult string

// The results. The first four belong to a request without a list.
const (
	// RowListUnneeded means that merging again is as good, or that the page cannot be reproduced.
	RowListUnneeded RowListResult = "unneeded"
	RowListAdded    RowListResult = "added"
	// RowListReduced means that only a list fitted that reads some sources from their positions.
	RowListReduced  RowListResult = "reduced"
	RowListTooLarge RowListResult = "too_large"
	RowListReopened RowListResult = "reopened"
	// RowListMismatched means that the list of the request did not yield its rows, so that the page was merged.
	RowListMismatched RowListResult = "mismatched"
)

// addRowList adds a bookmark.List to the page_token of page, the only page of r, unless merging again is as good or no list fits.
func (r *walkRun) addRowList(page *Page) error {
	merged := &r.lastMerged
	rereadsTies := func(index int) bool { return r.token.Plan.Sources[index].Method.Class == iterator.ClassSeekable }
	if len(merged.Failures) > 0 || page.StopReason == api.StopRecovering ||
		r.recorder.WasMergeCheap(len(page.Rows), r.hidesWork, rereadsTies) {
		page.RowListResult = RowListUnneeded
		return nil
	}
	err := r.sealBookmark(page)
	if errors.Is(err, token.ErrTooLarge) {
		page.RowListResult = RowListTooLarge
		return nil
	}
	return err
}

// hidesWork reports whether one batch of the source at index may stand for a scan at a gateway, several round trips, or
// whole fixed pages.
func (w *openedWalk) hidesWork(index int) bool {
	capabilities := &w.sources[index].capabilities
	return capabilities.AppliesWholeFilter || capabilities.HasLocators || capabilities.FixedPageSize
}

// sealBookmark gives page the largest list that fits, or returns token.ErrTooLarge.
func (r *walkRun) sealBookmark(page *Page) error {
	list, err := r.describePage(page)
	if err != nil {
		return err
	}
	start, err := r.getPayload(r.text, r.token.State)
	if err != nil {
		return err
	}
	page.RowListResult = RowListAdded
	for scope := bookmark.ScopeAll; scope <= bookmark.ScopeNone; scope++ {
		if err := r.recorder.SetRows(list, r.token, &r.lastMerged, scope, r.getDefinition); err != nil {
			return err
		}
		text, err := r.engine.keys.SealBookmark(start, list.Encode(start))
		if !errors.Is(err, token.ErrTooLarge) {
			page.PageToken = text
			return err
		}
		page.RowListResult = RowListReduced
	}
	return token.ErrTooLarge
}

// describePage returns the list of page without its rows.
func (r *walkRun) describePage(page *Page) (_ *bookmark.List, err error) {
	list := &bookmark.List{StopReason: page.StopReason, NoPreviousReason: page.NoPreviousReason, UnverifiedIndexes: r.lastMerged.UnverifiedIndexes}
	endText, reverseText := r.selectTokens(page)
	list.HasEndToken = *endText != ""
	list.End, err = r.getPayload(*endText, r.state)
	if *reverseText != "" && err == nil {
		list.Reverse, err = r.buildReversePatch(*reverseText)
	}
	return list, err
}

func (r *walkRun) buildReversePatch(reverseText string) (bookmark.Patch, error) {
	actual := r.engine.keys.OpenPayload(reverseText)
	if !r.startsInsideRun() {
		return bookmark.NewPatch(actual, actual), nil
	}
	predicted, err := r.predictReverse(r.state)
	return bookmark.NewPatch(predicted, actual), err
}

// selectTokens returns the token of page that continues in the direction of the walk, and the one that turns around at its start.
func (w *openedWalk) selectTokens(page *Page) (end, reverse *string) {
	if w.token.State.IsBackward {
		return &page.PreviousPageToken, &page.NextPageToken
	}
	return &page.NextPageToken, &page.PreviousPageToken
}

// getPayload returns the payload of state. text is its token, which may be empty or have an earlier format.
func (w *openedWalk) getPayload(text string, state *merge.State) (token.Payload, error) {
	if payload := w.engine.keys.OpenPayload(text); payload != nil {
		return payload, nil
	}
	return w.token.Encode(state)
}

// predictReverse returns the payload that turns the walk around at the start of the page that ends at end. It is exact unless
// the page starts inside a run of ties.
func (w *openedWalk) predictReverse(end *merge.State) (token.Payload, error) {
	reversed, err := w.token.Reverse()
	if err != nil {
		return nil, err
	}
	return reversed.Encode(w.token.State.Reverse(reversed.Plan.GetMergePlan(), nil, end))
}

// getDefinition returns the stream of the source at index, which the prefetcher has already if the page has read it.
func (r *walkRun) getDefinition(index int) *stream.Definition {
	if definition := r.prefetcher.GetDefinition(index); definition != nil {
		return definition
	}
	return r.defineSource(index)
}

func (w *openedWalk) defineSource(index int) *stream.Definition {
	return w.token.Plan.Define(index, w.sources[index].Connector)
}

// reopenBookmark returns the page of the token's row list. After an error the merge shows what is there now, or names the failure.
func (w *openedWalk) reopenBookmark(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	list, err := bookmark.Decode(w.token.Bookmark, len(w.sources))
	if err != nil {
		return w.mergePage(ctx, allowsIncomplete)
	}
	listed, listError := w.readListedPage(ctx, list, allowsIncomplete)
	switch {
	case listError == nil:
		return listed, nil
	case errors.Is(listError, limiter.ErrOverloaded):
		return nil, newOverloadedProblem()
	}
	w.knownFailure, _ = errors.AsType[*merge.SourceError](listError)
	merged, err := w.mergePage(ctx, allowsIncomplete)
	if err != nil {
		return nil, err
	}
	if merged.hasFailedSource || errors.Is(listError, bookmark.ErrMismatch) || merged.PageToken == w.token.Bookmark.Text {
		return merged, nil
	}
	return w.retryRowList(ctx, list, merged, allowsIncomplete)
}

// retryRowList returns the page of list, or else merged. A merge shows insertions that the list does not, and its tokens reflect
// changes beyond the page, so a failure that has ended must not decide between the two.
func (w *openedWalk) retryRowList(ctx context.Context, list *bookmark.List, merged *Page, allowsIncomplete bool) (*Page, error) {
	listed, listError := w.readListedPage(ctx, list, allowsIncomplete)
	failure := bookmark.GetTransientFailure(listError)
	isOverloaded := errors.Is(listError, limiter.ErrOverloaded)
	isPermanent := failure == nil && !isOverloaded && ctx.Err() == nil
	if listError != nil && (isPermanent || list.HasRows(merged.mergedRows)) {
		return merged, nil
	}
	merged.Release()
	switch {
	case failure != nil:
		return w.mergeWithoutSource(ctx, failure, allowsIncomplete)
	case isOverloaded:
		return nil, newOverloadedProblem()
	case listError != nil:
		return nil, ctx.Err()
	}
	return listed, nil
}

// mergeWithoutSource returns a page that is incomplete because of failure, or else an error that names its source.
func (w *openedWalk) mergeWithoutSource(ctx context.Context, failure *merge.SourceError, allowsIncomplete bool) (*Page, error) {
	if allowsIncomplete {
		w.knownFailure = failure
		page, err := w.mergePage(ctx, true)
		if err != nil || page.hasFailedSource {
			return page, err
		}
		page.Release()
	}
	return nil, newSourceProblem([]api.SourceFailure{newSourceFailure(w.sourceNames[failure.SourceIndex], failure.Err)})
}

func (w *openedWalk) readListedPage(ctx context.Context, list *bookmark.List, allowsIncomplete bool) (*Page, error) {
	for index := range w.sources {
		if err := w.checkSource(index); err != nil {
			return nil, err
		}
	}
	page, err := w.buildListedPage(list)
	if err != nil {
		return nil, err
	}
	if err := w.fetchListedRows(ctx, list, page, allowsIncomplete); err != nil {
		page.Release()
		return nil, err
	}
	return page, nil
}

// buildListedPage returns the page of list without its rows.
func (w *openedWalk) buildListedPage(list *bookmark.List) (*Page, error) {
	end, err := token.DecodePayload(list.End, w.engine.directory)
	if err != nil {
		return nil, err
	}
	// A backward page is shown from its end.
	rowOffset := min(w.token.State.GetUserOffset(), end.State.GetUserOffset())
	merged := &merge.Page{StopReason: list.StopReason, UnverifiedIndexes: list.UnverifiedIndexes, Next: end.State}
	page := w.buildPage(merged, w.token.Bookmark.Text, rowOffset)
	page.RowListResult = RowListReopened
	page.NoPreviousReason = list.NoPreviousReason
	endText, reverseText := w.selectTokens(page)
	if list.HasEndToken {
		*endText, err = w.engine.keys.SealPayload(list.End)
	}
	if list.Reverse != nil && err == nil {
		*reverseText, err = w.sealReverse(list.Reverse, end.State)
	}
	return page, err
}

func (w *openedWalk) sealReverse(patch bookmark.Patch, end *merge.State) (string, error) {
	predicted, err := w.predictReverse(end)
	if err != nil {
		return "", err
	}
	payload, err := patch.Apply(predicted)
	if err != nil {
		return "", err
	}
	return w.engine.keys.SealPayload(payload)
}

// fetchListedRows gives page the rows of list. The caller releases page, also after an error.
func (w *openedWalk) fetchListedRows(ctx context.Context, list *bookmark.List, page *Page, allowsIncomplete bool) error {
	streamWalk := *w
	if list.StreamStart != nil {
		decoded, err := token.DecodePayload(list.StreamStart, w.engine.directory)
		if err != nil {
			return err
		}
		streamWalk.token = new(*w.token)
		streamWalk.token.State = decoded.State
	}
	fetcher := bookmark.Fetcher{
		SourceNames: page.SourceNames,
		OpenSource: func(index int) bookmark.Source {
			call := scheduler.Call{Caller: w.caller.ID, AllowIncomplete: allowsIncomplete}
			definition := w.defineSource(index)
			start := w.token.State.GetStart(index, definition.Class == iterator.ClassSeekable && definition.AllowsRanges())
			return bookmark.Source{Definition: definition, Policy: w.sources[index].Policy, Call: call, Start: start}
		},
		OpenStreams: func(ctx context.Context) bookmark.Streams {
			prefetcher, reader := streamWalk.openStreams(ctx, merge.Options{AllowIncomplete: allowsIncomplete})
			page.releases = append(page.releases, prefetcher.Close)
			return bookmark.Streams{BatchReader: reader, Admit: prefetcher.Admit, Dispatcher: prefetcher.GetDispatcher()}
		},
	}
	rows, err := fetcher.Fetch(ctx, list)
	page.setRows(rows)
	if w.token.State.IsBackward {
		page.reverseRows()
	}
	return err
}
