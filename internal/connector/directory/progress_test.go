package directory

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

type progressMonitor struct {
	source.Monitor
	progressCount atomic.Int64
}

func (m *progressMonitor) RecordProgress() { m.progressCount.Add(1) }

// The scheduler would otherwise report the time of the matching as a timeout of the source.
func TestMatchingOfALongTextRecordsProgress(t *testing.T) {
	const windowCount = 16
	countProgress := func(textBytes int) int64 {
		opened := newSubject(t, writeFiles(t, t.TempDir(), map[string]string{"a.txt": strings.Repeat("fee ", textBytes/4)}), "").OpenConnector(t)
		monitor := &progressMonitor{Monitor: source.GetMonitor(t.Context())}
		_, _, err := conformance.FetchRows(source.WithMonitor(t.Context(), monitor), opened, conformance.NewRequest(t, opened, "*zebra"))
		require.NoError(t, err)
		return monitor.progressCount.Load()
	}
	assert.GreaterOrEqual(t, countProgress(windowCount*match.WindowBytes)-countProgress(100), int64(windowCount/2))
}
