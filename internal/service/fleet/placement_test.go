package fleet

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

func TestPeersFollowDNSAndSurviveItsFailure(t *testing.T) {
	n, hosts, lookupErr := startFleet(t, 1, "")[0], []string{"::1", "127.0.0.1", "::1"}, error(nil)
	n.options.LookUpHost = func(context.Context, string) ([]string, error) { return hosts, lookupErr }
	n.settings.Peers = config.Peers{DNSName: "fedsearch.example", DNSPort: "8080"}
	for range 2 {
		n.Configure(n.settings)
		assert.Equal(t, []string{"127.0.0.1:8080", "[::1]:8080"}, n.view.Load().addresses)
		hosts, lookupErr = nil, errors.New("no such host")
	}
}

func TestOwnersAreBalancedAndMoveLittle(t *testing.T) {
	listNames := func(prefix string, count int) (names []string) {
		for index := range count {
			names = append(names, prefix+strconv.Itoa(index))
		}
		return names
	}
	keys := listNames("source-", 60)
	for nodeCount, expectedMaxLoad := range map[int]int{1: 60, 4: 15, 7: 9, 200: 1} {
		loadByAddress := map[string]int{}
		for _, candidates := range assignOwners(keys, listNames("node-", nodeCount)) {
			loadByAddress[candidates[0]]++
			require.LessOrEqual(t, loadByAddress[candidates[0]], expectedMaxLoad)
		}
	}
	before, after, movedCount := assignOwners(keys, listNames("node-", 200)), assignOwners(keys, listNames("node-", 210)), 0
	for _, key := range keys {
		if before[key][0] != after[key][0] {
			movedCount++
		}
	}
	assert.Less(t, movedCount, 10)
}

func TestLargeRepliesWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget memoryBudget
		budget.setCapacity(2 * minAdmittedBytes)
		release, err := budget.admit(t.Context(), true, 100*minAdmittedBytes)
		require.NoError(t, err, "a reply above the capacity is admitted alone")
		_, err = budget.admit(t.Context(), true, minAdmittedBytes-1)
		require.NoError(t, err, "a small reply never waits")
		startTime := time.Now()
		_, err = budget.admit(t.Context(), false, minAdmittedBytes)
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime), "the time of a page behind bulk work")
		_, err = budget.admit(t.Context(), false, minAdmittedBytes)
		require.ErrorIs(t, err, limiter.ErrOverloaded, "a page waits for other pages")
		_, err = budget.admit(t.Context(), true, minAdmittedBytes)
		require.ErrorIs(t, err, limiter.ErrOverloaded)
		time.AfterFunc(time.Second, release)
		_, err = budget.admit(t.Context(), true, minAdmittedBytes)
		require.NoError(t, err)
	})
}
