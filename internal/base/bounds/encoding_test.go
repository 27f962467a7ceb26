package bounds

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateBounds returns every kind of bound, at distances of up to maxBitCount bits from frontier.
func generateBounds(random *rand.Rand, streamCount int, frontier int64, maxBitCount int) []Bound {
	drawKey := func(start int64) int64 {
		distance := min(random.Uint64()>>(63-random.IntN(maxBitCount)), math.MaxUint64-1-toUnsigned(start))
		return toKey(toUnsigned(start) + distance)
	}
	bounds := make([]Bound, streamCount)
	for index := range bounds {
		key := drawKey(frontier)
		kinds := []Bound{NewExact(key), NewExact(key), NewLowerBound(key), {key, drawKey(key)}, Ended, Unknown}
		bounds[index] = kinds[random.IntN(len(kinds))]
	}
	return bounds
}

func TestEncodingFitsAndOnlyWidens(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		frontier := []int64{0, -1, math.MinInt64, Infinity - 1, 1_700_000_000, int64(random.Uint64())}[random.IntN(6)]
		bounds := generateBounds(random, random.IntN(300), frontier, 1+random.IntN(64))
		maxBytes := random.IntN(1 << random.IntN(11))
		data := Encode(bounds, frontier, maxBytes)
		require.LessOrEqual(t, len(data), maxBytes, "seed %d", seed)
		decoded, err := Decode(data, len(bounds), frontier)
		require.NoError(t, err, "seed %d", seed)
		for index, bound := range bounds {
			if decoded[index].Low > bound.Low || decoded[index].High < bound.High {
				require.Failf(t, "narrowed", "seed %d: %v became %v", seed, bound, decoded[index])
			}
		}
	}
}

func TestBoundThatStartsBeforeTheFrontierOnlyWidens(t *testing.T) {
	for _, frontier := range []int64{-1024, 0, 1023, 1024, 1 << 40} {
		for _, bound := range []Bound{{frontier - 1, frontier}, {frontier - 5000, frontier + 3}, {math.MinInt64, frontier + 3}} {
			decoded, err := Decode(Encode([]Bound{bound}, frontier, 100), 1, frontier)
			require.NoError(t, err)
			assert.LessOrEqual(t, decoded[0].Low, bound.Low, "%v at frontier %d", bound, frontier)
			assert.GreaterOrEqual(t, decoded[0].High, bound.High, "%v at frontier %d", bound, frontier)
		}
	}
}

func TestCellsKeepTheirWidthWhileTheFrontierAdvances(t *testing.T) {
	decodeAt := func(bounds []Bound, frontier int64) []Bound {
		decoded, err := Decode(Encode(bounds, frontier, 100), len(bounds), frontier)
		require.NoError(t, err)
		return decoded
	}
	first := decodeAt([]Bound{NewExact(1000), NewLowerBound(1000), NewExact(-70), Ended, Unknown}, -100)
	require.Equal(t, []Bound{{992, 1023}, NewLowerBound(992), NewExact(-70), Ended, Unknown}, first)
	for frontier, bounds := int64(-69), first; frontier < 992; frontier += 53 {
		bounds = decodeAt(bounds, frontier)
		require.Equal(t, []Bound{{992, 1023}, NewLowerBound(992), Unknown, Ended, Unknown}, bounds)
	}
}

func TestCellsOfEarlierReleasesDecode(t *testing.T) {
	decoded, err := Decode([]byte("\x01\x05a\xc9\x01H\x13\xd6\x98"), 5, -100)
	require.NoError(t, err)
	require.Equal(t, []Bound{{992, 1023}, NewLowerBound(992), NewExact(-70), Ended, Unknown}, decoded)
}

