package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// yearZeroRejector fails a request whose filter names the year 0, as a source that is written in Python does.
type yearZeroRejector struct{ *listSource }

func (s yearZeroRejector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if strings.Contains(request.Filter.String(), "0000-") {
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "status 400")
	}
	return s.listSource.FetchPage(ctx, request, yield)
}

func TestTimesAtTheLimitsComeOnceInBothDirections(t *testing.T) {
	t.Parallel()
	times := []string{
		`null`, `"0000-01-01T00:00:00+01:00"`, `"0000-01-01T00:00:00Z"`, `"0000-06-01T00:00:00Z"`, `"0001-01-01T00:00:00Z"`,
		`"2024-03-01T00:00:00Z"`, `"9999-12-31T23:59:59.999999999Z"`, `"9999-12-31T23:59:59-05:00"`, `"9999-12-31T23:59:59-12:00"`,
	}
	for _, nullKeys := range []source.NullKeys{source.NullKeysFirst, source.NullKeysLast} {
		if nullKeys == source.NullKeysLast {
			times = append(times[1:], times[0])
		}
		var sources []*Source
		for _, name := range []string{"a", "b", "c"} {
			listed := newListSource(pushedTimeField).declare(nullKeys)
			listed.capabilities.OrdersTiesByID, listed.capabilities.MaxPageSize = true, 3
			for id := range 2 * len(times) {
				listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d","time":%s}`, id, times[id/2]))
			}
			sources = append(sources, newEngineSource(name, yearZeroRejector{listed}, false))
		}
		node := newEngineOf(t, sources, 512<<20)
		for _, order := range allOrders[1:] {
			request := api.SearchRequest{Query: "*", Order: order, PageSize: new(1000)}
			expected := requireRows(t, node, request)
			requireUnmarkedRowsOnce(t, expected, 6*len(times))
			for _, pageSize := range []int{1, 2, 5} {
				request.PageSize = &pageSize
				for _, start := range []api.SearchRequest{request, startWithFrontier(t, node, request)} {
					rows, middle := readPages(t, node, start, (len(expected)-1)/pageSize)
					message := fmt.Sprint(nullKeys, order, pageSize)
					require.Equal(t, expected, slices.Concat(rows, requireRows(t, node, middle)), message)
					require.Equal(t, expected, readAround(t, node, middle), message)
				}
			}
		}
	}
}
