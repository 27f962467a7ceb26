package iterator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// keysetSource serves the rows with ids, in ties of 3. A row matches if its id is a multiple of matchInterval.
type keysetSource struct {
	ids           []int
	matchInterval int
	random        *rand.Rand
}

func getKey(id int) Key { return NewKey(int64(id / 3)) }

func newKeysetContract(maxPageSize int) *Contract {
	method := Method{Class: ClassKeyset, CursorType: source.CursorKeyset, Order: source.OrderOldest}
	return &Contract{Method: method, Capabilities: source.Capabilities{MaxPageSize: maxPageSize}}
}

// serveRead also sends short and empty replies.
func (s *keysetSource) serveRead(read *Read) *Reply {
	lastID, _ := strconv.Atoi(read.Cursor.Value)
	ids := slices.DeleteFunc(slices.Clone(s.ids), func(id int) bool { return id <= lastID })
	rowCount, reply := min(1+s.random.IntN(read.Limit), len(ids)), &Reply{}
	if rowCount > 0 && ids[0] > lastID+1 && s.random.IntN(3) == 0 {
		return &Reply{NextCursor: source.NewCursor(strconv.Itoa(ids[0] - 1))}
	}
	for index, id := range ids[:rowCount] {
		reply.Rows = append(
			reply.Rows,
			ScannedRow{ID: strconv.Itoa(id), Hash: uint64(id), Key: getKey(id), Cursor: strconv.Itoa(id)},
		)
		if id%s.matchInterval == 0 {
			reply.Matches = append(reply.Matches, Match{Index: index, ID: strconv.Itoa(id), Key: getKey(id)})
		}
	}
	reply.RetainedEnd = rowCount
	if rowCount < len(ids) {
		reply.NextCursor = source.NewCursor(strconv.Itoa(ids[rowCount-1]))
	}
	return reply
}

// readPage consumes up to rowCount rows from start, and moves start after them.
func (s *keysetSource) readPage(t *testing.T, start *Start, rowCount int) (ids []string, isAtEnd bool) {
	opened, err := NewKeysetIterator(newKeysetContract(7), *start)
	require.NoError(t, err)
	demand := Demand{MinRowCount: int64(rowCount + s.random.IntN(5))}
	for reads := opened.PlanReads(demand); len(reads) > 0 && rowCount > 0; reads = opened.PlanReads(demand) {
		require.Same(t, reads[0], opened.PlanReads(demand)[0])
		batch, err := opened.AcceptReply(s.serveRead(reads[0]))
		require.NoError(t, err)
		consumedCount := min(rowCount, batch.RowCount)
		for _, match := range batch.Matches {
			if match.Index < consumedCount {
				ids = append(ids, match.ID)
			}
		}
		if checkpoint, isFound := batch.Resumer.GetContinuation(consumedCount); isFound {
			*start = Start{Continuation: checkpoint.Continuation}
		}
		rowCount, isAtEnd = rowCount-consumedCount, batch.IsLast && consumedCount == batch.RowCount
	}
	return ids, isAtEnd
}

