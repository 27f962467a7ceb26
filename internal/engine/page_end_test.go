package engine

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// racingSource answers one request from the rows before the last change, as if that had come between two concurrent requests.
type racingSource struct {
	*listSource
	// earlier, unless it is nil, answers the next request with earlierCursor.
	earlier       *listSource
	earlierCursor string
}

func (s *racingSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	selected := s.listSource
	s.update(func() {
		if s.earlier != nil && request.Cursor.Value == s.earlierCursor {
			selected, s.earlier = s.earlier, nil
		}
	})
	return selected.FetchPage(ctx, request, yield)
}

func (s *racingSource) changeAfterRequest(cursor string, ids []int) {
	s.update(func() { s.earlier, s.earlierCursor = &listSource{capabilities: s.capabilities, rows: s.rows}, cursor })
	s.setTies(ids)
}

// checkOppositeShiftsAtAPageEnd deletes the row at changedIndex between the first reads of the second and the third page of 10 rows, and
// inserts one there between their second reads.
func checkOppositeShiftsAtAPageEnd(t *testing.T, changedIndex int) {
	racing, ids := &racingSource{listSource: newListSource(query.Field{Name: "tag", Type: query.Keyword})}, newRandom(0).Perm(40)
	racing.capabilities.CursorType, racing.capabilities.FixedPageSize, racing.capabilities.MaxPageSize = source.CursorPageNumber, true, 10
	racing.setTies(ids)
	node := newEngineOf(t, []*Source{newEngineSource("a", racing, false)}, 512<<20)
	var delivered deliveries
	request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(11)}, 1)
	synctest.Wait()
	ids = slices.Delete(ids, changedIndex, changedIndex+1)
	racing.changeAfterRequest("1", ids)
	request.PageSize = new(9)
	request = delivered.readPages(t, node, request, 1)
	synctest.Wait()
	racing.changeAfterRequest("2", slices.Insert(slices.Clone(ids), changedIndex, 500))
	rows, request, err := readUntilError(t, node, request, "a")
	for _, row := range rows {
		delivered.addRow(row)
	}
	if err != nil {
		requireSourceFailure(t, err, "a", api.SourceChanged)
		request.RestartSources = []string{"a"}
		delivered.readPages(t, node, request, maxTestPages)
	}
	delivered.requireAll(t, ids)
}

func TestOppositeShiftsWithinAFixedPageHideNoRowAtItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkOppositeShiftsAtAPageEnd(t, 14) })
}

func TestOppositeShiftsBeforeAFixedPageHideNoRowAtItsEnd(t *testing.T) {
	knownbug.Run(t, "lost rows", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkOppositeShiftsAtAPageEnd(t, 4) })
	})
}
