package fleet

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// fakeSite is a source behind a gateway, as one node reaches it. A reply is one frame with a hit count of 7.
type fakeSite struct {
	*fakeConnector
	failure      atomic.Pointer[source.Error]
	requestCount atomic.Int64
	// openTimeout holds the result of site.GetOpenTimeout for the last request.
	openTimeout             atomic.Int64
	sendsFrameBeforeFailure bool
}

func (s *fakeSite) GetMember() *site.Member {
	return &site.Member{Client: s, SourceName: sourceName, CanCount: true}
}

func (s *fakeSite) Execute(ctx context.Context, _ *site.Request, yield func(*site.Frame) error) error {
	s.requestCount.Add(1)
	s.openTimeout.Store(int64(site.GetOpenTimeout(ctx)))
	if failure := s.failure.Load(); failure != nil {
		if s.sendsFrameBeforeFailure {
			_ = yield(&site.Frame{}) // An empty frame is always accepted.
		}
		return failure
	}
	batch := &iterator.Batch{IsLast: true, Resumer: iterator.Checkpoints{}}
	return yield(&site.Frame{Batch: batch, HitCount: &api.HitCount{Count: 7}, End: &site.StreamEnd{}})
}

// startSiteFleet returns the path of each node to one site, and a function that sends a request from the first.
func startSiteFleet(t *testing.T) (sites []*fakeSite, countRows func() (api.HitCount, error)) {
	nodes := startFleet(t, 3, "")
	for _, n := range nodes {
		n.setHook(refuseConnection) // No probe ends a failure of the path.
		sites = append(sites, &fakeSite{fakeConnector: &n.connector})
		n.source.inner = sites[len(sites)-1]
		n.Configure(n.settings)
	}
	definition := &stream.Definition{}
	definition.Connector, definition.Order = nodes[0].source, source.OrderSource
	counter := &site.Counter{Definition: definition, Mode: site.CountMatches}
	return sites, func() (api.HitCount, error) { return counter.CountRows(t.Context(), query.Filter{}) }
}

func TestNodeThatCannotReachASiteReadsItThroughAnother(t *testing.T) {
	sites, countRows := startSiteFleet(t)
	requireCount := func() {
		hits, err := countRows()
		require.NoError(t, err)
		require.EqualValues(t, 7, hits.Count)
	}
	requireCount()
	assert.Zero(t, sites[1].requestCount.Load()+sites[2].requestCount.Load())
	sites[0].failure.Store(errRefused)
	for range 3 {
		requireCount()
	}
	for _, each := range sites {
		each.failure.Store(errRefused)
	}
	_, err := countRows()
	require.ErrorContains(t, err, errRefused.Detail)
}

func TestFirstRequestOnASilentPathToASiteGoesThroughAnotherNode(t *testing.T) {
	sites, countRows := startSiteFleet(t)
	sites[0].failure.Store(source.Errorf(api.SourceTimeout, "no reply"))
	for range 2 {
		_, err := countRows()
		require.NoError(t, err)
	}
	assert.EqualValues(t, 1, sites[0].requestCount.Load(), "only the first request waits for the silent path")
}

func TestSiteThatIsSilentToAllNodesIsNamedAfterAShortAttemptOfAnother(t *testing.T) {
	sites, countRows := startSiteFleet(t)
	for _, each := range sites {
		each.failure.Store(source.Errorf(api.SourceTimeout, "no reply"))
	}
	_, err := countRows()
	require.ErrorContains(t, err, "no reply")
	assert.EqualValues(t, 1, sites[1].requestCount.Load()+sites[2].requestCount.Load())
	assert.EqualValues(t, maxRedirectTimeout, sites[1].openTimeout.Load()+sites[2].openTimeout.Load())
}

func TestSiteReplyThatFallsSilentContinuesThroughAnotherNode(t *testing.T) {
	sites, countRows := startSiteFleet(t)
	sites[0].failure.Store(source.Errorf(api.SourceTimeout, "no reply"))
	sites[0].sendsFrameBeforeFailure = true
	_, err := countRows()
	require.NoError(t, err)
}
