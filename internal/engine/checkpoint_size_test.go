package engine

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// checkCheckpointSizes counts 60 unordered sources whose rows span monthCount months, and resumes from a checkpoint.
func checkCheckpointSizes(t *testing.T, monthCount int) {
	synctest.Test(t, func(t *testing.T) {
		sources := newTestSources(60, 1000, func(index int, created *testSource) {
			created.scramblesIDs = true
			created.setCursorBytes(12)
			created.latency = func() time.Duration { return 300 * time.Millisecond }
			for row := range created.rows {
				created.rows[row].time = baseTime.AddDate(0, (1000*index+row)%monthCount, 0)
			}
		})
		node := newTestEngine(t, sources)
		lines, err := runCount(t, node, api.SearchRequest{Query: "*"}, 0)
		require.NoError(t, err)
		resumed, err := runCount(t, node, api.SearchRequest{PageToken: lines[len(lines)/2].PageToken}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, resumed)
		for _, line := range lines {
			require.LessOrEqual(t, len(line.PageToken), api.MaxTokenLength, "checkpoint length")
		}
	})
}

func TestCountCheckpointOfSixtySourcesFitsInAToken(t *testing.T) { checkCheckpointSizes(t, 240) }

func TestCountCheckpointOfCenturiesFitsInAToken(t *testing.T) {
	knownbug.Run(t, "checkpoint length", func(t *testing.T) { checkCheckpointSizes(t, 2400) })
}

func TestCutCheckpointIsNoPageToken(t *testing.T) {
	node := newTestEngine(t, newSeekableSources(1, 1000))
	lines, err := runCount(t, node, api.SearchRequest{Query: "*"}, 0)
	require.NoError(t, err)
	cut, _, _ := strings.Cut(lines[0].PageToken, ".")
	for _, request := range []api.SearchRequest{{PageToken: cut}, {PageToken: cut, PageSize: new(10)}} {
		_, err = search(t, node, request)
		requireProblem(t, err, api.CodeInvalidToken, "checkpoint of a count")
	}
}

func TestEveryCheckpointOfLongCursorsFitsInARequest(t *testing.T) {
	skipLongWalks(t)
	runOnFakeClock(t, "500 sources", func(t *testing.T) {
		sources := federationShape{sourceCount: 500, sequentialCount: 500, rowCount: 10_000, hasEqualSizes: true}.generate(newRandom(1))
		for _, each := range sources {
			each.setCursorBytes(1800)
			each.capabilities.CursorType, each.capabilities.MaxPageSize = source.CursorOpaque, 5
			each.latency = func() time.Duration { return 700 * time.Millisecond }
		}
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		lines, err := runCount(t, node, api.SearchRequest{Query: "*"}, 0)
		require.NoError(t, err)
		for _, line := range lines {
			require.Less(t, len(line.PageToken), api.MaxRequestBytes)
		}
		resumed, err := runCount(t, node, api.SearchRequest{PageToken: lines[len(lines)/2].PageToken}, 0)
		require.NoError(t, err)
		requireCounts(t, sources, resumed)
	})
}
