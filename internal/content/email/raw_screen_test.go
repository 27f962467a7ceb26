package email

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

func newTermFilter(operator query.Operator, term string) query.Filter {
	var operands []query.Filter
	for name := range strings.FieldsSeq("text links subject from_name to_name other_parties_name from to other_parties thread message_id") {
		predicate := query.Predicate{Field: name, Type: query.Text, Operator: operator, Value: term, IsLenient: true, IgnoresAccents: true}
		if !strings.HasSuffix(name, NameSuffix) && !slices.Contains([]string{FieldText, FieldLinks, FieldSubject}, name) {
			predicate.Type = query.Keyword
		}
		operands = append(operands, query.NewFilter(predicate))
	}
	return query.Filter{Kind: query.KindOr, Children: operands}
}

// listReadingWords returns words of text: as it is, with each of some alternatives, and with random sets of them.
func listReadingWords(text reading.Text, random *rand.Rand) (words []string) {
	const readingCount = 6
	for readingIndex := range readingCount {
		var value strings.Builder
		copied := 0
		for _, alternative := range text.Alternatives {
			if alternative.Start >= copied && random.IntN(readingCount-1) < readingIndex {
				value.WriteString(text.Value[copied:alternative.Start] + alternative.Text)
				copied = alternative.End
			}
		}
		words = append(words, match.SplitWords(value.String()+text.Value[copied:])...)
	}
	return words
}

// checkRawScreen requires that ScreenRaw, if it decides a message, agrees with its extraction: the message has no unsearchable
// part and no file, has the same date, and is not rejected for a word that its row matches, certainly or possibly.
func checkRawScreen(t *testing.T, rawHeader, body string) (isDecided bool) {
	screenRaw := func(filter query.Filter) (date string, isDecided, isRejected bool) {
		scan := match.SourceScan{Screen: match.NewScreen(filter)}
		if scan.Screen == nil {
			return "", false, false
		}
		date, isDecided = ScreenRaw(&scan, []byte(rawHeader), []byte(body))
		return date, isDecided, isDecided && scan.Screen.Rejects(&scan.State)
	}
	date, isDecided, _ := screenRaw(newTermFilter(query.OpMatch, "absent"))
	if !isDecided {
		return false
	}
	label := fmt.Sprintf("message %q", rawHeader+body)
	require.True(t, HasOnlyFields([]byte(rawHeader)), label)
	message := Parse([]byte(rawHeader + body))
	content, err := message.Extract(func(string, string, []byte) ([]Attachment, []string, error) { return nil, []string{"a file"}, nil })
	require.NoError(t, err)
	require.Empty(t, slices.Concat(content.UnsearchableParts, content.AttachmentNames), label)
	require.Equal(t, message.Header.Get("Date"), date, label)

	otherParties := message.ListOtherParties(content.Text)
	headerMembers := append(message.ListHeaderMembers(), otherParties.ListMembers(FieldOtherParties)...)
	random, terms := rand.New(rand.NewPCG(1, 1)), []string{"absent@north.example"}
	for _, member := range headerMembers {
		terms = append(terms, match.SplitWords(strings.Join(member.Values, " "))...)
	}
	for _, text := range append(content.Links, reading.Text{Value: content.Text, Alternatives: content.Alternatives}) {
		text.Alternatives = reading.Sort(append(encoded.FindAlternatives(text.Value), text.Alternatives...))
		terms = append(terms, listReadingWords(text, random)...)
	}
	// A word between spaces in the raw bytes is found anyway.
	plainWords := strings.Fields(strings.ToLower(body))
	for _, term := range slices.Compact(slices.Sorted(slices.Values(terms))) {
		if len(body) > 1000 && slices.Contains(plainWords, term) {
			continue
		}
		filter := newTermFilter(query.OpMatch, term)
		if _, _, isRejected := screenRaw(filter); isRejected {
			var row record.Record
			document := rowfit.Document{ID: "1", Members: slices.Concat(headerMembers, content.ListMembers(filter, nil))}
			require.NoError(t, document.BuildRow(&row, 1<<20, filter))
			require.Equal(t, match.No, match.Compile(filter).Evaluate(&row), "term %q, %s", term, label)
		}
	}
	return true
}

