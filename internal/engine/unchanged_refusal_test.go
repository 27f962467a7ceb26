package engine

import (
	"testing"
	"testing/synctest"
)

func TestUnorderedSourceWithoutAChangeIsNotRefusedAsChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkChangesAroundThePosition(t, newRandom(9940199), false) })
}
