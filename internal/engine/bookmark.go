package engine

import "context"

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

func (r *walkRun) addRowList(page *Page) error {
	page.RowListResult = RowListUnneeded
	return nil
}

func (w *openedWalk) reopenBookmark(ctx context.Context, allowsIncomplete bool) (*Page, error) {
	return w.mergePage(ctx, allowsIncomplete)
}
