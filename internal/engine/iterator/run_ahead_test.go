package iterator

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

const hidden = -1

// fakeSource examines up to a limit of slots for each reply. Its cursor counts the slots examined, so it never
// repeats, not even in a cycle.
type fakeSource struct {
	// slots holds row ids, or hidden, which makes replies short or empty.
	slots []int
	// cycleStart is the index that follows the last slot, or -1 if the stream ends there.
	cycleStart   int
	capabilities source.Capabilities
	// maxRowCount, if positive, is the limit to which the driver lowers a read of large matches.
	maxRowCount int
	// afterRequest, if set, may change the source.
	afterRequest func()

	requestCount, rowCount, roundTripCount int64
}

func newFakeSource(rowCount, maxPageSize int) *fakeSource {
	fake := &fakeSource{cycleStart: -1, capabilities: source.Capabilities{MaxPageSize: maxPageSize, MaxCursorBytes: 4}}
	for id := range rowCount {
		fake.slots = append(fake.slots, id)
	}
	return fake
}

func generateSource(random *rand.Rand) *fakeSource {
	fake := newFakeSource(1+random.IntN(1<<random.IntN(9)), 1+random.IntN(30))
	fake.capabilities.FixedPageSize = random.IntN(3) == 0
	for range random.IntN(3) * random.IntN(20) {
		run := slices.Repeat([]int{hidden}, 1+random.IntN(1<<random.IntN(8)))
		fake.slots = slices.Insert(fake.slots, random.IntN(len(fake.slots)+1), run...)
	}
	return fake
}

func (s *fakeSource) answer(read *Read) *Reply {
	s.requestCount++
	if s.afterRequest != nil {
		defer s.afterRequest()
	}
	reply := &Reply{Limit: read.Limit}
	if s.maxRowCount > 0 && !read.OmitsMatches {
		reply.Limit = min(reply.Limit, s.maxRowCount)
	}
	start, _ := strconv.Atoi(read.Cursor.Value)
	for count := start; count < start+reply.Limit; count++ {
		index := count
		if index >= len(s.slots) {
			if s.cycleStart < 0 {
				return reply
			}
			index = s.cycleStart + (count-s.cycleStart)%(len(s.slots)-s.cycleStart)
		}
		if s.slots[index] != hidden {
			s.rowCount++
			reply.Rows = append(reply.Rows, ScannedRow{Hash: uint64(s.slots[index])})
		}
	}
	reply.NextCursor = source.NewCursor(strconv.Itoa(start + reply.Limit))
	return reply
}

// cursorFollower is an Iterator without any check of its own.
type cursorFollower struct {
	read *Read
	ids  []int
}

func (f *cursorFollower) PlanReads(Demand) []*Read { return []*Read{f.read} }

func (f *cursorFollower) AcceptReply(reply *Reply) (*Batch, error) {
	if reply.Err != nil {
		return nil, reply.Err
	}
	for _, row := range reply.Rows {
		f.ids = append(f.ids, int(row.Hash))
	}
	f.read = &Read{Cursor: reply.NextCursor}
	return &Batch{IsLast: !reply.NextCursor.Valid}, nil
}

func (s *fakeSource) listIDs() []int {
	return slices.DeleteFunc(slices.Clone(s.slots), func(id int) bool { return id == hidden })
}

// walkRows returns every id that the guard has passed on, also before an error. It stops after maxRowCount rows.
func walkRows(t *testing.T, fake *fakeSource, cursor source.Cursor, maxRowCount int, chooseLimit func() int) ([]int, source.Cursor, error) {
	contract, follower := &Contract{Capabilities: fake.capabilities}, &cursorFollower{read: &Read{Cursor: cursor}, ids: []int{}}
	contract.Order, contract.Capabilities.RequestsRunAhead = source.OrderSource, true
	contract.AddGuard()
	guard, replyByRead := &runAheadIterator{contract: contract, inner: follower}, map[*Read]*Reply{}
	for range 1_000_000 {
		if follower.read.Limit == 0 {
			if follower.read.Limit = chooseLimit(); fake.capabilities.FixedPageSize {
				follower.read.Limit = fake.capabilities.MaxPageSize
			}
		}
		reads := guard.PlanReads(Demand{})
		if replyByRead[reads[0]] == nil {
			fake.roundTripCount++
			clear(replyByRead)
			for _, read := range reads {
				replyByRead[read] = fake.answer(read)
			}
		}
		batch, err := guard.AcceptReply(replyByRead[reads[0]])
		if err != nil || batch != nil && (batch.IsLast || len(follower.ids) >= maxRowCount) {
			return follower.ids, follower.read.Cursor, err
		}
		require.True(t, cursorpack.Fits(follower.read.Cursor.Value, contract.Capabilities.MaxCursorBytes))
	}
	t.Fatal("the walk makes no progress")
	return nil, cursor, nil
}

