package s3

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"html"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// extractionSample is a file and a query that matches it. The query implies "NOT unsearchable:true" unless it names unsearchable_parts.
type extractionSample struct {
	key     string
	content []byte
	query   string
}

func TestSearchesExtractedTextDirectlyAndThroughAGateway(t *testing.T) {
	t.Parallel()
	for _, samples := range [][]extractionSample{listPDFSamples(t), listOfficeSamples(t), listMailSamples(), listHTMLSamples(), listTextSamples()} {
		for _, sample := range samples {
			t.Run(sample.key, func(t *testing.T) {
				bucket := startBucket(t, map[string][]byte{sample.key: sample.content, "other.txt": []byte("minutes")})
				if !strings.Contains(sample.query, "unsearchable_parts") {
					sample.query += " NOT unsearchable:true"
				}
				conformance.CheckWalks(t, newSubject(t, bucket, "").OpenConnector(t), api.SearchRequest{Query: sample.query}, []string{sample.key})
			})
		}
	}
}

func loadSample(t *testing.T, name, query string) extractionSample {
	content, err := os.ReadFile(filepath.Join("..", "..", "content", "extract", "testdata", name))
	require.NoError(t, err)
	return extractionSample{name, content, query}
}

// buildUnicodePDF returns a file with one page for each of pageOperators. The codes of its font are UTF-16, and each glyph is 5 units wide.
func buildUnicodePDF(pageOperators ...string) []byte {
	file := filesample.PDF{
		FontEntries: "/G << /Subtype /Type0 /DescendantFonts [<< /DW 500 >>] /Encoding /Identity-H /ToUnicode 5 0 R >>",
		Objects: []string{filesample.FormatStream("",
			"beginbfrange <0020> <07ff> <0020> <ac00> <d7a3> <ac00> endbfrange beginbfchar <0001> <0074e001> endbfchar")},
	}
	var pages []string
	for index, operators := range pageOperators {
		pages = append(pages, fmt.Sprintf("<< /Contents %d 0 R >>", 6+index))
		file.Objects = append(file.Objects, filesample.FormatStream("", "BT /G 10 Tf 12 TL 100 700 Td "+operators+" ET"))
	}
	file.PageEntries = "/Kids [" + strings.Join(pages, " ") + "]"
	return file.Build()
}

