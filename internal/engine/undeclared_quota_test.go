package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestScanUnderATightUndeclaredQuotaGetsAPage(t *testing.T) {
	knownbug.Run(t, "the page has waited over", func(t *testing.T) {
		runOnFakeClock(t, "one request in 2 s", func(t *testing.T) {
			throttled, quota := newThrottledSource(source.CursorOffset), rate.NewLimiter(0.5, 2)
			throttled.intercept = func(*testReply) error {
				if !quota.Allow() {
					return &source.Error{Code: api.SourceRateLimited, RetryAfter: 2 * time.Second}
				}
				return nil
			}
			page, err := newTestEngine(t, []*testSource{throttled}).Search(t.Context(), Caller{}, &api.SearchRequest{Query: "zebra", PageSize: new(200)})
			require.NoError(t, err)
			page.Release()
		})
	})
}
