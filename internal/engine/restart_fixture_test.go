package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// requireEachRowOnceOrRestart is requireEachRowOnce for the rest of a walk in which changed, a source without any order,
// may fail with source_changed. No wrong row may precede that refusal, and after restart_sources each row of changed must
// come once, with the mark. It returns the rows up to the refusal or the end.
func requireEachRowOnceOrRestart(
	t *testing.T, node *Engine, request api.SearchRequest, changed *testSource, expected []string, consumed ...string,
) (_ []api.Row, isRestarted bool) {
	t.Helper()
	rows, request, err := readUntilError(t, node, request, changed.name)
	if err == nil {
		requireEachRowOnce(t, expected, rows, consumed...)
		return rows, false
	}
	requireSourceFailure(t, err, changed.name, api.SourceChanged)
	requireEachRowOnce(t, listRowNames(rows), rows, consumed...)
	request.RestartSources = []string{changed.name}
	later := requireRows(t, node, request)
	require.Equal(t, changed.listRowNames(), selectRows(later, func(row api.Row) bool { return row.Source == changed.name && row.MayRepeat }))
	require.Subset(t, append(listRowNames(rows), listRowNames(later)...), expected)
	return rows, true
}