func listPDFSamples(t *testing.T) []extractionSample {
	formatPage := func(operators string) string { return "BT /F 10 Tf 12 TL 100 700 Td " + operators + " ET" }
	buildPage := func(operators string) []byte { return filesample.BuildPDF(formatPage(operators)) }
	buildUnicodeLine := func(codes string) []byte { return buildUnicodePDF("<" + codes + "> Tj") }
	twoPages := filesample.PDF{PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]", Objects: []string{
		filesample.FormatStream("", formatPage(`(The agent asked) ' (for a wire) ' 0 -500 Td (Page 1 of 2) '`)),
		filesample.FormatStream("", formatPage(`(Annual report) ' 0 -40 Td (transfer was made) ' (on Friday) '`)),
	}}
	// formatClippedRun ends the text object, and draws text at x, y in another one with its own clipping path.
	formatClippedRun := func(x, y float64, text string) string {
		return fmt.Sprintf(" ET %[1]g 0 500 800 re W n BT %[1]g %[2]g Td (%[3]s) Tj ", x, y, text)
	}
	runsAtPageBreak := filesample.PDF{PageEntries: twoPages.PageEntries, Objects: []string{
		filesample.FormatStream("", formatPage(`(He asked for the) ' (4711) ' ET BT 122.3 676 Td (th) Tj 0 -500 Td (Page 1 of 2) '`)), twoPages.Objects[1],
	}}
	return []extractionSample{
		{"runs_at_page_break.pdf", runsAtPageBreak.Build(), `"4711th transfer"`},
		{"runs_in_column.pdf", buildPage(`(4711) Tj ET BT 122.3 700 Td (th wire) Tj 177.7 0 Td (a fee) Tj -200 -12 Td (transfer was) Tj`), `"4711th wire transfer"`},
		{"clipped_hyphen.pdf", buildPage("(a fee) Tj" + formatClippedRun(122.3, 700, "-") + formatClippedRun(100, 688, "ding hand")), `"a feeding hand"`},
		{"clipped_bold.pdf", buildPage("(4) Tj" + formatClippedRun(100.3, 700, "47") + formatClippedRun(106, 700, "711")), "4711 711"},
		loadSample(t, "indic.pdf", `"भारत सरकार के कार्यालय" পরিচালক சென்னையில்`),
		loadSample(t, "narrow_cells.pdf", `"Acme CH9300762011623852957" "PowerPoint deck"`),
		loadSample(t, "soft_hyphen.pdf", `"The kickback was paid as Beratungshonorar"`),
		loadSample(t, "mixed_scripts.pdf", `"어제 Acme에서 500만원을 송금했습니다" Acme`),
		loadSample(t, "drop_caps.pdf", `"Siemens paid" "Kickback was" "panama was" "תשלום של"`),
		{"hyphen.pdf", buildPage(`(a secret third-) ' (party pay-) ' (ment was made) '`), `"a secret third-party payment"`},
		{"superscript.pdf", buildPage(`(on 21) ' /F 6 Tf 4 Ts (st) Tj /F 10 Tf 0 Ts (March we paid) '`), `"on 21st March"`},
		{"drop_cap.pdf", buildPage(`20 0 Td (iemens paid a) ' (fee to an) ' (agent in Bern) ' -20 0 Td /F 30 Tf (S) Tj`), `"Siemens paid"`},
		{"columns.pdf", buildPage(`(the wire) Tj 200 0 Td (a fee) Tj -200 -12 Td (transfer was) Tj 200 0 Td (to him) Tj`), `"wire transfer"`},
		loadSample(t, "clipped_cells.pdf", "segeleni gukute romopiki tosatopo lobisake"),
		{"aligned_cells.pdf", buildPage("(4711) Tj ET BT 122.5 700 Td (Bern) Tj"), "4711 Bern 4711Bern"},
		{"overlapping_cells.pdf", buildPage("(fee) Tj ET BT 110 700 Td (Bern) Tj"), "fee Bern"},
		{"runs.pdf", buildPage("(fee) Tj ET BT 113.9 700 Td (ding) Tj"), "feeding NOT ding"},
		loadSample(t, "japanese_page_break.pdf", "担契資引確払"),
		{"page_break.pdf", twoPages.Build(), `"wire transfer"`},
		{"logical_order.pdf", buildUnicodeLine("05ea05e905dc05d505dd"), "תשלום"},
		{"hebrew_runs.pdf", buildUnicodePDF(`<05d1002005dd05dc05d505e9> Tj -20 0 Td <0032003000320034> Tj`), `"שולם ב2024" 2024`},
		{"hebrew_spaced_runs.pdf", buildUnicodePDF(`<05dd05dc05d505e9> Tj -23 0 Td <0032003000320034> Tj`), `"שולם 2024" NOT שולם2024`},
		{"korean_gap_and_wrap.pdf", buildUnicodePDF(`[<c5b4c81c002000350030> -250 <b9ccc6d0>] TJ <c1a1ae08> '`), `"50만원 송금"`},
		{"korean_wrap_at_digit.pdf", buildUnicodePDF(`<c5b4c81c002000350030> Tj <b9ccc6d00020c1a1ae08> '`), `"어제 50만원 송금" "50 만원"`},
		{"korean_gap_at_page_break.pdf", buildUnicodePDF(`<c5b4c81c> Tj T* [<c5b4c81c002000350030> -250 <b9ccc6d0>] TJ`, `<c1a1ae08> Tj <c5b4c81c> '`), `"50만원 송금"`},
		{"korean_word_at_page_break.pdf", buildUnicodePDF(`<c5b4c81c> Tj <b9ccc6d00020c1a1> '`, `<ae080020b9ccc6d0> Tj <c5b4c81c> '`), "송금"},
		{"ligature.pdf", buildUnicodeLine("006e00610001006f006e"), "unsearchable_parts:*mapping"},
	}
}

func listOfficeSamples(t *testing.T) []extractionSample {
	const accounting = `_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)`
	buildCell := func(formatCode, value string) []byte {
		return filesample.BuildOffice("xl/workbook.xml", `<workbookPr date1904="1"/><x15:workbookPr chartTrackingRefBase="1"/>`,
			"xl/styles.xml", `<numFmt numFmtId="164" formatCode="`+html.EscapeString(formatCode)+`"/><cellXfs><xf numFmtId="164"/></cellXfs>`,
			"xl/worksheets/sheet1.xml", `<row><c s="0"><v>`+value+`</v></c></row>`)
	}
	return []extractionSample{
		loadSample(t, "deleted_paragraphs.docx", `"Commission Kickback of 5 percent to Zurich Payment"`),
		loadSample(t, "drop_down.odt", "Panama Zurich"),
		{"tracked.docx", filesample.BuildOffice("word/document.xml",
			`<w:p><w:t>pay </w:t><w:del><w:delText>5</w:delText></w:del><w:ins><w:t>2</w:t></w:ins><w:t>0000</w:t></w:p>`), `"pay 50000" "pay 20000"`},
		{"drop_cap.docx", filesample.BuildOffice("word/document.xml", `<w:p><w:framePr w:dropCap="drop"/><w:t>S</w:t></w:p><w:p><w:t>iemens</w:t></w:p>`), "Siemens"},
		{"metafile.docx", filesample.BuildOffice("word/document.xml", `<w:t>body</w:t><pic:pic><a:blip r:embed="rId1"/></pic:pic>`,
			"word/_rels/document.xml.rels", `<Relationship Id="rId1" Target="media/image1.emf"/>`, "word/media/image1.emf", "\x01\x00\x00\x00\x00\x00",
			"word/embeddings/book.xlsx", string(filesample.Build("xlsx", "fee"))), "unsearchable_parts:*format"},
		{"date_system.xlsx", buildCell("yyyy-mm-dd", "43890"), `text:"2024-03-01"`},
		{"telephone.xlsx", buildCell(`[<=9999999]###\-####;\(###\)\ ###\-####`, "2025550147"), `2025550147 "(202) 555-0147"`},
		{"accounting.xlsx", buildCell(accounting, "1234.56"), `"1234.56" NOT 1235`},
		{"positive.xlsx", buildCell(`"DR"0;"CR"0`, "42"), "DR42 NOT CR42"},
		{"negative.xlsx", buildCell(`"DR"0;"CR"0`, "-42"), "CR42"},
		{"thousands.xlsx", buildCell(`#,##0.0,"K"`, "1250000"), `1250000 "1250.0K"`},
		{"duration.xlsx", buildCell("[h]:mm", "1.5625"), `"37:30"`},
		{"month.xlsx", buildCell("mmmm", "43890"), `text:"2024-03-01" 43890`},
		{"iso_date.xlsx", filesample.BuildOffice("xl/worksheets/sheet1.xml", `<c t="d"><v>2024-03-01T08:30:00Z</v></c>`), `"2024-03-01"`},
		{"page_header.xlsx", filesample.BuildOffice("xl/worksheets/sheet1.xml", "<oddHeader>&amp;CM&amp;&amp;A</oddHeader>"), "M&A"},
		{"fields.odt", filesample.BuildZIP("mimetype", "", "content.xml", `<text:p>with <text:title>Acme</text:title> in `+
			`<draw:line text:anchor-type="char"><svg:title>arrow</svg:title></draw:line>Bern</text:p>`), `"with Acme in Bern" arrow`},
		{"field_spaces.odt", filesample.BuildZIP("mimetype", "", "content.xml",
			`<text:p>with <draw:line text:anchor-type="char"/><text:title>Acme <text:s/>Corp</text:title> in Bern</text:p>`), `"with Acme Corp in Bern"`},
		{"named.gz", buildNamedGzip(t, "kickback.txt"), "kickback"},
		{"fraction.xlsx", buildCell("# ?/?", "1250"), "1250 NOT 12"},
		{"directory.zip", filesample.BuildZIP("kickback/", "", "fee", "panama"), "kickback panama"},
	}
}

