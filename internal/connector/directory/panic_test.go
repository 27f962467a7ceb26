package directory

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// panickingMonitor panics in the goroutine that extracts and matches a file.
type panickingMonitor struct{ source.Monitor }

func (panickingMonitor) SuspendTimeout() func() { panic("row content") }

func TestPanicWhileAFileIsMatchedFailsOneRequest(t *testing.T) {
	opened := newSubject(t, writeFiles(t, t.TempDir(), map[string]string{"a.txt": "zebra"}), "").OpenConnector(t)
	ctx := source.WithMonitor(t.Context(), panickingMonitor{source.GetMonitor(t.Context())})
	_, _, err := conformance.FetchRows(ctx, opened, conformance.NewRequest(t, opened, "zebra"))
	require.ErrorContains(t, err, "panic of type string")
	assert.Equal(t, []string{"a.txt"}, conformance.SearchIDs(t, opened, "zebra"))
}
