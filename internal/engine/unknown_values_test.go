package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// listingSource takes a round trip to list its one custodian.
type listingSource struct {
	*testSource
	values source.ValueCache
}

func (s *listingSource) ListValues(ctx context.Context, field string, maxAge time.Duration) source.ValueSet {
	return s.values.Load(ctx, field, maxAge, func(context.Context) (source.ValueSet, error) {
		time.Sleep(roundTrip)
		return source.ValueSet{IsClosed: true, Names: []string{"alice"}}, nil
	})
}

func TestListsOfValuesCostAColdNodeNoRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bound []*Source
		for _, each := range newTestSources(3, 10, func(_ int, created *testSource) {
			created.latency = func() time.Duration { return roundTrip }
			custodian := query.Field{Name: source.CustodianField, Type: query.Keyword}
			created.capabilities.Schema = append(query.Schema{custodian}, created.capabilities.Schema...)
		}) {
			bound = append(bound, newEngineSource(each.name, &listingSource{testSource: each}, false))
		}
		node := newEngineOf(t, bound, 512<<20)
		for range 2 { // The second page needs newer lists for its notice.
			start := time.Now()
			page := requirePage(t, node, api.SearchRequest{Query: "custodian:alize"})
			require.Equal(t, roundTrip, time.Since(start))
			require.Len(t, page.Notices, 1)
			require.Contains(t, page.Notices[0].Detail, `did you mean "alice"?`)
			time.Sleep(2 * currentValuesAge)
		}
	})
}

// countingLister has a fixed ValueSet, and counts the calls for it in callCount.
type countingLister struct {
	*testSource
	set       source.ValueSet
	callCount *int
}

func (s *countingLister) ListValues(context.Context, string, time.Duration) source.ValueSet {
	*s.callCount++
	return s.set
}

func TestCorrectValueAsksFewSourcesForTheirLists(t *testing.T) {
	for name, test := range map[string]struct {
		set               source.ValueSet
		expectedCallCount int
	}{"open": {source.ValueSet{}, 0}, "closed": {source.ValueSet{IsClosed: true, Names: []string{"alice"}}, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var bound []*Source
				callCount := 0
				for _, each := range newTestSources(20, 10, func(_ int, created *testSource) {
					custodian := query.Field{Name: source.CustodianField, Type: query.Keyword}
					created.capabilities.Schema = append(query.Schema{custodian}, created.capabilities.Schema...)
				}) {
					bound = append(bound, newEngineSource(each.name, &countingLister{each, test.set, &callCount}, false))
				}
				node := newEngineOf(t, bound, 512<<20)
				requirePage(t, node, api.SearchRequest{Query: "custodian:alice"})
				callCount = 0
				require.Empty(t, requirePage(t, node, api.SearchRequest{Query: "custodian:alice"}).Notices)
				require.Equal(t, test.expectedCallCount, callCount)
			})
		})
	}
}
