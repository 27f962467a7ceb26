package rest

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
)

// detailState is what the pages that were read of a detail show.
type detailState int

const (
	detailContinues detailState = iota
	detailComplete
	// detailUnverified means that the pages repeat, and no total shows whether rows are missing.
	detailUnverified
	// detailBroken means that rows are missing, which a later request may get.
	detailBroken
)

// detailPages follows the pages of one detail of one row.
type detailPages struct {
	detail *detailOptions
	// offset counts the rows of all pages, and newRowCount those that no earlier page had.
	offset, newRowCount, emptyPageCount, maxTotal int64
	// isRead has the id of each row, or the JSON text of a row without one.
	isRead        map[string]bool
	hasRepeatedID bool
}

// addPage records the next page. total is -1 if its reply has none.
func (p *detailPages) addPage(rows []gjson.Result, total int64) detailState {
	hasNewRows := p.countRows(rows)
	hasShrunk := total >= 0 && total < p.maxTotal
	p.maxTotal = max(p.maxTotal, total)
	switch {
	case hasShrunk: // A deletion has moved an unread row into an earlier page.
		return detailBroken
	case total >= 0 && p.newRowCount >= total, total < 0 && !p.detail.isPaged():
		return detailComplete
	case len(rows) == 0:
		return p.addEmptyPage()
	case hasNewRows || p.offset <= total: // Rows without an id can be equal, and then an empty page follows the last.
		return detailContinues
	case total < 0:
		return detailUnverified
	default:
		return detailBroken
	}
}

func (p *detailPages) countRows(rows []gjson.Result) (hasNewRows bool) {
	isRead := map[string]bool{}
	for _, row := range rows {
		id := getScalarText(row.Get(source.IDField))
		key := cmp.Or(id, row.Raw)
		isRead[key] = true
		if p.isRead[key] {
			p.hasRepeatedID = p.hasRepeatedID || id != ""
		} else {
			p.newRowCount++
			hasNewRows = true
		}
	}
	maps.Copy(isRead, p.isRead)
	p.isRead = isRead
	p.offset += int64(len(rows))
	return hasNewRows
}

func (p *detailPages) addEmptyPage() detailState {
	p.emptyPageCount++
	switch {
	case p.hasRepeatedID:
		return detailBroken
	case p.offset >= p.maxTotal:
		return detailComplete
	case !p.detail.TotalIsEstimate:
		return detailBroken
	case p.offset+p.emptyPageCount >= p.maxTotal: // An empty page before the end stands for at least one row that is not listed.
		return detailComplete
	default:
		return detailContinues
	}
}

// mayBeComplete reports whether neither a total nor an overlap of pages shows that rows are missing.
func (p *detailPages) mayBeComplete() bool { return p.maxTotal == 0 && !p.hasRepeatedID }

// boundResource is a resource with the values of its placeholders.
type boundResource struct {
	target resource
	values bindings
}

// isEndStatus reports whether status, for a page after a served one, means that no rows follow. 400 and 422 may also mean a result cap.
func isEndStatus(status int) bool {
	return status == http.StatusNotFound || status == http.StatusRequestedRangeNotSatisfiable
}

// confirmAbsence reports whether the API answers refused as in refusal again, just after it has answered served, which may be nil. The
// refusal is then neither temporary nor one of the whole row.
func (c *connector) confirmAbsence(ctx context.Context, served *boundResource, refused boundResource, refusal *reply, memory source.MemoryAccount) bool {
	status := refusal.status
	if served == nil || (!isEndStatus(status) && !slices.Contains([]int{http.StatusOK, http.StatusBadRequest, http.StatusUnprocessableEntity}, status)) {
		return false
	}
	if _, err := c.fetchWithRetries(ctx, served.target, served.values, memory); err != nil {
		return false
	}
	received, _ := c.fetchWithRetries(ctx, refused.target, refused.values, memory) // Any other failure has another status, or no reply.
	return received != nil && received.status == status && (status != http.StatusOK || received.body.Raw == refusal.body.Raw)
}