var (
	// obscuringPieces may be deleted inside a word or inside an escape.
	obscuringPieces = []string{
		"\r\n", "\n ", "\r", "\r\n\t", "=\n", "\\\n  ", "<b>", "</b>", "<br>", " <p> ", "<td>", "<!-- x -->", "<sup>1</sup>", "<del>x</del>", "<x y='>'>",
		"<style>x</style>", `<a b="'" c='>'>`, `<a b=c="d e=">">`, "<<b>i>", `<a="b c=">">`,
		"\u00ad", "\u200b", "&shy;", "&nbsp;", "%0A%20", "&lt;i&gt;", "&#10; ", "?20", "=00", "%00", `\n `, "\n88,", "\n> ", " \n", " ", "\x00", "\x1b[0m", `"`, "(c)", "<a@b>",
	}
	// textPieces holds words, escapes, and the texts that make a part unsearchable.
	textPieces = []string{
		"ze", "bra", "x", "47", "11", "A1", " ", " ", "\n", ";", "#", "&", "%", "=", "?", "<", ">", ":", "-", "/", "'", ",", "@", "é", "ı", "ｚ", "ﬃ", "ß", "Ã", "¼", "\u212a", "\u0301", "þ", "語",
		"\xe9", "\xdf", "\x82", "\x9c", "%41", "%25", "%26", "%3B", "%3D", "%2D", "%C3", "%9F", "%C3%9F", "%DF", "=C3", "=9F", "=DF", "=20", "=25", "=41", "&amp;", "&#97;", "&szlig;",
		"&szlig", "szlig", "&Atilde;", "&#159;", `\t`, `\n`, `\`, "&#115;", "%34", "%48", "&#35;", `\u0041`, `\\`, `\T\`, "=?utf-8?B?emVicmE=?=", "aHR0cDovL3plYnJh", "http-3A__-7Aebra", "/v2/url?u=-7Aebra",
		"/v3/__*ebra__;eg!", ":: emVicmE=\n", "\n1 CONC ", "\n:20:", "\n1/", ">20", "'ABC+", "<!--", "-->", "<a href=", "<script>'", "<a srcdoc='", "<rt>", "<sub>",
		"-----BEGIN PGP MESSAGE-----", "(This file must be converted with BinHex", "\nbegin 644 a\nM86)C\n", "\nContent-Transfer-Encoding:", ";base64,", "%PDF-",
		"\n" + strings.Repeat("w", 30), "http://" + strings.Repeat("w", 55), "/O=NORTH/CN=LEE",
		"^", "\n^\n", "^M", "^[[1m", "#012", "%u0041", `\u{41}`, `\00DF`, `\X41\`, `\H\`, `\C3\9F`, `\"a`, `{\'e}`, `\-`, "Ÿ", "ÃŸ", "\b", "\x1f", "-\n", "**",
		"[a](http://b)", "{color}", "[b]", "[/b]", "[cid:a]", "\n1 ", "\n2 ", "\f", "\nab> ", "\n0:01.0 --> 0:02.0\n", "a+b@c.d", `\N`, `\P`, "_x000D_", "\u02bc", "\u0640", "SVWZ+", "a=40b.c@d",
	}
	bodyHeaders = []string{
		"", "", "Content-Type: text/html\r\n", "Content-Type: text/html\r\n", "Content-Type: text/html; charset=ISO-8859-1\r\n",
		"Content-Type: text/plain; charset=windows-1250\r\n", "Content-Type: text/plain; format=flowed; delsp=yes\r\n",
		"Content-Transfer-Encoding: quoted-printable\r\n", "Content-Transfer-Encoding: base64\r\n",
	}
)

// generateRawMessage takes each choice from choose, which returns a number below count.
func generateRawMessage(choose func(count int) int) (rawHeader, body string) {
	generateText := func(maxPieceCount int) (text string) {
		for range 1 + choose(maxPieceCount) {
			text += []string{"", "", "ze", "bra"}[choose(4)] + textPieces[choose(len(textPieces))]
		}
		text += []string{"", "bra"}[choose(2)]
		for range choose(4) {
			index := choose(len(text) + 1)
			text = text[:index] + obscuringPieces[choose(len(obscuringPieces))] + text[index:]
		}
		// Lines of equal width and the segments of EDIFACT are joined, and padded ones have breaks beside their numbers.
		switch choose(6) {
		case 0:
			var padded strings.Builder
			for line := range strings.Lines(text) {
				fmt.Fprintf(&padded, "%*s", 65, line)
			}
			return padded.String() + "\n"
		case 1:
			return "'ABC+ " + text
		}
		return text
	}
	generatePart := func() (header, body string) {
		header, body = bodyHeaders[choose(len(bodyHeaders))], generateText(4)
		if strings.Contains(header, "base64") {
			body = base64.StdEncoding.EncodeToString([]byte(body))
		}
		return header, body
	}
	if rawHeader, body = generatePart(); choose(6) == 0 {
		otherHeader, otherBody := generatePart()
		body = fmt.Sprintf("--a\r\n%s\r\n%s\r\n--a\r\nX-Note: %s\r\n%s\r\n%s\r\n--a--\r\n%s", rawHeader, body, generateText(1), otherHeader, otherBody, generateText(1))
		rawHeader = "Content-Type: multipart/alternative; boundary=a\r\n"
	}
	if choose(3) == 0 {
		names := []string{"From", "to", "Subject", "Delivered-To", "References", "Message-ID", "Date", "Comments", "X-Other"}
		rawHeader += names[choose(len(names))] + ": " + generateText(3) + "\r\n"
	}
	return rawHeader + "\r\n", body
}