func listMailSamples() []extractionSample {
	buildMessage := func(contentType, body string) []byte {
		return []byte("From: dana@north.example\nMIME-Version: 1.0\nContent-Type: " + contentType + "\nContent-Transfer-Encoding: base64\n\n" +
			base64.StdEncoding.EncodeToString([]byte(body)) + "\n")
	}
	message := string(buildMessage("text/plain; charset=koi8-r", "\xcf\xd4\xcb\xc1\xd4"))
	return []extractionSample{
		{"apple.emlx", fmt.Appendf(nil, "%-10d\n%s<?xml version=\"1.0\"?>\n<plist></plist>\n", len(message), message), "откат"},
		{"carriage_returns.mbox", []byte(strings.ReplaceAll("From dana@north.example Fri Mar  1 08:00:00 2024\n"+message, "\n", "\r")), "откат"},
		{"padding.eml", []byte("Content-Transfer-Encoding: base64\n\nYWJjIA==a2lja2JhY2s=\n"), `"abc kickback"`},
		{"names.eml", []byte("Cc: van Berg, Erin; Lee, Bob\nTo: Ott, Hans </O=ACME/CN=HO>\n" + message), `participants:("Erin van Berg" "Bob Lee" "Hans Ott")`},
		{"long_names.eml", []byte("Cc: García López, Ana María; Lee, Bob\nTo: van Berg, Erin Ann;\n" + message), `participants:("Ana María García López" "Erin Ann van Berg")`},
		{"full_names.eml", []byte("Cc: Erin Weiss, Bob Lee\n" + message), `participants:("Bob Lee" NOT "Bob Weiss")`},
		{"question_mark.eml", []byte("Subject: =?utf-8?Q?why?_caf=C3=A9??=\n" + message), `"why café"`},
		{"exchange_names.eml", []byte("Cc: Ott, Hans </O=A/CN=HO>, van Berg, Erin </O=A/CN=EB>\n" + message), `participants:("Hans Ott" "Erin van Berg" NOT "Hans Berg")`},
		{"after_cut_word.eml", []byte("Subject: =?utf-8?B?ZmVlIA==?utf-8?B?a2lja2JhY2s=?= =?utf-8?Q?a=?utf-8?B?IHBhbmFtYQ==?=\n" + message), "kickback panama"},
		{"base64_footer.eml", []byte("Content-Transfer-Encoding: base64\n\nYWJjIA==\n--\nlist=kickback\nref=panama12\n"), "abc kickback ref panama12"},
		{"richtext.eml", buildMessage("text/richtext", "kick<bold>back</bold>"), "kickback"},
		{"utf8_as_latin1.eml", buildMessage("text/plain; charset=iso-8859-1", "to Zürich, откат"), `"to Zürich" откат`},
		{"utf8_as_gbk.eml", buildMessage("text/html; charset=gb2312", "to <b>Zü</b>rich"), `"to Zürich"`},
		{"utf8_as_utf16.eml", buildMessage("text/plain; charset=utf-16", "kickback"), "kickback"},
		{"latin1_as_koi8.eml", buildMessage("text/plain; charset=koi8-r", "to Z\xfcrich"), `"to Zürich"`},
		{"cyrillic_as_latin1.eml", buildMessage("text/plain; charset=iso-8859-1", "\xee\xf2\xea\xe0\xf2"), "unsearchable_parts:*charset"},
		{"subject.eml", []byte("Subject: =?iso-8859-1?Q?Z=C3=BCrich?=\n" + message), "unsearchable_parts:*charset"},
		{"latin1_subject.eml", []byte("Subject: =?iso-8859-1?Q?Z=FCrich?=\n" + message), "Zürich"},
		{"script.eml", buildMessage("text/html", `wire <script>{"city": "Z\u00fcrich"}</script> transfer`), `Zürich "wire transfer"`},
		{
			"style.eml", buildMessage("text/html", `<style>/* Font Definitions */ /* panama */ p:after {color: red; content: "kickback"}</style><p>fee`),
			"kickback panama NOT red NOT definitions",
		},
	}
}

