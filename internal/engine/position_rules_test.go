package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The run of rows without a time is so long that the rows after it come at the end of the order.
func TestFrontierKeepsThePositionOfASourceWithoutRangesAtEveryPageSize(t *testing.T) {
	t.Parallel()
	scanned, other := newListSource(pushedTimeField), newListSource(pushedTimeField)
	scanned.capabilities.MaxPageSize, scanned.capabilities.OrdersTiesByID = 2, true
	for id := range 40 {
		if scanned.rows = append(scanned.rows, formatTimedRow(id, id)); id >= 5 && id < 30 {
			scanned.rows[id] = fmt.Sprintf(`{"id":"%d"}`, id)
		}
		other.rows = append(other.rows, formatTimedRow(id, id))
	}
	node := newListEngine(t, scanned, other)
	request := startWithFrontier(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
	node = redeclare(t, node, 0, source.NullKeysFirst, true)
	var rows []api.Row
	for pageCount := 0; request.PageToken != ""; pageCount++ {
		request.PageSize = new(3 + pageCount%2)
		page := requirePage(t, node, request)
		rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken
	}
	requireUnmarkedRowsOnce(t, rows, 80)
}

func TestNewPageSizeInACatalogReplacesNoOtherSetting(t *testing.T) {
	t.Parallel()
	setPageSize := func(changed *testSource, size int) {
		changed.capabilities.FixedPageSize, changed.capabilities.MaxPageSize = true, size
		changed.capabilities.CursorFormat = fmt.Sprint("pages ", size)
	}
	for name, change := range map[string]func(*source.Capabilities){
		"none":  nil,
		"scope": func(changed *source.Capabilities) { changed.SettingHashes.Scope++ },
		"field": func(changed *source.Capabilities) { changed.Schema = changed.Schema[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sources := federationShape{sourceCount: 300, rowCount: 300, hasEqualSizes: true}.generate(newRandom(1))
			changed := sources[0]
			changed.rows = newTestSource(changed.name, 200, matchAll).rows
			setPageSize(changed, 50)
			firstCatalog := updateCatalog(t, nil, sources)
			node := newCatalogEngine(t, sources, firstCatalog)
			_, request := readPages(t, node, api.SearchRequest{Query: matchQuery}, 1)
			expected := requireWalk(t, node, request)

			changed = &testSource{name: changed.name, capabilities: changed.capabilities, latency: changed.latency, rows: changed.rows}
			changed.capabilities.SettingHashes = new(*changed.capabilities.SettingHashes)
			if setPageSize(changed, 7); change != nil {
				change(&changed.capabilities)
			}
			sources = slices.Concat([]*testSource{changed}, sources[1:])
			names, _, err := walkUntilError(t, newCatalogEngine(t, sources, updateCatalog(t, firstCatalog, sources)), request)
			if change != nil {
				requireSourceFailure(t, err, changed.name, api.SourceReconfigured)
				return
			}
			require.NoError(t, err)
			requireSameNames(t, expected, names)
		})
	}
}
