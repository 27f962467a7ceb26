package httppool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachIdleConnectionToADistantServerIsClaimedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{http1: newModelServer(2).pool}
		listClaims := func() []bool {
			return []bool{client.ClaimConnection(), client.ClaimConnection(), client.ClaimConnection()}
		}
		assert.Equal(t, []bool{true, true, true}, listClaims(), "the server is not known to be distant")

		client.http1.handshakeRoundTrip = modelRoundTrip
		assert.Equal(t, []bool{true, true, false}, listClaims())
		time.Sleep(2 * claimTimeout)
		require.True(t, client.ClaimConnection(), "the claims without a request have expired")
		c, err := client.http1.acquire(t.Context(), false)
		require.NoError(t, err)
		assert.Equal(t, []bool{true, false, false}, listClaims())
		client.http1.release(c)
		assert.Equal(t, []bool{true, false, false}, listClaims())

		client.isHTTP2.Store(true)
		assert.Equal(t, []bool{true, true, true}, listClaims())
	})
}
