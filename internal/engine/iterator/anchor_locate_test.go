package iterator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// readToEnd returns the matches from start on.
func (s *pagedSource) readToEnd(t *testing.T, start Start, description string) (matches []Match) {
	const maxReplyCount = 1000
	opened, err := NewSequentialIterator(&s.Contract, start)
	require.NoError(t, err)
	for range maxReplyCount {
		reads := opened.PlanReads(Demand{MinRowCount: 10, ExpectedRowCount: 10})
		batch, err := opened.AcceptReply(s.serveRead(reads[0]))
		require.NoError(t, err, description)
		if batch == nil {
			continue
		}
		if matches = append(matches, batch.Matches...); batch.IsLast {
			return matches
		}
	}
	require.FailNow(t, "the stream has not ended within maxReplyCount replies", description)
	return nil
}

func checkRandomInsertions(t *testing.T, cursorType source.CursorType, detail Detail, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	rowCount, insertedCount := []int{3, 20, 100}[random.IntN(3)], []int{1, 2, 5, 12, 40, 200}[random.IntN(6)]
	consumedCount, insertionEnd := 1+random.IntN(rowCount-1), []int{0, rowCount}[min(random.IntN(4), 1)]
	served := newPagedSource(Method{CursorType: cursorType}, rowCount+insertedCount, func(index int) string {
		return formatScrambledID(1000*int(seed) + index)
	})
	inserted := served.rows[rowCount:]
	served.rows = slices.Clip(served.rows[:rowCount])
	var start Start
	ids := served.listIDs()
	served.readPage(t, &start, consumedCount)
	start.Continuation = start.Continuation.Shorten(detail)
	for index, row := range inserted {
		served.rows = slices.Insert(served.rows, random.IntN(insertionEnd+index+1), row)
	}
	description, counts := fmt.Sprint("seed ", seed), map[string]int{}
	for _, match := range served.readToEnd(t, start, description) {
		counts[match.ID]++
		require.True(t, match.MayRepeat || !slices.Contains(ids[:consumedCount], match.ID), "%s: unmarked repeat", description)
	}
	for _, id := range ids[consumedCount:] {
		require.Equal(t, 1, counts[id], description)
	}
}

func TestInsertionsRefuseNoUnorderedPositionAtAnyDetail(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		for detail := range DetailMinimal + 1 {
			t.Run(fmt.Sprintf("cursor type %d, detail %d", cursorType, detail), func(t *testing.T) {
				for seed := range uint64(300) {
					checkRandomInsertions(t, cursorType, detail, seed)
				}
			})
		}
	}
}
