package engine

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The check of the grants stalls each page before its admission, as a node that is short of CPU does.
func TestBurstPlansOnlyAsManyPagesAsFitInMemory(t *testing.T) {
	const memoryLimit, requestCount, sourceCount = 512 << 20, 2000, 60
	synctest.Test(t, func(t *testing.T) {
		node := newTestEngine(t, newTestSources(sourceCount, 1, func(int, *testSource) {}))
		var stalledCount atomic.Int64
		resumed, results := make(chan struct{}), make(chan error, requestCount)
		for index := range requestCount {
			go func() {
				page, err := node.Search(t.Context(), Caller{ID: strconv.Itoa(index), CanRead: func(name string) bool {
					if name == node.sources[0].Name {
						stalledCount.Add(1)
						<-resumed
					}
					return true
				}}, &api.SearchRequest{Query: "*", PageSize: new(1)})
				if err == nil {
					page.Release()
				}
				results <- err
			}()
		}
		time.Sleep(2 * limiter.MaxWait)
		plannedCount, refusedCount := int(stalledCount.Load()), len(results)
		close(resumed)
		defer time.Sleep(time.Minute) // The abandoned requests end.
		require.LessOrEqual(t, plannedCount*(limiter.PageOverheadBytes+sourceCount*limiter.SourceOverheadBytes), memoryLimit/20)
		require.Equal(t, requestCount-plannedCount, refusedCount)
		for range refusedCount {
			var problem *api.Problem
			require.ErrorAs(t, <-results, &problem)
			require.Equal(t, api.CodeOverloaded, problem.Code)
		}
		for range plannedCount {
			require.NoError(t, <-results)
		}
	})
}

// requireSearchBesideBurst sends 500 copies of request, and then requires a page for another caller.
func requireSearchBesideBurst(t *testing.T, node *Engine, getBusyCaller func(index int) Caller, request api.SearchRequest) {
	for index := range 500 {
		go func() {
			if page, err := node.Search(t.Context(), getBusyCaller(index), new(request)); err == nil {
				page.Release()
			}
		}()
	}
	synctest.Wait()
	page, err := node.Search(t.Context(), Caller{ID: "other"}, &api.SearchRequest{Query: "*", PageSize: new(1)})
	require.NoError(t, err)
	page.Release()
}

func TestCallerWhosePagesPlanSlowlyDoesNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // The stalled pages end.
		node := newTestEngine(t, newTestSources(60, 1, func(int, *testSource) {}))
		resumed := make(chan struct{})
		defer close(resumed)
		busy := Caller{ID: "busy", CanRead: func(string) bool { <-resumed; return true }}
		requireSearchBesideBurst(t, node, func(int) Caller { return busy }, api.SearchRequest{Query: "*", PageSize: new(1)})
	})
}

// stalledLister lists its values only once resumed is closed.
type stalledLister struct {
	*testSource
	resumed chan struct{}
}

func (s *stalledLister) ListValues(ctx context.Context, _ string, _ time.Duration) source.ValueSet {
	select {
	case <-s.resumed:
		return source.ValueSet{IsClosed: true, Names: []string{"alice"}}
	case <-ctx.Done():
		return source.ValueSet{}
	}
}

func TestPagesThatWaitForAListOfValuesDoNotStopAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // The stalled pages end.
		var bound []*Source
		var listers []*stalledLister
		resumed := make(chan struct{})
		for _, each := range newTestSources(60, 1, func(_ int, created *testSource) {
			created.capabilities.Schema = append(query.Schema{{Name: source.CustodianField, Type: query.Keyword}}, created.capabilities.Schema...)
		}) {
			listers = append(listers, &stalledLister{each, resumed})
			bound = append(bound, newEngineSource(each.name, listers[len(listers)-1], false))
		}
		node := newEngineOf(t, bound, 512<<20)
		close(resumed)
		bookmark := requirePage(t, node, api.SearchRequest{Query: "NOT custodian:alize", Sources: []string{listers[0].name}}).PageToken
		listers[0].resumed = make(chan struct{})
		defer close(listers[0].resumed)
		requireSearchBesideBurst(t, node, func(index int) Caller { return Caller{ID: strconv.Itoa(index)} }, api.SearchRequest{PageToken: bookmark})
	})
}
