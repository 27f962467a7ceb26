package native

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestPageDoesNotWaitForTheMatchingOfOtherSources(t *testing.T) {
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
}

func TestLongMatchOfSmallRowsReleasesTheSlotOfItsParser(t *testing.T) {
	row := `{"id":"1","text":"` + strings.Repeat("wire fee ", 2000) + `"}`
	response := newResponse(strings.NewReader(`{"rows":[`+strings.Repeat(row+",", 9)+row+`],"next_cursor":null}`), "")
	defer response.Body.Close()
	filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpRegex, Value: `(?:\w+\W+){0,5}\d`})
	matcher := source.NewRowMatcher(t.Context(), match.Compile(filter))
	gatedRowCount := 0
	_, err := parseSearchReply(t.Context(), response, testLimits, func(row *source.Row) error {
		gatedRowCount += len(parseGate)
		assert.False(t, matcher.Match(row))
		assert.Empty(t, parseGate)
		return matcher.Err()
	})
	require.NoError(t, err)
	assert.Positive(t, gatedRowCount)
}
