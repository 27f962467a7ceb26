package engine

import (
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestRepeatsOfAChangingSourceAmongDeferredOnesAreMarked(t *testing.T) {
	knownbug.Run(t, "repeats without a mark", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(33000164)) })
	})
}
