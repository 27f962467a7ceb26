package iterator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// pagedSource serves rows by offsets, by page numbers, or by opaque cursors of 24 bytes that hide an offset.
type pagedSource struct {
	Contract
	rows []ScannedRow
	// roundTripCount counts the reads that were planned only after the previous reply.
	roundTripCount int
}

const pagedCursorBytes = 24

func newPagedSource(method Method, rowCount int, formatID func(index int) string) *pagedSource {
	created := &pagedSource{Contract: Contract{Method: method, Window: 29}}
	created.Capabilities.MaxPageSize, created.Capabilities.NullKeys = 30, source.NullKeysUndeclared
	created.Capabilities.FixedPageSize = method.CursorType == source.CursorPageNumber
	for index := range rowCount {
		row := ScannedRow{ID: formatID(index), Hash: xxh3.HashString(formatID(index))}
		if method.HasKey {
			row.Key = NewKey(int64(index))
		}
		if method.Class == ClassUnordered {
			row.ContentHash = uint16(row.Hash>>40) | 1
		}
		created.rows = append(created.rows, row)
	}
	return created
}

func formatRisingID(index int) string { return strconv.Itoa(1000 + index) }

func formatScrambledID(index int) string {
	return strconv.FormatUint(xxh3.HashString(formatRisingID(index)), 36)
}

func (s *pagedSource) serveRead(read *Read) *Reply {
	start, _ := strconv.Atoi(read.Cursor.Value)
	start *= int(s.getAddressUnit())
	end := min(start+read.Limit, len(s.rows))
	reply := &Reply{Rows: slices.Clone(s.rows[min(start, end):end]), Limit: read.Limit}
	for index, row := range reply.Rows {
		reply.Matches, reply.RetainedEnd = append(reply.Matches, Match{Index: index, ID: row.ID, Key: row.Key}), index+1
	}
	switch {
	case end == len(s.rows):
	case s.IsAddressable():
		reply.NextCursor = source.NewCursor(strconv.Itoa(end / int(s.getAddressUnit())))
	default: // 57 decimal digits hold 24 bytes.
		reply.NextCursor = source.NewCursor(fmt.Sprintf("%057d", end))
	}
	return reply
}

// readPage consumes up to rowCount rows from start, and moves start after them.
func (s *pagedSource) readPage(t *testing.T, start *Start, rowCount int) (ids []string, isAtEnd bool) {
	opened, err := NewSequentialIterator(&s.Contract, *start)
	require.NoError(t, err)
	demand := Demand{MinRowCount: int64(rowCount), ExpectedRowCount: int64(rowCount)}
	for depthByRead, depth := map[*Read]int{}, 0; len(ids) < rowCount && !isAtEnd; {
		reads := opened.PlanReads(demand)
		for _, read := range reads {
			if depthByRead[read] == 0 {
				depthByRead[read] = depth + 1
			}
		}
		s.roundTripCount += max(depthByRead[reads[0]]-depth, 0)
		depth = max(depth, depthByRead[reads[0]])
		batch, err := opened.AcceptReply(s.serveRead(reads[0]))
		require.NoError(t, err)
		if batch == nil {
			continue
		}
		consumedCount := min(rowCount-len(ids), batch.RowCount)
		for _, match := range batch.Matches[:consumedCount] {
			require.False(t, match.MayRepeat, match.ID)
			ids = append(ids, match.ID)
		}
		checkpoint, _ := batch.Resumer.GetContinuation(consumedCount)
		start.Continuation, start.RowCount = checkpoint.Continuation, start.RowCount+int64(consumedCount)
		isAtEnd = batch.IsLast && consumedCount == batch.RowCount
	}
	return ids, isAtEnd
}

func (s *pagedSource) listIDs() (ids []string) {
	for _, row := range s.rows {
		ids = append(ids, row.ID)
	}
	return ids
}

// forEachPagedSource runs check for each proof and each type of cursor that is known only at the end of a reply.
func forEachPagedSource(t *testing.T, rowCount int, check func(t *testing.T, served *pagedSource)) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		byID := Method{Class: ClassOrdered, CursorType: cursorType, Ordering: source.Ordering{Field: source.IDField}}
		byTime := Method{Class: ClassOrdered, HasKey: true, CursorType: cursorType, Order: source.OrderOldest}
		byTime.Ordering.Field = source.TimeField
		for name, served := range map[string]*pagedSource{
			"rising ids":      newPagedSource(Method{CursorType: cursorType}, rowCount, formatRisingID),
			"no order":        newPagedSource(Method{CursorType: cursorType}, rowCount, formatScrambledID),
			"ordered by id":   newPagedSource(byID, rowCount, formatRisingID),
			"ordered by time": newPagedSource(byTime, rowCount, formatRisingID),
		} {
			served.Capabilities.OrdersTiesByID = true
			t.Run(fmt.Sprintf("%s, cursor type %d", name, cursorType), func(t *testing.T) { check(t, served) })
		}
	}
}

