package prefetch

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// All tests run on the fake clock of synctest, which also fails a test that leaves a goroutine blocked.

const (
	testLatency     = 100 * time.Millisecond
	testMemoryLimit = 256 << 20
)

// testConnector serves rows with the ids 1, 2 and so on, without an end.
type testConnector struct {
	source.Connector
	latency time.Duration
	// padding is the text of each row.
	padding string
	err     error

	requestCount, activeCount atomic.Int64
}

func (c *testConnector) Capabilities() source.Capabilities {
	return source.Capabilities{CursorType: source.CursorKeyset, MaxPageSize: 10, MaxRowBytes: 8 << 20, MaxCursorBytes: 8}
}

func (c *testConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.requestCount.Add(1)
	c.activeCount.Add(1)
	defer c.activeCount.Add(-1)
	select {
	case <-time.After(c.latency):
	case <-ctx.Done():
		return source.Cursor{}, ctx.Err()
	}
	if c.err != nil {
		return source.Cursor{}, c.err
	}
	lastID, _ := strconv.Atoi(request.Cursor.Value)
	var builder record.Builder
	for id := lastID + 1; id <= lastID+request.Limit; id++ {
		row := source.Row{Cursor: []byte(strconv.Itoa(id))}
		builder.Reset(strconv.Itoa(id))
		builder.AddString("text", c.padding)
		if err := builder.Finish(&row.Record); err != nil {
			return source.Cursor{}, err
		}
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	return source.NewCursor(strconv.Itoa(lastID + request.Limit)), nil
}

type fixture struct {
	*Prefetcher
	registry *prometheus.Registry
}

func newFixture(ctx context.Context, t *testing.T, memoryLimit int64, connectors ...*testConnector) fixture {
	registry, metrics := prometheus.NewRegistry(), scheduler.NewMetrics(nil)
	sources := make([]Source, len(connectors))
	for index, connector := range connectors {
		settings := &config.Source{Name: strconv.Itoa(index), Hedging: config.HedgingOff}
		sources[index] = Source{
			Definition: plan.DefineStream(connector, query.NewConstant(true), plan.ListMethods(connector, source.OrderSource)[0]),
			Policy:     scheduler.New(settings, source.Environment{FleetSize: 1, Timeout: time.Minute}, metrics),
			Footprint:  Footprint{RowSize: &RowSize{}, RowsPerMatch: 1},
		}
		sources[index].Definition.SourceCount = len(connectors)
	}
	prefetcher := New(ctx, Options{
		Limiter: limiter.New(memoryLimit, registry), SourceCount: len(connectors),
		OpenSource: func(index int) (Source, *source.Error) { return sources[index], nil },
	})
	t.Cleanup(prefetcher.Close)
	return fixture{prefetcher, registry}
}

// requireRows reads the source at index until its demands are served, and expects the ids from firstID to lastID.
func (f fixture) requireRows(t *testing.T, index, firstID, lastID int) {
	t.Helper()
	nextID := firstID
	for {
		batch, err := f.ReadBatch(index)
		require.NoError(t, err)
		if batch == nil {
			break
		}
		for _, match := range batch.Matches {
			require.Equal(t, strconv.Itoa(nextID), match.ID)
			nextID++
		}
	}
	require.Equal(t, lastID, nextID-1)
}

// getLeasedBytes returns the memory that the limiter reports as in use.
func (f fixture) getLeasedBytes(t *testing.T) (byteCount float64) {
	families, err := f.registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "fedsearch_limiter_used_bytes" {
			for _, metric := range family.GetMetric() {
				byteCount += metric.GetGauge().GetValue()
			}
		}
	}
	return byteCount
}

func TestDemandsAreServedConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second, undemanded := &testConnector{latency: testLatency}, &testConnector{latency: testLatency}, &testConnector{}
		prefetcher, start := newFixture(t.Context(), t, testMemoryLimit, first, second, undemanded), time.Now()
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 20})
		prefetcher.AddDemand(1, iterator.Demand{MinRowCount: 20})
		synctest.Wait()
		assert.Zero(t, prefetcher.GetRequestCount(), "no request precedes the admission in Next")

		prefetcher.requireRows(t, 0, 1, 20)
		prefetcher.requireRows(t, 1, 1, 20)
		prefetcher.requireRows(t, 2, 1, 0)
		assert.Equal(t, 2*testLatency, time.Since(start))
		assert.Equal(t, 4, prefetcher.GetRequestCount())
		assert.Zero(t, undemanded.requestCount.Load())

		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 30}) // A demand counts from the start of the stream.
		prefetcher.requireRows(t, 0, 21, 30)
	})
}

func TestFailureIsReturnedOnlyForItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing := &testConnector{err: source.Errorf(api.SourceInvalidResponse, "the body is not JSON")}
		prefetcher := newFixture(t.Context(), t, testMemoryLimit, &testConnector{latency: 10 * time.Second}, failing)
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 10})
		prefetcher.AddDemand(1, iterator.Demand{MinRowCount: 10})
		prefetcher.requireRows(t, 0, 1, 10)
		require.NoError(t, prefetcher.GetFailure(0))
		require.ErrorContains(t, prefetcher.GetFailure(1), "the body is not JSON")

		requestCount := failing.requestCount.Load()
		prefetcher.AddDemand(1, iterator.Demand{MinRowCount: 20})
		_, err := prefetcher.ReadBatch(1)
		var failure *source.Error
		require.ErrorAs(t, err, &failure)
		assert.Equal(t, api.SourceInvalidResponse, failure.Code)
		assert.Equal(t, requestCount, failing.requestCount.Load(), "a failure is final")
	})
}

func TestCloseCancelsUnneededRequestsAndReturnsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hanging := &testConnector{latency: time.Hour}
		prefetcher, start := newFixture(t.Context(), t, testMemoryLimit, &testConnector{latency: testLatency}, hanging), time.Now()
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 10})
		prefetcher.AddDemand(1, iterator.Demand{MinRowCount: 10})
		prefetcher.requireRows(t, 0, 1, 10)
		require.EqualValues(t, 1, hanging.activeCount.Load())
		require.Positive(t, prefetcher.getLeasedBytes(t))

		prefetcher.Close()
		synctest.Wait()
		assert.Equal(t, testLatency, time.Since(start))
		assert.Zero(t, hanging.activeCount.Load())
		assert.Zero(t, prefetcher.getLeasedBytes(t))
	})
}

func TestCanceledContextEndsNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		prefetcher, start := newFixture(ctx, t, testMemoryLimit, &testConnector{latency: time.Hour}), time.Now()
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 10})
		time.AfterFunc(time.Second, cancel)
		_, err := prefetcher.ReadBatch(0)
		require.ErrorIs(t, err, context.Canceled)
		assert.Equal(t, time.Second, time.Since(start))
	})
}

func TestSpeculationPausesWithoutMemoryAndLosesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, rowCount = 16 << 20, 400
		large := &testConnector{latency: time.Millisecond, padding: strings.Repeat("x", 50<<10)}
		prefetcher := newFixture(t.Context(), t, memoryLimit, &testConnector{latency: time.Second}, large)
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 10})
		prefetcher.AddDemand(1, iterator.Demand{MinRowCount: rowCount})
		prefetcher.requireRows(t, 0, 1, 10)
		require.Less(t, large.requestCount.Load(), int64(rowCount/10), "the demand exceeds the memory, so the stream has paused")

		for nextID := 1; nextID <= rowCount; {
			batch, err := prefetcher.ReadBatch(1)
			require.NoError(t, err)
			for _, match := range batch.Matches {
				require.Equal(t, strconv.Itoa(nextID), match.ID)
				nextID++
			}
			require.Less(t, prefetcher.getLeasedBytes(t), float64(memoryLimit))
			prefetcher.ReleaseRows(&merge.Page{Next: &merge.State{Sources: make([]merge.SourceState, 2)}})
		}
	})
}

func TestNeededReplyWithoutMemoryIsOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefetcher := newFixture(t.Context(), t, 2<<20, &testConnector{padding: strings.Repeat("x", 2<<20)})
		prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 1})
		_, err := prefetcher.ReadBatch(0)
		require.ErrorIs(t, err, limiter.ErrOverloaded)
	})
}
