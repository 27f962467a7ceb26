package position

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/source"
)

const codecSeedCount = 300

var testPrecision = Precision{AnchorNibbles: 0x30ff}

var testLayouts = []Layout{
	{Class: Unordered}, {Class: Unordered, CursorType: source.CursorOffset}, {Class: Unordered, CursorType: source.CursorKeyset},
	{Class: Ordered}, {Class: Ordered, HasKey: true}, {Class: Ordered, HasKey: true, CursorType: source.CursorPageNumber},
	{Class: Seekable, HasKey: true}, {Class: Seekable, HasKey: true, CursorType: source.CursorOffset},
	{Class: Keyset, CursorType: source.CursorKeyset},
}

type storedPosition struct {
	Layout
	Position
	detail Detail
}

func generateCursor(random *rand.Rand) source.Cursor {
	value := make([]byte, random.IntN(30))
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	cursors := []source.Cursor{{}, source.NewCursor(string(value)), source.NewCursor(strconv.Itoa(random.Int()))}
	return cursors[random.IntN(len(cursors))]
}

// generatePositions returns the positions of one token. The codec stores each key relative to the previous one.
func generatePositions(seed uint64) []storedPosition {
	random := rand.New(rand.NewPCG(seed, 0))
	positions := make([]storedPosition, 1+random.IntN(4))
	for index := range positions {
		stored := &positions[index]
		stored.Layout, stored.detail = testLayouts[random.IntN(len(testLayouts))], Detail(random.IntN(int(DetailFull)+1))
		stored.RowCount = 1 + random.Int64N(1<<random.IntN(40))
		stored.TieCount, stored.LastID = stored.RowCount, strconv.Itoa(random.Int())
		stored.Anchor = NewSignature(xxh3.HashString(stored.LastID), uint16(random.IntN(3)))
		stored.BrokenTrends = Trends(random.IntN(int(AllTrends) + 1))
		if stored.HasKey {
			keys := []Key{FirstKey, LastKey, NewKey(maxKeyValue), NewKey(-maxKeyValue), NewKey(random.Int64()), NewTimeKey(generateTime(random), random.IntN(2) == 0)}
			stored.Key, stored.TieCount = keys[random.IntN(len(keys))], 1+random.Int64N(stored.RowCount)
			stored.TieDigest, stored.Tail = random.Uint32()&digestMask, Tail(random.IntN(3))
		}
		stored.Hint.Skip = random.Int64N(1000)
		if stored.IsAddressable() {
			stored.Hint.Index = random.Int64N(stored.RowCount)
		} else {
			stored.Hint.Cursor, stored.Hint.Next = generateCursor(random), generateCursor(random)
		}
		if stored.Class == Seekable {
			stored.Hint.Origin = NewTimeKey(generateTime(random), false)
		}
	}
	return positions
}

func encodePositions(positions []storedPosition) []byte {
	codec := Codec{Codec: &bitstream.Codec{Writer: &bitstream.Writer{}}, Precision: testPrecision}
	for _, stored := range positions {
		codec.Code(stored.Layout, &stored.Position, stored.detail)
	}
	return codec.Writer.Finish()
}

// decodePositions takes from originals only what the codec leaves to its caller.
func decodePositions(data []byte, originals []storedPosition) ([]storedPosition, *bitstream.Reader) {
	codec := Codec{Codec: &bitstream.Codec{Reader: bitstream.NewReader(data)}, Precision: testPrecision}
	positions := make([]storedPosition, len(originals))
	for index, original := range originals {
		positions[index] = storedPosition{Layout: original.Layout, Position: Position{RowCount: original.RowCount}, detail: original.detail}
		codec.Code(original.Layout, &positions[index].Position, DetailMinimal)
	}
	return positions, codec.Reader
}