func TestEveryDetailContinuesAnUnchangedStream(t *testing.T) {
	forEachPagedSource(t, 400, func(t *testing.T, served *pagedSource) {
		random := rand.New(rand.NewPCG(1, 0))
		var start Start
		var actual []string
		for isAtEnd := false; !isAtEnd; {
			var ids []string
			ids, isAtEnd = served.readPage(t, &start, 1+random.IntN(40))
			actual = append(actual, ids...)
			detail := Detail(random.IntN(int(DetailMinimal) + 1))
			start.Continuation = start.Continuation.LimitHistory(random.IntN(20)).Shorten(detail)
			require.Equal(t, start.Continuation, start.Continuation.Shorten(detail))
		}
		require.Equal(t, served.listIDs(), actual)
	})
}

func TestShortenedContinuationKeepsItsBound(t *testing.T) {
	const maxIDBytes = 2
	forEachPagedSource(t, 200, func(t *testing.T, served *pagedSource) {
		for start, isAtEnd := (Start{}), false; !isAtEnd; {
			_, isAtEnd = served.readPage(t, &start, 10)
			for _, detail := range []Detail{DetailHinted, DetailGuarded, DetailMinimal} {
				short := start.Continuation.Shorten(detail)
				maxBytes := GetMaxBytes(served.Method, detail, pagedCursorBytes, maxIDBytes)
				require.LessOrEqual(t, len(short.Position)+len(short.Hint), maxBytes, "detail %d", detail)
			}
		}
	})
}

func TestResumeTakesOneRoundTripAlsoAtTheEndOfAPage(t *testing.T) {
	const pageCount = 20
	forEachPagedSource(t, 400, func(t *testing.T, served *pagedSource) {
		var start Start
		for range pageCount {
			served.readPage(t, &start, 10)
		}
		require.Equal(t, pageCount, served.roundTripCount)
	})
}

func TestRepeatedPurgeBeforeAnOffsetCostsARoundTripOnce(t *testing.T) {
	const pageCount, purgedCount = 10, 9
	forEachPagedSource(t, 600, func(t *testing.T, served *pagedSource) {
		if served.CursorType != source.CursorOffset {
			return
		}
		var start Start
		expected := served.listIDs()[300 : 300+10*pageCount]
		served.readPage(t, &start, 300)
		var actual []string
		for index := range pageCount {
			served.rows, served.roundTripCount = served.rows[purgedCount:], 0
			ids, _ := served.readPage(t, &start, 10)
			actual = append(actual, ids...)
			require.True(t, index == 0 || served.roundTripCount == 1, "page %d: %d", index, served.roundTripCount)
		}
		require.Equal(t, expected, actual)
	})
}

// FuzzSequentialContinuation requires that any bytes are refused, or give an iterator that plans a valid read.
func FuzzSequentialContinuation(f *testing.F) {
	state := KeylessState{RowCount: 7, AnchorHash: 1 << 20, AnchorWidth: 24, Successor: 9, History: "\x01\x02\x03"}
	seed := state.NewContinuation().WithCursor(CursorState{Cursor: source.NewCursor("abc"), Skip: 2})
	f.Add(seed.Position, seed.Hint, uint8(0))
	f.Add("\x3d\x02abc\x02\x03abcd", "\xff\xff\xff", uint8(7))
	f.Fuzz(func(t *testing.T, position, hint string, traits uint8) {
		stored := Continuation{Position: position, Hint: hint}
		for detail := range DetailMinimal + 1 {
			stored.Shorten(detail).LimitHistory(3)
		}
		method := Method{
			Class:      Class(traits & 1),
			HasKey:     traits&3 == 3,
			CursorType: source.CursorType(traits >> 2 & 3),
		}
		served := newPagedSource(method, 0, formatRisingID)
		if opened, err := NewSequentialIterator(&served.Contract, Start{Continuation: stored}); err == nil {
			for _, read := range opened.PlanReads(Demand{MinRowCount: 5}) {
				require.True(t, read.Limit > 0 && read.Limit <= served.Capabilities.MaxPageSize, read.Limit)
			}
		}
	})
}