func listHTMLSamples() []extractionSample {
	const style = "<style>p {color: red}</style><p>"
	return []extractionSample{
		{"revision.html", []byte("the <del>kickback</del><ins>fee</ins> was"), `"the kickback was" "the fee was"`},
		{"insertion.html", []byte(strings.Repeat("filler ", 100) + "pay <ins>1</ins>500 now" + strings.Repeat(" filler", 100)), `"filler pay 500 now filler"`},
		{"block_span.html", []byte(`<span style="display:block">kickback</span>fee`), `"kickback fee"`},
		{"ruby.html", []byte("<ruby>送<rt>そう</rt>金<rp>(<rt>きん<rp>)</ruby>する"), "送金する きん"},
		{"address.html", []byte("From: Bob <bob@south.example>"), "bob@south.example"},
		{"bracketed_url.html", []byte("see <https://panama.example/Kickback?id=4711>"), `"panama.example/kickback" 4711`},
		{"vml.html", []byte(`<v:roundrect href="https://panama.example">fee</v:roundrect>`), "panama"},
		{"line_end.html", []byte("<p>東京\n都"), "東京都"},
		{"link.html", []byte(`<a href="?u=https%3A%2F%2Fpanama.example&w=100%">fee</a>`), "panama"},
		{"unclosed.html", []byte("<style><p>kick<b>back</b>"), "kickback"},
		{"span_and_footnote.html", []byte(style + "the <span>wi</span>re transfer<sup>1</sup>"), `"the wire transfer"`},
		{"many_spans.html", []byte(style + "<span>K</span><span>ick</span><span>b</span><span>a</span>ck<sup>1</sup>"), "kickback"},
		{"zero_width_space.html", []byte("<label>Name</label>Da\u200bna Weiss"), `"Dana Weiss"`},
		{"spans_and_ordinal.html", []byte(style + "<span>Dana</span><span>on 21<sup>st</sup> March</span>"), `"Dana on 21st March"`},
	}
}

func listTextSamples() []extractionSample {
	encoded := base64.StdEncoding.EncodeToString([]byte("The wire transfer to the agent in Zürich was made on Friday, as agreed"))
	return []extractionSample{
		{"narrow_base64.txt", []byte(regexp.MustCompile(".{8}").ReplaceAllString(encoded, "$0\n")), `"wire transfer"`},
		{"mac_roman.csv", []byte("J\x9arg;K\x9aln"), "Köln"},
		{"markup.json", []byte(`{"body": "<div>M&amp;uuml;ller</div><div>paid</div>"}`), `"Müller paid"`},
		{"less_than.csv", []byte("1,a<b,Z&uuml;rich,<p>kick<b>back</b></p>"), "Zürich kickback"},
		{"less_than.sql", []byte(`INSERT INTO notes VALUES ('if a<b then\nkickback', '<b>fee</b>');`), "kickback"},
		{"attribute.log", []byte(`GET <div data-city="Z%C3%BCrich"></div>`), "Zürich"},
		{"wrapped_link.csv", []byte("1,\"<a href=//panama.example>the</a> <b>wire</b>\n<i>transfer</i>\""), `"the wire transfer" panama`},
		{"wrapped_reference.yml", []byte("body: <p>Smith &amp; Co <b>wire</b>\n  <i>transfer</i></p>"), `"Smith & Co wire transfer"`},
		{"wrapped_repetition.md", []byte("<i>transfer</i>\nthe <b>wire</b>\n<i>transfer</i>"), `"wire transfer"`},
		{"wrapped_plain_lines.json", []byte(`{"body": "the\r\n<b>wire</b>\r\ntransfer\r\n<i>to</i>\r\n\r\nBern"}`), `"the wire transfer to Bern"`},
		{"wrapped_tag.md", []byte("the <a\n  href=x>wire</a> <font\n  size=2>\ntransfer</font>"), `"the wire transfer"`},
		{"wrapped_less_than.csv", []byte("1,<b>fee</b>,a<b\n2,kick<b>back</b>"), "kickback"},
		{"wrapped_escapes.txt", []byte("Z%C3%BCrich\n<b>to</b>\nK%C3%B6ln"), `"Zürich to Köln"`},
		{"address.log", []byte("&lt;p&gt;From &lt;j&uuml;rgen@north.example&gt;&lt;/p&gt;"), "jürgen"},
	}
}

