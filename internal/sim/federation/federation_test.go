package federation

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
)

func writeFile(t *testing.T, directory, name, text string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// checkFederation checks that the federation survives a save, and that the engine accepts its configuration.
func checkFederation(t *testing.T, federation *Federation) {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, "federation.yaml")
	require.NoError(t, federation.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, fmt.Sprint(federation), fmt.Sprint(loaded))

	text, err := federation.BuildEngineConfig(slices.Repeat([]string{"127.0.0.1:9000"}, len(federation.Sources)))
	require.NoError(t, err)
	engineConfig, err := config.Load(writeFile(t, directory, "fedsearch.yaml", string(text)))
	require.NoError(t, err)
	assert.Len(t, engineConfig.Sources, len(federation.Sources))
}

func TestPresetsSpanTheRoundTrips(t *testing.T) {
	for _, preset := range Presets {
		federation, err := (&Spec{Preset: preset, SourceCount: 60}).Resolve()
		require.NoError(t, err)
		var roundTrips []time.Duration
		for _, source := range federation.Sources {
			roundTrips = append(roundTrips, source.Link.RoundTrip)
		}
		assert.Len(t, roundTrips, 60)
		assert.Equal(t, 80*time.Millisecond, slices.Min(roundTrips))
		assert.Equal(t, 300*time.Millisecond, slices.Max(roundTrips))
		checkFederation(t, federation)
	}
}

func TestDemoPresetScansOnlySmallSources(t *testing.T) {
	federation, err := (&Spec{Preset: PresetDemo}).Resolve()
	require.NoError(t, err)
	scannedRowCount := 0
	for _, source := range federation.Sources {
		if source.FieldPushdown["text"] == PushdownNone {
			scannedRowCount += source.Dataset.RowCount
		}
	}
	assert.Positive(t, scannedRowCount)
	assert.Less(t, scannedRowCount, 50_000)
}

func TestLaterLayersOverrideEarlierOnes(t *testing.T) {
	directory := t.TempDir()
	federation, err := Load(writeFile(t, directory, "federation.yaml", "\ufeff"+`
source_count: 4
defaults: {max_page_size: 100, link: {loss_percent: 1}}
overrides:
  - {every: 2, set: {max_page_size: 20}}
  - {indexes: [3], set: {kind: tickets}}
sources:
  - {name: first, max_page_size: 5, records_file: rows.jsonl}
`))
	require.NoError(t, err)
	var actual []string
	for _, source := range federation.Sources {
		actual = append(actual, fmt.Sprint(source.Name, " ", source.MaxPageSize, source.Link.LossPercent, source.Link.RoundTrip > 0))
	}
	assert.Equal(t, []string{"first 5 1 true", "tickets-01 100 1 true", "documents-02 20 1 true", "tickets-03 100 1 true"}, actual)
	assert.Equal(t, filepath.Join(directory, "rows.jsonl"), federation.Sources[0].RecordsFile)
}

func TestLoadNamesTheInvalidSetting(t *testing.T) {
	for text, expected := range map[string]string{
		"preset: big":                              `preset: "big" is not one of [uniform mixed demo uneven random live]`,
		"source_cuont: 3":                          "field source_cuont not found",
		"defaults: {page_size: 3}":                 "source 0: defaults: field page_size not found",
		"defaults: {cursor_style: raw}":            "cursor_bytes 16 is less than 20",
		"defaults: {link: {loss_percent: 101}}":    "loss_percent 101",
		"defaults: {tail_fraction: 2}":             "tail_fraction 2 is outside 0 to 1",
		"defaults: {latency_step: 1s}":             "needs a positive latency_step_interval",
		"defaults: {name: a}":                      `source 1: name "a" is already in use`,
		"overrides: [{indexes: [60]}]":             "index 60 is outside 0 to 59",
		"{min_round_trip: 2s, max_round_trip: 1s}": "min_round_trip 2s exceeds max_round_trip 1s",
	} {
		_, err := Load(writeFile(t, t.TempDir(), "federation.yaml", text))
		assert.ErrorContains(t, err, expected)
	}
}

