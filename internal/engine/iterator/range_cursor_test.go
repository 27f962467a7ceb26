package iterator

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// serveBoundCursors is serveRange for a source whose cursors are valid only in the range that has issued them.
func serveBoundCursors(t *testing.T, contract *Contract, rows []ScannedRow, read Read) *Reply {
	prefix := fmt.Sprint(read.StartKey.Major, "-", read.EndKey.Major, ":")
	if read.Cursor.Valid {
		require.True(t, strings.HasPrefix(read.Cursor.Value, prefix), "cursor %q in the range %s", read.Cursor.Value, prefix)
		read.Cursor.Value = strings.TrimPrefix(read.Cursor.Value, prefix)
	}
	reply := serveRange(contract, rows, &read)
	if reply.NextCursor.Valid {
		reply.NextCursor.Value = prefix + reply.NextCursor.Value
	}
	return reply
}

func TestResumeSendsACursorOnlyInTheRangeThatIssuedIt(t *testing.T) {
	t.Parallel()
	const rowCount = 400
	for seed := range uint64(20) {
		random, contract := rand.New(rand.NewPCG(seed, 0)), newSeekableContract()
		contract.CursorType, contract.Capabilities.OrdersTiesByID = source.CursorOpaque, true
		contract.Capabilities.MaxPageSize, contract.Capabilities.FixedPageSize = 5+random.IntN(10), seed%2 == 1
		rows, key := make([]ScannedRow, rowCount), 0
		for id := range rows {
			if random.IntN(8) == 0 {
				key += 1 + random.IntN(1000)
			}
			rows[id] = newScannedRow(key, id)
		}
		for start := (Start{}); start.RowCount < rowCount; {
			start = resumeRanges(t, contract, rows, start, random)
		}
	}
}

// resumeRanges reads on from start, and returns the start after a random number of the rows that it has asked for.
func resumeRanges(t *testing.T, contract *Contract, rows []ScannedRow, start Start, random *rand.Rand) Start {
	opened, err := New(contract, start)
	require.NoError(t, err)
	remainingCount := 1 + random.IntN(30)
	demand := Demand{MinRowCount: int64(remainingCount + random.IntN(30)), ExpectedRowCount: int64(remainingCount)}
	for remainingCount > 0 && start.RowCount < int64(len(rows)) {
		batch, err := opened.(BatchQueue).TakeBatch()
		if batch == nil && err == nil {
			var replies []*Reply
			for _, read := range opened.PlanReads(demand) {
				replies = append(replies, serveBoundCursors(t, contract, rows, *read))
			}
			batch, err = opened.AcceptReply(replies[0])
		}
		if require.NoError(t, err); batch == nil || batch.RowCount == 0 {
			continue
		}
		require.Equal(t, rows[start.RowCount].Hash, batch.Rows[0].Hash)
		consumedCount := min(remainingCount, batch.RowCount)
		checkpoint, _ := batch.Resumer.GetContinuation(consumedCount)
		start = Start{Continuation: checkpoint.Continuation, RowCount: start.RowCount + int64(consumedCount), Spacing: batch.Spacing}
		remainingCount -= consumedCount
	}
	return start
}
