package scheduler

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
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

// rangeReader serves text from any offset, and fails the test if two of its requests are in flight.
type rangeReader struct {
	source.RecordReader
	t           *testing.T
	text        string
	activeCount atomic.Int64
}

func (r *rangeReader) OpenContent(ctx context.Context, _ string) (*source.Content, error) {
	body, err := r.openRange(ctx, 0)
	return &source.Content{Body: body, ByteCount: int64(len(r.text)), IsRequestInFlight: true, Resume: r.openRange}, err
}

func (r *rangeReader) openRange(_ context.Context, offset int64) (io.ReadCloser, error) {
	assert.EqualValues(r.t, 1, r.activeCount.Add(1), "requests in flight")
	return &downloadBody{ReadCloser: io.NopCloser(strings.NewReader(r.text[offset:])), release: func() { r.activeCount.Add(-1) }}, nil
}

func TestResumableDownloadsShareOneSlotWithPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 1}}, 1)
		reader := &rangeReader{t: t, text: "abcdefghijklmnopqrstuvwxyz"}
		var downloads sync.WaitGroup
		// The client that stops early must not block the others.
		for _, byteCount := range []int{26, 5, 26} {
			downloads.Go(func() {
				content, err := OpenContent(t.Context(), p, Call{}, reader, "1")
				if !assert.NoError(t, err) { //nolint:testifylint // It runs on another goroutine than the test's.
					return
				}
				defer content.Body.Close()
				received := make([]byte, byteCount)
				for index := range received {
					startTime := time.Now()
					_, err := io.ReadFull(content.Body, received[index:index+1])
					assert.NoError(t, err) //nolint:testifylint // As above.
					assert.Less(t, time.Since(startTime), time.Second, "a suspended download waited for another download")
					time.Sleep(time.Second)
				}
				assert.Equal(t, reader.text[:byteCount], string(received))
			})
		}
		for range 60 {
			_, err := Execute(t.Context(), p, Call{}, func(ctx context.Context) (int, error) {
				assert.Zero(t, reader.activeCount.Load(), "downloads in flight")
				return 0, sleep.For(ctx, roundTrip)
			})
			require.NoError(t, err)
			time.Sleep(roundTrip)
		}
		downloads.Wait()
	})
}

// suspendAfterTwoBytes returns the body of a download that has given the only slot of p to a page.
func suspendAfterTwoBytes(t *testing.T, reader source.RecordReader) (p *Policy, body io.ReadCloser, releasePage func()) {
	p = newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 1}}, 1)
	content, err := OpenContent(t.Context(), p, Call{}, reader, "1")
	require.NoError(t, err)
	_, err = io.ReadFull(content.Body, make([]byte, 2))
	require.NoError(t, err)
	releasePage, err = p.Acquire(t.Context(), Call{})
	require.NoError(t, err)
	return p, content.Body, releasePage
}

func TestSuspendedDownloadPassesAQueueOfSlowPages(t *testing.T) {
	for _, pageDuration := range []time.Duration{4600 * time.Millisecond, 45 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, body, releasePage := suspendAfterTwoBytes(t, &rangeReader{t: t, text: "abcdef"})
			var pages sync.WaitGroup
			defer pages.Wait()
			defer body.Close()
			for range 10 {
				pages.Go(func() {
					release, err := p.Acquire(t.Context(), Call{Sequence: 1})
					if assert.NoError(t, err) {
						time.Sleep(pageDuration)
						release()
					}
				})
			}
			time.AfterFunc(pageDuration, releasePage)
			startTime := time.Now()
			for length := 0; length == 0; {
				readTime := time.Now()
				var err error
				length, err = body.Read(make([]byte, 1))
				require.NoError(t, err)
				assert.LessOrEqual(t, time.Since(readTime), 10*time.Second, "the duration of one read")
			}
			assert.LessOrEqual(t, time.Since(startTime), 5*time.Second+pageDuration)
		})
	}
}

func TestDownloadThatIsClosedWhileItWaitsKeepsNoSlot(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			reader := &rangeReader{t: t, text: "abcdef"}
			p, body, releasePage := suspendAfterTwoBytes(t, reader)
			releasePage = sync.OnceFunc(releasePage)
			_, err := body.Read(make([]byte, 1))
			require.NoError(t, err)
			if isResumed {
				releasePage()
				synctest.Wait()
			}
			require.NoError(t, body.Close())
			releasePage()
			next, err := OpenContent(t.Context(), p, Call{}, reader, "1")
			require.NoError(t, err)
			require.NoError(t, next.Body.Close())
		})
	}
}

// rangeRefusingReader announces byte ranges, and serves none.
type rangeRefusingReader struct{ *rangeReader }

