package match

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
)

func TestExpressionIsSharedOnlyWhileItIsInUse(t *testing.T) {
	const pattern = `cached\d{900}`
	used := getRegex(pattern)
	runtime.GC()
	assert.Same(t, used, getRegex(pattern))
	pointer := weak.Make(used)
	runtime.GC()
	assert.Nil(t, pointer.Value())
}
