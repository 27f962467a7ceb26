package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestPreviousTokenKeepsItsRowsWhenItsPlanIsEncodedAgain(t *testing.T) {
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		sources := newSeekableSources(2, 400)
		schema := sources[0].capabilities.Schema // Only a residual filter depends on the file limit.
		schema[slices.IndexFunc(schema, func(field query.Field) bool { return field.Name == "tag" })].Pushdown = query.PushdownNone
		node := newTestEngine(t, sources)
		first := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: order, PageSize: new(3)})
		second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
		third := requirePage(t, node, api.SearchRequest{PageToken: second.NextPageToken})

		sources[0].capabilities.FileLimit = &source.FileLimit{SettingName: "max_file_bytes", MaxBytes: 100, FieldNames: []string{"tag"}}
		node = newTestEngine(t, sources)
		previous := requirePage(t, node, api.SearchRequest{PageToken: third.PreviousPageToken})
		require.Equal(t, listRowNames(second.Rows), listRowNames(previous.Rows))
		for pageToken, expected := range map[string]*Page{previous.PreviousPageToken: first, previous.PageToken: second, previous.NextPageToken: third} {
			require.Equal(t, listRowNames(expected.Rows), listRowNames(requirePage(t, node, api.SearchRequest{PageToken: pageToken}).Rows))
		}
	}
}
