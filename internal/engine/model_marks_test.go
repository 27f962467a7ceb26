package engine

import (
	"testing"
	"testing/synctest"
)

func TestRepeatsOfAChangingSourceAmongDeferredOnesAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkChangesInDeferredSources(t, newRandom(33000164)) })
}