func TestKeysetIteratorGivesEachUnchangedMatchOnce(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		served := &keysetSource{matchInterval: 1 + 2*random.IntN(4), random: random}
		var start Start
		var expected, actual []string
		for id := 2; id < 200; id += 2 {
			served.ids = append(served.ids, id)
			if id%served.matchInterval == 0 {
				expected = append(expected, strconv.Itoa(id))
			}
		}
		for isAtEnd := false; !isAtEnd; {
			var ids []string
			ids, isAtEnd = served.readPage(t, &start, 1+random.IntN(12))
			actual = append(actual, slices.DeleteFunc(ids, func(id string) bool { return id[len(id)-1]%2 == 1 })...)
			oddID := 1 + 2*random.IntN(100) // The rows with odd ids come and go.
			if index, exists := slices.BinarySearch(served.ids, oddID); exists {
				served.ids = slices.Delete(served.ids, index, index+1)
			} else {
				served.ids = slices.Insert(served.ids, index, oddID)
			}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestKeysetIteratorStopsWhereTheDemandEnds(t *testing.T) {
	for _, test := range []struct {
		demand           Demand
		expectedRowCount int
	}{
		{Demand{MinRowCount: 5}, 5},
		{Demand{MinRowCount: 1, MinMatchCount: 2, MaxRowCount: 50}, 20},
		{Demand{MinRowCount: 1, MinMatchCount: 9, MaxRowCount: 25}, 25},
		{Demand{MinRowCount: 50, Horizon: getKey(10)}, 12},
		{Demand{MinRowCount: 500}, 100},
	} {
		t.Run(fmt.Sprintf("%+v", test.demand), func(t *testing.T) {
			served := &keysetSource{matchInterval: 10, random: rand.New(rand.NewPCG(1, 0))}
			for id := range 100 {
				served.ids = append(served.ids, id+1)
			}
			opened, err := NewKeysetIterator(newKeysetContract(1), Start{})
			require.NoError(t, err)
			rowCount := 0
			for reads := opened.PlanReads(test.demand); len(reads) > 0; reads = opened.PlanReads(test.demand) {
				batch, err := opened.AcceptReply(served.serveRead(reads[0]))
				require.NoError(t, err)
				rowCount += batch.RowCount
			}
			require.Equal(t, test.expectedRowCount, rowCount)
		})
	}
}

func TestKeysetIteratorRejectsAReplyThatContradictsItsContract(t *testing.T) {
	for code, reply := range map[api.SourceCode]*Reply{
		api.SourceInvalidResponse: {Rows: []ScannedRow{{Key: getKey(9), Cursor: "9"}, {Key: getKey(3), Cursor: "3"}}, RetainedEnd: 2},
		api.SourceCursorLoop:      {Rows: []ScannedRow{{Key: getKey(2), Cursor: "2"}}, NextCursor: source.NewCursor("7")},
		api.SourceTimeout:         {Err: source.Errorf(api.SourceTimeout, "no reply")},
	} {
		opened, err := NewKeysetIterator(newKeysetContract(10), Start{Continuation: NewKeysetContinuation(1, 2, "2", false)})
		require.NoError(t, err)
		require.Len(t, opened.PlanReads(Demand{MinRowCount: 5}), 1)
		_, err = opened.AcceptReply(reply)
		require.ErrorContains(t, err, string(code))
	}
	_, err := New(newKeysetContract(10), Start{Continuation: Continuation{Position: string(KindKeyless)}})
	require.ErrorContains(t, err, string(api.SourceReconfigured))
}

func TestKeysetIteratorCountsItsRowsWithoutTheCursor(t *testing.T) {
	served := &keysetSource{matchInterval: 1, random: rand.New(rand.NewPCG(1, 0))}
	for id := range 40 {
		served.ids = append(served.ids, id+1)
	}
	var start Start
	served.readPage(t, &start, 30)
	start.Continuation = start.Continuation.Shorten(DetailMinimal)
	require.Empty(t, start.Continuation.Hint)
	ids, _ := served.readPage(t, new(start), 2)
	require.Equal(t, []string{"31", "32"}, ids)

	served.ids = served.ids[1:]
	ids, _ = served.readPage(t, &start, 2)
	require.Equal(t, []string{"2", "3"}, ids)
	position, _ := decodeKeysetPosition(start.Continuation.Position)
	require.True(t, position.marksRows)
}

// The merge reads a scanned source up to a common horizon only if it knows this spacing.
func TestBatchOfAKeysetScanHasTheSpacingOfItsKeys(t *testing.T) {
	contract := newKeysetContract(7)
	contract.IsFiltered = true
	opened, err := NewKeysetIterator(contract, Start{})
	require.NoError(t, err)
	require.Len(t, opened.PlanReads(Demand{MinRowCount: 3}), 1)
	reply := &Reply{RetainedEnd: 3}
	for _, id := range []int{3, 6, 63} {
		reply.Rows = append(reply.Rows, ScannedRow{ID: strconv.Itoa(id), Key: getKey(id), Cursor: strconv.Itoa(id)})
	}
	batch, err := opened.AcceptReply(reply)
	require.NoError(t, err)
	require.Equal(t, float64(getKey(63).Major-getKey(3).Major)/2, batch.Spacing)
}

func TestLongScanReplyAtMostDoublesTheRowsRead(t *testing.T) {
	contract := newKeysetContract(10)
	contract.Order, contract.Capabilities.MaxScanLimit = source.OrderSource, 40
	opened, err := NewKeysetIterator(contract, Start{})
	require.NoError(t, err)
	var limits []int
	for rowCount := 0; len(limits) < 5; {
		limit, reply := opened.PlanReads(Demand{MinRowCount: 1000})[0].Limit, &Reply{}
		for range limit {
			rowCount++
			reply.Rows = append(reply.Rows, ScannedRow{ID: strconv.Itoa(rowCount), Hash: uint64(rowCount), Cursor: strconv.Itoa(rowCount)})
		}
		reply.RetainedEnd, reply.NextCursor = limit, source.NewCursor(strconv.Itoa(rowCount))
		_, err = opened.AcceptReply(reply)
		require.NoError(t, err)
		limits = append(limits, limit)
	}
	require.Equal(t, []int{10, 10, 20, 40, 40}, limits)
}
