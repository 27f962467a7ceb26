package iterator

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var keyedSeedCount = flag.Uint64("keyed-seeds", 3000, "number of random sources of TestNoUnreadRowIsPassed")

type tiedRow struct{ key, id int }

// tiedSource is a list of rows that is sorted by key, and by id too if ordersTies.
type tiedSource struct {
	random     *rand.Rand
	rows       []tiedRow
	unusedIDs  []int
	keyCount   int
	ordersTies bool
	// isUnchanged holds the ids of the rows that have existed since the start.
	isUnchanged map[int]bool
}

func newTiedSource(random *rand.Rand) *tiedSource {
	created := &tiedSource{
		random: random, unusedIDs: random.Perm(5000), keyCount: 1 + random.IntN(12), ordersTies: random.IntN(2) == 0,
		isUnchanged: map[int]bool{},
	}
	for range random.IntN(60) {
		created.isUnchanged[created.insertRow()] = true
	}
	return created
}

func (s *tiedSource) insertRow() (id int) {
	id, s.unusedIDs = s.unusedIDs[0], s.unusedIDs[1:]
	s.rows = slices.Insert(s.rows, s.random.IntN(len(s.rows)+1), tiedRow{key: s.random.IntN(s.keyCount), id: id})
	s.sortRows()
	return id
}

func (s *tiedSource) sortRows() {
	slices.SortStableFunc(s.rows, func(left, right tiedRow) int {
		if s.ordersTies {
			return cmp.Or(left.key-right.key, left.id-right.id)
		}
		return left.key - right.key
	})
}

func (s *tiedSource) applyRandomChange() {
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
		s.random.Shuffle(
			len(shuffled),
			func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] },
		)
		s.sortRows()
	}
}

func newScannedRow(key, id int) ScannedRow {
	return ScannedRow{ID: strconv.Itoa(id), Hash: xxh3.HashString(strconv.Itoa(id)), Key: NewKey(int64(key))}
}

// readRandomWindow returns any consecutive rows, with an arbitrary expectation of where the position is.
func (s *tiedSource) readRandomWindow() *window {
	start := s.random.IntN(len(s.rows) + 1)
	if s.random.IntN(4) == 0 {
		start = 0
	}
	end := min(start+s.random.IntN(80), len(s.rows))
	rows := &window{
		isLast:      end == len(s.rows) && s.random.IntN(2) == 0,
		expectedCut: int64(s.random.IntN(end - start + 2)),
	}
	if start == 0 && s.random.IntN(2) == 0 {
		rows.start = startOfSelection
	}
	for _, row := range s.rows[start:end] {
		rows.rows = append(rows.rows, newScannedRow(row.key, row.id))
	}
	return rows
}

func newSeekableContract() *Contract {
	method := Method{
		Class:    ClassSeekable,
		HasKey:   true,
		Order:    source.OrderOldest,
		Ordering: source.Ordering{Field: source.TimeField},
	}
	return &Contract{
		Method: method, KeyType: query.Time, RangePushdown: query.PushdownExact, PushesRangeEnd: true,
		Capabilities: source.Capabilities{MaxPageSize: 100, NullKeys: source.NullKeysNone},
	}
}

// passThroughToken returns current as a token with detail holds it.
func passThroughToken(t *testing.T, current *keyedProof, detail Detail) *keyedProof {
	t.Helper()
	key, position := current.encodePosition()
	stored := Continuation{Key: key, Position: position}.Shorten(detail)
	require.Equal(t, stored, stored.Shorten(detail))
	decoded, err := decodeKeyedProof(current.rules.Contract, stored)
	require.NoError(t, err)
	return decoded
}

// TestNoUnreadRowIsPassed feeds locate arbitrary true windows of a changing source, in any order. Unless a result says
// that it is unverified, every unchanged row before the position has been delivered, and every repeat is marked.
func TestNoUnreadRowIsPassed(t *testing.T) {
	t.Parallel()
	for seed := range *keyedSeedCount {
		checkRandomWindows(t, seed)
	}
}