func buildNamedGzip(t *testing.T, name string) []byte {
	var content bytes.Buffer
	writer := gzip.NewWriter(&content)
	writer.Name = name
	require.NoError(t, writer.Close())
	return content.Bytes()
}

func TestIrregularTextIsFoundOrListed(t *testing.T) {
	for _, sample := range []extractionSample{
		{"touching_cells.pdf", filesample.BuildPDF("BT /F 10 Tf 100 700 Td (fee) Tj ET BT 113.9 700 Td (Bern) Tj ET"), "Bern"},
		{"letter_spacing.pdf", filesample.BuildPDF("BT /F 10 Tf 8 Tc (SECRET) Tj ET"), "secret"},
		{"punycode.eml", []byte("From: dana@xn--mller-kva.example\n\nfee"), "participants:@müller.example"},
		{"wide_leading.pdf", filesample.PDF{PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]", Objects: []string{
			filesample.FormatStream("", "BT /F 10 Tf 26 TL 100 700 Td (He asked) ' (for a wire) ' 0 -500 Td (Page 1 of 2) ' ET"),
			filesample.FormatStream("", "BT /F 10 Tf 26 TL 100 700 Td (transfer to be) ' (made on Friday) ' ET"),
		}}.Build(), `"wire transfer"`},
		{"folded_japanese.eml", []byte("Subject: 東京\n 都\n\nfee"), "東京都"},
		{"code_page_850.eml", []byte("Subject: fee\n\nJuan S\xa0nchez"), "Sánchez"},
		{"mixed_spans.html", []byte("<style>p {color: red}</style><span>the</span><span>wi</span><span>re</span><span>trans</span>fer"), `"the wire transfer"`},
		{"hebrew_runs_at_page_break.pdf", buildUnicodePDF(`<05dc05e9> Tj <05d1002005dd05dc05d505e9> ' -20 0 Td <0032003000320034> Tj`,
			`<05df05db05d505e1> Tj <05dc05e9> '`), `"ב2024 סוכן"`},
		{"unpadded_before_footer.eml", []byte("Subject: fee\nContent-Transfer-Encoding: base64\n\na2lja2JhY2s\n--\nSent from a list.\n"), "kickback"},
		{"unpadded_before_word.eml", []byte("Subject: fee\nContent-Transfer-Encoding: base64\n\na2lja2JhY2s\n\nThanks\n"), "kickback thanks"},
		{"cut_last_word.eml", []byte("Subject: =?utf-8?Q?to_Z=C3?=\n =?utf-8?Q?=BCrich?\n\nfee"), `"to Zürich"`},
		{"cut_first_word.eml", []byte("Subject: =?utf-8?B?a2lja2JhY2s =?utf-8?Q?panama?=\n\nfee"), "kickback panama"},
		{"unicode_domain.eml", []byte("From: dana@müller.example\n\nfee"), "participants:dana@XN--mller-kva.example"},
		{"folded_shift_jis.eml", []byte("Subject: \x93\x8c\x8b\x9e\n \x93s\nContent-Type: text/plain; charset=shift_jis\n\nfee"), "東京都"},
		{"code_page_850_subject.eml", []byte("Subject: S\xa0nchez\n\nfee"), "Sánchez"},
		{"code_page_850.txt", []byte("to Juan S\xa0nchez in Bogot\xa0"), `"Juan Sánchez in Bogotá"`},
		{"mixed_words.html", []byte("<style>p {color: red}</style>for <span>the</span>wire <span>trans</span>fer now"), `"for the wire transfer now"`},
		{"touching_capitals.pdf", filesample.BuildPDF("BT /F 10 Tf 100 700 Td (USD) Tj ET BT 121.1 700 Td (Bern) Tj ET"), "USD Bern"},
		{"touching_number.pdf", filesample.BuildPDF("BT /F 10 Tf 100 700 Td (fee) Tj ET BT 113.9 700 Td (4711) Tj ET"), "fee 4711"},
		{"spaced_phrase.pdf", filesample.BuildPDF("BT /F 10 Tf 20 Tc (TO BE KEPT SECRET) Tj ET"), `"to be kept secret"`},
		{"rewritten_link.eml", []byte("Subject: fee\n\nsee https://filter.example/?url=Project%2520Falcon%2FZ%25C3%25BCrich"), "Falcon Zürich"},
		{"rewritten_link.html", []byte(`<a href="//filter.example/?url=Project%2520Falcon%2FZ%25C3%25BCrich">fee</a>`), "Falcon Zürich"},
		{"continued.yaml", []byte("note: \"to Z\\xFC\\\n  rich\\\n  \\ now\"\n"), `"to Zürich now"`},
		{"octal.log", []byte(`A "Z\303\274rich.txt"`), "Zürich"},
		{"footnote.html", []byte(`<p>the fee<sup><a class=n href=#n>[12]</a></sup> was paid`), `"fee was paid"`},
		{"footnote.pdf", filesample.BuildPDF("BT /F 10 Tf (the fee) Tj /F 6 Tf 4 Ts (12) Tj /F 10 Tf 0 Ts ( was paid) Tj ET"), `"fee was paid"`},
		{"kerned.pdf", filesample.BuildPDF("BT /F 10 Tf 1.5 Tc [(ROYAL) 140 (TY OF T) 160 (om)] TJ ET"), `"royalty of Tom"`},
		{"positioned.pdf", filesample.BuildPDF("BT /F 10 Tf 100 712 Td (the) Tj 0 -12 Td (fee) Tj 44.5 0 Td (paid CO) Tj 0 -200 Td (end) Tj ET " +
			"BT 116.7 700 Td (never) Tj ET BT /F 7 Tf 181.2 698 Td (2) Tj ET"), `"the fee never paid CO2"`},
		{"close_header.pdf", filesample.PDF{PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]", Objects: []string{
			filesample.FormatStream("", "BT /F 10 Tf 12 TL 100 700 Td (He asked) ' (for a wire) ' T* (Page 1) ' ET"),
			filesample.FormatStream("", "BT /F 10 Tf 12 TL 100 700 Td (Confidential) ' T* (transfer to be) ' (made on Friday) ' ET"),
		}}.Build(), `"wire transfer"`},
		{"escapes.eml", []byte("Subject: fee\n\n" + `line\nkickback Z\u00fcrich`), "kickback Zürich"},
		{"reference.eml", []byte("Subject: fee\n\nZ&#252;rich"), "Zürich"},
		{"colors.eml", []byte("Subject: fee\n\n\x1b[31mkickback\x1b[0m"), "kickback"},
		{"split_row.pdf", filesample.PDF{PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]", Objects: []string{
			filesample.FormatStream("", "BT /F 10 Tf 12 TL 10 100 Td (He asked) ' (for a wire) '"+strings.Repeat(" 80 24 Td (a b) ' (c d) '", 6)+" ET"),
			filesample.FormatStream("", "BT /F 10 Tf 12 TL 10 700 Td (transfer to) ' (be made) ' ET"),
		}}.Build(), `"wire transfer"`},
		{"cut_word.eml", []byte("Subject: =?utf-8?B?a2lja2JhY2s=\n\nfee"), "kickback"},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: sample.query}, []string{sample.key})
		})
	}
}

