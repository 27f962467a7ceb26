package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestProfileNamesTheCauseOfASecondRoundTrip(t *testing.T) {
	for expected, change := range map[api.RoundTripCause]func(*testSource){
		"":                         func(*testSource) {},
		api.RoundTripShiftedOffset: func(changed *testSource) { changed.rows = changed.rows[30:] },
		api.RoundTripLostCursor:    func(changed *testSource) { changed.generation++ },
		api.RoundTripEmptyReply:    func(changed *testSource) { changed.emptyReplies = map[int]int{296: 1, 297: 1, 298: 1, 299: 1} },
		api.RoundTripShortReply:    func(changed *testSource) { changed.shorten = func(_, count int) int { return (count + 1) / 2 } },
		api.RoundTripFullReply:     func(*testSource) {},
	} {
		runOnFakeClock(t, string(expected), func(t *testing.T) {
			sources := newTestSources(1, 1000, func(_ int, created *testSource) {
				if created.latency = func() time.Duration { return time.Second }; expected == api.RoundTripShiftedOffset {
					created.capabilities.CursorType = source.CursorOffset
				}
			})
			node := newTestEngine(t, sources)
			_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(10)}, 30)
			if change(sources[0]); expected == api.RoundTripFullReply {
				request.PageSize = new(150)
			}
			ctx, recorder := profile.StartPage(t.Context())
			page, err := node.Search(ctx, Caller{}, &request)
			require.NoError(t, err)
			page.Release()
			require.Equal(t, expected, recorder.BuildProfile().Sources[0].RoundTripCause)
		})
	}
}
