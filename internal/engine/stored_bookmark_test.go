package engine

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// These tests assert the compatibility promise: a token of a released format always gives the same rows in the same order.

const (
	format1BookmarksPath = "testdata/bookmarks_v1.json"
	format2BookmarksPath = "testdata/bookmarks_v2.json"
	storedRowCount       = 120
)

var addsBookmarks = flag.Bool("add-bookmarks", false, "add missing entries to "+format2BookmarksPath+"; existing ones never change")

type storedBookmark struct {
	Token string `json:"token"`
	// Rows holds the rows that follow the bookmark, separated by spaces.
	Rows string `json:"rows"`
}

func loadBookmarks(t *testing.T, path string) (stored map[string]storedBookmark) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &stored))
	return stored
}

func readRowsAfter(t *testing.T, node *Engine, text string) string {
	return strings.Join(requireWalk(t, node, api.SearchRequest{PageToken: text, PageSize: new(api.MaxPageSize)})[:storedRowCount], " ")
}

func TestStoredBookmarksOpen(t *testing.T) {
	stored := loadBookmarks(t, format1BookmarksPath)
	for name, current := range buildFederationCases() {
		require.Equal(t, stored[name].Rows, readRowsAfter(t, newTestEngine(t, current.sources), stored[name].Token), name)
	}
}

// buildClassCases returns a federation for each class of position, kind of cursor and order. Each has a source of every
// pushdown level, and one of them has runs of ties.
func buildClassCases(t *testing.T) map[string]federationCase {
	cases := map[string]federationCase{}
	for _, current := range []struct {
		class      iterator.Class
		cursorType source.CursorType
	}{
		{iterator.ClassSeekable, source.CursorOpaque}, {iterator.ClassSeekable, source.CursorOffset}, {iterator.ClassKeyset, source.CursorKeyset},
		{iterator.ClassOrdered, source.CursorOpaque}, {iterator.ClassOrdered, source.CursorOffset}, {iterator.ClassOrdered, source.CursorPageNumber},
		{iterator.ClassUnordered, source.CursorOpaque}, {iterator.ClassUnordered, source.CursorOffset}, {iterator.ClassUnordered, source.CursorPageNumber},
	} {
		sources := newTestSources(3, 400, func(index int, created *testSource) {
			setPageSize(30+25*index, current.cursorType)(index, created)
			created.capabilities.FixedPageSize, created.scramblesIDs = current.cursorType == source.CursorPageNumber, current.class == iterator.ClassUnordered
			created.setPushdown(query.Pushdown(index))
			if created.setOrderedByID(current.class == iterator.ClassOrdered); current.class == iterator.ClassSeekable {
				created.setTimePushdown(query.PushdownExact)
			}
			for row := range created.rows {
				created.rows[row].isMatch = (row*7+index)%5 > 0
				created.rows[row].time = created.rows[row].time.Truncate([]time.Duration{1, 1, 40 * time.Second}[index])
			}
		})
		for _, order := range allOrders {
			// A time order gives every source a key, unless the token has no room for it.
			if order == api.OrderInterleave || current.class != iterator.ClassUnordered {
				request := api.SearchRequest{Query: matchQuery, Order: order}
				require.Equal(t, current.class, requireOpened(t, newTestEngine(t, sources), request).token.Plan.Sources[0].Method.Class)
				cases[fmt.Sprintf("%s, cursor type %d, %s", current.class, current.cursorType, order)] = federationCase{request: request, sources: sources}
			}
		}
	}
	for _, order := range allOrders {
		cases["100 addresses, "+string(order)] = federationCase{
			request: api.SearchRequest{Query: buildAddressQuery(), Order: order}, sources: newNamedSources(60, 30, makeSeekable(150)),
		}
		cases["68 unordered sources, "+string(order)] = federationCase{
			request: api.SearchRequest{Query: "*", Order: order}, sources: newNamedSources(68, 30, func(*testSource) {}),
		}
	}
	return cases
}

func TestStoredFormat2BookmarksOpen(t *testing.T) {
	stored, cases := loadBookmarks(t, format2BookmarksPath), buildClassCases(t)
	maps.Copy(cases, buildFederationCases())
	for name, current := range cases {
		node := newTestEngine(t, current.sources)
		if _, isStored := stored[name]; !isStored && *addsBookmarks {
			current.request.PageSize = new(677)
			text := requirePage(t, node, current.request).NextPageToken
			stored[name] = storedBookmark{Token: text, Rows: readRowsAfter(t, node, text)}
		}
		require.Contains(t, stored, name)
		require.Equal(t, stored[name].Rows, readRowsAfter(t, node, stored[name].Token), name)
	}
	if *addsBookmarks {
		data, err := json.MarshalIndent(stored, "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(format2BookmarksPath, append(data, '\n'), 0o600))
	}
}
