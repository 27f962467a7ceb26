package engine

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The rows of second 0 are replaced three times, which moves the hidden offsets of the unchanged ties of second 1.
func TestShiftsBeforeUnchangedTiesMarkNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkShiftsBeforeUnchangedTies)
}

// orderedListSource delays each request by its cursor and limit, so that the order of concurrent ones does not depend on goroutines.
type orderedListSource struct{ *listSource }

func (s orderedListSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	offset, _ := strconv.Atoi(request.Cursor.Value)
	time.Sleep(time.Millisecond + time.Duration(offset)*time.Microsecond - time.Duration(request.Limit))
	return s.listSource.FetchPage(ctx, request, yield)
}

func checkShiftsBeforeUnchangedTies(t *testing.T) {
	const tieCount, firstTieID = 30, 1000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
		listed.capabilities.MaxPageSize = 7
		listed.shorten = func(start, limit int) int { return (limit + start%2) / (1 + start%2) }
		var earlier, ties []string
		for index := range tieCount {
			earlier = append(earlier, formatTimedRow(index*7919%1000, 0))
			ties = append(ties, formatTimedRow(firstTieID+index*7919%1000, 1))
		}
		listed.rows = slices.Concat(earlier[:random.IntN(4)], ties)
		changeCount := 0
		listed.beforeRequest = func() {
			if changeCount < 3 && random.IntN(3) == 0 {
				changeCount++
				listed.rows = slices.Concat(earlier[:random.IntN(tieCount)], ties)
			}
		}
		node, deliveredCount := newEngineOf(t, []*Source{newEngineSource("a", orderedListSource{listed}, false)}, 512<<20), 0
		require.NoError(t, node.Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderOldest}, func(page *Page) error {
			for _, row := range page.Rows {
				if id, _ := strconv.Atoi(row.ID); id >= firstTieID {
					deliveredCount++
					require.False(t, row.MayRepeat, "seed %d", seed)
				}
			}
			return nil
		}), "seed %d", seed)
		require.Equal(t, tieCount, deliveredCount, "seed %d", seed)
	}
	time.Sleep(time.Minute) // The requests that the last export has abandoned end.
}
