package bounds

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	pageSize      = 50
	secondsPerDay = 86_400
	spanSeconds   = 1826 * secondsPerDay
)

// dataset describes streams with keys in seconds.
type dataset struct {
	name                  string
	streamCount, rowCount int
	// zipfExponent is 0 for streams of equal size.
	zipfExponent, emptyShare float64
	// isUneven gives each stream a life span, working hours and bursts.
	isUneven bool
}

func (d dataset) generateStreams() [][]int64 {
	random, streams := rand.New(rand.NewPCG(1, 7)), make([][]int64, d.streamCount)
	liveCount, weightSum := int(float64(d.streamCount)*(1-d.emptyShare)), 0.0
	for rank := range liveCount {
		weightSum += math.Pow(float64(rank+1), -d.zipfExponent)
	}
	for rank, index := range random.Perm(d.streamCount)[:liveCount] {
		size := max(1, int(float64(d.rowCount)*math.Pow(float64(rank+1), -d.zipfExponent)/weightSum))
		if d.isUneven {
			streams[index] = generateUnevenKeys(random, size)
		}
		for len(streams[index]) < size {
			streams[index] = append(streams[index], random.Int64N(spanSeconds))
		}
		slices.Sort(streams[index])
	}
	return streams
}

func generateUnevenKeys(random *rand.Rand, size int) (keys []int64) {
	start := max(0, random.Int64N(spanSeconds)-spanSeconds/2)
	end := min(spanSeconds, spanSeconds/2+secondsPerDay+random.Int64N(spanSeconds))
	zone := []int64{0, 1, 1, -5, -5, -8, 8}[random.IntN(7)] * 3600
	for len(keys) < size {
		key := start + random.Int64N(end-start)
		if hour := key % secondsPerDay / 3600; (hour < 8 || hour >= 18 || key/secondsPerDay%7 >= 5) && random.IntN(50) > 0 {
			continue
		}
		for range min(int(math.Pow(1-random.Float64(), -1/1.5)), 1000, size-len(keys)) {
			keys = append(keys, key-zone)
			key += int64(random.ExpFloat64() * 60)
		}
	}
	return keys
}

func findBound(stream []int64, frontier int64) Bound {
	if index, _ := slices.BinarySearch(stream, frontier); index < len(stream) {
		return NewExact(stream[index])
	}
	return Ended
}

// walkPages keeps only the frontier and an encoding between pages, and compares each page with the sorted keys of all
// streams. A page includes the ties of its last key. It returns the number of streams that each page has read.
func walkPages(t testing.TB, streams [][]int64, maxBytes, pageCount int) (requestCounts []int) {
	frontier := int64(spanSeconds / 4)
	expected := slices.DeleteFunc(slices.Concat(streams...), func(key int64) bool { return key < frontier })
	slices.Sort(expected)
	bounds := make([]Bound, len(streams))
	for index, stream := range streams {
		bounds[index] = findBound(stream, frontier)
	}
	for len(requestCounts) < pageCount && len(expected) > 0 {
		data := Encode(bounds, frontier, maxBytes)
		require.LessOrEqual(t, len(data), maxBytes)
		var err error
		bounds, err = Decode(data, len(streams), frontier)
		require.NoError(t, err)
		horizon := FindHorizon(bounds, pageSize)
		indexes, _ := SelectStreams(bounds, horizon)
		indexes = append(indexes, SelectRefreshes(bounds, horizon, pageSize)...)
		var keys []int64
		for _, index := range indexes {
			first, _ := slices.BinarySearch(streams[index], frontier)
			for count, key := range streams[index][first:] {
				if key > horizon || count >= pageSize && key > streams[index][first+pageSize-1] {
					break
				}
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		frontier = expected[min(pageSize, len(expected))-1] + 1
		rowCount, _ := slices.BinarySearch(expected, frontier)
		require.Equal(t, expected[:rowCount], keys[:min(rowCount, len(keys))])
		expected = expected[rowCount:]
		for _, index := range indexes {
			bounds[index] = findBound(streams[index], frontier)
		}
		requestCounts = append(requestCounts, len(indexes))
	}
	return requestCounts
}

func computeMean(values []int) (mean float64) {
	for _, value := range values {
		mean += float64(value) / float64(len(values))
	}
	return mean
}

func TestPagesReadFewStreams(t *testing.T) {
	for _, test := range []struct {
		dataset
		maxBytes, maxMeanCount, maxCount int
	}{
		{dataset{"1000 of Zipf sizes", 1000, 200_000, 1, 0, true}, EstimateBytes(1000), 60, 100},
		{dataset{"1000 in 300 bytes", 1000, 200_000, 1, 0, true}, 300, 150, 300},
		{dataset{"500 of equal size", 500, 100_000, 0, 0, false}, EstimateBytes(500), 60, 80},
		{dataset{"10000 of Zipf sizes", 10_000, 300_000, 1, 0, true}, 2400, 130, 300},
		{dataset{"10000 mostly empty", 10_000, 100_000, 1, 0.7, true}, 2400, 130, 400},
		{dataset{"60 to their end", 60, 2000, 1, 0.2, true}, EstimateBytes(60), 60, 60},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			requestCounts := walkPages(t, test.generateStreams(), test.maxBytes, 80)
			assert.Less(t, computeMean(requestCounts), float64(test.maxMeanCount))
			assert.LessOrEqual(t, slices.Max(requestCounts), test.maxCount)
		})
	}
}

// BenchmarkWalk reports the streams that 400 pages read.
func BenchmarkWalk(b *testing.B) {
	for _, streamCount := range []int{500, 1000, 3000, 10_000} {
		for _, data := range []dataset{
			{"zipf", streamCount, 1_000_000, 1, 0, true}, {"equal", streamCount, 1_000_000, 0, 0, true},
			{"poisson", streamCount, 1_000_000, 0, 0, false}, {"sparse", streamCount, 100_000, 1, 0.7, true},
		} {
			b.Run(fmt.Sprint(data.name, "/", streamCount), func(b *testing.B) {
				var requestCounts []int
				for streams := data.generateStreams(); b.Loop(); {
					requestCounts = walkPages(b, streams, min(EstimateBytes(streamCount), 2400), 400)
				}
				b.ReportMetric(computeMean(requestCounts), "mean-requests")
				b.ReportMetric(float64(slices.Max(requestCounts)), "max-requests")
			})
		}
	}
}
