package connpool

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

var errUnreachable = source.Errorf(api.SourceUnreachable, "connection reset")

// fakeServer is also each of its connections.
type fakeServer struct {
	openCount, dialCount atomic.Int64
	isFailing            atomic.Bool
}

func (s *fakeServer) Ping(context.Context) error {
	if s.isFailing.Load() {
		return errUnreachable
	}
	return nil
}

func (s *fakeServer) Close() { s.openCount.Add(-1) }

func runWithPool(t *testing.T, test func(*testing.T, *fakeServer, *Pool[*fakeServer])) {
	synctest.Test(t, func(t *testing.T) {
		server := new(fakeServer)
		pool, err := New(Size{Max: 4, Warm: 2}, func(context.Context) (*fakeServer, error) {
			server.openCount.Add(1)
			server.dialCount.Add(1)
			return server, nil
		})
		require.NoError(t, err)
		test(t, server, pool)
		pool.Close()
		assert.Zero(t, server.openCount.Load())
	})
}

// fetchRowAfter yields one row after delay, and gives the request the timeout.
func fetchRowAfter(ctx context.Context, pool *Pool[*fakeServer], delay, timeout time.Duration, rowCount *atomic.Int64) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	yield := func(*source.Row) error {
		rowCount.Add(1)
		return nil
	}
	_, err := FetchPage(ctx, pool, yield, func(ctx context.Context, server *fakeServer, emit func(*source.Row)) (source.Cursor, error) {
		select {
		case <-time.After(delay):
			emit(new(source.Row))
			return source.Cursor{}, server.Ping(ctx)
		case <-ctx.Done():
			return source.Cursor{}, ctx.Err()
		}
	})
	return err
}

func TestAbandonedRequest(t *testing.T) {
	for delay, expectedOpenCount := range map[time.Duration]int64{drainTimeout / 2: 1, time.Hour: 0} {
		runWithPool(t, func(t *testing.T, server *fakeServer, pool *Pool[*fakeServer]) {
			var rowCount atomic.Int64
			start := time.Now()
			require.ErrorContains(t, fetchRowAfter(t.Context(), pool, delay, time.Millisecond, &rowCount), "timeout")
			assert.Equal(t, time.Millisecond, time.Since(start))
			time.Sleep(2 * drainTimeout)
			assert.Zero(t, rowCount.Load())
			assert.Equal(t, expectedOpenCount, server.openCount.Load())
		})
	}
}

func TestPoolGrowsToMaxAndShrinksToWarm(t *testing.T) {
	runWithPool(t, func(t *testing.T, server *fakeServer, pool *Pool[*fakeServer]) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go pool.KeepWarm(ctx)
		synctest.Wait()
		assert.EqualValues(t, 2, server.openCount.Load())

		var rowCount atomic.Int64
		var group sync.WaitGroup
		for range 10 {
			group.Go(func() { assert.NoError(t, fetchRowAfter(ctx, pool, time.Second, time.Minute, &rowCount)) })
		}
		group.Wait()
		assert.EqualValues(t, 10, rowCount.Load())
		time.Sleep(5*maintenanceInterval + time.Second)
		assert.EqualValues(t, 2, server.openCount.Load())
		assert.EqualValues(t, 4, server.dialCount.Load())

		server.isFailing.Store(true)
		require.Same(t, errUnreachable, fetchRowAfter(ctx, pool, 0, time.Minute, &rowCount))
		synctest.Wait()
		assert.Zero(t, server.openCount.Load(), "one broken connection discards the others")
	})
}

func TestDivideSize(t *testing.T) {
	defaults := Size{Max: 16, Warm: 4}
	assert.Equal(t, defaults, DivideSize(defaults, new(config.Source), source.Environment{FleetSize: 1}))
	assert.Equal(t, Size{Max: 1}, DivideSize(defaults, new(config.Source), source.Environment{FleetSize: 200}))
	limited := &config.Source{Limits: config.Limits{MaxConcurrency: 400}}
	assert.Equal(t, Size{Max: 2, Warm: 2}, DivideSize(defaults, limited, source.Environment{FleetSize: 200}))
}

// limitedServer refuses connections above its limit, as Dovecot does for a user.
type limitedServer struct {
	fakeServer
	limit, peakCount atomic.Int64
}

func (s *limitedServer) connect(context.Context) (*fakeServer, error) {
	time.Sleep(100 * time.Millisecond)
	openCount := s.openCount.Add(1)
	if openCount > s.limit.Load() {
		s.openCount.Add(-1)
		return nil, errUnreachable
	}
	s.peakCount.Store(max(s.peakCount.Load(), openCount))
	return &s.fakeServer, nil
}

func TestPoolsOfOneAccountShareItsConnections(t *testing.T) {
	const accountMax = 6
	for _, serverLimit := range []int64{10, 2} {
		synctest.Test(t, func(t *testing.T) {
			var server limitedServer
			var rowCount atomic.Int64
			var requests, warmers sync.WaitGroup
			server.limit.Store(serverLimit)
			ctx, stopWarming := context.WithCancel(t.Context())
			for range 9 {
				pool, err := New(Size{Max: 3, Warm: 2, AccountKey: "archive", AccountMax: accountMax}, server.connect)
				require.NoError(t, err)
				defer pool.Close()
				warmers.Go(func() { pool.KeepWarm(ctx) })
				for range 5 {
					requests.Go(func() { assert.NoError(t, fetchRowAfter(ctx, pool, 100*time.Millisecond, time.Minute, &rowCount)) })
				}
			}
			requests.Wait()
			assert.Equal(t, min(accountMax, serverLimit), server.peakCount.Load())
			time.Sleep(3*maintenanceInterval + time.Second)
			assert.EqualValues(t, 2, server.openCount.Load(), "the warm connections of the whole account")
			stopWarming()
			warmers.Wait()
			synctest.Wait()
			assert.Zero(t, server.openCount.Load(), "a former owner keeps no connection")
		})
	}
}

func TestServerThatIsDownFailsEveryRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, err := New(Size{Max: 3}, new(limitedServer).connect)
		require.NoError(t, err)
		defer pool.Close()
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() { assert.Same(t, errUnreachable, fetchRowAfter(t.Context(), pool, 0, time.Second, nil)) })
		}
		requests.Wait()
	})
}

func TestInterruptedRequestLeavesThePoolWarm(t *testing.T) {
	runWithPool(t, func(t *testing.T, server *fakeServer, pool *Pool[*fakeServer]) {
		go pool.KeepWarm(t.Context())
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := Use(ctx, pool, func(ctx context.Context, _ *fakeServer) (bool, error) {
			<-ctx.Done()
			return false, errUnreachable
		})
		require.ErrorContains(t, err, "timeout")
		time.Sleep(2 * drainTimeout)
		assert.EqualValues(t, 2, server.openCount.Load())
		assert.EqualValues(t, 3, server.dialCount.Load(), "only the interrupted connection is replaced")
	})
}

// TestRejectedLoginIsReportedAtOnce has a server that delays each further rejection, as Dovecot does.
func TestRejectedLoginIsReportedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRejected := &source.Error{Code: api.SourceUnreachable, IsAuthenticationFailure: true}
		var server fakeServer
		server.isFailing.Store(true)
		pool, err := New(Size{Max: 4, Warm: 4}, func(context.Context) (*fakeServer, error) {
			if !server.isFailing.Load() {
				return &server, nil
			}
			time.Sleep(time.Second << min(server.dialCount.Add(1), 4))
			return nil, errRejected
		})
		require.NoError(t, err)
		defer pool.Close()
		go pool.KeepWarm(t.Context())
		time.Sleep(3 * time.Second)
		assert.EqualValues(t, 1, server.dialCount.Load())
		for range 300 {
			require.Same(t, errRejected, fetchRowAfter(t.Context(), pool, 0, time.Millisecond, nil))
			time.Sleep(time.Second)
		}
		assert.LessOrEqual(t, server.dialCount.Load(), int64(300*time.Second/loginRetryInterval))

		server.isFailing.Store(false)
		time.Sleep(2 * maintenanceInterval)
		require.NoError(t, fetchRowAfter(t.Context(), pool, 0, time.Millisecond, new(atomic.Int64)))
	})
}

func TestGroupKeepsEachLoginWarm(t *testing.T) {
	for loginCount, expectedWarmCount := range map[int]int64{2: 3, 5: 2, 11: 0} {
		synctest.Test(t, func(t *testing.T) {
			serverByLogin := map[string]*fakeServer{}
			for index := range loginCount {
				serverByLogin[strconv.Itoa(index)] = new(fakeServer)
			}
			group, err := NewGroup(Size{Max: 4, Warm: 3, AccountMax: 10}, func(_ context.Context, login string) (*fakeServer, error) {
				serverByLogin[login].openCount.Add(1)
				return serverByLogin[login], nil
			})
			require.NoError(t, err)
			defer group.Close()
			go group.KeepWarm(t.Context(), func(context.Context) []string { return slices.Collect(maps.Keys(serverByLogin)) })
			for login := range serverByLogin {
				require.NoError(t, fetchRowAfter(t.Context(), group.GetPool(login), 0, time.Second, new(atomic.Int64)))
			}
			time.Sleep(10*maintenanceInterval + time.Second)
			for login, server := range serverByLogin {
				assert.Equal(t, expectedWarmCount, server.openCount.Load(), "login %s of %d", login, loginCount)
			}
		})
	}
}

func TestWaitsAreProfiled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server limitedServer
		server.limit.Store(1)
		pool, err := New(Size{Max: 1}, server.connect)
		require.NoError(t, err)
		defer pool.Close()
		var (
			recorders [2]profile.Source
			requests  sync.WaitGroup
		)
		for index := range recorders {
			ctx := profile.NewContext(t.Context(), &recorders[index])
			requests.Go(func() { assert.NoError(t, fetchRowAfter(ctx, pool, time.Second, time.Minute, new(atomic.Int64))) })
			synctest.Wait()
		}
		requests.Wait()
		assert.Equal(t, profile.Totals{ConnectTime: 100 * time.Millisecond}, recorders[0].GetTotals())
		assert.Equal(t, profile.Totals{ConnectTime: 100 * time.Millisecond, QueueTime: time.Second}, recorders[1].GetTotals())
	})
}

func TestPoolOfANodeWithPeersKeepsNoConnectionBeforeKeepWarm(t *testing.T) {
	for hasPeers, expectedOpenCount := range map[bool]int64{false: 1, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			server := new(fakeServer)
			size := DivideSize(Size{Max: 4, Warm: 2}, new(config.Source), source.Environment{HasPeers: hasPeers})
			pool, err := New(size, func(context.Context) (*fakeServer, error) {
				server.openCount.Add(1)
				return server, nil
			})
			require.NoError(t, err)
			defer pool.Close()
			require.NoError(t, fetchRowAfter(t.Context(), pool, 0, time.Minute, new(atomic.Int64)))
			synctest.Wait()
			assert.Equal(t, expectedOpenCount, server.openCount.Load())

			go pool.KeepWarm(t.Context())
			synctest.Wait()
			assert.EqualValues(t, 2, server.openCount.Load())
		})
	}
}
