package encoded

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

const statement = ":20:STARTUMS\r\n:61:2403010301DR1250,00NTRFNONREF\r\n:86:166?00GUTSCHRIFT"

var phrasesByText = map[string][]string{
	`CORP\tsmith paid Z\u00fcrich`:                     {"corp smith paid Zürich", "tsmith paid Zürich"},
	`TOTAL\r4711`:                                      {"4711"},
	`{"a":"{\"b\":\"wire\\nZ\\u00fcrich\"}"}`:          {"wire Zürich"},
	`Zu\u0308rich \ud83d\ude00 Z\303\274rich`:          {"Zürich Zürich"},
	`Z\u00c3\u00bcrich`:                                {"Zürich"},
	`\u6771\n\u4eac`:                                   {"東京"},
	"kick\\\n   back":                                  {"kickback"},
	`wire\.br\transfer`:                                {"wire transfer"},
	"<b>wire</b>&nbsp;trans<i>fer</i><br>Z&uuml;r":     {"wire transfer Zür"},
	"&lt;b&gt;wire&lt;/b&gt; Z&amp;uuml;rich":          {"wire Zürich"},
	`\u003cb\u003ekick\u003c/b\u003e\u003cb\u003eback`: {"kickback", "kick back"},
	"wire<sup>1</sup> <a\n href=x>transfer":            {"wire transfer"},
	"\x1b[31mwire\x1b[0m transfer":                     {"wire transfer"},
	"k\x00i\x00c\x00k\x00 \x00b\x00":                   {"kick b"},
	"=?utf-8?Q?Z=C3=BC?= =?iso-8859-1?Q?rich?=":        {"Zürich"},
	"Z=C3=\r\n=BCrich wi=\nre Z=FCrich":                {"Zürich wire Zürich"},

	"https://eur01.safelinks.example/?url=https%3A%2F%2Ffiles.north-star.example%2FZ%25C3%25BCrich": {"files.north-star.example/Zürich"},
	"/v1/url?u=https://files.north%2Dstar.example/Z%FCrich&k=1":                                     {"files.north-star.example/Zürich"},
	"/v2/url?u=https-3A__files.north-2Dstar.example_Z-25C3-25BCrich&d=DwMF":                         {"files.north-star.example/Zürich"},
	"?url=https%3A%2F%2Fa.example%2Fv2%2Furl%3Fu%3Dhttps-3A__files.north-2Dstar.example":            {"files.north-star.example"},
	"https://a.example/v3/__https://files.example/Z**Arich*offer__;w7wj!!AbC$":                      {"files.example/Zürich#offer"},
	"https://a.example/ck?u=a1aHR0cHM6Ly9maWxlcy5ub3J0aC5leGFtcGxlL29mZmVy&n=1":                     {"files.north.example/offer"},

	"þNRT000001þ\x14þkickback scheduleþ\r\n":                                                {"NRT000001 kickback schedule"},
	"þNRT1þ\x14þGuðrún paidþ":                                                               {"NRT1 Guðrún paid"},
	"ÿaÿ|ÿkickbackÿ":                                                                        {"a kickback"},
	"NRT1Çkickback scheduleÇ17":                                                             {"NRT1 kickback schedule 17"},
	":86:/NAME/Nord\rlicht\r":                                                               {"Nordlicht"},
	":72:/BNF/NORD\r\n//LICHT\r\n:59F:/DE89\r\n1/HAND\r\n1/ELS\r\n1/GMBH":                   {"Nordlicht", "Handels GmbH"},
	"16,495,100,,,Nord\n88,licht GmbH/":                                                     {"Nordlicht"},
	"/v2/url?u=files.north-2Dstar.example_offer":                                            {"files.north-star.example"},
	"/v3/__https:/a.example/?u=https*3A*2F*2Ffiles.north-star.example":                      {"files.north-star.example"},
	"> https://urldefense.proofpoint.com/v2/url?u=https-3A__files.north-\n> 2Dstar.example": {"files.north-star.example"},
	"17þkickbackþ3":                                                                         {"17 kickback 3"},

	"!Type:Bank\nD03/01/2024\nPNordlicht GmbH\nMkickback\n^\n": {"Nordlicht GmbH", "kickback"},
	"\x1e10\x1faKickback\x1fbschedule\x1e":                     {"kickback", "schedule"},
	`kick\H\back\N\ in Z\XC3BC\rich or Z\XFC\rich`:             {"kickback in Zürich or Zürich"},
	`Z\"urich Z\"{u}rich Z{\"u}rich \'{E}cole kick\-back`:      {"Zürich Zürich Zürich École kickback"},
	`Z%u00FCrich Z\u{fc}rich Z\00FCrich CN=Z\C3\BCrich`:        {"Zürich Zürich Zürich CN Zürich"},
	"StraÃŸe Ã„rger ÐžÑ‚ÐºÐ°Ñ‚":                                {"Straße Ärger откат"},
	"k\bki\bic\bck\bk _\bf_\be_\be":                            {"kick fee"},
	"\x1bE\x1b(s3Bwire\x1b(s0B \x1b(Btransfer ^[[1mfee":        {"wire transfer fee"},
	"app: wire#012transfer^Mfee":                               {"wire transfer fee"},
	"the kick-\r\n> back for Müller-\n  Lüdenscheid":           {"kickback for Müller Lüdenscheid"},
	strings.Repeat("x ", 490) + "kick!\r\n back":               {"kickback"},

	"the [wire](https://bank.example) transfer of a kick**back**":                      {"wire transfer of a kickback"},
	"[b]wire[/b] {color:red}transfer{color} fee[^1] of [Dana|https://a.example] Weiss": {"wire transfer fee of Dana Weiss"},
	"Dana<mailto:d@north.example> Weiss [cid:image001.png@01D] wire\n<https://bank.example/a> transfer ( https://a.example ) fee": {
		"Dana Weiss wire transfer fee",
	},
	" 1  Q. Did you make the wire\n\n 2  transfer?\n":                                                      {"wire transfer"},
	"24  A. Yes.\n25  I made the wire\n\nACME Reporting\n      12\n 1  transfer on Monday":                 {"wire transfer"},
	"the wire\n\nPage 1 of 2\n\fACME\nConfidential\n\ntransfer\n":                                          {"wire transfer"},
	"1\r\n00:00:01,000 --> 00:00:02,000\r\nthe wire\r\n\r\n2\r\n00:00:02,000 --> 00:00:03,000\r\ntransfer": {"wire transfer"},
	"<v Dana>the wire</v>\n\n00:02.000 --> 00:03.000 align:start\n<v Dana>transfer</v>":                    {"wire transfer"},
	`wire\Ntransfer\Pfee_x000D_paid`:                                                                       {"wire transfer fee paid"},
	"O\u02bcBrien رش\u0640\u0640وة":                                                                        {"O'Brien رشوة"},
	statement + "?20SVWZ+Nordlicht GmbHABWA+Dana":                                                          {"Nordlicht GmbH"},
	"DW> the wire\nDW> transfer\n":                                                                         {"wire transfer"},

	statement + "?32Nordlicht":                                           {"Nordlicht", "NTRFNONREF"},
	statement + "?20Nord?21licht?22GmbH":                                 {"Nordlicht GmbH"},
	statement + "?20Nord\r\nlicht":                                       {"Nordlicht"},
	statement + "?20Nord?2\r\n1licht":                                    {"Nordlicht"},
	statement + "~20Nord~21licht":                                        {"Nordlicht"},
	"2024-03-01;Nord?21licht":                                            {"Nordlicht"},
	"UNH+1'NAD+BY+++Nord:licht Han\r\ndel'UNT+3'":                        {"Nordlicht Handel"},
	"dn: cn=Nord\n licht\ncn:: WsO8\n cmljaA==\n":                        {"Nordlicht", "Zürich"},
	"The fee was paid to Nord\nlicht as a part of a kic\nkback":          {"Nordlicht as a part of a kickback"},
	"The föe was paid to Nord\nlicht as a part of a kic\nkback":          {"Nordlicht as a part of a kickback"},
	strings.Repeat("x", 75) + " Nord\nlicht":                             {"Nordlicht"},
	"6220001250Nordlicht    20240301\n6220000017Bern         20240302\n": {"Nordlicht", "Bern"},
}

