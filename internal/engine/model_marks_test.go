package engine

import (
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestRepeatsOfAChangingSourceAmongDeferredOnesAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(33000164)) })
}
