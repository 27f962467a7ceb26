package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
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