func requireCode(t *testing.T, err error, expected api.SourceCode, seed uint64) {
	t.Helper()
	var failure *source.Error
	require.ErrorAs(t, err, &failure, "seed %d", seed)
	require.Equal(t, expected, failure.Code, "seed %d", seed)
}

func TestFiniteStreamIsUnchanged(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		fake := generateSource(random)
		ids, _, err := walkRows(t, fake, source.Cursor{}, 1000, func() int { return 1 + random.IntN(fake.capabilities.MaxPageSize) })
		require.NoError(t, err, "seed %d", seed)
		require.Equal(t, fake.listIDs(), ids, "seed %d", seed)
	}
}

func TestCycleIsFoundBeforeDuplicate(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		fake := generateSource(random)
		expected := fake.listIDs()
		fake.cycleStart = slices.Index(fake.slots, random.IntN(len(expected)))
		ids, _, err := walkRows(t, fake, source.Cursor{}, len(expected)+1, func() int {
			return 1 + random.IntN(fake.capabilities.MaxPageSize)
		})
		requireCode(t, err, api.SourceCursorLoop, seed)
		require.Equal(t, expected[:len(ids)], ids, "seed %d", seed)
	}
}

func TestDeletionsBetweenTheCursorsAreNoCycle(t *testing.T) {
	for deletedCount := range 11 {
		fake := newFakeSource(100, 50)
		_, cursor, err := walkRows(t, fake, source.Cursor{}, 10, func() int { return 10 })
		require.NoError(t, err)
		copy(fake.slots[10:], slices.Repeat([]int{hidden}, deletedCount))
		ids, _, err := walkRows(t, fake, cursor, 1000, func() int { return 25 })
		require.NoError(t, err)
		assert.Equal(t, fake.listIDs()[10:], ids)
	}
}

func TestInsertionBetweenTheTwoReadsIsNoCycle(t *testing.T) {
	fake := newFakeSource(20, 10)
	expected := append([]int{20}, fake.slots...)
	fake.afterRequest = func() { fake.slots = expected }
	ids, _, err := walkRows(t, fake, source.Cursor{}, 100, func() int { return 3 })
	require.NoError(t, err)
	require.Equal(t, expected, ids)
}

func TestLargeRowsShortenThePage(t *testing.T) {
	fake := newFakeSource(12, 10)
	fake.maxRowCount = 4
	ids, _, err := walkRows(t, fake, source.Cursor{}, 1, func() int { return 10 })
	require.NoError(t, err)
	assert.Equal(t, []int{0, 1, 2, 3}, ids)
}

func TestRunAheadRefusesLongAndForeignCursors(t *testing.T) {
	fake := newFakeSource(10_000, 1000)
	fake.capabilities.MaxCursorBytes = 1
	_, _, err := walkRows(t, fake, source.Cursor{}, 1, func() int { return 500 })
	requireCode(t, err, api.SourceOverlongPage, 0)
	_, _, err = walkRows(t, fake, source.NewCursor("\xff"), 1, func() int { return 1 })
	requireCode(t, err, api.SourceReconfigured, 0)
}

// TestRunAheadCost holds the figures in journal/decisions/run-ahead-cursor.md: totals for 10,000 rows with pages of up to 100.
func TestRunAheadCost(t *testing.T) {
	type cost struct{ requestCount, rowCount, roundTripCount int64 }
	for _, testCase := range []struct {
		limit    int
		expected cost
	}{
		{10, cost{1502, 20_000, 1001}},
		{100, cost{202, 20_000, 151}},
	} {
		fake := newFakeSource(10_000, 100)
		_, _, err := walkRows(t, fake, source.Cursor{}, 20_000, func() int { return testCase.limit })
		require.NoError(t, err)
		assert.Equal(t, testCase.expected, cost{fake.requestCount, fake.rowCount, fake.roundTripCount})
	}
	assert.Equal(t, 57, getMaxPairBytes(24))
}

func FuzzDecodePair(f *testing.F) {
	f.Add("\x20\x10\x00")
	f.Fuzz(func(t *testing.T, text string) {
		pair, err := decodePair(source.NewCursor(text))
		if err != nil {
			return
		}
		if encoded, err := pair.encode(cursorpack.MaxLength); err == nil {
			decoded, err := decodePair(encoded)
			require.NoError(t, err)
			require.Equal(t, pair, decoded)
		}
	})
}