func TestEncodedPhraseIsAPossibleMatch(t *testing.T) {
	for text, phrases := range phrasesByText {
		for _, expected := range phrases {
			assert.True(t, phrase.IsPossible(NewText(text), expected), "%q in %q", expected, text)
		}
	}
}

func TestOrdinaryTextHasNoAlternatives(t *testing.T) {
	for _, text := range []string{
		"Dana Weiss <dana@north.example> wrote:\n> 50% of AT&T, if a < b > c? See <https://a.example/?amount=45&n=2024>.",
		"Það er þriðjudagur.", "Он думал о,о нём",
		"The agent asked for a wire transfer, which was made on the next Friday to\nan account that the auditors had never seen. It was not booked until the\n" +
			"end of the year, when the board met in Bern and approved it without any\nquestions.",
	} {
		assert.Empty(t, FindAlternatives(text), text)
	}
}

func FuzzFindAlternatives(f *testing.F) {
	for text := range phrasesByText {
		f.Add(text)
	}
	for text := range phraseByUndeclaredText {
		f.Add(text)
	}
	f.Add("| ü | a wire |\n|   | fee 'a'+'b' |")
	f.Fuzz(func(t *testing.T, text string) {
		alternatives := FindAlternatives(text)
		require.True(t, slices.IsSortedFunc(alternatives, func(a, b reading.Alternative) int { return a.Start - b.Start }))
		for _, alternative := range alternatives {
			require.True(t, alternative.IsValid(len(text)), "%+v", alternative)
			replaced := text[:alternative.Start] + alternative.Text + text[alternative.End:]
			require.True(t, !utf8.ValidString(text) || utf8.ValidString(replaced), "%+v", alternative)
		}
	})
}

func BenchmarkFindAlternatives(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	words := strings.Fields("The agent asked for a wire transfer, which wasn't booked until the end of the year in Zürich.")
	var prose strings.Builder
	for lineStart := 0; prose.Len() < 100_000; {
		prose.WriteString(words[random.IntN(len(words))])
		separator := " "
		if prose.Len()-lineStart > 65 {
			separator, lineStart = "\n", prose.Len()
		}
		prose.WriteString(separator)
	}
	log := strings.Repeat(`2024-03-01 08:00:00 INFO {"message":"paid\nto Z\u00fcrich"} https://a.example/?q=wire%20transfer`+"\n", 1000)
	for name, text := range map[string]string{"prose": prose.String(), "log": log} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				FindAlternatives(text)
			}
		})
	}
}
