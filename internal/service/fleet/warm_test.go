package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestOwnerAnswersItsFirstHealthPoll(t *testing.T) {
	owner := startFleet(t, 1, oneSlot)[0]
	owner.source.ServeHealth = func(context.Context) api.SourceHealth { return api.SourceHealth{Status: api.HealthOK} }
	health, err := owner.source.FetchHealth(t.Context())
	require.NoError(t, err)
	require.Equal(t, api.HealthOK, health.Status)
}

func TestSuccessorWarmsItsPoolWhileTheOwnerIsDown(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, oneSlot)
	nodes[0].kill()
	successor := nodes[1]
	go successor.source.KeepWarm(t.Context())
	require.Eventually(t, successor.connector.isWarm.Load, time.Minute, 10*time.Millisecond)
}
