package verify

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/position"
)

var (
	seedCount = flag.Uint64("seeds", 3000, "number of random sources")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random source")
)

type modelRow struct{ key, id int }

// modelSource is a list of rows that is sorted by key, and by id too if ordersTies.
type modelSource struct {
	random     *rand.Rand
	rows       []modelRow
	unusedIDs  []int
	keyCount   int
	ordersTies bool
	// isUnchanged holds the ids of the rows that have existed since the start.
	isUnchanged map[int]bool
}

func newModelSource(random *rand.Rand) *modelSource {
	created := &modelSource{random: random, unusedIDs: random.Perm(5000), keyCount: 1 + random.IntN(12), ordersTies: random.IntN(2) == 0, isUnchanged: map[int]bool{}}
	for range random.IntN(60) {
		created.isUnchanged[created.insertRow()] = true
	}
	return created
}

func (s *modelSource) insertRow() (id int) {
	id, s.unusedIDs = s.unusedIDs[0], s.unusedIDs[1:]
	s.rows = slices.Insert(s.rows, s.random.IntN(len(s.rows)+1), modelRow{key: s.random.IntN(s.keyCount), id: id})
	s.sortRows()
	return id
}

func (s *modelSource) sortRows() {
	slices.SortStableFunc(s.rows, func(left, right modelRow) int {
		if s.ordersTies {
			return cmp.Or(left.key-right.key, left.id-right.id)
		}
		return left.key - right.key
	})
}

func (s *modelSource) applyRandomChange() {
	switch index := s.random.IntN(len(s.rows) + 1); s.random.IntN(4) {
	case 0:
		s.insertRow()
	case 1:
		end := min(index+1+s.random.IntN(3), len(s.rows))
		for _, row := range s.rows[index:end] {
			delete(s.isUnchanged, row.id)
		}
		s.rows = slices.Delete(s.rows, index, end)
	default:
		shuffled := s.rows[index:min(index+2+s.random.IntN(20), len(s.rows))]
		s.random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
		s.sortRows()
	}
}

// readRandomSegment returns any consecutive rows, with an arbitrary expectation of where the position is.
func (s *modelSource) readRandomSegment() Segment {
	start := s.random.IntN(len(s.rows) + 1)
	if s.random.IntN(4) == 0 {
		start = 0
	}
	end := min(start+s.random.IntN(80), len(s.rows))
	segment := Segment{IsLast: end == len(s.rows) && s.random.IntN(2) == 0, ExpectedCut: int64(s.random.IntN(end - start + 2))}
	if start == 0 && s.random.IntN(2) == 0 {
		segment.Start = StartOfRange
	}
	for _, row := range s.rows[start:end] {
		id := strconv.Itoa(row.id)
		segment.Hashes = append(segment.Hashes, xxh3.HashString(id))
		segment.Keys = append(segment.Keys, position.NewKey(int64(row.key)))
		segment.IDs = append(segment.IDs, id)
	}
	return segment
}

// passThroughToken returns current as a token with detail holds it.
func passThroughToken(layout position.Layout, current position.Position, detail position.Detail) position.Position {
	encoder := position.Codec{Codec: &bitstream.Codec{Writer: &bitstream.Writer{}}}
	encoder.Code(layout, &current, detail)
	decoded := position.Position{RowCount: current.RowCount}
	decoder := position.Codec{Codec: &bitstream.Codec{Reader: bitstream.NewReader(encoder.Writer.Finish())}}
	decoder.Code(layout, &decoded, 0)
	return decoded
}

// TestNoUnreadRowIsPassed feeds Locate arbitrary true segments of a changing source, in any order. Unless a result says that it is
// unverified, every unchanged row before the position has been delivered, and every repeat is marked.
func TestNoUnreadRowIsPassed(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		checkRandomSegments(t, seed)
	}
}

func checkRandomSegments(t *testing.T, seed uint64) {
	const changingSteps, maxSteps = 600, 20_000
	random := rand.New(rand.NewPCG(seed, 0))
	model := newModelSource(random)
	rules := &position.Rules{Layout: position.Layout{Class: position.Seekable, HasKey: true}, MaxPageSize: 100}
	if model.ordersTies && random.IntN(4) > 0 {
		rules.IDTrends = position.IDsRise | position.IDBytesRise
	}
	rules.HasFixedTies = model.ordersTies && random.IntN(4) == 0
	var current position.Position
	isDelivered := map[string]bool{}
	for step := range maxSteps {
		if step < changingSteps && random.IntN(6) == 0 {
			model.applyRandomChange()
		}
		segment, located := model.readRandomSegment(), current
		result, err := Locate(rules, &located, &segment)
		require.NoError(t, err, "seed %d", seed)
		if result.IsUnverified {
			require.False(t, rules.OrdersTies(&located.Proof), "seed %d: ordered ties are unverified", seed)
			if located.TieDigest == position.UnknownDigest && step >= changingSteps {
				return // No later segment can verify this position.
			}
			continue
		}
		current = located
		if result.Outcome != Found {
			continue
		}
		end := min(result.Cut+1+random.IntN(6), segment.CountRows())
		batch := position.Batch{Rows: segment.Slice(result.Cut, end), Start: current, Rules: rules, Checkpoints: position.Checkpoints{List: []position.Checkpoint{{}}}}
		for index, id := range batch.IDs {
			batch.Matches = append(batch.Matches, position.Match{Index: index, ID: id})
		}
		MarkRepeats(&batch)
		for _, match := range batch.Matches {
			require.True(t, match.MayRepeat || !isDelivered[match.ID], "seed %d: row %s repeats without a mark", seed, match.ID)
			require.True(t, !match.MayRepeat || batch.Keys[match.Index] == current.Key, "seed %d: row %s cannot repeat", seed, match.ID)
			isDelivered[match.ID] = true
		}
		current = passThroughToken(rules.Layout, batch.ConsumeRows(current, batch.CountRows()), position.Detail(min(random.IntN(16), int(position.DetailFull))))
		if segment.IsLast && end == segment.CountRows() {
			for id := range model.isUnchanged {
				require.True(t, isDelivered[strconv.Itoa(id)], "seed %d: row %d was passed", seed, id)
			}
			return
		}
	}
	require.FailNow(t, "the walk did not end", "seed %d", seed)
}
