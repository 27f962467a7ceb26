package export

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func TestRestartRepeatsNoRowAndKeepsAnotherUnderAKnownID(t *testing.T) {
	for _, fileName := range bothFormats {
		for change, expected := range map[string][]string{
			"position": {"0", "1", "2", "1", "3", "4", "5", "6"},
			"scope":    {"0", "1", "2", "1", "3", "4", "5", "6"},
			"settings": {"0", "1", "2", "1", "3", "4", "5", "6"},
		} {
			f := newFixture(t, fileName, 7)
			f.setSourceState("initial", api.StatusActive)
			f.interruptExport()
			switch change {
			case "scope":
				f.setSourceState("changed", api.StatusActive)
			case "settings":
				f.handler.Intercept(apitest.Reply(newSourceProblem(api.SourceReconfigured)))
				f.requireFailure("source_failed")
			}
			restarted := slices.Clone(f.handler.Rows)
			for index := range restarted {
				restarted[index].MayRepeat = true
			}
			restarted[1].Fields = json.RawMessage(`{"subject":"another"}`)
			f.handler.Rows, f.Request.RestartSources = slices.Concat(f.handler.Rows[:apitest.BatchSize], restarted), []string{"mail"}
			manifest := f.runExport()
			assert.Equal(t, expected, f.listItemIDs(), "%s, %s", fileName, change)
			assert.EqualValues(t, 5, manifest.MayRepeatRowCount, "%s, %s", fileName, change)
			assert.Zero(t, manifest.SourcesSearched[0].RepeatedRowCount)
		}
	}
}

// The fields are those that a CSV stores in another form than JSON Lines.
func TestRestartOfAnUnchangedSourceRepeatsAndMarksNoRow(t *testing.T) {
	for _, fileName := range bothFormats {
		for _, fields := range []string{
			`{"text":"=1;=2\r\n'- a\t@b \"=c","source":"a","id":"b","late":1,"may_repeat":"x","other_fields":"y"}`,
			`{"a":[1, "b"],"b":{"c": [ ]},"c":"[1]","d":"","e":null,"f":[],"g":"null","h":1.50,"i":"\u00e9\u0000\ud800\/","j":true}`,
			`{"fields.source":"a","":"b","=c":"'","time":"","message_id":"<a>","to":["\u003cb\u003e"],"text":"[\"a\"]"}`,
		} {
			f := newFixture(t, fileName, 7)
			f.setSourceState("initial", api.StatusActive)
			f.handler.Rows[1].Fields = json.RawMessage(fields)
			f.interruptExport()
			restarted := slices.Clone(f.handler.Rows)
			for index := range restarted {
				restarted[index].MayRepeat = true
			}
			f.handler.Rows, f.Request.RestartSources = slices.Concat(f.handler.Rows[:apitest.BatchSize], restarted), []string{"mail"}
			manifest := f.runExport()
			assert.Equal(t, []int64{7, 0}, []int64{manifest.RowCount, manifest.MayRepeatRowCount}, "%s, %s", fileName, fields)
		}
	}
}

func TestRestartRecordsAReconfigurationThatTheScopeHides(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
	f.setSourceState("initial", api.StatusActive)
	f.interruptExport()
	f.setSourceState("initial", api.StatusReconfigured)
	f.Request.RestartSources = []string{"mail"}
	assert.True(t, f.runExport().SourcesSearched[0].IsReconfigured)
}