func TestFullNamesBeforeASemicolonAreSeparatePeople(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{
		"two_people.eml":   []byte("To: Erin Weiss, Bob Lee;\nSubject: fee\n\nfee"),
		"three_people.eml": []byte("To: Erin Weiss, Bob Lee; Ann Ott\nSubject: fee\n\nfee"),
		"initials.eml":     []byte("To: E. Weiss, Bob Lee;\nSubject: fee\n\nfee"),
		"one_person.eml":   []byte("To: Weiss, Bob;\nSubject: fee\n\nfee"),
	})
	request := api.SearchRequest{Query: `participants:"Bob Weiss"`}
	conformance.CheckWalks(t, newSubject(t, bucket, "").OpenConnector(t), request, []string{"one_person.eml"})
}

const labeledLetters = "BT /F 10 Tf 100 700 Td (fee) Tj ET BT 150 700 Td (N) Tj ET BT 165 700 Td (E) Tj ET BT 180 700 Td (T) Tj ET"

func TestFurtherReadingsHideNoMatch(t *testing.T) {
	for _, sample := range []extractionSample{
		{"centered_heading.pdf", filesample.BuildPDF("BT /F 10 Tf 125 700 Td (the wire) Tj -25 -12 Td (net days) Tj 200 0 Td (a secret fee) Tj " +
			"-200 -12 Td (transfer was made) Tj ET"), `"days transfer"`},
		{"year_in_path.html", []byte(`<meta name=source content="S:\Audit\2024\Q1"><p>fee`), `"audit 2024"`},
		{"octal.html", []byte(`<script>city = "Z\303\274rich \346\235\261"</script>`), "Zürich 東"},
		{"double_names.eml", []byte("To: Garcia Lopez, Ana Maria; Perez Ruiz, Juan Carlos;\nSubject: fee\n\nfee"), `participants:"Garcia Lopez, Ana Maria"`},
		{"escape_beside_path.eml", []byte("Subject: fee\n\n" + `C:\temp` + "\n" + `C:\\temp\nkickback`), "kickback"},
		{"json_with_colon.eml", []byte("Subject: fee\n\n" + `{"note":"plan A:\nkickback"}`), "kickback"},
		{"wrapped_reference.eml", []byte("Subject: fee\n\npaid in\nZ&#252;rich\ntoday"), `"in Zürich today"`},
		{"accent_before_colon.eml", []byte("Subject: fee\n\n" + `Descripción:\nsoborno`), "soborno"},
		{"tab_after_capitals.eml", []byte("Subject: fee\n\n" + `ERROR\tkickback found`), "kickback"},
		{"link_with_spaces.html", []byte(`<a href="Bank Z%25C3%25BCrich fee.pdf">x</a>`), `"bank Zürich fee"`},
		{"name_in_long_chinese.html", fmt.Appendf(nil, "<style>p {}</style>%s<span>A</span><span>cme</span><span>Holdings</span>%[1]s", strings.Repeat("付款", 10)), "acme"},
		{"return_in_json.eml", []byte("Subject: fee\n\n" + `{"note":"URGENT\rkickback paid"}`), "kickback"},
		{"return_in_spaced_json.eml", []byte("Subject: fee\n\n" + `{"note" : "URGENT\rkickback paid"}`), "kickback"},
		{"return_in_dictionary.eml", []byte("Subject: fee\n\n" + `{'note': 'URGENT\rKickback paid'}`), "kickback"},
		{"decomposed_accent_before_colon.eml", []byte("Subject: fee\n\nDescripcio\u0301" + `n:\nsoborno`), "soborno"},
		{"form_boxes.pdf", filesample.BuildPDF(labeledLetters), "net"},
		{"spans_in_chinese.html", []byte("<style>p {}</style>付<span>款</span>wi<span>re</span>fee<span>回</span>扣"), `"wire fee" 付款 回扣`},
		{"korean_footnote.html", []byte("<p>계약<sup>1</sup>을"), "계약을"},
		{"close_cells.pdf", filesample.PDF{PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]", Objects: []string{
			filesample.FormatStream("", "BT /F 10 Tf 100 100 Td (a fee) Tj ET BT 126 100 Td (a wire) Tj ET BT 156 100 Td (a fee) Tj ET"),
			filesample.FormatStream("", "BT /F 10 Tf 100 700 Td (due) Tj ET BT 126 700 Td (transfer) Tj ET"),
		}}.Build(), `"wire transfer"`},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: sample.query}, []string{sample.key})
		})
	}
}

