package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
)

func TestRequestForASourceWithLargeRepliesLeasesThemUnderItsOwnAccount(t *testing.T) {
	const replyBytes = 1600 << 10
	current := &generation{upstreamByName: map[string]*upstream{"large": {name: "large"}, "small": {name: "small"}}}
	newReply := func(sourceNames ...string) *siteReply {
		request := &site.Request{}
		for _, name := range sourceNames {
			request.Streams = append(request.Streams, site.Stream{SourceName: name, Demand: iterator.Demand{MinRowCount: 10}})
		}
		return new(Gateway).newSiteReply(request, current)
	}
	initial := newReply("small", "unknown").estimateLease()
	assert.Equal(t, initial, newReply("small", "large").estimateLease())
	for range 40 {
		reply := newReply("large", "small", "unknown")
		reply.streams[0].countBatch(&iterator.Batch{ByteCount: replyBytes})
		reply.streams[1].countBatch(&iterator.Batch{ByteCount: 100 << 10})
		reply.recordMemory()
	}
	assert.Equal(t, initial, newReply("small", "unknown").estimateLease())
	learned := newReply("small", "large").estimateLease()
	assert.Equal(t, "large", learned.largeSource.name)
	assert.InEpsilon(t, replyBytes, learned.rowBytes, 0.02)
	assert.Zero(t, learned.largeSource.countBacklog(maxLargeStreamCount))
	assert.Greater(t, learned.largeSource.countBacklog(maxLargeStreamCount+1), maxLargeStreamCount)
	assert.Zero(t, current.upstreamByName["small"].countBacklog(maxLargeStreamCount+1))
}

func TestSourceIsLargeOnlyByTheMatchesAfterThePosition(t *testing.T) {
	const rowCount, rowBytes, retainedCount = 100, 8 << 10, 24
	for name, test := range map[string]struct {
		consumedCount, matchCount int
		isLarge                   bool
	}{
		"all rows":      {0, retainedCount, true},
		"consumed rows": {60, retainedCount, false},
		"filtered rows": {0, retainedCount / 3, false},
	} {
		target := &upstream{}
		current := &generation{upstreamByName: map[string]*upstream{"mail": target}}
		for range 40 {
			reply := new(Gateway).newSiteReply(&site.Request{Streams: []site.Stream{{SourceName: "mail"}}}, current)
			served := &reply.streams[0]
			served.work.AddBytes(rowCount * rowBytes)
			served.recordReply(&stream.Reply{
				Reply: iterator.Reply{Rows: make([]iterator.ScannedRow, rowCount), RetainedEnd: test.consumedCount + retainedCount}, MeanRowBytes: rowBytes,
			})
			served.countBatch(&iterator.Batch{RowCount: retainedCount, Matches: make([]iterator.Match, test.matchCount), ByteCount: test.matchCount * rowBytes})
			reply.recordMemory()
		}
		assert.Equal(t, test.isLarge, target.countBacklog(maxLargeStreamCount+1) > 0, name)
	}
}
