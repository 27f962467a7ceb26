package rest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// limitedAPI answers the requests beyond its quota with status 429, without Retry-After.
type limitedAPI struct {
	ticketAPI
	quota        *rate.Limiter
	refusalCount atomic.Int64
}

func (a *limitedAPI) RoundTrip(request *http.Request) (*http.Response, error) {
	if a.quota.Allow() {
		return a.ticketAPI.RoundTrip(request)
	}
	a.refusalCount.Add(1)
	time.Sleep(a.latency)
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(http.StatusTooManyRequests)
	return recorder.Result(), nil
}

func TestAReplyOfManyRequestsPassesAQuota(t *testing.T) {
	for _, test := range []struct {
		requestsPerSecond, maxRefusalCount int
		limits                             string
	}{{20, 40, "{}"}, {5, 40, "{}"}, {2, 0, "{requests_per_second: 2}"}} {
		synctest.Test(t, func(t *testing.T) {
			mock := &limitedAPI{ticketAPI: ticketAPI{latency: 100 * time.Millisecond}, quota: rate.NewLimiter(rate.Limit(test.requestsPerSecond), test.requestsPerSecond)}
			entry := detailEntry + "limits: " + test.limits
			opened := mock.open(t, entry)
			getClient(opened).Transport = mock
			sourcePolicy := scheduler.New(parseSettings(t, "http://127.0.0.1:1", entry), source.Environment{FleetSize: 1, Timeout: 5 * time.Second}, scheduler.NewMetrics(nil))
			rowCount, err := scheduler.Execute(t.Context(), sourcePolicy, scheduler.Call{}, func(ctx context.Context) (rowCount int, err error) {
				_, err = opened.FetchPage(ctx, source.PageRequest{Order: source.OrderSource, Limit: 100}, func(*source.Row) error {
					rowCount++
					return nil
				})
				return rowCount, err
			})
			require.NoError(t, err, test)
			assert.Equal(t, 100, rowCount)
			assert.Equal(t, 100, mock.detailCount, "no detail is served twice")
			assert.LessOrEqual(t, int(mock.refusalCount.Load()), test.maxRefusalCount, test)
		})
	}
}
