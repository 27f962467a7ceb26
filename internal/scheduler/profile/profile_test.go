package profile

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func endAfter(span Span, milliseconds int) {
	time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	span.End()
}

// recordPage returns the profile of a page that waits for read at one source.
func recordPage(t *testing.T, read func(*Source)) (described *api.Profile) {
	synctest.Test(t, func(t *testing.T) {
		ctx, page := StartPage(t.Context())
		FromContext(WithSource(ctx, "unneeded")).StartRequest()
		page.RecordBlocked("mail", func() { read(FromContext(WithSource(ctx, "mail"))) })
		described = page.BuildProfile()
	})
	require.Equal(t, "mail", described.SlowestSource)
	return described
}

func TestParallelRequestsAreOneRoundTrip(t *testing.T) {
	described := recordPage(t, func(source *Source) {
		endAfter(source.StartQueue(), 10)
		var group sync.WaitGroup
		for range 3 {
			group.Go(func() { endAfter(source.StartRequest(), 100) })
		}
		endAfter(source.StartConnect(), 30)
		group.Wait()
		endAfter(source.StartRequest(), 100)
		source.AddBytes(7)
		source.AddRows(5)
	})
	require.Equal(t, api.SourceProfile{
		Source: "mail", Requests: 4, RoundTrips: 2, RoundTripCause: api.RoundTripOther, Rows: 5, Bytes: 7, QueueMS: 10, ConnectMS: 30, WaitMS: 170, Route: api.RouteDirect, BlockedMS: 210, EndMS: 210,
	}, described.Sources[0])
	require.Equal(t, api.CauseScan, described.Cause)
}

func TestHopIsReplacedByTheWorkOfTheOwner(t *testing.T) {
	encoded := AppendTotals(nil, Totals{RequestCount: 9, RoundTripCount: 2, ByteCount: 500, QueueTime: time.Second, ConnectTime: 100 * time.Millisecond})
	totals, rest, err := ParseTotals(encoded)
	require.NoError(t, err)
	require.Empty(t, rest)
	_, _, err = ParseTotals(encoded[:len(encoded)-1])
	require.Error(t, err)

	described := recordPage(t, func(source *Source) {
		span := source.StartRequest()
		time.Sleep(1300 * time.Millisecond)
		span.EndHop(totals)
	})
	require.Equal(t, api.SourceProfile{
		Source: "mail", Requests: 9, RoundTrips: 2, RoundTripCause: api.RoundTripOther, Bytes: 500, QueueMS: 1000, ConnectMS: 100, WaitMS: 200, Route: api.RouteOwner, BlockedMS: 1300, EndMS: 1300,
	}, described.Sources[0])
	require.Equal(t, api.CauseQueue, described.Cause)
}

func TestContextWithoutAPageRecordsNothing(t *testing.T) {
	ctx := t.Context()
	require.Zero(t, testing.AllocsPerRun(10, func() {
		source := FromContext(WithSource(ctx, "mail"))
		source.StartRequest().End()
		source.AddBytes(1)
		GetPage(ctx).AddQueueTime(time.Second)
	}))
}
