package httppool

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// interceptRequests passes each request to intercept with the index of its connection, and serves it as usual if that returns false.
func (f *fixture) interceptRequests(intercept func(connectionIndex int, writer http.ResponseWriter, request *http.Request) bool) {
	var mutex sync.Mutex
	indexByAddress := map[string]int{}
	f.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		mutex.Lock()
		index, isKnown := indexByAddress[request.RemoteAddr]
		if !isKnown {
			index = len(indexByAddress)
			indexByAddress[request.RemoteAddr] = index
		}
		mutex.Unlock()
		return intercept(index, writer, request)
	}))
}

func TestConnectionToAFailingReplicaIsReplaced(t *testing.T) {
	for _, p := range allProtocols {
		f := newFixture(t, p, 0, 1)
		f.interceptRequests(func(connectionIndex int, writer http.ResponseWriter, _ *http.Request) bool {
			if connectionIndex == 0 {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			return connectionIndex == 0
		})
		for _, expected := range []string{"", "", "rows", "rows"} {
			reply, err := post(t.Context(), f.Client, f.url, "rows")
			require.NoError(t, err, p.name)
			assert.Equal(t, expected, reply, p.name)
		}
	}
}

func TestServerThatFailsAsAWholeReceivesABoundedNumberOfDials(t *testing.T) {
	for _, p := range []protocol{{name: "http"}, {name: "h2c", isHTTP2: true}} {
		f := newFixture(t, p, 0, 1)
		f.interceptRequests(func(_ int, writer http.ResponseWriter, _ *http.Request) bool {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return true
		})
		for range 6 * maxEjectionBurst {
			_, err := post(t.Context(), f.Client, f.url, "rows")
			require.NoError(t, err, p.name)
		}
		assert.EqualValues(t, 1+maxEjectionBurst, f.acceptCount.Load(), p.name)
	}
}

func TestHTTP2ConnectionToAHungReplicaIsReplaced(t *testing.T) {
	f := newFixture(t, protocol{isHTTP2: true}, 2, 2)
	go f.KeepWarm(t.Context())
	require.Eventually(t, func() bool { return f.acceptCount.Load() == 2 }, time.Minute, time.Millisecond)
	f.interceptRequests(func(connectionIndex int, _ http.ResponseWriter, request *http.Request) bool {
		if connectionIndex == 0 {
			<-request.Context().Done()
		}
		return connectionIndex == 0
	})
	require.Eventually(t, func() bool {
		// One of two concurrent requests takes the hung connection, and the third overtakes it.
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Millisecond)
		defer cancel()
		var group sync.WaitGroup
		for index := range 3 {
			group.Go(func() {
				time.Sleep(time.Duration(index/2) * 20 * time.Millisecond)
				_, _ = post(ctx, f.Client, f.url, "rows")
			})
		}
		group.Wait()
		return f.acceptCount.Load() > 2
	}, time.Minute, time.Millisecond)
}

func TestSilentHTTP1PoolReplacesItsIdleConnections(t *testing.T) {
	const warmCount = 4
	f := newFixture(t, protocol{}, warmCount, 100)
	go f.KeepWarm(t.Context())
	require.Eventually(t, func() bool { return f.acceptCount.Load() == warmCount }, time.Minute, time.Millisecond)
	go func() { _, _ = post(t.Context(), f.Client, f.url, "block") }()
	<-f.blocked
	defer close(f.resume)
	require.Eventually(t, func() bool {
		return f.acceptCount.Load() == 2*warmCount-1 && f.openCount.Load() == warmCount
	}, time.Minute, time.Millisecond)
}
