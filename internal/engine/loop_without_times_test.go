package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// cyclicSource replaces each cursor beyond cycleEnd with cycleStart while isLooping.
type cyclicSource struct {
	*listSource
	cycleStart, cycleEnd int
	isLooping            atomic.Bool
}

func (s *cyclicSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	next, err := s.listSource.FetchPage(ctx, request, yield)
	if index, _ := strconv.Atoi(next.Value); s.isLooping.Load() && index > s.cycleEnd {
		next = source.NewCursor(strconv.Itoa(s.cycleStart))
	}
	return next, err
}

func TestCycleAcrossRowsWithoutATimeRepeatsAndLosesNoRow(t *testing.T) {
	runRandomCases(t, 4, func(t *testing.T, random *rand.Rand) {
		field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pick(random, query.PushdownNone, query.PushdownInexact, query.PushdownExact)}
		cyclic := &cyclicSource{listSource: newListSource(field)}
		timelessCount, timedCount, runLength := pick(random, 3, 12, 30), pick(random, 1, 10, 30), pick(random, 1, 4, 15)
		for id := range timelessCount + timedCount {
			row := formatTimedRow(id, id/runLength)
			if id < timelessCount {
				row = fmt.Sprintf(`{"id":"%d"}`, id)
			}
			cyclic.rows = append(cyclic.rows, row)
		}
		cyclic.cycleEnd = random.IntN(len(cyclic.rows))
		cyclic.cycleStart = pick(random, 0, random.IntN(cyclic.cycleEnd+1))
		capabilities := &cyclic.capabilities
		capabilities.MaxPageSize, capabilities.FixedPageSize, capabilities.OrdersTiesByID = pick(random, 1, 2, 5, 10), random.IntN(2) == 0, true
		node := newEngineOf(t, []*Source{newEngineSource("a", cyclic, false)}, 512<<20)
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(pick(random, 3, 7, 50))}
		expected := requireWalk(t, node, request)
		t.Logf("%s, pushdown %v, %d and %d rows in runs of %d, replies of %d (fixed: %t), cycle from %d to %d", request.Order, field.Pushdown,
			timelessCount, timedCount, runLength, capabilities.MaxPageSize, capabilities.FixedPageSize, cyclic.cycleEnd, cyclic.cycleStart)

		cyclic.isLooping.Store(true)
		var names []string
		for isAtEnd := false; !isAtEnd && len(names) <= len(expected); {
			page, err := search(t, node, request)
			if err != nil {
				require.True(t, cyclic.isLooping.Swap(false), "the repaired source is refused: %v", err)
				continue
			}
			names = append(names, listRowNames(page.Rows)...)
			request, isAtEnd = api.SearchRequest{PageToken: page.NextPageToken}, page.NextPageToken == ""
		}
		require.Equal(t, expected, names)
	}, 1079, 1807, 2410, 9643)
}
