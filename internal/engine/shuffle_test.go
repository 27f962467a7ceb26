package engine

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func listPermutations(length int) (permutations [][]int) {
	if length == 0 {
		return [][]int{nil}
	}
	for _, shorter := range listPermutations(length - 1) {
		for index := range length {
			permutations = append(permutations, slices.Insert(slices.Clone(shorter), index, length-1))
		}
	}
	return permutations
}

// permuteRows puts the row from start+permutation[i] at start+i. Each row keeps its id, and each index keeps its key.
func (s *testSource) permuteRows(start int, permutation []int) {
	s.update(func() {
		original := slices.Clone(s.rows)
		for index, originalIndex := range permutation {
			s.rows[start+index].id = original[start+originalIndex].key
		}
	})
}

// checkPermutationAroundPosition permutes the last three consumed rows, of which 2 is the anchor, and the rows after them.
func checkPermutationAroundPosition(t *testing.T, cursorKind string, consumedCount int, permutation []int) {
	t.Helper()
	sources := newOrderlessSources(1, consumedCount+30, map[string]source.CursorType{"offsets": source.CursorOffset}[cursorKind])
	changed := sources[0]
	changed.hidesOffsets, changed.capabilities.FixedPageSize = cursorKind != "keys", cursorKind == "fixed pages"
	node := newTestEngine(t, sources)
	bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
	changed.permuteRows(consumedCount-3, permutation)
	requireEachRowOnceOrRestart(t, node, bookmark, changed, names[consumedCount:], names[:consumedCount]...)
}

// A fixed page ends after 44 rows.
func TestShuffleThatSeparatesAnchorAndSuccessorHidesNoRow(t *testing.T) {
	for _, permutation := range listPermutations(5) {
		if slices.Index(permutation, 3) == slices.Index(permutation, 2)+1 {
			continue // TestShuffleThatKeepsTheSuccessorHidesNoRow shows that these can lose a row.
		}
		for _, cursorKind := range []string{"keys", "hidden offsets", "offsets", "fixed pages"} {
			for _, consumedCount := range []int{3, 38, 44} {
				runOnFakeClock(t, fmt.Sprint(cursorKind, consumedCount, permutation), func(t *testing.T) {
					checkPermutationAroundPosition(t, cursorKind, consumedCount, permutation)
				})
			}
		}
	}
}

func TestShuffleThatKeepsTheSuccessorHidesNoRow(t *testing.T) {
	knownbug.Run(t, "expected: 1", func(t *testing.T) { checkPermutationAroundPosition(t, "offsets", 38, []int{0, 1, 4, 2, 3}) })
}

// Two replies of a replay are answered while a deletion shifts the source, so they hold unread rows. Nearly all consumed
// rows are then deleted.
func TestShiftedRepliesOfAReplayDoNotEnterTheHistory(t *testing.T) {
	const consumedCount, shift = 45, 43
	synctest.Test(t, func(t *testing.T) {
		sources := newOrderlessSources(1, 120, source.CursorOffset)
		changed := sources[0]
		changed.capabilities.MaxPageSize = 10
		node := newTestEngine(t, sources)
		bookmark, names := bookmarkAfter(t, node, consumedCount), changed.listRowNames()
		changed.update(func() {
			changed.rows = changed.rows[1:]
			changed.intercept = func(reply *testReply) error {
				if reply.start == 20 || reply.start == 30 {
					reply.start, reply.end = reply.start+shift, reply.end+shift
				}
				return nil
			}
		})
		bookmark.PageSize = new(1)
		page := requirePage(t, node, bookmark)
		changed.update(func() {
			changed.rows, changed.intercept = slices.Delete(changed.rows, consumedCount-shift, consumedCount), nil
		})
		_, request, err := readUntilError(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(100)}, changed.name)
		requireSourceFailure(t, err, changed.name, api.SourceChanged)
		request.RestartSources = []string{changed.name}
		requireEachRowOnce(t, names[consumedCount:], append(requireRows(t, node, request), page.Rows...), names[:consumedCount]...)
	})
}

// Before each request the first row expires and a new one arrives, so the walk ends only if it reads faster than that.
func TestWalkOfARotatingSourceEnds(t *testing.T) {
	for name, cursorType := range map[string]source.CursorType{"opaque": source.CursorOpaque, "offset": source.CursorOffset} {
		t.Run(name, func(t *testing.T) {
			sources := newOrderlessSources(1, 520, cursorType)
			changed := sources[0]
			changed.capabilities.MaxPageSize = 50
			changed.beforeRequest = func() {
				changed.rows = append(slices.Clone(changed.rows[1:]), testRow{key: changed.rows[len(changed.rows)-1].key + 1})
			}
			node, request := newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(200)}
			for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
				require.Less(t, pageCount, 10, "walk did not end")
				page, err := search(t, node, request)
				require.NoError(t, err, "walk did not end")
				request = api.SearchRequest{PageToken: page.NextPageToken}
			}
		})
	}
}
