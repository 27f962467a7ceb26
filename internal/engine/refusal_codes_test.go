package engine

import (
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestCursorThatLeadsBackAtSomeLimitsIsRefusedAsALoop(t *testing.T) {
	knownbug.Run(t, "its rows moved during each attempt", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			checkRandomCycleOf(t, newRandom(7710298).Uint64(), cycleTraits{canPassLongCycle: true})
		})
	})
}

func TestChangingUnorderedSourceIsNotRefusedAsACycle(t *testing.T) {
	knownbug.Run(t, "the source repeats its rows in a cycle", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(7710016)) })
	})
}
