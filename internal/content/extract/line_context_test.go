package extract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestJoinsAnEscapedLineWithItsNeighbors(t *testing.T) {
	const body = "R&amp;D\nfee\nnote\nthe wire to\nZ\\u00fcrich\nwas late\nand a\n\x1b[31msecond\x1b[0m\none failed\n"
	for name, content := range map[string]string{"a.txt": strings.TrimPrefix(body, "R&amp;D"), "a.eml": "Subject: fee\n\n" + body} {
		assertPhrases(t, readContent(t, name, []byte(content)), "the wire to Zürich was late", "and a second one failed")
	}
}

func TestSearchesAPathInALogThatStartsWithJSON(t *testing.T) {
	result := readContent(t, "a.log", []byte(`{"event": "first\nsecond", "steps": [
  "plan a:\nthird"]}
Copied C:\temp\reports\bribes.xlsx
[INFO] Opened "D:\funds\netting.csv"
Signed in as CORP\tsmith
`))
	assertPhrases(t, result, "first second", "temp reports bribes.xlsx", "funds netting.csv", "CORP tsmith")
	assert.NotRegexp(t, "nsecond|nthird", fmt.Sprint(result.Texts))
}

func TestDecodedLinesDoNotCountAgainstTheTextLimit(t *testing.T) {
	const logCount, logBytes = 16, 1_000_000
	lines := strings.Repeat(strings.Repeat("transfer ", 60)+"\n", 2) + "\x1b[31mslow\x1b[0m\n"
	var entries []string
	for index := range logCount {
		entries = append(entries, fmt.Sprint(index, ".log"), strings.Repeat(lines, logBytes/len(lines)))
	}
	result := readContent(t, "a.zip", filesample.BuildZIP(entries...))
	assert.Empty(t, result.UnsearchableParts)
	assertPhrases(t, Result{Texts: result.Texts[logCount-1:]}, "slow transfer")
}

func TestDoesNotRepeatAPathWithoutAnEscapeAfterJSON(t *testing.T) {
	result := readContent(t, "a.log", []byte(`{"event": "start"}`+"\n"+`Copied C:\Users\Dana\Offer.xlsx`))
	assert.Equal(t, 1, strings.Count(fmt.Sprint(result.Texts), "Offer"))
}
