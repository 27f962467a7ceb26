package engine

import (
	"cmp"
	_ "embed"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// restartOutcomes has a line for each test: its name, and for each call C if the walk continues or R if it is refused. Every call of an unlisted
// test is refused.
//
//go:embed testdata/restart_outcomes.txt
var restartOutcomes string

// outcomesByTest maps a *testing.T to the *strings.Builder with its outcomes so far.
var outcomesByTest sync.Map

// recordRestartOutcome makes t fail at its end unless its outcomes are the stored ones.
func recordRestartOutcome(t *testing.T, isRefused bool) {
	stored, isKnown := outcomesByTest.LoadOrStore(t, new(strings.Builder))
	actual := stored.(*strings.Builder)
	actual.WriteString(map[bool]string{false: "C", true: "R"}[isRefused])
	if isKnown {
		return
	}
	t.Cleanup(func() {
		outcomesByTest.Delete(t)
		_, rest, _ := strings.Cut("\n"+restartOutcomes, "\n"+t.Name()+" ")
		expected, _, _ := strings.Cut(rest, "\n")
		if expected = cmp.Or(expected, strings.Repeat("R", actual.Len())); expected != actual.String() && !t.Failed() {
			t.Errorf("restart outcomes: expected %q, actual line: %s %s", expected, t.Name(), actual)
		}
	})
}

// requireEachRowOnceOrRestart is requireEachRowOnce for the rest of a walk in which changed, a source without any order,
// may fail with source_changed. No wrong row may precede that refusal, and after restart_sources each row of changed must
// come once, with the mark. testdata/restart_outcomes.txt says which calls are refused. It returns the rows up to the refusal or the end.
func requireEachRowOnceOrRestart(
	t *testing.T, node *Engine, request api.SearchRequest, changed *testSource, expected []string, consumed ...string,
) (_ []api.Row, isRestarted bool) {
	t.Helper()
	rows, request, err := readUntilError(t, node, request, changed.name)
	recordRestartOutcome(t, err != nil)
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
