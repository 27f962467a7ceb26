package encoded

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

const hexDump = "00000000: 5468 6520 6167 656e 7420 746f 6f6b 205a  The agent took Z\n00000010: c3bc 7269 6368 2061 206b 6963 6b62 61c3  ..rich a kickba.\n" +
	"00000020: a76b                                     .k\n"

var phraseByUndeclaredText = map[string]string{
	"in Z+APw-rich": "in Zürich", "Stra+AN8-e": "Strasse", "a +BD4EQgQ6BDAEQg fee": "a откат fee", "+Z3FOrA-": "東京", "dana+AEA-north.example": "dana@north.example",
	"a ~{;X?[~} fee": "回扣", "www.xn--zrich-kva.example": "www.zürich.example", "A@XN--ZRICH-KVA.EXAMPLE": "zürich.example",
	"a kick[i]back[/i]": "a kickback", "a [B]kick[/B]back": "a kickback", `a kick\fBback\fR was`: "a kickback was", `the \fIwire\fP transfer`: "the wire transfer",
	hexDump: "agent took Zürich a kickbaçk",
	"00000000  74 68 65 20 61 67 65 6e  74 27 73 20 6b 69 63 6b  |the agent's kick|\r\n00000010  62 61 63 6b                                       |back|\r\n": "s kickback",
	"0000000 74 68 65 20 61 67 65 6e 74 27 73 20 6b 69 63 6b\n0000020 62 61 63 6b\n0000024\n":                                                                  "s kickback",
	"> \t0x0000:  7468 6520 6167 656e 7427 7320 6b69 636b  the.agent's.kick\n> \t0x0010:  6261 636b 2066 6565  back.fee\n":                                     "kickback fee",
}

func TestUndeclaredEncodingIsAPossibleMatch(t *testing.T) {
	for text, expected := range phraseByUndeclaredText {
		assert.True(t, phrase.IsPossible(NewText(text), expected), "%q in %q", expected, text)
	}
}

func TestSplitStringAndWrappedCellArePossibleMatches(t *testing.T) {
	for text, expected := range map[string]string{
		`log("a kick" + "back")`: "a kickback", "s = 'a kick' .\r\n    'back';": "a kickback", "puts(\"a kick\"\n     \"back\");": "a kickback",
		"x = \"a kick\" & _\n  \"back\"": "a kickback", `SELECT 'a kick'||'back'`: "a kickback", "f(\"a kick\" \\\n\"back\")": "a kickback",
		"| 17 | the wire    | paid |\n|    | transfer to |      |\n|    | Zürich      |      |\n":                "the wire transfer to Zürich",
		"> │ Köln │ a wire   │\r\n> │      │ transfer │\r\n":                                                     "a wire transfer",
		" 17 | the wire | paid\n    | transfer |\n":                                                              "wire transfer",
		"+------+------+\n| Dana | wire |\n| Lee  | fees |\n+------+------+\n| Bob  | none |\n+------+------+\n": "wire fees",
	} {
		assert.True(t, phrase.IsPossible(NewText(text), expected), "%q in %q", expected, text)
	}
}

func TestOrdinaryTablesQuotesAndSumsHaveNoAlternatives(t *testing.T) {
	for _, text := range []string{
		"| name | item |\n|------|------|\n| Dana | wire |\n| Bob  | fees |",
		"+------+------+\n| name | item |\n+------+------+\n| Dana | wire |\n| Bob  | fees |\n+------+------+",
		"|Y|N|Y|\n|N| |Y|\n", "|CH |EUR|\n|   |USD|\n", "| a | wire          |\n|   | fees", "17|wire|paid\n|transfer|", "Dana Weiss | Legal\nNorth Ltd | Bern",
		`He said "yes". "No", she said, "maybe" & left. ["kick", "back"] "a" "b"`,
		"Call +41 31 0000 12 12 or dana+legal@north.example on C++ and Ctrl+Alt-Del, R+D-led, Java+Python-based, UTC+0100- [a] ~5",
		"1000 10 20 30 40 50 60 70 80\n2000 11 21 31 41 51 61 71 81 91",
	} {
		assert.Empty(t, FindAlternatives(text), text)
		assert.False(t, HasUndeclaredEncoding(text), text)
	}
}

func TestMayHaveUndeclaredEncodingAcceptsEachDecodedText(t *testing.T) {
	pieces := []string{
		"+", "+", "AHo", "APw", "Z3FOrA", "-", "~{", ";X", "~}", "xn--", "zrich-kva", `\f`, "B", "[", "/", "i", "]", "a", " ", "\n", "é", "語",
		"\n0x", "1230", "00a0:", strings.Repeat(" 7a65", 8), strings.Repeat(" 7A\u00a0", 16),
	}
	random, decodedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		var text string
		for range 1 + random.IntN(6) {
			text += pieces[random.IntN(len(pieces))]
		}
		isDecoded := false
		noteMatch := func(int, int, string) bool {
			isDecoded = true
			return false
		}
		visitUndeclaredEncodings(text, noteMatch)
		if visitHexDumpLines(text, noteMatch); isDecoded {
			decodedCount++
			require.True(t, MayHaveUndeclaredEncoding([]byte(text), nil), text)
		}
	}
	assert.Greater(t, decodedCount, 1000)
}