func TestDistantClusterIsDividedIntoCellsOfFewStreams(t *testing.T) {
	const streamCount, clusterStart, clusterWidth = 1000, 1 << 45, 1 << 28
	random, bounds := rand.New(rand.NewPCG(1, 1)), []Bound{NewExact(1)}
	for len(bounds) < streamCount {
		bounds = append(bounds, NewExact(clusterStart+random.Int64N(clusterWidth)))
	}
	for _, frontier := range []int64{0, 1, 1 << 44, clusterStart} {
		var err error
		bounds, err = Decode(Encode(bounds, frontier, EstimateBytes(streamCount)), streamCount, frontier)
		require.NoError(t, err)
		indexes, _ := SelectStreams(bounds, FindHorizon(bounds, pageSize))
		assert.LessOrEqual(t, len(indexes), pageSize+treeLevels[0].maxSharedCount, "frontier %d", frontier)
	}
}

func TestLowerBoundStaysBeyondTheFrontier(t *testing.T) {
	for distance := int64(1); distance < 1<<40; distance = distance*3/2 + 1 {
		decoded, err := Decode(Encode([]Bound{NewLowerBound(12_345 + distance)}, 12_345, 20), 1, 12_345)
		require.NoError(t, err)
		assert.Greater(t, decoded[0].Low, 12_345+distance/2)
	}
}

func TestHorizonHoldsTheRows(t *testing.T) {
	bounds := []Bound{{8, 15}, NewLowerBound(3), Ended, NewExact(20), {16, 31}, Unknown, NewLowerBound(40)}
	assert.EqualValues(t, 20, FindHorizon(bounds, 2))
	indexes, nextKey := SelectStreams(bounds, 20)
	assert.Equal(t, []int{0, 1, 3, 4, 5}, indexes)
	assert.EqualValues(t, 40, nextKey)

	assert.EqualValues(t, Infinity, FindHorizon(bounds, 4))
	indexes, nextKey = SelectStreams(bounds, Infinity)
	assert.Equal(t, []int{0, 1, 3, 4, 5, 6}, indexes)
	assert.EqualValues(t, Infinity, nextKey)
}

func FuzzDecode(f *testing.F) {
	bounds := generateBounds(rand.New(rand.NewPCG(1, 1)), 200, 0, 30)
	for _, maxBytes := range []int{0, 20, 100, 1000} {
		f.Add(Encode(bounds, 0, maxBytes), int64(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, frontier int64) {
		if decoded, err := Decode(data, len(bounds), frontier); err == nil {
			require.Len(t, decoded, len(bounds))
			require.LessOrEqual(t, len(Encode(decoded, frontier, 50)), 50)
		}
	})
}

// FuzzEncode takes two keys of 8 bytes for each bound.
func FuzzEncode(f *testing.F) {
	f.Add([]byte("0123456701234567012345690123456z"), int64(0x3031323334353637), uint8(40))
	f.Fuzz(func(t *testing.T, keys []byte, frontier int64, maxBytes uint8) {
		var bounds []Bound
		for ; len(keys) >= 16; keys = keys[16:] {
			first, second := int64(binary.BigEndian.Uint64(keys)), int64(binary.BigEndian.Uint64(keys[8:]))
			bounds = append(bounds, Bound{min(first, second), max(first, second)})
		}
		data := Encode(bounds, frontier, int(maxBytes))
		require.LessOrEqual(t, len(data), int(maxBytes))
		decoded, err := Decode(data, len(bounds), frontier)
		require.NoError(t, err)
		for index, bound := range bounds {
			require.LessOrEqual(t, decoded[index].Low, bound.Low)
			require.GreaterOrEqual(t, decoded[index].High, bound.High)
		}
	})
}

func BenchmarkEncodeAndDecode(b *testing.B) {
	streams := dataset{streamCount: 1000, rowCount: 100_000, zipfExponent: 1, isUneven: true}.generateStreams()
	bounds := make([]Bound, len(streams))
	for index, stream := range streams {
		bounds[index] = findBound(stream, spanSeconds/2)
	}
	for b.Loop() {
		_, err := Decode(Encode(bounds, spanSeconds/2, EstimateBytes(len(bounds))), len(bounds), spanSeconds/2)
		require.NoError(b, err)
	}
}