func (r rangeRefusingReader) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	content, err := r.rangeReader.OpenContent(ctx, id)
	content.Resume = func(context.Context, int64) (io.ReadCloser, error) {
		return nil, source.Errorf(api.SourceChanged, "the ETag differs")
	}
	return content, err
}

func TestDownloadWhoseRangeIsRefusedContinuesOnlyAfterTheSameBytes(t *testing.T) {
	for laterText, expectedRest := range map[string]string{"abcdef": "cdef", "aBcdef": "", "abcdefg": ""} {
		synctest.Test(t, func(t *testing.T) {
			reader := rangeRefusingReader{&rangeReader{t: t, text: "abcdef"}}
			_, body, releasePage := suspendAfterTwoBytes(t, reader)
			reader.text = laterText
			releasePage()
			rest, err := io.ReadAll(body)
			assert.Equal(t, expectedRest, string(rest))
			if expectedRest == "" {
				assert.True(t, hasCode(err, api.SourceChanged), "%v", err)
			} else {
				require.NoError(t, err)
			}
			require.NoError(t, body.Close())
			assert.Zero(t, reader.activeCount.Load(), "requests in flight")
		})
	}
}

// The source offers no byte ranges.
func TestDownloadLeavesASlotForPagesOnANodeWithOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 200}}, 200)
		content, err := OpenContent(t.Context(), p, Call{}, streamingReader{}, "1")
		require.NoError(t, err)
		defer content.Body.Close()
		release, err := p.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		release()
	})
}

// rangelessReader serves text only from its start, and takes byteDuration for each byte.
type rangelessReader struct {
	*rangeReader
	byteDuration time.Duration
}

type delayedReader struct {
	io.ReadCloser
	byteDuration time.Duration
	monitor      source.Monitor
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.byteDuration)
	r.monitor.RecordProgress()
	return r.ReadCloser.Read(buffer[:1])
}

func (r rangelessReader) OpenContent(ctx context.Context, _ string) (*source.Content, error) {
	body, err := r.openRange(ctx, 0)
	return &source.Content{Body: delayedReader{body, r.byteDuration, source.GetMonitor(ctx)}, ByteCount: -1, IsRequestInFlight: true}, err
}

func TestDownloadWithoutRangesEndsBesideContinuousPages(t *testing.T) {
	assert.Zero(t, countPageFailuresBesideDownload(t, 0))
	countPageFailuresBesideDownload(t, time.Second)
}

func TestSlowDownloadWithoutRangesFailsNoPage(t *testing.T) {
	knownbug.Run(t, "failed pages", func(t *testing.T) { assert.Zero(t, countPageFailuresBesideDownload(t, time.Second), "failed pages") })
}

// countPageFailuresBesideDownload checks a download of which each byte takes a second: sourceDelay at the source, and the rest at the client.
func countPageFailuresBesideDownload(t *testing.T, sourceDelay time.Duration) (failureCount int) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 1}}, 1)
		reader := rangelessReader{&rangeReader{t: t, text: strings.Repeat("abcdefghijklmnopqrstuvwxyz", 4)}, sourceDelay}
		content, err := OpenContent(t.Context(), p, Call{}, reader, "1")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Duration(len(reader.text))*time.Second)
		var pages sync.WaitGroup
		pages.Go(func() {
			for sleep.For(ctx, roundTrip) == nil {
				_, err := Execute(t.Context(), p, Call{}, func(ctx context.Context) (int, error) {
					assert.Zero(t, reader.activeCount.Load(), "downloads in flight")
					return 0, sleep.For(ctx, roundTrip)
				})
				if err != nil {
					failureCount++
				}
			}
		})
		received, err := io.ReadAll(delayedReader{content.Body, time.Second - sourceDelay, source.GetMonitor(ctx)})
		assert.NoError(t, errors.Join(err, ctx.Err(), content.Body.Close())) //nolint:testifylint // The pages must still end.
		assert.Equal(t, reader.text, string(received))
		cancel()
		pages.Wait()
	})
	return failureCount
}

func TestShortDownloadWithoutRangesIsNotRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff, Limits: config.Limits{MaxConcurrency: 1}}, 1)
		reader := rangelessReader{&rangeReader{t: t, text: "abcd"}, testTimeout / 8}
		content, err := OpenContent(t.Context(), p, Call{}, reader, "1")
		require.NoError(t, err)
		reader.text = "ABCD"
		var pages sync.WaitGroup
		defer pages.Wait()
		defer content.Body.Close()
		pages.Go(func() {
			_, err := Execute(t.Context(), p, Call{}, func(context.Context) (int, error) { return 0, nil })
			assert.NoError(t, err)
		})
		received, err := io.ReadAll(content.Body)
		require.NoError(t, err)
		assert.Equal(t, "abcd", string(received))
	})
}