func TestFurtherReadingsLoseNoRowUnderNot(t *testing.T) {
	for _, sample := range []extractionSample{
		{"share.eml", []byte("Subject: fee\n\n" + `see \\files\training`), "raining"},
		{"drive.eml", []byte("Subject: fee\n\n" + `see s:\shared files\trust` + "\nAT&amp;T"), "rust"},
		{"account.eml", []byte("Subject: fee\n\n" + `ask CORP\rsmith.`), "smith"},
		{"quoted_accounts.eml", []byte("Subject: fee\n\n" + `ask 'CORP\rsmith' CORP\rlee CORP\rsmith`), "smith"},
		{"distant_urls.txt", []byte("a%2520wire other words transfer%2520b"), `"wire transfer"`},
		{"distant_lines.eml", []byte("Subject: fee\n\nAT&amp;T\nthe wire\none\ntwo\nthree\ntransfer of staff\nR&amp;D"), `"wire transfer"`},
		{"lines_around_path.eml", []byte("Subject: fee\n\nAT&amp;T wire\n" + `C:\temp` + "\ntransfer R&amp;D"), `"wire transfer"`},
		{"distant_escapes.eml", []byte("Subject: fee\n\n" + `Z\u00fcrich wire` + "\none\ntwo\nthree\n" + `transfer K\u00f6ln`), `"wire transfer"`},
		{"account_in_dictionary.eml", []byte("Subject: fee\n\n" + `{'user': 'CORP\\rsmith'} {"user":"CORP\\rsmith"}`), "smith"},
		{"numbered_account.eml", []byte("Subject: fee\n\n" + `ask CORP\r123456 or CORP\rSmith`), "(123456 OR smith)"},
		{"mark_before_drive.eml", []byte("Subject: fee\n\n\u26a0\ufe0f" + `c:\temp\trust`), "rust"},
		{"generator.eml", []byte("Subject: fee\nContent-Type: text/html\n\n<meta name=Generator content=Microsoft><p>AT&amp;amp;T"), "Microsoft"},
		{"directories.txt", []byte("D:\\data\\\nD:\\mail\\\nshare\\Tax\\\nshare\\Fee\\\n"), "(datad OR taxshare)"},
		{"narrow_letter_cells.pdf", filesample.BuildPDF("BT /F 10 Tf 10 700 Td (May) Tj ET BT 50 700 Td (Bern) Tj ET " + labeledLetters), "net"},
		{"formula.html", []byte("<p>N<sub>2</sub>O"), "no"},
		{"letter_cells.pdf", filesample.BuildPDF("BT /F 10 Tf 100 700 Td (fee) Tj ET BT 150 700 Td (N) Tj ET BT 175 700 Td (E) Tj ET BT 200 700 Td (T) Tj ET"), "net"},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: "NOT unsearchable:true NOT " + sample.query}, []string{sample.key})
		})
	}
}

func TestEscapesInAMailLoseNoRowUnderNot(t *testing.T) {
	for _, sample := range []extractionSample{
		{"account.eml", []byte("Subject: fee\n\n" + `ask CORP\tsmith`), "smith"},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: "NOT " + sample.query}, []string{sample.key})
		})
	}
}

func TestPhraseInMixedSpansIsFoundAfterManyOthers(t *testing.T) {
	paragraph := fmt.Sprintf("<p>%s<span>a</span><span>b</span><span>c</span><span>d</span><span>e</span>%[1]s", strings.Repeat("付款", 10))
	content := "<style>p {}</style>" + strings.Repeat(paragraph, 40) + "<p><span>G</span><span>lobex</span><span>Holdings</span>"
	connector := newSubject(t, startBucket(t, map[string][]byte{"a.html": []byte(content)}), "").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: `"globex holdings"`}, []string{"a.html"})
}

