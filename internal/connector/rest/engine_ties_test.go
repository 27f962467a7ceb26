package rest

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

func TestEngineWithTiesThatSwapBetweenRequests(t *testing.T) {
	seedCount := uint64(110)
	if testing.Short() {
		seedCount = 6 // scripts/test runs them all without the race detector.
	}
	forEachListEntry(t, "page link offset", "rank", func(t *testing.T, entry string, _ bool) {
		for seed := range seedCount {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				// The rows 20 and 21, 40 and 41 and so on tie across the end of a page.
				random, mock := rand.New(rand.NewPCG(seed, 1)), &listAPI{rows: listRange(1, 110)}
				for index, row := range mock.rows {
					row["rank"] = (index + 1) / 2
				}
				expected := formatIDs(mock.rows)
				mock.beforeReply = func(int) {
					for index := 19; index < 100; index += 20 {
						if seed == 0 || random.IntN(2) == 0 {
							mock.rows[index], mock.rows[index+1] = mock.rows[index+1], mock.rows[index]
						}
					}
				}
				node := newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry})
				result := walkEngine(t, node, api.SearchRequest{Query: "*", PageSize: new([]int{50, 20, 7}[seed%3])}, nil)
				t.Logf("seed %d: %d rows, %d marked, error %v", seed, len(result.ids), len(result.markedIDs), result.err)
				result.requireNoSilentFault(t, expected)
			})
		}
	})
}
