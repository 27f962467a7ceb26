package extract

import (
	"encoding/base64"
	"encoding/hex"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// encodeBase64 puts separator after each line of 76 characters.
func encodeBase64(content []byte, separator string) string {
	return regexp.MustCompile(".{76}").ReplaceAllString(base64.StdEncoding.EncodeToString(content), "${0}"+separator)
}

func generateRandomBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

func TestDecodesJSON(t *testing.T) {
	const document = `{"text":"ok\nkickback in Z\u00fcrich \ud840\udc00","path":"C:\\new\/x"}`
	const expected = "{\"text\":\"ok\nkickback in Zürich 𠀀\",\"path\":\"C:\\new/x\"}"
	for _, name := range []string{"chat.json", "chat.txt", "chat"} {
		assert.Equal(t, Result{Texts: []Text{{Name: name, Text: expected}}}, readContent(t, name, []byte("\ufeff"+document)))
		assert.Equal(t, Result{Texts: []Text{{Name: name, Text: expected + "\n" + expected}}}, readContent(t, name, []byte(document+"\r\n"+document)))
	}
	assert.Equal(t, "[\"a\tcut\\u00", readContent(t, "a.json", []byte(`["a\tcut\u00`)).Texts[0].Text)
	assert.Equal(t, `C:\new\temp`, readContent(t, "a.txt", []byte(`C:\new\temp`)).Texts[0].Text)
}

func TestSearchesEncodedText(t *testing.T) {
	const quoted = "The wire trans=\r\nfer reached Z=C3=BCrich"
	document := filesample.Build("pdf", sentence)
	for name, content := range map[string]string{
		"prefixed.log":  `12:00 INFO {"text":"The wire\ntransfer reached Z\u00fcrich"}`,
		"cell.csv":      `1,"{""text"":""The wire\ntransfer reached Zürich""}"`,
		"nested.json":   `{"payload":"{\"text\":\"The wire\\ntransfer reached Z\\u00fcrich\"}"}`,
		"facebook.json": `{"content":"The wire transfer reached Z\u00c3\u00bcrich"}`,
		"markup.json":   `{"body":"<p>The wire transfer reached Z&uuml;rich</p>"}`,
		"feed.rss":      `<rss><item>The wire transfer reached Z&amp;uuml;rich</item></rss>`,
		"comment.xml":   `<a><!-- ` + sentence + ` --></a>`,
		"entity.xml":    `<!DOCTYPE a [<!ENTITY e "` + sentence + `">]><a>&e;</a>`,
		"mixed.xml":     `<para>The wire trans<stress>fer</stress> reached Zürich</para>`,
		"utf8.vcf":      "BEGIN:VCARD\r\nNOTE;CHARSET=UTF-8;ENCODING=QUOTED-PRINTABLE:" + quoted + "\r\nEND:VCARD",
		"macintosh":     "BEGIN:VCARD\nNOTE;QUOTED-PRINTABLE;CHARSET=macintosh:The wire=0D=0A transfer reached Z=9Frich\nEND:VCARD",
		"apple.emlx":    "421\nFrom: dana\nContent-Transfer-Encoding: quoted-printable\n\n" + quoted,
		"text.xml":      "<a><b>" + encodeBase64([]byte(sentence), "") + "</b></a>",
		"attribute.xml": `<a data="` + encodeBase64(document, "") + `"/>`,
		"wrapped.xml":   "<a>\n  " + encodeBase64(document, "&#13;\n  ") + "\n</a>",
		"file.json":     `{"contentBytes":"` + strings.ReplaceAll(encodeBase64(document, `\n`), "/", `\/`) + `"}`,
		"folded.ics":    "BEGIN:VCALENDAR\r\nATTACH;ENCODING=BASE64:" + encodeBase64(document, "\r\n ") + "\r\nEND:VCALENDAR",
		"people.ldif":   "description:: " + encodeBase64([]byte(sentence), "") + "\ncn: Dana",
		"chat.html":     `<script>var chat = [{"text": "The wire\ntransfer reached Z\u00fcrich"}]</script><div id=root></div>`,
		"dump.sql":      `INSERT INTO m VALUES ('The wire\r\ntransfer reached Zürich');`,
		"python.log":    `C:\new\run.py: b'The wire\ttransfer reached Z\xc3\xbcrich'`,
		"access.log":    "GET /?q=The%20wire+transfer%20reached%20Z%C3%BCrich 100%",
		"color.log":     "The \x1b[1;31mwire\x1b[0m transfer reached Zürich",
		"appended.log":  strings.Repeat("a line\r\n", 1000) + strings.Join(strings.Split(sentence, ""), "\x00"),
		"subjects.csv":  "1,=?utf-8?Q?The_wire_trans?= =?utf-8?Q?fer_reached_Z=C3=BCrich?=",
		"teams.json":    `{"content":"<p>The <b>wire</b>&nbsp;trans<i>fer</i> reached Zürich</p>"}`,
		"escaped.xml":   "<d>The &lt;b>wire&lt;/b> transfer reached Zürich</d>",
		"tight.txt":     "a\nContent-Transfer-Encoding:quoted-printable\n\n" + quoted,
		"gmail.json":    `{"raw":"` + base64.URLEncoding.EncodeToString(filesample.Build("docx", sentence)) + `"}`,
		"blob.sql":      `INSERT INTO f VALUES (0x` + hex.EncodeToString(document) + `);`,
		"title.html":    `<p title="` + sentence + `">a`,
		"meta.html":     `<meta name="description" content="` + sentence + `">`,
		"data.html":     `<div data-message="` + sentence + `">a`,
		"frame.html":    `<iframe srcdoc="The <b>wire</b> transfer reached Zürich"></iframe>`,
		"comment.html":  `<p>a<!-- ` + sentence + ` -->`,
		"cdata.xhtml":   `<p><![CDATA[` + sentence + `]]></p>`,
		"script.html":   `<script>show('` + sentence + `')</script>`,
		"style.html":    `<style>p:after { content: "` + sentence + `" }</style>`,
		"outlook.eml":   "Content-Type: text/html\n\n<!--[if mso]><p>The <b>wire</b> transfer reached Zürich</p><![endif]-->",
		"link.html":     `<a href="data:application/pdf;base64,` + encodeBase64(document, "") + `">file</a>`,
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, name, []byte(content))
			assertPhrases(t, result, sentence)
			assert.Empty(t, result.UnsearchableParts)
		})
	}
	assertPhrases(t, readContent(t, "a.xml", []byte("<a>a2lja2JhY2s=</a>")), "kickback")
	assertPhrases(t, readContent(t, "a.xml", []byte("<para>kick<stress>back</stress><footnote>1</footnote></para>")), "kickback")
	assertPhrases(t, readContent(t, "a.xml", []byte("<p><sup>1</sup>kick<b>back</b><sup>2</sup></p>")), "kickback")
	assertPhrases(t, readContent(t, "a.xml", []byte("<RmtInf>\n <Ustrd>Fee for Nord</Ustrd>\n <Ustrd>licht GmbH</Ustrd>\n</RmtInf>")), "Nordlicht GmbH")
	assertPhrases(t, readContent(t, "a.xml", []byte("<a><Line>The fee of März was for the company</Line><Line>s agent</Line></a>")), "companys agent")
}