func TestCodecKeepsWhatEachDetailHolds(t *testing.T) {
	for seed := range uint64(codecSeedCount) {
		originals := generatePositions(seed)
		decoded, reader := decodePositions(encodePositions(originals), originals)
		require.NoError(t, reader.Err(), "seed %d", seed)
		require.True(t, reader.IsAtEnd(), "seed %d", seed)
		for index, expected := range originals {
			actual := decoded[index]
			require.Equal(t, expected.Key, actual.Key, "seed %d", seed)
			require.Equal(t, expected.TieCount, actual.TieCount, "seed %d", seed)
			require.Equal(t, expected.Tail, actual.Tail, "seed %d", seed)
			require.Equal(t, expected.Anchor.Bits&actual.Anchor.GetMask(), actual.Anchor.Bits, "seed %d", seed)
			require.GreaterOrEqual(t, actual.Anchor.CountBits(), 28, "seed %d", seed)
			if expected.detail >= DetailGuarded && expected.TieCount > 1 {
				require.Equal(t, expected.TieDigest, actual.TieDigest, "seed %d", seed)
			}
			if expected.detail >= DetailHinted && expected.Layout == (Layout{Class: Ordered}) {
				require.Equal(t, expected.LastID, actual.LastID, "seed %d", seed)
			}
			require.Equal(t, getStoredHint(expected), actual.Hint, "seed %d", seed)
		}
	}
}

func getStoredHint(stored storedPosition) Hint {
	hint := stored.Hint
	switch {
	case stored.detail < DetailHinted:
		return stored.Rewind(stored.Layout).Hint
	case stored.IsAddressable():
		return Hint{Origin: hint.Origin, Skip: hint.Index + hint.Skip}
	case stored.detail < DetailFull:
		hint.Next = source.Cursor{}
	}
	return hint
}

func TestCodecKeepsTheProgressOfASearch(t *testing.T) {
	original := storedPosition{detail: DetailHinted, Position: Position{
		RowCount: 500, Proof: Proof{TieCount: 500, Anchor: NewSignature(1, 1)},
		Hint:      Hint{Cursor: source.NewCursor("page-3"), Next: source.NewCursor(""), NextOffset: 20, SkipsEmptyReplies: true, Skip: -7, Stall: Stall{Length: 9, Hash: 0xabcdef}},
		Detectors: Detectors{Candidate: DuplicateCandidate{Hash: 77, Result: CheckNew}},
		Replay:    Replay{IsActive: true, IsWhole: true, MustMeetAnchor: true, TieCount: 300, TieDigest: 5, MovedAnchorShift: 4},
	}}
	originals := []storedPosition{original}
	decoded, reader := decodePositions(encodePositions(originals), originals)
	require.NoError(t, reader.Err())
	require.Equal(t, original.Hint, decoded[0].Hint)
	require.Equal(t, original.Detectors, decoded[0].Detectors)
	require.Equal(t, original.Replay, decoded[0].Replay)
}

func TestCodecRejectsTruncatedInput(t *testing.T) {
	for seed := range uint64(codecSeedCount) {
		originals := generatePositions(seed)
		data := encodePositions(originals)
		for length := range data {
			_, reader := decodePositions(data[:length], originals)
			require.ErrorIs(t, reader.Err(), bitstream.ErrMalformed, "seed %d, %d of %d bytes", seed, length, len(data))
		}
	}
}

func TestMarkCountKeepsItsEndDigest(t *testing.T) {
	for stored, expected := range map[Repeats]Repeats{
		{RowCount: 1, EndDigest: 1}:             {RowCount: 1, EndDigest: 1},
		{RowCount: 4095, EndDigest: digestMask}: {RowCount: 4095, EndDigest: digestMask},
		{RowCount: 4096, EndDigest: 7}:          {RowCount: 4096},
		{RowCount: MaxCount, EndDigest: 7}:      {RowCount: MaxCount},
		{RowCount: MarksUntilAnchor}:            {RowCount: MarksUntilAnchor},
	} {
		originals := []storedPosition{{detail: DetailGuarded, Position: Position{Proof: Proof{Repeats: stored}}}}
		decoded, reader := decodePositions(encodePositions(originals), originals)
		require.NoError(t, reader.Err())
		require.Equal(t, expected, decoded[0].Repeats)
	}
}