func TestHTMLWithManyMixedSpansIsSearchedInEveryCombination(t *testing.T) {
	paragraph := "<p>the <span>a</span><span>b</span><span>c</span><span>d</span><span>e</span> fee"
	content := "<style>p {}</style>" + strings.Repeat(paragraph, 400) + "<p><span>G</span><span>lobex</span><span>Holdings</span>"
	connector := newSubject(t, startBucket(t, map[string][]byte{
		"a.html":     []byte(content),
		"b.eml":      []byte("Subject: fee\nContent-Type: text/html\n\n" + content),
		"c.csv":      []byte("1," + content),
		"short.html": []byte("<style>p {}</style>" + paragraph + "<p>paid"),
	}), "").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: `"globex holdings" "ab cde fee" NOT unsearchable:true`}, []string{"a.html", "b.eml", "c.csv"})
}

func TestReturnAfterCapitalsHidesNoMatch(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"a.eml": []byte("Subject: fee\n\n" + `TOTAL\r4711`)})
	conformance.CheckWalks(t, newSubject(t, bucket, "").OpenConnector(t), api.SearchRequest{Query: "4711"}, []string{"a.eml"})
}

func TestMatchesAcrossDecodedLinesAtTheirDistance(t *testing.T) {
	const header, zurich, cologne = "Subject: fee\n\n", `Z\u00fcrich` + "\n", `K\u00f6ln` + "\n"
	const fifteenWords = "the money was sent on the next day through an agent of the bank in\n"
	for _, sample := range []extractionSample{
		{"proximity.eml", []byte(header + "a wire to\n" + zurich + "one\ntwo\nthree\n" + cologne), "Zürich NEAR/3 Köln NOT (Zürich NEAR/2 Köln)"},
		{"references.eml", []byte(header + "Z&uuml;rich\none\ntwo\nthree\nK&ouml;ln"), "Zürich NEAR/3 Köln NOT (Zürich NEAR/2 Köln)"},
		{"distant.eml", []byte(header + zurich + strings.Repeat(fifteenWords, 20) + cologne), "Zürich NEAR/300 Köln NOT (Zürich NEAR/299 Köln)"},
		{"path.eml", []byte(header + zurich + `c:\temp\trust` + "\n" + cologne), "Zürich NEAR/3 Köln NOT rust"},
		{"account.eml", []byte(header + zurich + "one\n" + `CORP\rsmith` + "\ntwo\n" + cologne), "Zürich NEAR/4 Köln NOT smith"},
		{"long_line.txt", []byte(zurich + fifteenWords + cologne), "Zürich NEAR/15 Köln"},
		{"percent.txt", []byte(zurich + strings.TrimSpace(fifteenWords) + " K%C3%B6ln"), `"Zürich ` + strings.TrimSpace(fifteenWords) + ` Köln"`},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: "NOT unsearchable:true " + sample.query}, []string{sample.key})
		})
	}
}

func TestAttachmentTextOmitsTheBodyOfAMail(t *testing.T) {
	for key, body := range map[string]string{
		"adjacent.eml": "R&amp;D\nthe invoice",
		"copied.eml":   "R&amp;D\none\nthe invoice\nthree\nQ&amp;A",
	} {
		t.Run(key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{key: []byte("Subject: fee\n\n" + body)}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: "invoice NOT attachment_text:invoice"}, []string{key})
		})
	}
}

func TestMatchesBeyondTheContextOfAFurtherReading(t *testing.T) {
	const escapedLines = "a wire to\n" + `Z\u00fcrich` + "\n"
	for _, sample := range []extractionSample{
		{"break.html", []byte("<p>a wire<br>transfer<sup>1</sup> to"), `"wire transfer"`},
		{"hyphens.pdf", filesample.BuildPDF(`BT /F 10 Tf 12 TL 100 700 Td (It was an un-) ' (booked kick-) ' (back to a third-) ' (party bank) ' ET`),
			`"unbooked kickback to a third-party"`},
		{"large.log", []byte(strings.Repeat("a fee was paid\n", 80_000) + escapedLines), `"to Zürich"`},
		{"large.eml", []byte("Subject: fee\n\n" + escapedLines + "one\ntwo\nthree\n" + `K\u00f6ln` + strings.Repeat("\na fee was paid", 80_000)),
			"Zürich NEAR/5 Köln"},
		{"quotation.eml", []byte("Subject: fee\n\n> a wire to\n>\n> " + `Z\u00fcrich`), `"to Zürich"`},
		{"values.xml", []byte(`<?xml version="1.0"?><r><a>Z\u00fcrich</a><a>via` + "\n" + `M\u00fcnchen</a><a>K\u00f6ln</a></r>`), "Zürich NEAR/2 Köln"},
		{"continuation.eml", []byte("Subject: fee\n\n" + escapedLines + `M\u00fcnchen and\` + "\nthen\none\ntwo\nthree\n" + `K\u00f6ln`), "Zürich NEAR/6 Köln"},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: sample.query}, []string{sample.key})
		})
	}
}
