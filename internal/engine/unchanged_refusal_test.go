package engine

import (
	"testing"
	"testing/synctest"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestUnorderedSourceWithoutAChangeIsNotRefusedAsChanged(t *testing.T) {
	knownbug.Run(t, "its rows moved during each attempt", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkChangesAroundThePosition(t, newRandom(9940199), false) })
	})
}
