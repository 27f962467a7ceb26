package check

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// measurePackedBytes returns the least max_cursor_bytes or max_id_bytes that admits value.
func measurePackedBytes(value string) int {
	return sort.Search(len(value), func(maxBytes int) bool { return cursorpack.Fits(value, maxBytes) })
}

func listIDs(pages []*page) (ids []string) {
	for _, received := range pages {
		ids = append(ids, received.ids...)
	}
	return ids
}

// checkSample examines consecutive replies, and returns the rows that they retain.
func (p *prober) checkSample(pages []*page) (records []record.Record) {
	ids := listIDs(pages)
	p.report.SampleRowCount = len(ids)
	p.checkPageSize(pages)
	isDirect := !p.capabilities.AppliesWholeFilter // `check --gateway` examines the cursors and the fields of the source behind a gateway.
	if isDirect {
		p.checkCursors(pages)
	}
	p.checkIDs(ids)
	maxRowBytes := 0
	for _, received := range pages {
		records = append(records, received.records...)
		maxRowBytes = max(maxRowBytes, received.maxRowBytes)
	}
	if maxRowBytes > p.capabilities.MaxRowBytes {
		p.addFault(fmt.Sprintf("max_row_bytes: %d or more", maxRowBytes), "a row exceeds max_row_bytes %d", p.capabilities.MaxRowBytes)
	}
	if len(ids) == 0 {
		p.addAdvice("", "the source sent no row, so only its reachability was checked")
	} else if isDirect {
		p.checkFields(records)
		p.suggestOrdering(ids, records)
	}
	return records
}

func (p *prober) checkPageSize(pages []*page) {
	var overlong *page
	// fullSizes holds the row counts of the replies that could have had max_page_size rows.
	var fullSizes []int
	for _, received := range pages {
		p.report.PageSize = max(p.report.PageSize, len(received.ids))
		if overlong == nil && len(received.ids) > received.limit {
			overlong = received
		}
		if received.limit == p.capabilities.MaxPageSize && received.next.Valid && len(received.ids) > 0 {
			fullSizes = append(fullSizes, len(received.ids))
		}
	}
	p.report.MaxPageSize = p.capabilities.MaxPageSize
	change := fmt.Sprintf("max_page_size: %d", p.report.PageSize)
	switch {
	case p.report.PageSize > maxReplyRows:
		p.addFault("", "a reply to limit %d has more than %d rows; the source must page its results", overlong.limit, maxReplyRows)
	case overlong != nil && !p.capabilities.FixedPageSize:
		if len(fullSizes) == 0 { // The source is smaller than its page.
			change = fmt.Sprintf("max_page_size: its page size, at least %d", p.report.PageSize)
		}
		p.addFault("fixed_page_size: true, "+change, "a reply to limit %d has %d rows: an over-long page", overlong.limit, len(overlong.ids))
	case overlong != nil:
		p.addFault(change, "a reply has %d rows, more than max_page_size %d: an over-long page", len(overlong.ids), overlong.limit)
	case len(fullSizes) >= samplePageCount && slices.Min(fullSizes) == p.report.PageSize && p.report.PageSize < p.capabilities.MaxPageSize:
		p.addAdvice(change, "the source clamps limit %d to %d rows, so a turn takes several round trips", p.capabilities.MaxPageSize, p.report.PageSize)
	}
}

func (p *prober) checkCursors(pages []*page) {
	rowCount := 0
	for _, received := range pages {
		rowCount += len(received.ids)
		p.report.CursorBytes = max(p.report.CursorBytes, received.maxRowCursorBytes, measurePackedBytes(received.next.Value))
		if !received.next.Valid {
			break
		}
		if received.next == received.cursor || received.next.Value == "" {
			p.addFault("", "next_cursor is empty or equals the cursor of the request: a cursor loop; the end of the rows is null")
			return
		}
		if offset, err := strconv.Atoi(received.next.Value); p.capabilities.CursorType == source.CursorOffset && (err != nil || offset != rowCount) {
			p.addFault("cursor_type: opaque", "the cursor after %d rows is not the offset %d", rowCount, rowCount)
			return
		}
	}
	if (&iterator.Method{CursorType: p.capabilities.CursorType}).IsAddressable() {
		return
	}
	p.report.MaxCursorBytes = p.capabilities.MaxCursorBytes
	if p.report.CursorBytes > p.report.MaxCursorBytes {
		p.addFault(fmt.Sprintf("max_cursor_bytes: %d, or more if cursors grow with depth", p.report.CursorBytes),
			"a cursor takes %d bytes, more than max_cursor_bytes %d", p.report.CursorBytes, p.report.MaxCursorBytes)
	}
}

func (p *prober) checkIDs(ids []string) {
	p.report.IDsIncrease = areIDsOrdered(ids, false)
	indexByID := make(map[string]int, len(ids))
	for index, id := range ids {
		if earlier, isRepeated := indexByID[id]; isRepeated {
			p.report.IDsIncrease = false
			p.addFault("", "rows %d and %d have the same id: the source's ids are not unique, or its cursors loop", earlier+1, index+1)
			return
		}
		indexByID[id], p.report.IDBytes = index, max(p.report.IDBytes, measurePackedBytes(id))
	}
	switch ordering := p.capabilities.OrderedBy; {
	case ordering.Field != source.IDField || plan.ListMethods(p.connector, source.OrderSource)[0].Ordering != ordering:
	case len(ids) > 1 && !areIDsOrdered(ids, ordering.IsDescending):
		p.addFault("ordered_by: remove it", "the ids do not strictly follow ordered_by %s", ordering)
	case p.report.IDBytes > p.capabilities.MaxIDBytes:
		p.addFault(fmt.Sprintf("max_id_bytes: %d, or more if later ids are longer", p.report.IDBytes),
			"an id takes %d bytes, more than max_id_bytes %d", p.report.IDBytes, p.capabilities.MaxIDBytes)
	}
}

// checkStability sends the sample's first two cursors again with other limits, as a resumed page does, and expects the
// rows of the sample. The small request also measures the round trip on an open connection.
func (p *prober) checkStability(ctx context.Context, pages []*page) {
	for index, limit := range []int{p.capabilities.MaxPageSize, p.getSmallestLimit()} {
		remaining := pages[min(index, len(pages)-1):]
		repeated, err := p.fetchPage(ctx, remaining[0].cursor, limit)
		if err != nil {
			p.addFailure("sending a cursor again with another limit", "", err)
			return
		}
		expected := listIDs(remaining)
		if count := min(len(expected), len(repeated.ids)); !slices.Equal(expected[:count], repeated.ids[:count]) {
			p.addFault("fixed_page_size: true, if the source's cursors are page numbers",
				"a cursor that is sent again with limit %d gives other rows: the source's order is not stable, or its cursors skip rows", limit)
			return
		}
	}
}
