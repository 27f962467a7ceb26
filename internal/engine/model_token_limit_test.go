package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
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
	const missingKey = "the source has no key to find the position by"
	failurePatterns := map[uint64]string{22: missingKey, 337: missingKey, 353: missingKey, 355: missingKey, 507: missingKey, 575: missingKey}
	for _, seed := range []uint64{14, 760, 795, 1235, 1963} {
		runOnFakeClock(t, fmt.Sprint("known seed ", seed), func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(seed)) })
	}
	for seed, pattern := range failurePatterns {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runFailingSeed(t, pattern, checkChangesInDeferredSources, seed) })
	}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		if failurePatterns[seed] == "" {
			runOnFakeClock(t, fmt.Sprint("seed ", seed), func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(seed)) })
		}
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
			require.NotEqual(t, position.Unordered, opened.getClass(index), "source %d has no key", index)
		}
		federation.checkWalk(t, random, request)
	})
}
