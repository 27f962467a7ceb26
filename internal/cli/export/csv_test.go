package export

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestCSVHasNoFormulaUnderAnotherSeparator(t *testing.T) {
	f, random := newFixture(t, "rows.csv", 3000), rand.New(rand.NewPCG(1, 0))
	fragments := []string{";", "\t", "|", "\n", "\r", " ", `"`, "'", "=", "=A1", "+", "-", "@", "x"}
	for index := range f.handler.Rows {
		var text strings.Builder
		for range 1 + random.IntN(6) {
			text.WriteString(fragments[random.IntN(len(fragments))])
		}
		f.handler.Rows[index].Source, f.handler.Rows[index].ID = fmt.Sprint("source", index), text.String() // Ids recur.
	}
	f.runExport()
	for index, item := range f.readItems() {
		require.Equal(t, f.handler.Rows[index].ID, item.ID)
	}
	output := string(f.readFiles()[f.OutputPath])
	for separator, formulaPattern := range map[rune]string{';': `^[\s"]*[-=+@]`, '\t': `^[\s"]*[-=+@]`, '|': `^[\s"]*[-=+@]`, ' ': `^"*=A1`} {
		for cell := range strings.FieldsFuncSeq(output, func(character rune) bool { return character == separator || character == '\r' || character == '\n' }) {
			require.NotRegexp(t, formulaPattern, cell, "separator %q", separator)
		}
	}
}

func TestCSVKeepsBothMembersOfOneNameAndMarksEveryControlCharacter(t *testing.T) {
	f := newFixture(t, "rows.csv", 1)
	f.handler.Rows[0].Fields = json.RawMessage(`{"amount":1,"amount":2,"text":"\u0085a"}`)
	f.runExport()
	assert.Contains(t, string(f.readFiles()[f.OutputPath]), ",2,\"'\u0085a\","+`"{""amount"":1}"`)
}

func TestTermCSVWithoutHitsStatesItsSearch(t *testing.T) {
	counts := &api.Counts{
		CountsBySource: map[string]int64{"mail": 0, "chat": 0, "share": 0},
		SkippedSources: []api.SourceFailure{{Source: "logs"}}, UnavailableSources: []api.SourceFailure{{Source: "share"}},
	}
	report := TermReport{Query: "-draft", GroupName: "source", Counts: counts, EndTime: time.Date(2024, time.March, 1, 9, 0, 0, 0, time.FixedZone("", 3600))}
	assert.Equal(t, "term,source,count,unique_count,query,sources_searched,sources_not_searched,counted_at\r\n"+
		`"","",0,0,"'-draft","chat, mail","logs, share","2024-03-01T08:00:00Z"`+"\r\n", string(report.FormatCSV()))
}