func TestRecordsDirectoryBecomesAFederation(t *testing.T) {
	directory := t.TempDir()
	_, err := BuildRecordsSpec(directory)
	require.ErrorContains(t, err, "has no .jsonl")

	writeFile(t, directory, "My Mail.JSONL", `{"note":"one","amount":1}`)
	writeFile(t, directory, "My+Mail.jsonl", `{"note":"two words"}`)
	writeFile(t, directory, "記録.ndjson", "")
	writeFile(t, directory, "README.txt", "not records")
	spec, err := BuildRecordsSpec(directory)
	require.NoError(t, err)
	federation, err := spec.Resolve()
	require.NoError(t, err)
	var actual []string
	for _, source := range federation.Sources {
		actual = append(actual, fmt.Sprint(source.Name, source.Fields))
	}
	assert.Equal(t, []string{"My-Mailmap[amount:number note:text]", "My-Mail-2map[note:text]", "recordsmap[]"}, actual)
	checkFederation(t, federation)
}

func TestRecordsFileBecomesOneSource(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory, "other.jsonl", "{}")
	spec, err := BuildRecordsSpec(writeFile(t, directory, "notes.jsonl", `{"note":"one"}`))
	require.NoError(t, err)
	require.Len(t, spec.Sources, 1)
	assert.Equal(t, "notes", spec.Sources[0]["name"])
}

func TestServiceTimeHasATailAndSteps(t *testing.T) {
	source := Source{ServiceTime: time.Millisecond, LatencyStep: 30 * time.Millisecond, LatencyStepInterval: 10 * time.Second}
	assert.Equal(t, time.Millisecond, source.DrawServiceTime(9*time.Second))
	assert.Equal(t, 31*time.Millisecond, source.DrawServiceTime(10*time.Second))
	source.TailFraction = 1
	source.TailTime = time.Second
	assert.Equal(t, 1001*time.Millisecond, source.DrawServiceTime(20*time.Second))
}

func TestRandomPresetDrawsEachConstraint(t *testing.T) {
	federation, err := (&Spec{Preset: PresetRandom, Seed: 1, SourceCount: 200}).Resolve()
	require.NoError(t, err)
	for name, hasConstraint := range map[string]func(Source) bool{
		"declared quota":   func(s Source) bool { return s.RequestsPerSecond > 0 && s.Engine["limits"] != nil },
		"undeclared quota": func(s Source) bool { return s.RequestsPerSecond > 0 && s.Engine["limits"] == nil },
		"bandwidth":        func(s Source) bool { return s.Link.MegabitsPerSecond > 0 },
		"large rows":       func(s Source) bool { return s.Dataset.MeanRowBytes > 1000 },
		"tail":             func(s Source) bool { return s.TailFraction > 0 },
		"latency step":     func(s Source) bool { return s.LatencyStep > 0 },
	} {
		assert.True(t, slices.ContainsFunc(federation.Sources, hasConstraint), name)
	}
}

func TestRecordFilesThatDifferInCaseGetDistinctNames(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory, "Mail.jsonl", "{}")
	writeFile(t, directory, "mail.ndjson", "{}")
	spec, err := BuildRecordsSpec(directory)
	require.NoError(t, err)
	assert.Equal(t, "mail-2", spec.Sources[1]["name"])
}

func TestRecordsFileWithARowWithoutATimeDeclaresItsPosition(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory, "a.jsonl", `{"time":"2024-03-01"}`+"\n"+`{"note":"undated"}`)
	writeFile(t, directory, "b.jsonl", `{"time":"2024-03-01"}`)
	spec, err := BuildRecordsSpec(directory)
	require.NoError(t, err)
	federation, err := spec.Resolve()
	require.NoError(t, err)
	assert.Equal(t, "first", federation.Sources[0].Engine["null_keys"])
	assert.NotContains(t, federation.Sources[1].Engine, "null_keys")
}
