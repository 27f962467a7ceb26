package match

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
)

func TestLongQueryWaitsForTheCollectorAboveTheMemoryLimit(t *testing.T) {
	parsed, err := query.LatestGrammar.Parse("wire" + strings.Repeat(" OR fee", 2000))
	require.NoError(t, err)
	schema := query.Schema{{Name: "subject", Type: query.Text}, {Name: "text", Type: query.Text}}
	filter := parsed.Bind(schema)
	for name, allocate := range map[string]func(){"Bind": func() { parsed.Bind(schema) }, "Compile": func() { Compile(filter) }} {
		assert.True(t, forcesCollection(allocate), name)
	}
}

// forcesCollection reports whether repeated calls of allocate force a collection while the process exceeds its memory limit.
func forcesCollection(allocate func()) bool {
	const maxCallCount = 200
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 20))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range maxCallCount {
		allocate()
		if runtime.ReadMemStats(&after); after.NumForcedGC > before.NumForcedGC {
			return true
		}
	}
	return false
}
