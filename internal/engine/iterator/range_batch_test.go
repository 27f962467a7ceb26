package iterator

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// serveRange returns the reply to read from a source with rows.
func serveRange(contract *Contract, rows []ScannedRow, read *Read) *Reply {
	selected := slices.DeleteFunc(slices.Clone(rows), func(row ScannedRow) bool {
		return row.Key.Compare(read.StartKey) < 0 || read.EndKey.HasValue() && row.Key.Compare(read.EndKey) >= 0
	})
	return (&pagedSource{Contract: *contract, rows: selected}).serveRead(read)
}

// The driver gives a batch the bytes of the accepted replies, less GetQueuedByteCount. If that count could exceed those
// bytes, the ByteCount of a batch would be negative.
func TestQueuedBytesNeverExceedTheBytesOfAcceptedReplies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		checkQueuedBytes(t, seed)
	}
}

func checkQueuedBytes(t *testing.T, seed uint64) {
	const rowCount = 200
	random, contract := rand.New(rand.NewPCG(seed, 0)), newSeekableContract()
	contract.CursorType, contract.Capabilities.OrdersTiesByID = source.CursorOpaque, true
	contract.Capabilities.MaxPageSize = 3 + random.IntN(10)
	rows, key := make([]ScannedRow, rowCount), 0
	for id := range rows {
		key += random.IntN(2) * random.IntN(1<<random.IntN(30))
		rows[id] = newScannedRow(key, id)
	}
	opened, err := New(contract, Start{})
	require.NoError(t, err)
	queue, heldBytes := opened.(BatchQueue), 0
	for isLast := false; !isLast; {
		batch, err := queue.TakeBatch()
		if batch == nil && err == nil {
			read := *opened.PlanReads(Demand{MinRowCount: 2 * rowCount, MaxRowCount: 2 * rowCount})[0]
			limit := read.Limit
			read.Limit = min(limit, 1+random.IntN(2*limit)) // A short reply may not complete a batch.
			reply := serveRange(contract, rows, &read)
			reply.Limit, reply.ByteCount = limit, 1+100*len(reply.Rows)
			heldBytes += reply.ByteCount
			batch, err = opened.AcceptReply(reply)
		}
		require.NoError(t, err, "seed %d", seed)
		require.LessOrEqual(t, queue.GetQueuedByteCount(), heldBytes, "seed %d", seed)
		if batch != nil {
			heldBytes, isLast = queue.GetQueuedByteCount(), batch.IsLast
		}
	}
}
