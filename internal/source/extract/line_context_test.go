package extract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
