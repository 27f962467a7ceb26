package site

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

func buildPageRequest(pageSize int, sourceNames ...string) *Request {
	request := &Request{}
	for _, name := range sourceNames {
		request.Streams = append(request.Streams, Stream{
			SourceName: name, Method: iterator.Method{Order: source.OrderSource},
			Demand: iterator.Demand{PageLimit: iterator.PageLimit{MatchCount: pageSize}},
		})
	}
	return request
}

func TestNodeLearnsThePeakOfEachSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker SizeTracker
		readSizes := func() ReplySizes {
			time.Sleep(2 * headerLifetime)
			return ParseReplySizes(tracker.FormatHeader())
		}
		assert.Equal(t, 2*unlistedBytes, readSizes().EstimateMaxBytes(buildPageRequest(50, "scans", "mail")))
		tracker.AddReply(buildPageRequest(50, "scans", "mail"), []int{100_000, 500})
		tracker.AddReply(buildPageRequest(50, "scans"), []int{2000})
		tracker.AddReply(buildPageRequest(500, "tickets"), []int{80_000})
		probe, export := buildPageRequest(0, "mail"), buildPageRequest(50, "mail")
		export.Streams[0].Class = scheduler.ClassBackground
		tracker.AddReply(probe, []int{1 << 20})
		tracker.AddReply(export, []int{1 << 20})

		sizes := readSizes()
		assert.InEpsilon(t, 100_000, sizes.GetPeakBytes(), 0.1)
		assert.InEpsilon(t, 100_000, sizes.EstimateMaxBytes(buildPageRequest(50, "scans")), 0.1)
		assert.InEpsilon(t, 200_000, sizes.EstimateMaxBytes(buildPageRequest(100, "scans")), 0.1)
		assert.InEpsilon(t, 8000+unlistedBytes, sizes.EstimateMaxBytes(buildPageRequest(50, "tickets", "mail")), 0.1)

		for range 1000 {
			tracker.AddReply(buildPageRequest(50, "scans"), []int{2000})
		}
		assert.Equal(t, unlistedBytes, readSizes().EstimateMaxBytes(buildPageRequest(50, "scans")))
		for index := range 1000 {
			tracker.AddReply(buildPageRequest(50, strconv.Itoa(index)), []int{20_000 + 100*index})
		}
		assert.Len(t, readSizes(), maxListedCount*sizeEntryBytes)
		assert.InEpsilon(t, 120_000, readSizes().EstimateMaxBytes(buildPageRequest(50, "999")), 0.1)
	})
}

func FuzzParseReplySizes(f *testing.F) {
	f.Add("AAD_")
	f.Add("AABw?")
	f.Fuzz(func(t *testing.T, header string) {
		sizes := ParseReplySizes(header)
		require.LessOrEqual(t, len(sizes), maxListedCount*sizeEntryBytes)
		require.Positive(t, sizes.GetPeakBytes())
		require.Positive(t, sizes.EstimateMaxBytes(buildPageRequest(1000, "mail")))
	})
}
