package engine

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newSourceWithHiddenTimes returns a source with a row for each letter of layout. The time of an "h" is unreadable.
func newSourceWithHiddenTimes(layout string, maxPageSize int) *modelSource {
	model := &modelSource{rowsByID: map[string]modelRow{}, isUnchanged: map[string]bool{}, capabilities: source.Capabilities{
		Schema:   query.Schema{{Name: "tag", Type: query.Keyword, Pushdown: query.PushdownExact}, {Name: source.TimeField, Type: query.Time}},
		Sortable: true, OrdersTiesByID: true, NullKeys: source.NullKeysUndeclared, MaxPageSize: maxPageSize, FixedPageSize: true,
		MaxRowBytes: 1 << 20, MaxCursorBytes: 8, MaxTimeCursorBytes: 8, MaxIDBytes: 8,
	}}
	for index, letter := range layout {
		row := modelRow{second: 1 + index, rank: index, id: index, isMatch: true, hidesTime: letter == 'h'}
		model.rows, model.rowsByID[strconv.Itoa(index)], model.isUnchanged[strconv.Itoa(index)] = append(model.rows, row), row, true
	}
	return model
}

// A search takes several pages. For some of the counts, one of them ends after the last row before the ties of the position.
func TestSearchThatEndsAPageBeforeTheTiesKeepsTheirStart(t *testing.T) {
	for _, maxPageSize := range []int{1, 3} {
		for timedCount := 10; timedCount < 25; timedCount++ {
			runOnFakeClock(t, fmt.Sprintf("%d rows in replies of %d", timedCount, maxPageSize), func(t *testing.T) {
				consumed := "hhhhhhhh" + strings.Repeat("k", timedCount) + "hk" + strings.Repeat("h", 70)
				model := newSourceWithHiddenTimes(consumed+"hhkk", maxPageSize)
				federation := newModelFederation(t, []*modelSource{model})
				var delivered deliveries
				request := api.SearchRequest{Query: matchQuery, Order: api.OrderOldest}
				for rowCount := 0; request.Query+request.PageToken != ""; {
					request.PageSize = new(10)
					if rowCount < len(consumed) {
						request.PageSize = new(len(consumed) - rowCount)
					}
					page := federation.readPage(t, request)
					delivered.addPage(page)
					if rowCount += len(page.Rows); rowCount == len(consumed) && len(page.Rows) > 0 {
						model.update(func() { model.rows = slices.Delete(model.rows, rowCount-20, rowCount) })
					}
					request = api.SearchRequest{PageToken: page.NextPageToken}
				}
				delivered.requireAll(t, model.listUnchangedMatchIDs())
				require.NotContains(t, delivered.markedIDs, "0", "the ties do not start with the source")
			})
		}
	}
}
