package query

import (
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/stretchr/testify/assert"
)

func TestMemoizedValueLivesAsLongAsItsFilter(t *testing.T) {
	parsed, callCount := mustParse(t, strings.Repeat("a OR ", minMemoizedChildCount)+"b"), 0
	countCall := func() int { callCount++; return callCount }
	first, second := parsed.Bind(matterSchema), parsed.Bind(matterSchema)
	assert.Equal(t, []int{1, 1, 2, 3}, []int{
		Memoize(first, "a", countCall), Memoize(first, "a", countCall), Memoize(first, "b", countCall), Memoize(second, "a", countCall),
	})
	assert.Equal(t, []string{"from_name", "text"}, first.ListFields())
	children := weak.Make(&first.Children[0])
	runtime.GC()
	assert.Nil(t, children.Value())
}
