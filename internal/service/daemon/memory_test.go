package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHeapAndExecutableFitInTheSmallestMemoryLimit(t *testing.T) {
	const memoryLimit = int64(64 << 20)
	assert.LessOrEqual(t, computeRuntimeLimit(memoryLimit)+executableBytes, memoryLimit, "the process can exceed memory_limit")
}
