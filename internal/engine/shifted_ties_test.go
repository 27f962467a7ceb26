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
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// The rows of second 0 are replaced three times, which moves the hidden offsets of the unchanged ties of second 1.
func TestShiftsBeforeUnchangedTiesMarkNone(t *testing.T) {
	knownbug.Run(t, "an unchanged tie has may_repeat", func(t *testing.T) {
		for orderSeed := range uint64(40) {
			synctest.Test(t, func(t *testing.T) { checkShiftsBeforeUnchangedTies(t, orderSeed) })
		}
	})
}

func TestShiftsBeforeUnchangedTiesMarkNoneIfRequestsArriveByOffset(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { checkShiftsBeforeUnchangedTies(t, 0) })
}

// reorderingListSource delays each request, so that orderSeed decides the order of concurrent ones. Zero sorts them by offset.
type reorderingListSource struct {
	*listSource
	orderSeed uint64
}

func (s reorderingListSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	offset, _ := strconv.Atoi(request.Cursor.Value)
	delay := time.Duration(offset)*time.Microsecond - time.Duration(request.Limit)
	if s.orderSeed != 0 {
		delay = time.Duration(rand.New(rand.NewPCG(s.orderSeed, uint64(delay))).Int64N(int64(20 * time.Millisecond)))
	}
	time.Sleep(time.Millisecond + delay)
	return s.listSource.FetchPage(ctx, request, yield)
}

func checkShiftsBeforeUnchangedTies(t *testing.T, orderSeed uint64) {
	defer time.Sleep(time.Minute) // The requests that the last export has abandoned end.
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
		node, deliveredCount := newEngineOf(t, []*Source{newEngineSource("a", reorderingListSource{listed, orderSeed}, false)}, 512<<20), 0
		require.NoError(t, node.Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderOldest}, func(page *Page) error {
			for _, row := range page.Rows {
				if id, _ := strconv.Atoi(row.ID); id >= firstTieID {
					deliveredCount++
					require.False(t, row.MayRepeat, "an unchanged tie has may_repeat: seed %d, order seed %d", seed, orderSeed)
				}
			}
			return nil
		}), "seed %d", seed)
		require.Equal(t, tieCount, deliveredCount, "seed %d", seed)
	}
}
