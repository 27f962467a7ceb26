package policy

import (
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// streamingReader opens originals whose requests stay in flight.
type streamingReader struct{ source.RecordReader }

func (streamingReader) OpenContent(context.Context, string) (*source.Content, error) {
	return &source.Content{Body: io.NopCloser(strings.NewReader("")), IsRequestInFlight: true}, nil
}

func TestDownloadsHoldTheirSlotsAndLeaveAQuarterForOtherReads(t *testing.T) {
	for slotCount, expectedCount := range map[int]int{2: 1, 4: 3, 8: 6} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: slotCount}}, 1)
			var downloads sync.WaitGroup
			var openedCount atomic.Int64
			for range slotCount {
				downloads.Go(func() {
					content, err := OpenContent(t.Context(), p, Call{Class: ClassScan}, streamingReader{}, "1")
					if assert.NoError(t, err) {
						openedCount.Add(1)
						time.Sleep(time.Minute)
						assert.NoError(t, content.Body.Close())
					}
				})
			}
			time.Sleep(time.Second)
			assert.EqualValues(t, expectedCount, openedCount.Load())
			for _, class := range []Class{ClassPage, ClassScan, ClassBackground} {
				assert.Equal(t, outcome{elapsed: roundTrip}, execute(t, p, Call{Class: class}, newFakeSource(reply{latency: roundTrip})))
			}
			downloads.Wait()
		})
	}
}

// queuedReader is a gateway at which a download waits for as long as the queue allows.
type queuedReader struct{ streamingReader }

func (r queuedReader) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	defer source.GetMonitor(ctx).SuspendTimeout()()
	if err := sleep.For(ctx, downloadQueueTimeoutFactor*testTimeout); err != nil {
		return nil, err
	}
	return r.streamingReader.OpenContent(ctx, id)
}

func TestDownloadWaitsForAsLongAsAGatewayMayQueueIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content, err := OpenContent(t.Context(), newPolicy(config.Source{Hedging: config.HedgingOff}, 1), Call{}, queuedReader{}, "1")
		require.NoError(t, err)
		require.NoError(t, content.Body.Close())
	})
}

func TestDownloadLeavesASlotForPagesOnANodeWithOneSlot(t *testing.T) {
	knownbug.Run(t, "more requests are waiting", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 200}}, 200)
			content, err := OpenContent(t.Context(), p, Call{}, streamingReader{}, "1")
			require.NoError(t, err)
			defer content.Body.Close()
			release, err := p.Acquire(t.Context(), Call{})
			require.NoError(t, err)
			release()
		})
	})
}
