package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// paddedCursorSource puts prefix before each cursor of a modelSource.
type paddedCursorSource struct {
	*modelSource
	prefix string
}

func (s paddedCursorSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	value, hasPrefix := strings.CutPrefix(request.Cursor.Value, s.prefix)
	if request.Cursor.Valid && !hasPrefix {
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "the cursor lacks its prefix")
	}
	request.Cursor.Value = value
	next, err := s.modelSource.FetchPage(ctx, request, yield)
	if next.Valid {
		next.Value = s.prefix + next.Value
	}
	return next, err
}

// newDeferredFederation returns a node over changing sources whose cursors do not all fit in one token.
func newDeferredFederation(t *testing.T, random *rand.Rand) *modelFederation {
	const prefixBytes, maxCursorBytes, unseekableCount = 800, 820, 5
	var sources []*modelSource
	var bound []*Source
	changeChance := pick(random, 0, 0, 0.1)
	for sourceCount := unseekableCount + pick(random, 0, 3); len(sources) < sourceCount; {
		created := newModelSource(random, 400, random.IntN(2) == 0)
		if created.capabilities.CursorType != source.CursorOpaque || created.capabilities.MaxPageSize < 10 || len(created.rows) < 120 {
			continue
		}
		if len(sources) < unseekableCount { // A seekable source stores no cursor.
			created.capabilities.Schema[1].Pushdown = query.PushdownNone
		}
		created.capabilities.MaxCursorBytes = maxCursorBytes
		created.capabilities.MaxTimeCursorBytes = maxCursorBytes
		created.changesLeft = pick(random, 0, 3, 30)
		created.changeChance = changeChance
		prefix := make([]byte, prefixBytes)
		for index := range prefix {
			prefix[index] = byte('!' + random.IntN(94))
		}
		bound = append(bound, newEngineSource(fmt.Sprintf("%03d", len(sources)), paddedCursorSource{modelSource: created, prefix: string(prefix)}, false))
		sources = append(sources, created)
	}
	return &modelFederation{node: newEngineOf(t, bound, 512<<20), sources: sources}
}

func TestChangesInDeferredSources(t *testing.T) {
	runRandomCases(t, 20, checkChangesInDeferredSources, 14, 22, 337, 353, 355, 507, 575, 760, 795, 1235, 1963, 32000501, 220000612, 7710016,
		9000012, 9000499, 9000885, 9002629, 9002921, 9003004, 9003058, 9003121, 9003811, 9007590)
}

func TestDeferredUnorderedSourceThatChangesMarksItsRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(6200062)) })
}

// The ids are too long for the token to hold that of a deferred source, which then loses its last consumed rows.
func TestDeferredSourceWithoutItsIDIsReadAgain(t *testing.T) {
	const sourceCount, rowCount, idBytes = 20, 150, 400
	random := newRandom(1)
	suffix := make([]byte, idBytes/2-2)
	for index := range suffix {
		suffix[index] = byte(random.IntN(256))
	}
	sources := make([]*listSource, sourceCount)
	for index := range sources {
		created := newListSource(query.Field{Name: "tag", Type: query.Keyword})
		created.capabilities.OrderedBy.Field, created.capabilities.MaxIDBytes = source.IDField, idBytes
		created.capabilities.MaxCursorBytes = idBytes
		for id := range rowCount {
			created.rows = append(created.rows, fmt.Sprintf(`{"id":"%03d~%x"}`, id, suffix))
		}
		sources[index] = created
	}
	changed, changedName := sources[sourceCount-1], string(rune('a'+sourceCount-1))
	changed.capabilities.CursorType, changed.capabilities.MaxIDBytes = source.CursorOffset, 2*idBytes+10 // It is the last to get a slot.
	node := newListEngine(t, sources...)
	page := requirePage(t, node, api.SearchRequest{Query: "*"})
	rows := page.Rows
	for !slices.Contains(page.DeferredSources, changedName) {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		rows = append(rows, page.Rows...)
	}
	changed.update(func() { changed.rows = slices.Delete(changed.rows, 2, 110) })
	isDelivered := map[string]bool{}
	for _, row := range append(rows, requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})...) {
		if row.Source == changedName {
			require.True(t, row.MayRepeat || !isDelivered[row.ID[:3]], "row %s repeats without a mark", row.ID[:3])
			isDelivered[row.ID[:3]] = true
		}
	}
	for id := 110; id < rowCount; id++ {
		require.True(t, isDelivered[fmt.Sprint(id)], "row %d was lost", id)
	}
}

func checkChangesInDeferredSources(t *testing.T, random *rand.Rand) {
	federation := newDeferredFederation(t, random)
	request := api.SearchRequest{Query: matchQuery, Order: api.OrderInterleave}
	require.Positive(t, requireOpened(t, federation.node, request).token.Plan.SlotBudget, "the plan defers no source")
	federation.checkWalk(t, random, request)
}

func TestChangesInSixtySeekableSourcesUnderALongQuery(t *testing.T) {
	runRandomCases(t, 200, func(t *testing.T, random *rand.Rand) {
		var sources []*modelSource
		for len(sources) < 60 {
			created := newModelSource(random, 30, true)
			created.changesLeft = pick(random, 0, 3, 30)
			if created.capabilities.CursorType != source.CursorOpaque && created.capabilities.Schema[1].Pushdown != query.PushdownNone {
				sources = append(sources, created)
			}
		}
		terms := []string{matchQuery}
		for range pick(random, 100, 110, 120) {
			terms = append(terms, fmt.Sprintf("tag:user%06x@north.example", random.IntN(1<<24)))
		}
		federation := newModelFederation(t, sources)
		request := api.SearchRequest{Query: strings.Join(terms, " OR "), Order: pick(random, api.OrderOldest, api.OrderNewest)}
		opened := requireOpened(t, federation.node, request)
		for index := range sources {
			require.NotEqual(t, iterator.ClassUnordered, opened.getClass(index), "source %d has no key", index)
		}
		federation.checkWalk(t, random, request)
	})
}