func TestListsBase64ThatItCannotRead(t *testing.T) {
	const signatureBytes = 512
	for _, test := range []struct {
		content  []byte
		expected []string
	}{
		{generateRandomBytes(signatureBytes), nil},
		{generateRandomBytes(minEmbeddedFileBytes), []string{"a.xml/base64-1: unsupported format"}},
		{append([]byte("\xff\xd8\xff"), generateRandomBytes(minEmbeddedFileBytes)...), []string{"a.xml/base64-1: image"}},
		{loadTestdata(t, "password.zip"), []string{"a.xml/base64-1/s.txt: encrypted"}},
	} {
		assert.Equal(t, test.expected, readContent(t, "a.xml", []byte("<a>"+encodeBase64(test.content, "\n")+"</a>")).UnsearchableParts)
	}
}

func TestSeparatesTheValuesOfXML(t *testing.T) {
	for _, document := range []string{"<table><row><name>Dana</name><city>Bern</city></row></table>", "<r><a>Dana</a><b>Bern</b></r>"} {
		assertPhrases(t, readContent(t, "export", []byte(document)), "Dana Bern")
	}
}

func TestListsTextThatItMayHaveMisread(t *testing.T) {
	for content, expected := range map[string]string{
		"(This file must be converted with BinHex 4.0)\n:$f*TEQKPH#":                               "a: unsupported format",
		string(filesample.Build("zip", "first file")) + string(filesample.Build("docx", "second")): "a: damaged",
		"Dvo\xf8\xe1k asked for the charset":                                                       "a: unknown charset",
		`<?xml version="1.0" encoding="x-private"?><a>` + "\xe8</a>":                               "a: unknown charset",
		strings.Repeat("echo install\n", 1000) + string(generateRandomBytes(9000)):                 "a: unsupported format",
	} {
		assert.Contains(t, readContent(t, "a", []byte(content)).UnsearchableParts, expected)
	}
	result, err := New(nil).ReadFile(t.Context(), File{Name: "a", MediaType: "text/plain; charset=iso-8859-1", Content: []byte(sentence)})
	require.NoError(t, err)
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: sentence}}}, result)
}

// FuzzText reaches the readers that a file name selects.
func FuzzText(f *testing.F) {
	f.Add(`{"a":"b\n\u00c3\u00bc\ud840 &uuml; {\"c\":1}"}`)
	f.Add("BEGIN:VCARD\nN;CHARSET=gbk;QUOTED-PRINTABLE:=B1=\n=B1\nContent-Transfer-Encoding: quoted-printable")
	f.Add(`<a href="data:;base64,a2lja2JhY2s=">b<sup>1</sup></a><script>{"a":1}</script>`)
	f.Add("From \nFrom: a\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\n" + encodeBase64(compressGzip([]byte(sentence)), "\n") + "\n--b--\nc")
	f.Fuzz(func(t *testing.T, content string) {
		for _, name := range []string{"a", "a.json", "a.html", "a.xml", "a.vcf"} {
			expected := readContent(t, name, []byte(content))
			result, _ := readWithinMemory(t, File{Name: name, Content: []byte(content)}, 5*len(content))
			if len(result.UnsearchableParts) == 0 {
				require.Equal(t, expected, result)
			}
		}
	})
}

func TestSearchesEachPlausibleReadingOfAnUndeclaredCharset(t *testing.T) {
	assertPhrases(t, readContent(t, "a", []byte("t\xfbz")), "tûz", "tűz")
	assertPhrases(t, readContent(t, "a", []byte("podpisz umow\xea")), "umowę")
}

func TestListsAPictureBesideText(t *testing.T) {
	result := readContent(t, "a", filesample.BuildPDF("q 200 0 0 40 0 0 cm BI ID x EI Q BT /F 9 Tf (see above) Tj ET"))
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "see above"}}, UnsearchableParts: []string{"a: picture"}}, result)
}
