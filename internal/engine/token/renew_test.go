package token

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A longer query stands for any growth of the plan that RenewSource accepts.
func TestWorstStateFitsAfterTheGreatestRenewal(t *testing.T) {
	random, renewedCount := rand.New(rand.NewPCG(48, 0)), 0
	for range 60 {
		created := generateFullToken(random, random.IntN(2) == 0)
		if created == nil {
			continue
		}
		accepted := created.Plan.QueryText
		for created.checkLeastState() == nil {
			accepted = created.Plan.QueryText
			created.Plan.QueryText += generateText(random, letters, 64)[:3]
			created.EncodePlan()
		}
		created.Plan.QueryText = accepted
		created.EncodePlan()
		_, err := created.Encode(generateWorstStateBelow(random, created.Plan, 1<<20))
		require.NoError(t, err, "%d sources in %s", len(created.Plan.Sources), created.Plan.Order)
		renewedCount++
	}
	require.Greater(t, renewedCount, 30)
}
