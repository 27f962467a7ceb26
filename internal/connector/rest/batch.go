package rest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// entry is one row as the API lists it.
type entry struct {
	item gjson.Result
	// cursor resumes after the row. It is nil if only the end of a reply has one.
	cursor []byte
	// time is the row's rank in a time order.
	time time.Time
	// owner is the connector of the row's partition, or nil.
	owner *connector
	// unservedReason is set in the row that stands for a partition that the API does not serve.
	unservedReason string
	mayRepeat      bool
}

// batch is the result of one paging step.
type batch struct {
	entries []entry
	next    source.Cursor
}

// newKeysetBatch drops the entries beyond limit, which their cursors can reach again. entries is empty only if isLast.
func newKeysetBatch(entries []entry, isLast bool, limit int) *batch {
	result := &batch{entries: entries}
	if len(entries) > limit || !isLast {
		result.entries = entries[:min(len(entries), limit)]
		result.next = source.NewCursor(string(result.entries[len(result.entries)-1].cursor))
	}
	return result
}

// buildDrafts charges memory, which may be nil, for the converted HTML of entries, and checks ctx with each charge.
func (c *connector) buildDrafts(ctx context.Context, entries []entry, memory source.MemoryAccount) (drafts []*rowDraft, err error) {
	const reservationBytes = 256 << 10
	drafts = make([]*rowDraft, len(entries))
	unreservedBytes := 0
	for index, listedRow := range entries {
		if drafts[index], err = listedRow.buildDraft(cmp.Or(listedRow.owner, c)); err != nil {
			return nil, err
		}
		if unreservedBytes += drafts[index].convertedBytes; unreservedBytes < reservationBytes {
			continue
		}
		if ctx.Err() != nil {
			return nil, httpsource.NewTimeoutError()
		}
		if memory != nil {
			if err := memory.Reserve(unreservedBytes); err != nil {
				return nil, err
			}
		}
		unreservedBytes = 0
	}
	return drafts, nil
}

// emitBatch completes the rows of listed by their details, yields them, and returns the cursor that follows them.
func (c *connector) emitBatch(ctx context.Context, request source.PageRequest, listed *batch, yield func(*source.Row) error) (source.Cursor, error) {
	if err := c.checkScopeColumns(ctx); err != nil {
		return source.Cursor{}, err
	}
	drafts, err := c.buildDrafts(ctx, listed.entries, request.Memory)
	if err != nil {
		return source.Cursor{}, err
	}
	if slices.Contains(request.Residual.ListFields(), query.UnsearchablePartsField) {
		if err := c.noteMigratedAuthors(ctx, request.Memory, drafts...); err != nil {
			return source.Cursor{}, err
		}
	}
	readsDetails := slices.ContainsFunc(request.ListRequiredFields(), func(name string) bool { return !c.isListedField(name) })
	if (len(c.details) > 0 || c.hasAttachments() || c.Supplement != nil) && (readsDetails || !request.OmitsContent) {
		if err := c.completeRows(ctx, request, drafts); err != nil {
			return source.Cursor{}, err
		}
	}
	if err := c.checkCredentials(ctx); err != nil {
		return source.Cursor{}, err
	}
	var builder record.Builder
	var row source.Row
	guard := source.NewGuard(ctx, extract.NewMemory(request.Memory))
	for index, listedRow := range listed.entries {
		if drafts[index].fitTexts(guard, request.Residual); guard.Err() != nil {
			return source.Cursor{}, getGuardError(ctx, guard)
		}
		if err := drafts[index].buildRecord(&builder, &row.Record); err != nil {
			return source.Cursor{}, err
		}
		row.Cursor = listedRow.cursor
		row.MayRepeat = listedRow.mayRepeat
		row.Locator = drafts[index].appendLocator(row.Locator[:0], &request, listed.entries[:index])
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	return listed.next, nil
}

func listConjuncts(filter query.Filter) []query.Filter {
	if filter.Kind == query.KindAnd {
		return filter.Children
	}
	return []query.Filter{filter}
}