func TestRawScreenAgreesWithTheExtraction(t *testing.T) {
	t.Parallel()
	const messageCount = 6000
	random, decidedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range messageCount {
		if rawHeader, body := generateRawMessage(random.IntN); checkRawScreen(t, rawHeader, body) {
			decidedCount++
		}
	}
	require.Greater(t, decidedCount, messageCount/10)

	// The pattern in FEDSEARCH_MAIL_FILES adds real mail.
	paths, err := filepath.Glob(os.Getenv("FEDSEARCH_MAIL_FILES"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if strings.HasPrefix(string(content), "From ") {
			content = content[strings.IndexByte(string(content), '\n')+1:]
		}
		rawHeader, body, _ := strings.Cut(string(content), "\n\n")
		checkRawScreen(t, rawHeader+"\n\n", body)
	}
}

func TestRawScreenRejectsOrdinaryMail(t *testing.T) {
	for _, message := range []string{
		"From: \"Weiss, Dana\" <dana@north.example>\r\nSubject: Re: Q&A\r\n\r\n> See <https://north.example/a%20b?x=1&y=2>.\r\nIt’s 50% done.",
		"Subject: =?utf-8?Q?Gr=C3=BC=C3=9Fe?=\r\nContent-Type: text/html; charset=iso-8859-1\r\n\r\n<p class=a>Caf\xe9s&nbsp;&amp; <b>tea</b></p>",
		"Content-Type: multipart/alternative; boundary=a\r\n\r\n--a\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\nx=3Dy ze=\r\nro\r\n--a--\r\n",
	} {
		rawHeader, body, _ := strings.Cut(message, "\r\n\r\n")
		scan := match.SourceScan{Screen: match.NewScreen(newTermFilter(query.OpMatch, "zebra"))}
		_, isDecided := ScreenRaw(&scan, []byte(rawHeader+"\r\n\r\n"), []byte(body))
		require.True(t, isDecided && scan.Screen.Rejects(&scan.State), message)
	}
}

func TestRawScreenLeavesABoundaryInTheHeaderToTheExtraction(t *testing.T) {
	rawHeader := "Content-Type: multipart/mixed; boundary=\"a:b\"\r\n--a:b\r\nContent-Transfer-Encoding: base64\r\n\r\n"
	require.False(t, checkRawScreen(t, rawHeader, "emVicmE=\r\n--a:b\r\n\r\ntext\r\n--a:b--\r\n"))
}

func TestRawScreenFollowsEachByteOfEachCharset(t *testing.T) {
	t.Parallel()
	for _, label := range append([]string{"us-ascii"}, singleByteLabels...) {
		for value := range 256 {
			checkRawScreen(t, "Content-Type: text/plain; charset="+label+"\r\n\r\n", "ze"+string([]byte{byte(value)})+"bra")
		}
	}
	// A lenient search also reads these characters as others.
	for term, body := range map[string]string{"kir": "kır", "ikna": "İKNA", "strasse": "STRAẞE", "zebra": "ze\u2060bra", "cafe": "cafe\u0301"} {
		scan := match.SourceScan{Screen: match.NewScreen(newTermFilter(query.OpMatch, term))}
		_, isDecided := ScreenRaw(&scan, []byte("\r\n"), []byte(body))
		require.True(t, isDecided)
		require.False(t, scan.Screen.Rejects(&scan.State), term)
	}
}

func FuzzRawScreen(f *testing.F) {
	f.Add([]byte("\x02\x03\x02\x22\x01\x28\x01\x02\x05\x06"), "")
	f.Add([]byte{0}, "bra==00DFbra")
	f.Add([]byte{0}, "braE=08A0000")
	f.Add([]byte{0}, "%1Fazebra")
	f.Add([]byte{2}, "ze<b>br&#97; %4\n 1")
	f.Fuzz(func(t *testing.T, choices []byte, otherBody string) {
		rawHeader, body := generateRawMessage(func(count int) (choice int) {
			if len(choices) > 0 {
				choice, choices = int(choices[0]), choices[1:]
			}
			return choice % count
		})
		checkRawScreen(t, rawHeader, body)
		checkRawScreen(t, rawHeader, otherBody)
	})
}

func TestRawScreenLeavesAnUndeclaredEncodingToTheExtraction(t *testing.T) {
	for _, body := range []string{
		"Stra+AN8-e", "~{;X?[~}", "xn--zrich-kva.example", "ze[i]bra", `ze\fBbra`, "0000 7a 65 62 72 61 20 7a 65 62 72 61 20 7a 65 62 72\n0010 61\n",
	} {
		require.False(t, checkRawScreen(t, "\r\n", body), body)
	}
	require.True(t, checkRawScreen(t, "\r\n", "'ze' + 'bra'\n| a | wire |\n|   | fees |\n"))
}

func TestRawScreenFindsAnUndeclaredEncodingInTheDisplayedText(t *testing.T) {
	const html, dump = "Content-Type: text/html\r\n\r\n", " 7a65 6272 6120 7a65 6272 6120 7a65 6272"
	for _, message := range []string{
		"\r\n00001230:" + dump + "\n", "\r\nSee\r0000" + dump + "\r", html + "<div>See</div><div>00000000:" + dump + "</div>",
		html + "See<br>0x0010:" + strings.ReplaceAll(dump, " ", "&nbsp;"), html + "<p><b>0000</b>" + strings.ReplaceAll(dump, " ", "</span> <span class=x>"),
		html + "&#43;AHoAZQ-bra", html + "+AHo<wbr>AZQ-bra", html + "+<b>AHoAZQ</b>-bra", html + "+AHoAZQ&#45;bra", html + "~{&lt;X?[~}",
		html + "0000<b>10</b>" + dump, html + "x<wbr>n--zrich-kva", html + "xn-<wbr>-zrich-kva", html + "ze&#91;i&#93;bra", html + "ze<b>[i]</b>bra", html + `ze\<b>fB</b>bra`, html + `<a href="http://xn--zrich-kva.example">a</a>`,
		html + "0000<!--[if mso]>x<![endif]-->" + dump, html + `0000<span title="a>z">` + dump, html + "0000<style>p{}</style>" + dump,
		html + "00&shy;10" + dump, html + "x&shy;n--zrich-kva", html + "00\u00ad10" + dump, html + "+\u200bAHoAZQ-bra", html + "ze[\xadi]bra",
		"Content-Type: text/plain; format=flowed; delsp=yes\r\n\r\n+AHo \r\nAZQ-bra",
	} {
		rawHeader, body, _ := strings.Cut("A: b\r\n"+message, "\r\n\r\n")
		assert.False(t, checkRawScreen(t, rawHeader+"\r\n\r\n", body), message)
	}
	for _, body := range []string{"Tel. &#43;41&nbsp;31 C++<br>", "a[<i>1</i>]", "<td>2010</td>" + strings.Repeat("<td>123</td>", 20)} {
		assert.True(t, checkRawScreen(t, html, body), body)
	}
}

func BenchmarkScreenRaw(b *testing.B) {
	const line = "The next index of the tax office lists 120 accounts, and 30 of them - all in Bern - were closed in 2010."
	for name, message := range map[string][2]string{
		"plain": {"Subject: Report\r\n\r\n", strings.Repeat(line+"\r\n", 40)},
		"html":  {"Content-Type: text/html\r\n\r\n", strings.Repeat(`<p style="margin:0 10px">`+line+"&nbsp;</p>\r\n", 40)},
	} {
		b.Run(name, func(b *testing.B) {
			screen, rawHeader, body := match.NewScreen(newTermFilter(query.OpMatch, "zebra")), []byte(message[0]), []byte(message[1])
			for b.Loop() {
				if _, isDecided := ScreenRaw(&match.SourceScan{Screen: screen}, rawHeader, body); !isDecided {
					b.Fatal("ScreenRaw did not decide the message")
				}
			}
		})
	}
}
