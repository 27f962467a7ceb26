package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestHeapAndExecutableFitInTheSmallestMemoryLimit(t *testing.T) {
	knownbug.Run(t, "the process can exceed memory_limit", func(t *testing.T) {
		const memoryLimit = int64(64 << 20)
		assert.LessOrEqual(t, computeRuntimeLimit(memoryLimit)+executableBytes, memoryLimit, "the process can exceed memory_limit")
	})
}
