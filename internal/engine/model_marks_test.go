package engine

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestOnlyChangedTiesOfASourceWithPagesOfOneRowAreMarked(t *testing.T) {
	for _, seed := range []uint64{2200455, 32000792} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownbug.Run(t, "is marked although its ties did not change", func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkChangesBeforeMostRequests(t, newRandom(seed)) })
			})
		})
	}
}

func TestRepeatsOfAChangingSourceAmongDeferredOnesAreMarked(t *testing.T) {
	knownbug.Run(t, "repeats without a mark", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(33000164)) })
	})
}
