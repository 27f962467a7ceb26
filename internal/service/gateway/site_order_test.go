package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/source"
)

// singleBatchSource is a gateway behind this one that has one batch.
type singleBatchSource struct {
	site.BatchSource
	batch *iterator.Batch
}

func (s *singleBatchSource) Next(context.Context, iterator.Demand) (batch *iterator.Batch, _ error) {
	batch, s.batch = s.batch, nil
	return batch, nil
}

// The node refuses a reply whose keys fall, so a row that has arrived behind the sent ones must start its next request.
func TestRelayedMatchBeforeTheSentRowsEndsTheStream(t *testing.T) {
	for name, testCase := range map[string]struct {
		order             source.Order
		match             iterator.Match
		expectedSentCount int
	}{
		"earlier time": {source.OrderOldest, iterator.Match{Key: iterator.NewKey(9)}, 0},
		"equal time":   {source.OrderOldest, iterator.Match{Key: iterator.NewKey(10)}, 1},
		"no time":      {source.OrderOldest, iterator.Match{LacksKey: true}, 1},
		"source order": {source.OrderSource, iterator.Match{Key: iterator.NewKey(9)}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			request := &site.Request{Streams: []site.Stream{{SourceName: "a", Method: iterator.Method{Order: testCase.order}}}}
			reply := new(Gateway).newSiteReply(request, &generation{upstreamByName: map[string]*upstream{"a": {name: "a"}}})
			reply.frames, reply.maxScanRequests = &frameSender{withholder: site.NewWithholder(request), isLingering: true}, 1
			relayed := &reply.streams[0]
			relayed.usage, relayed.isFormatChecked, relayed.maxReplyCount, relayed.lacksHint = new(limiter.Usage), true, 10, true
			relayed.sent.LowerBound, relayed.demand.MinRowCount = iterator.NewKey(10), 100
			relayed.reader = &singleBatchSource{batch: &iterator.Batch{
				RowCount: 1, Matches: []iterator.Match{testCase.match}, LowerBound: iterator.NewKey(11), Resumer: iterator.Checkpoints{},
			}}
			require.NoError(t, relayed.serveDemand(t.Context()))
			require.Len(t, reply.frames.pending, testCase.expectedSentCount)
			require.Equal(t, testCase.expectedSentCount == 0, relayed.hasReachedLimit(), "whether no goal may extend the stream")
		})
	}
}
