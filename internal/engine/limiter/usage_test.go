package limiter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPageReturnsTheWorkingMemoryOfFiles(t *testing.T) {
	const fileBytes = testMemoryLimit * 40 / 100
	limiter := New(testMemoryLimit, nil)
	for range 4 {
		lease, err := limiter.Admit(t.Context(), "a", Bulk, pageBytes)
		require.NoError(t, err)
		usage := NewUsage(lease, 0)
		require.NoError(t, usage.Reserve(fileBytes))
		usage.Free(fileBytes)
		require.EqualValues(t, pageBytes, lease.GetSize())
	}
}
