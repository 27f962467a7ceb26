package match

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// costlyQueries take many slices to reject the result of newLongRow.
var costlyQueries = []string{
	`regex("(?:\w+\W+){0,5}\d")`, `text:*zz OR text:*yy OR text:*xx`, `(*ir* OR *ee) NEAR/3 *zz`, `label:*zz* OR label:*yy*`,
}

func newLongRow(t *testing.T) *record.Record {
	t.Helper()
	text := strings.Repeat("wire fee ", 40_000)
	row := new(record.Record)
	_, err := row.Parse([]byte(`{"id":"1","text":"` + text + `","label":[` + strings.Repeat(`"wire fee",`, 40_000) + `"x"]}`))
	require.NoError(t, err)
	return row
}

func compileCostlyQuery(t *testing.T, text string) *Matcher {
	t.Helper()
	parsed, err := query.Parse(text)
	require.NoError(t, err)
	return Compile(parsed.Bind(query.Schema{{Name: "text", Type: query.Text}, {Name: "label", Type: query.Keyword}}))
}

func TestLongEvaluationEndsWithItsContextAndRejectsNoRow(t *testing.T) {
	row := newLongRow(t)
	for _, text := range costlyQueries {
		for prefix, expected := range map[string]Result{"": No, "-": Certain} {
			matcher := compileCostlyQuery(t, prefix+"("+text+")")
			guard := NewGuard(t.Context(), nil)
			assert.Equal(t, expected, matcher.WithGuard(guard).Evaluate(row), text)
			require.NoError(t, guard.Err())

			guard = NewGuard(&expiringContext{Context: t.Context()}, nil)
			assert.Equal(t, Possible, matcher.WithGuard(guard).Evaluate(row), text)
			require.ErrorIs(t, guard.Err(), context.Canceled, text)
			assert.Empty(t, processSlots, text)
			assert.Empty(t, matcher.slots, text)
		}
	}
}

func TestSearchWithManyStreamsLeavesSlotsForAnotherSearch(t *testing.T) {
	row, costly := newLongRow(t), compileCostlyQuery(t, costlyQueries[0])
	for range cap(costly.slots) { // These stand for streams that are between two slices.
		costly.slots <- struct{}{}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var started, ended sync.WaitGroup
	for range 2 * cap(processSlots) {
		guard := NewGuard(ctx, nil)
		started.Add(1)
		guard.BeginLongMatch = func() func() {
			started.Done()
			return nil
		}
		ended.Go(func() {
			costly.WithGuard(guard).Evaluate(row)
			assert.ErrorIs(t, guard.Err(), context.Canceled)
		})
	}
	started.Wait()
	assert.Equal(t, No, compileCostlyQuery(t, costlyQueries[1]).WithGuard(NewGuard(t.Context(), nil)).Evaluate(row))
	cancel()
	ended.Wait()
	assert.Empty(t, processSlots)
}

func TestOperandsThatMatchTheSameWordsAddNoSpans(t *testing.T) {
	const wordCount = 10_000
	words := []byte(" " + strings.Repeat("wire ", wordCount))
	term := query.Pattern{Kind: query.PatternTerm, Text: "w*"}
	anyTerm, nested := query.Pattern{Kind: query.PatternOr}, term
	for range 20 {
		anyTerm.Operands = append(anyTerm.Operands, term)
		nested = query.Pattern{Kind: query.PatternNear, Distance: 1, Operands: []query.Pattern{nested, term}}
	}
	for _, pattern := range []query.Pattern{anyTerm, nested} {
		spanCount := len(compileTextPattern(&pattern, false, new(normalizer)).appendSpans(nil, nil, words))
		assert.GreaterOrEqual(t, spanCount, wordCount)
		assert.LessOrEqual(t, spanCount, 3*wordCount)
	}
}

func TestWildcardsShareOnePassOverTheReadings(t *testing.T) {
	text := reading.Text{Value: strings.Repeat("wire fee ", 2000), Alternatives: []reading.Alternative{{Start: 4, End: 5}}}
	countSlices := func(termCount int) (sliceCount int) {
		terms := []string{"text:*refee"}
		for index := range termCount - 1 {
			terms = append(terms, fmt.Sprintf("text:*zz%d", index))
		}
		guard, filter := NewGuard(t.Context(), nil), compileCostlyQuery(t, strings.Join(terms, " OR ")).filter
		guard.RecordProgress = func() { sliceCount++ }
		var readings Readings
		readings.AddGuardedTexts(guard, "text", []reading.Text{text}, nil, filter)
		assert.Len(t, readings["text"].Passages, 1)
		return sliceCount
	}
	assert.Less(t, countSlices(100), countSlices(1)+20)
}
