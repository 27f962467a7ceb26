package runahead

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
	latency      time.Duration
	padding      string

	requestCount, rowCount atomic.Int64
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

func (s *fakeSource) Capabilities() source.Capabilities { return s.capabilities }

func (s *fakeSource) Close() error { return nil }

func (s *fakeSource) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	time.Sleep(s.latency)
	s.requestCount.Add(1)
	if s.capabilities.FixedPageSize {
		request.Limit = s.capabilities.MaxPageSize
	}
	start, _ := strconv.Atoi(request.Cursor.Value)
	var row source.Row
	for count := start; count < start+request.Limit; count++ {
		index := count
		if index >= len(s.slots) {
			if s.cycleStart < 0 {
				return source.Cursor{}, nil
			}
			index = s.cycleStart + (count-s.cycleStart)%(len(s.slots)-s.cycleStart)
		}
		if s.slots[index] == hidden {
			continue
		}
		s.rowCount.Add(1)
		if _, err := row.Parse(fmt.Appendf(nil, `{"id": "%d", "text": "%s"}`, s.slots[index], s.padding)); err != nil {
			return source.Cursor{}, err
		}
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	return source.NewCursor(strconv.Itoa(start + request.Limit)), nil
}

func (s *fakeSource) listIDs() []int {
	return slices.DeleteFunc(slices.Clone(s.slots), func(id int) bool { return id == hidden })
}

func wrapSource(t *testing.T, fake *fakeSource) source.Connector {
	enabled, err := Wrap(fake)
	wrapped := Guard(enabled)
	require.NoError(t, err)
	return wrapped
}

// walkRows returns every id that was yielded, also before an error. It stops after maxRowCount rows.
func walkRows(t *testing.T, opened source.Connector, cursor source.Cursor, maxRowCount int, chooseLimit func() int) ([]int, source.Cursor, error) {
	ids := []int{}
	for range 100_000 {
		var err error
		request := source.PageRequest{Order: source.OrderSource, Cursor: cursor, Limit: chooseLimit()}
		cursor, err = opened.FetchPage(t.Context(), request, func(row *source.Row) error {
			id, err := strconv.Atoi(string(row.ID))
			ids = append(ids, id)
			return err
		})
		if err != nil || !cursor.Valid || len(ids) >= maxRowCount {
			return ids, cursor, err
		}
		require.True(t, cursorpack.Fits(cursor.Value, opened.Capabilities().MaxCursorBytes))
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
		ids, _, err := walkRows(t, wrapSource(t, fake), source.Cursor{}, 1000, func() int { return 1 + random.IntN(fake.capabilities.MaxPageSize) })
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
		ids, _, err := walkRows(t, wrapSource(t, fake), source.Cursor{}, len(expected)+1, func() int {
			return 1 + random.IntN(fake.capabilities.MaxPageSize)
		})
		requireCode(t, err, api.SourceCursorLoop, seed)
		require.Equal(t, expected[:len(ids)], ids, "seed %d", seed)
	}
}

func TestDeletionsBetweenTheCursorsAreNoCycle(t *testing.T) {
	for deletedCount := range 11 {
		fake := newFakeSource(100, 50)
		wrapped := wrapSource(t, fake)
		_, cursor, err := walkRows(t, wrapped, source.Cursor{}, 10, func() int { return 10 })
		require.NoError(t, err)
		copy(fake.slots[10:], slices.Repeat([]int{hidden}, deletedCount))
		ids, _, err := walkRows(t, wrapped, cursor, 1000, func() int { return 25 })
		require.NoError(t, err)
		assert.Equal(t, fake.listIDs()[10:], ids)
	}
}

func TestLargeRowsShortenThePage(t *testing.T) {
	fake := newFakeSource(12, 10)
	fake.padding = strings.Repeat("a", 1<<20)
	ids, _, err := walkRows(t, wrapSource(t, fake), source.Cursor{}, 1, func() int { return 10 })
	require.NoError(t, err)
	assert.Equal(t, []int{0, 1, 2, 3}, ids)
}

func TestRefusals(t *testing.T) {
	fake := newFakeSource(10_000, 1000)
	fake.capabilities.MaxCursorBytes = 1
	_, _, err := walkRows(t, wrapSource(t, fake), source.Cursor{}, 1, func() int { return 500 })
	requireCode(t, err, api.SourceOverlongPage, 0)
	_, _, err = walkRows(t, wrapSource(t, fake), source.NewCursor("\xff"), 1, func() int { return 1 })
	requireCode(t, err, api.SourceReconfigured, 0)

	fake.capabilities.CursorType = source.CursorKeyset
	_, err = Wrap(fake)
	require.ErrorContains(t, err, "opaque")
}

// TestCost holds the figures in journal/decisions/run-ahead-cursor.md: totals for 10,000 rows with pages of up to 100.
func TestCost(t *testing.T) {
	type cost struct{ requestCount, rowCount, roundTripCount int64 }
	for _, testCase := range []struct {
		limit    int
		expected cost
	}{
		{10, cost{1502, 20_000, 1001}},
		{100, cost{202, 20_000, 151}},
	} {
		synctest.Test(t, func(t *testing.T) {
			fake := newFakeSource(10_000, 100)
			fake.latency = time.Second
			startTime := time.Now()
			_, _, err := walkRows(t, wrapSource(t, fake), source.Cursor{}, 20_000, func() int { return testCase.limit })
			require.NoError(t, err)
			assert.Equal(t, testCase.expected, cost{fake.requestCount.Load(), fake.rowCount.Load(), int64(time.Since(startTime) / time.Second)})
		})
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
