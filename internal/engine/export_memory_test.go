package engine

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const exportRoundTrip = 100 * time.Millisecond

func newExportedSource(name string, rowCount, maxPageSize int) *testSource {
	served := newTestSource(name, rowCount, func(index int) bool { return index%50 == 0 })
	served.capabilities.MaxPageSize = maxPageSize
	served.capabilities.CursorType = source.CursorKeyset
	served.latency = func() time.Duration { return exportRoundTrip }
	for index := range served.rows {
		served.rows[index].padding = 450
	}
	return served
}

// checkExport exports every row, and returns the longest time between two checkpoints.
func checkExport(t *testing.T, node *Engine, callerID, queryText string, expectedRowCount int) (maxInterval time.Duration) {
	rowCount := 0
	checkpointTime := time.Now()
	err := node.Export(t.Context(), Caller{ID: callerID}, &api.SearchRequest{Query: queryText}, func(page *Page) error {
		for _, row := range page.Rows {
			if len(row.Fields) > 0 {
				rowCount++
			}
		}
		maxInterval = max(maxInterval, time.Since(checkpointTime))
		checkpointTime = time.Now()
		return nil
	})
	assert.Equal(t, expectedRowCount, rowCount)
	assert.NoError(t, err)
	return maxInterval
}

// completingConnector finishes a reply even if its context was cancelled, as one does whose body has already arrived.
type completingConnector struct{ *testSource }

func (c completingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return c.testSource.FetchPage(context.WithoutCancel(ctx), request, yield)
}

func TestExportReleasesTheRepliesOfLosingHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 30_000
		hedged := scheduler.New(&config.Source{Name: "a", Hedging: config.HedgingLate}, source.Environment{Timeout: testTimeout}, testMetrics)
		served := newExportedSource("a", rowCount, 50)
		// Every tenth request is so late that its hedge wins.
		var mutex sync.Mutex
		requestCount := 0
		served.latency = func() time.Duration {
			mutex.Lock()
			defer mutex.Unlock()
			requestCount++
			if requestCount%10 == 0 {
				return 10 * exportRoundTrip
			}
			return exportRoundTrip
		}
		checkExport(t, newEngineOf(t, []*Source{{Name: "a", Connector: completingConnector{served}, Policy: hedged}}, 5<<20), "", "*", rowCount)
		time.Sleep(time.Minute)
	})
}

func TestConcurrentExportsAreNeitherRefusedNorStalled(t *testing.T) {
	const sourceCount, rowCount, exportCount = 30, 1500, 3
	for _, test := range []struct {
		cursorType    source.CursorType
		query         string
		matchCount    int
		startInterval time.Duration
	}{
		{source.CursorKeyset, "*", rowCount, 0},
		{source.CursorKeyset, "*", rowCount, 3 * exportRoundTrip},
		{source.CursorOffset, "*", rowCount, 5 * exportRoundTrip / 2},
		// A scan has few checkpoints, so it must follow its share between them.
		{source.CursorKeyset, "text:zebra", rowCount / 50, 3 * exportRoundTrip / 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sources []*Source
			var connectors []*testSource
			for index := range sourceCount {
				served := newExportedSource(fmt.Sprint("s", index), rowCount, 1000)
				served.capabilities.CursorType = test.cursorType
				sources = append(sources, newEngineSource(served.name, served, false))
				connectors = append(connectors, served)
			}
			node := newEngineOf(t, sources, 128<<20)
			var exports sync.WaitGroup
			for index := range exportCount {
				exports.Go(func() {
					assert.LessOrEqual(t, checkExport(t, node, fmt.Sprint(index), test.query, sourceCount*test.matchCount), 5*exportRoundTrip, "%+v", test)
				})
				time.Sleep(test.startInterval)
			}
			exports.Wait()
			fetchedCount := 0
			for _, served := range connectors {
				fetchedCount += served.rowCount
			}
			assert.LessOrEqual(t, fetchedCount, exportCount*sourceCount*rowCount*105/100, "%+v", test)
		})
	}
}

func TestSlowExportsLeaveMemoryForOthers(t *testing.T) {
	for _, test := range []struct{ rowInterval, firstSourceLatency time.Duration }{{time.Millisecond, exportRoundTrip}, {0, 4 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			var sources []*Source
			for index := range 60 {
				served := newExportedSource(fmt.Sprint("s", index), 6000, 1000)
				if index == 0 {
					served.latency = func() time.Duration { return test.firstSourceLatency }
				}
				sources = append(sources, newEngineSource(served.name, served, false))
			}
			node := newEngineOf(t, sources, 512<<20)
			ctx, cancel := context.WithCancel(t.Context())
			var exports sync.WaitGroup
			for index := range 8 {
				exports.Go(func() {
					err := node.Export(ctx, Caller{ID: fmt.Sprint(index)}, &api.SearchRequest{Query: "*"}, func(page *Page) error {
						time.Sleep(time.Duration(len(page.Rows)) * test.rowInterval)
						return ctx.Err()
					})
					assert.Error(t, ctx.Err(), "export %d of %+v ended before it was cancelled: %v", index, test, err)
				})
				time.Sleep(2300 * time.Millisecond)
			}
			cancel()
			exports.Wait()
			time.Sleep(time.Minute)
		})
	}
}

func TestExportInATimeOrderGivesItsMemoryToTheDenseSource(t *testing.T) {
	const sparseSourceCount, sparseRowCount, denseRowCount = 59, 20, 20_000
	synctest.Test(t, func(t *testing.T) {
		dense := newExportedSource("dense", denseRowCount, 1000)
		dense.capabilities.CursorType = source.CursorOffset
		sources := []*Source{newEngineSource(dense.name, dense, false)}
		for index := range sparseSourceCount {
			sparse := newExportedSource(fmt.Sprint("s", index), sparseRowCount, 1000)
			for rowIndex := range sparse.rows {
				sparse.rows[rowIndex].time = dense.rows[(rowIndex+1)*denseRowCount/sparseRowCount-1].time
			}
			sources = append(sources, newEngineSource(sparse.name, sparse, false))
		}
		startTime, rowCount := time.Now(), 0
		err := newEngineOf(t, sources, 512<<20).Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", Order: api.OrderOldest}, func(page *Page) error {
			rowCount += len(page.Rows)
			return nil
		})
		require.NoError(t, err)
		assert.Equal(t, denseRowCount+sparseSourceCount*sparseRowCount, rowCount)
		assert.LessOrEqual(t, time.Since(startTime), 60*exportRoundTrip)
	})
}