func TestRowsThatShareAnIDAreAllExportedAndCaughtUp(t *testing.T) {
	newRows := func(texts ...string) (rows []api.Row) {
		for _, text := range texts {
			rows = append(rows, api.Row{Source: "mail", ID: "1", Fields: json.RawMessage(`{"text":"` + text + `"}`)})
		}
		return rows
	}
	for _, fileName := range bothFormats {
		f := newFixture(t, fileName, 0)
		f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
		f.handler.Rows = newRows("a", "b", "a", "b", "c", "a")
		f.interruptExport()
		f.runExport()
		f.CatchUp, f.handler.Rows = true, newRows("new", "c", "b", "a", "new")
		f.interruptExport()
		f.runExport()
		f.handler.Rows = newRows("new", "edited", "b", "a")
		manifest := f.runExport()
		assert.Equal(t, [][3]int64{{1, 0, 0}, {0, 0, 0}}, listPassCounts(manifest))
		assert.Equal(t, []int64{4, 3}, []int64{manifest.RowCount, manifest.MayRepeatRowCount})
		assert.Contains(t, string(f.readFiles()[f.OutputPath]), `"new"`)
	}
}

func TestSourceIsNamedAtItsFirstUnmarkedRepeat(t *testing.T) {
	f := newFixture(t, "rows.csv", 4)
	f.handler.Rows = append(f.handler.Rows, f.handler.Rows[1:]...)
	var repeats []api.RecordReference
	f.OnRepeat = func(row api.RecordReference) { repeats = append(repeats, row) }
	f.interruptExport()
	manifest := f.runExport()
	assert.Equal(t, []api.RecordReference{{Source: "mail", ID: "1"}}, repeats)
	assert.Equal(t, []int64{4, 3}, []int64{manifest.RowCount, manifest.SourcesSearched[1].RepeatedRowCount})
}

func TestManifestCountsCutAndPossiblyMatchingRows(t *testing.T) {
	for _, fileName := range bothFormats {
		f := newFixture(t, fileName, 6)
		possible := `{"unsearchable_parts":["field text: uncertain, ` + query.PossibleMatchSuffix + `"]}`
		// A CSV has a column for the fields of the first batch, and keeps the others in other_fields.
		for index, fields := range map[int]string{0: `{"truncated":true}`, 1: `{"truncated":false}`, 4: possible, 5: `{"truncated":true}`} {
			f.handler.Rows[index].Fields = json.RawMessage(fields)
		}
		manifest, items := f.runExport(), f.readItems()
		assert.Equal(t, []int64{2, 1}, []int64{manifest.TruncatedRowCount, manifest.PossibleMatchRowCount})
		assert.True(t, items[0].IsTruncated && items[4].IsPossibleMatch)
		assert.Contains(t, string(f.readFiles()[f.OutputPath]), query.PossibleMatchSuffix)
	}
}

func TestManifestSumsUnreadRowsAcrossResumesAndHasTheNotices(t *testing.T) {
	countUnread := func(reason string, rowCount int64) *api.UnreadRows {
		return &api.UnreadRows{CountsByReason: map[string]int64{reason: rowCount}}
	}
	source := describeSource("mail", api.StatusExhausted)
	source.Mailboxes = []string{"dana", "lee"}
	notices := []api.SourceFailure{{Source: "mail", Code: api.SourceUnknownValue, Detail: "no mailbox has the custodian"}}
	end := api.ExportLine{End: true, Summary: &api.ExportSummary{UnreadRows: countUnread("scanned", 4), Notices: notices, Sources: []api.ExportedSource{source}}}
	f := newFixture(t, "rows.jsonl", 0)
	f.handler.Intercept(
		apitest.Reply(api.ExportLine{PageToken: "1", UnreadRows: countUnread("encrypted", 1)}, api.ExportLine{Error: overloaded}),
		apitest.Reply(api.ExportLine{PageToken: "2", UnreadRows: countUnread("encrypted", 2)}, end), apitest.Reply(end))
	f.requireFailure("overloaded")
	manifest := f.runExport()
	assert.Equal(t, new(int64(7)), manifest.UnreadRowCount)
	assert.Equal(t, map[string]int64{"encrypted": 3, "scanned": 4}, manifest.UnreadRows.CountsByReason)
	assert.Equal(t, notices, manifest.Notices)
	assert.Equal(t, source.Mailboxes, manifest.SourcesSearched[0].Mailboxes)
	f.CatchUp = true
	assert.Equal(t, new(int64(4)), f.runExport().UnreadRowCount)
}