func checkRandomWindows(t *testing.T, seed uint64) {
	const changingSteps, maxSteps = 600, 20_000
	random := rand.New(rand.NewPCG(seed, 0))
	model, contract := newTiedSource(random), newSeekableContract()
	contract.Capabilities.OrdersTiesByID = model.ordersTies && random.IntN(4) > 0
	contract.Capabilities.ReversesTies = model.ordersTies && random.IntN(4) == 0
	current, err := decodeKeyedProof(contract, Continuation{})
	require.NoError(t, err)
	isDelivered := map[string]bool{}
	for step := range maxSteps {
		if step < changingSteps && random.IntN(6) == 0 {
			model.applyRandomChange()
		}
		rows, located := model.readRandomWindow(), new(*current)
		found, err := located.locate(rows)
		require.NoError(t, err, "seed %d", seed)
		if found.isUnverified {
			require.False(t, located.hasStableOrder(), "seed %d: ordered ties are unverified", seed)
			if located.tieDigest == unknownDigest && step >= changingSteps {
				return // No later window can verify this position.
			}
			continue
		}
		if current = located; found.outcome != outcomeFound {
			continue
		}
		end := min(found.cut+1+random.IntN(6), len(rows.rows))
		consumeRows(t, current, rows.rows[found.cut:end], isDelivered)
		current = passThroughToken(t, current, Detail(max(random.IntN(16)-12, 0)))
		if rows.isLast && end == len(rows.rows) {
			for id := range model.isUnchanged {
				require.True(t, isDelivered[strconv.Itoa(id)], "seed %d: row %d was passed", seed, id)
			}
			return
		}
	}
	require.FailNow(t, "the walk did not end", "seed %d", seed)
}

// consumeRows moves current past rows, and requires that exactly those are marked that can be repeats.
func consumeRows(t *testing.T, current *keyedProof, rows []ScannedRow, isDelivered map[string]bool) {
	t.Helper()
	mayRepeat := current.listRepeats(rows)
	for index, row := range rows {
		isMarked := mayRepeat != nil && mayRepeat[index]
		require.True(t, isMarked || !isDelivered[row.ID], "row %s repeats without a mark", row.ID)
		require.True(t, !isMarked || row.Key == current.key, "row %s cannot repeat", row.ID)
		isDelivered[row.ID] = true
	}
	if len(rows) > 0 {
		current.consumeRows(rows, nil)
	}
}

func TestKeyedPositionKeepsItsSizeBounds(t *testing.T) {
	for _, test := range []struct{ tieCount, fullBytes, minimalBytes int }{{1, 6, 5}, {2, 9, 5}, {30, 9, 5}} {
		current, err := decodeKeyedProof(newSeekableContract(), Continuation{})
		require.NoError(t, err)
		for id := range test.tieCount {
			current.consumeRows([]ScannedRow{newScannedRow(1, id)}, nil)
		}
		key, position := current.encodePosition()
		require.Len(t, position, test.fullBytes)
		require.Len(t, Continuation{Key: key, Position: position}.Shorten(DetailMinimal).Position, test.minimalBytes)
	}
}

func TestConvertedAnchorOfSixteenBitsFindsItsRow(t *testing.T) {
	rows := []ScannedRow{newScannedRow(1, 1), newScannedRow(1, 2), newScannedRow(1, 3)}
	state := KeyedState{Key: rows[1].Key, TieCount: 2, AnchorHash: rows[1].Hash & 0xffff, AnchorWidth: 16}
	converted, err := decodeKeyedProof(newSeekableContract(), state.NewContinuation())
	require.NoError(t, err)
	found, err := converted.locate(&window{rows: rows, start: startOfSelection, isLast: true})
	require.NoError(t, err)
	require.Equal(t, location{cut: 2, hasAnchor: true, isUnverified: true}, found)
}

// FuzzNew requires that any continuation is refused, or can be shortened and read from.
func FuzzNew(f *testing.F) {
	state := KeyedState{Key: NewKey(1), TieCount: 40, TieDigest: 7, LastID: "a", MarksTies: true, RestartCount: 2}
	for _, seed := range []Continuation{state.NewContinuation(), NewKeysetContinuation(3, 9, "c", true)} {
		f.Add(seed.Key.Major, seed.Position, seed.Hint)
	}
	f.Fuzz(func(t *testing.T, major uint64, position, hint string) {
		stored := Continuation{Key: Key{Major: major}, Position: position, Hint: hint}
		for detail := range DetailMinimal + 1 {
			for _, contract := range []*Contract{newSeekableContract(), newKeysetContract(10)} {
				opened, err := New(contract, Start{Continuation: stored.Shorten(detail)})
				if err != nil {
					continue
				}
				if queue, isQueue := opened.(BatchQueue); isQueue {
					if batch, _ := queue.TakeBatch(); batch != nil {
						continue
					}
				}
				require.NotEmpty(t, opened.PlanReads(Demand{MinRowCount: 1}))
			}
		}
	})
}
