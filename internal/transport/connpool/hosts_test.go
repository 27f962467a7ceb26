package connpool

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

func TestConnectPassesOverASilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		delayByAddress := map[string]time.Duration{}
		hosts := &Hosts{Count: 2, SourceTimeout: 5 * time.Second, Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return nil, sleep.For(ctx, delayByAddress[address])
		}}
		assertHost := func(expectedAddress string, expectedDuration time.Duration) {
			t.Helper()
			startTime := time.Now()
			address, _ := Connect(hosts, func(hostTimeout time.Duration, dial DialFunction) (string, error) {
				for _, address := range []string{"primary", "standby"} {
					ctx, cancel := context.WithTimeout(t.Context(), hostTimeout)
					_, err := dial(ctx, "tcp", address)
					cancel()
					if err == nil {
						return address, nil
					}
				}
				return "", errUnreachable
			})
			assert.Equal(t, expectedAddress, address)
			assert.Equal(t, expectedDuration, time.Since(startTime))
		}
		delayByAddress["primary"], delayByAddress["standby"] = time.Hour, roundTrip
		assertHost("standby", minHostTimeout+roundTrip)
		assertHost("standby", roundTrip)

		delayByAddress["primary"] = roundTrip
		time.Sleep(hostEjectionDuration)
		assertHost("primary", roundTrip)

		delayByAddress["primary"], delayByAddress["standby"] = 3*time.Second, 3*time.Second
		assertHost("primary", 2*minHostTimeout+3*time.Second)
	})
}
