package native

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestPageDoesNotWaitForTheMatchingOfOtherSources(t *testing.T) {
	knownbug.Run(t, "the page waits for a slot of parseGate", func(t *testing.T) {
		parseReply := func(rowCount, rowBytes int, limits replyLimits, yield func(*source.Row) error) {
			row := `{"id":"` + strings.Repeat("x", rowBytes) + `"}`
			response := newResponse(strings.NewReader(`{"rows":[`+strings.Repeat(row+",", rowCount-1)+row+`],"next_cursor":null}`), "")
			defer response.Body.Close()
			_, err := parseSearchReply(t.Context(), response, limits, yield)
			assert.NoError(t, err)
		}
		var replies sync.WaitGroup
		defer replies.Wait()
		matchStarted, matchEnded := make(chan struct{}), make(chan struct{})
		defer close(matchEnded)
		for range cap(parseGate) {
			replies.Go(func() {
				parseReply(1, 200_000, testLimits, func(*source.Row) error {
					matchStarted <- struct{}{}
					<-matchEnded
					return nil
				})
			})
			<-matchStarted
		}
		var isServed atomic.Bool
		limits := testLimits
		limits.waitingCount = new(atomic.Int64)
		replies.Go(func() {
			parseReply(50, 2000, limits, ignoreRow)
			isServed.Store(true)
		})
		for !isServed.Load() {
			require.Zero(t, limits.waitingCount.Load(), "the page waits for a slot of parseGate")
			time.Sleep(time.Millisecond)
		}
	})
}
