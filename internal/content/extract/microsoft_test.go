package extract

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/hex"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/content/microsoft"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

var pack, encodeUTF16 = filesample.Pack, filesample.EncodeUTF16

func loadPresentation(t testing.TB) []byte {
	reader, err := gzip.NewReader(bytes.NewReader(loadTestdata(t, "impress.ppt.gz")))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return content
}

// LibreOffice 7.4 converted the files from the OpenDocument and DOCX files of the same names.
func TestReadsBinaryOfficeFilesLikeTheirOriginals(t *testing.T) {
	document := []string{
		sentence, "headerword", "footnoteword", "commentword", "deletedword", "linkword", "left right", "Отчёт о переводе",
		"דוח ביקורת שנתי",
	}
	for name, phrases := range map[string][]string{
		"writer.doc": document, "writer.rtf": document,
		"calc.xls":               {sentence, "sheetword", "commentword", "Zürich 1250000.1 2024-03-01", "left right"},
		"impress.ppt.gz":         {sentence, "noteword", "left right"},
		"form.doc":               {"the 1st kickback", "a secret fee", "choiceword", "propertyword"},
		"form.rtf":               {"the 1st kickback", "a secret fee", "chosenword", "propertyword"},
		"validation.xls":         {"choiceword", "promptword", "titleword"},
		"deleted_paragraphs.doc": {"Commission Kickback of 5 percent to Zurich Payment", "Agreement Signed"},
	} {
		t.Run(name, func(t *testing.T) {
			content := loadTestdata(t, name)
			for _, file := range [][]byte{
				content, filesample.BuildZIP("a", string(content)), filesample.BuildMail("From: a@b.example\r\n", "", "a", content),
				filesample.BuildMSG(nil, filesample.Properties{0x37010102: string(content)}),
				filesample.BuildTNEF(nil, filesample.Properties{0x37010102: string(content)}),
			} {
				result := readContent(t, "file", file)
				assertPhrases(t, result, phrases...)
				assert.Empty(t, result.UnsearchableParts)
				for _, setting := range []string{"libreoffice", "liberation", "normal", "click to edit", "kick"} {
					assert.NotContains(t, listWords(result), joinWords(setting))
				}
			}
		})
	}
}

func TestReadsRTF(t *testing.T) {
	object := hex.EncodeToString([]byte(pack(0x501, 2, 5, "Word\x00", 0, 0, len(loadTestdata(t, "writer.doc")))))
	for body, expected := range map[string]string{
		`Z\'fcrich`: "Zürich", `Z\u252\'3frich`: "Zürich", `\uc2 Z\u252??rich`: "Zürich", `{\uc0 Z\u252}rich`: "Zürich",
		"Zürich": "Zürich", `\u-10176?\u-8203?`: "𠏵", `\ansicpg1251 \'ce\'f2\'f7\'e5\'f2`: "Отчет",
		`{\fonttbl{\f1\fcharset128 Mincho;}}\f1\'93\'8c\'8b\'9e\'95\\`: "東京表",
		"kick\r\nb{\\b a}c\\-k":                                      "kickback",
		`wire{\*\unknown a} {\*\bkmkstart b}transfer`:                "wire transfer",
		`wire {\footnote note}{\pict\bin3 }}}}transfer`:              "wire transfer",
		`wire {\field{\*\fldinst HYPERLINK "x"}{\fldrslt transfer}}`: "wire transfer",
		`a {\deleted bribe}{\revised fee} was paid`:                  "a bribe was paid",
		`{\i\*\cs7 kickback}`:                                        "kickback",
		`{\upr{\title ?}{\*\ud{\title \u1071?}}}`:                    "я",
		`{\*\htmltag84 <img alt="R&amp;D">}`:                         "R D",
		`{\sp{\sn wzDescription}{\sv kickback}}`:                     "kickback",
		`K\par ickback`:                                              "kickback",
		`a}kickback{`:                                                "akickback",
		`{\object{\*\objdata ` + object + "\n" + hex.EncodeToString(loadTestdata(t, "writer.doc")) + `}}`: sentence,
	} {
		assertPhrases(t, readContent(t, "a.doc", []byte(`{\rtf1\ansi `+body+"}")), expected)
	}
	result := readContent(t, "a", []byte(`{\rtf1{\fonttbl{\f0 Arial;}}{\info{\creatim\yr2019\mo3\dy1\hr8\min5}}{\sp{\sn a}{\sv b}}c}`))
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "c"}}, Dates: []time.Time{time.Date(2019, 3, 1, 8, 5, 0, 0, time.UTC)}}, result)
}

// compressedRTF holds literals, references to the initial dictionary, and one that overlaps what it writes.
var compressedRTF = pack(0, 25, "LZFu", 0, "\x01\x00\x09 kickab", "\x05\x0d\xf4}\x0e\x80")

func buildMessages() map[string][]byte {
	const sentTime = 131_959_008_000_000_000
	message := filesample.Properties{
		0x0037001f: "Gebühr", 0x1000001f: "plainword", 0x10130102: "<p>\xce\xf2\xf7\xe5\xf2<a href=//linkword.example>", 0x3fde0003: pack(1251),
		0x10090102: compressedRTF, 0x00390040: pack(uint64(sentTime)), 0x0c1a001f: `Weiss, "Dana"`, 0x0c1f001f: "/O=NORTH/CN=DWEISS",
		0x5d01001f: "dana@north.example", 0x0e04001f: "Lee Park", 0x3a16001e: "\xd1\xe5\xe2\xe5\xf0", 0x001a001f: "IPM.Note",
		0x007d001f: "Received: by relay\r\nCc: kim@north.example\r\nContent-Type: image/png\r\n\r\n",
	}
	attachments := []filesample.Properties{
		{0x3707001f: "offer.docx", 0x37010102: string(filesample.Build("docx", sentence))},
		{0x3707001f: "linked.xlsx", 0x37050003: pack(7)},
	}
	return map[string][]byte{"a.msg": filesample.BuildMSG(message, attachments...), "winmail.dat": filesample.BuildTNEF(message, attachments...)}
}

func TestReadsOutlookMessages(t *testing.T) {
	for name, content := range buildMessages() {
		result := readContent(t, name, content)
		assertPhrases(t, result, sentence, "Gebühr", "plainword", "Отчет", "linkword", "kickabababab", "Север", "dweiss", "offer.docx")
		assert.NotContains(t, listWords(result), joinWords("IPM"))
		assert.Equal(t, name+"/offer.docx", result.Texts[1].Name)
		assert.Equal(t, []string{name + "/linked.xlsx: stored elsewhere"}, result.UnsearchableParts)
		assert.Equal(t, []string{"dana@north.example", "kim@north.example"}, result.Parties.Addresses)
		assert.Equal(t, []string{`Weiss, "Dana"`, "Lee Park"}, result.Parties.Names)
		assert.True(t, result.Parties.LacksAddress)
		assert.Equal(t, []time.Time{time.Date(2019, 3, 1, 8, 0, 0, 0, time.UTC)}, result.Dates)
	}
}

func TestReadsRecipientsAndEmbeddedMessages(t *testing.T) {
	const attachment, embedded = "__attach_version1.0_#00000000/", "__substg1.0_3701000D/"
	streams := map[string]string{"__substg1.0_8000101F-00000000": encodeUTF16("categoryword")}
	filesample.Properties{}.AddStreams(streams, "", 32)
	filesample.Properties{0x3001001f: "Lee", 0x39fe001f: "lee@north.example", 0x0c150003: pack(3)}.AddStreams(streams, "__recip_version1.0_#00000000/", 8)
	filesample.Properties{0x3001001f: "FW: fee"}.AddStreams(streams, attachment, 8)
	inner := filesample.Properties{0x1000001f: sentence, 0x0c1f001f: "kim@north.example"}
	inner.AddStreams(streams, attachment+embedded, 24)
	result := readContent(t, "a", filesample.BuildCompoundFile(streams))
	assertPhrases(t, result, "Bcc Lee", "categoryword", sentence)
	assert.Equal(t, "a/FW: fee", result.Texts[1].Name)
	assert.Equal(t, []string{"lee@north.example", "kim@north.example"}, result.Parties.Addresses)

	wrapped := filesample.Properties{0x3701000d: pack([16]byte{}) + string(filesample.BuildTNEF(inner))}
	assertPhrases(t, readContent(t, "a", filesample.BuildTNEF(nil, wrapped)), sentence)
}

// formatRecord returns a record of XLS, and formatAtom one of PPT.
func formatRecord(kind uint16, values ...any) string {
	return pack(kind, uint16(len(pack(values...))), pack(values...))
}

func formatAtom(options, kind uint16, data string) string {
	return pack(options, kind, len(data), data)
}

func buildWorkbook(records ...string) string {
	return formatRecord(0x809, uint16(0x600)) + strings.Join(records, "") + formatRecord(0x0a)
}

func TestReadsTheRecordsOfAWorkbook(t *testing.T) {
	cell := func(row, style uint16) string { return pack(row, uint16(0), style) }
	result := readContent(t, "a", filesample.BuildCompoundFile(map[string]string{"Workbook": buildWorkbook(
		formatRecord(0x31, [10]byte{}), formatRecord(0x31, [8]byte{}, uint16(1)),
		formatRecord(0x41e, uint16(164), uint16(5), "\x0000000"), formatRecord(0xe0, 0), formatRecord(0xe0, uint16(0), uint16(164)),
		// The first string changes its width in the next record. The second ends in a superscript.
		formatRecord(0xfc, 3, 3, uint16(6), "\x00Z"), formatRecord(0x3c, "\x01", encodeUTF16("ürich"), uint16(4), "\x08", uint16(1), "fee2"),
		formatRecord(0x3c, uint16(3), uint16(1), uint16(6), "\x00unused"),
		formatRecord(0xfd, cell(0, 0), 0), formatRecord(0xfd, cell(0, 0), 1), formatRecord(0x27e, cell(1, 1), 501<<2|2),
		formatRecord(0xbd, cell(1, 0), 123456<<2|3, uint16(0), -7<<2|2, uint16(1)), formatRecord(0x205, cell(1, 0), "\x01\x00"),
		formatRecord(0x06, cell(2, 0), [6]byte{}, "\xff\xff", [6]byte{}, uint16(13), "\x44\x17\x17\x17\x17\x17\x05\x00bribe"),
		formatRecord(0x207, uint16(6), "\x00result"),
	)}))
	assert.Equal(t, "Zürich\tfee2\n00501\t1234.56\t-7\tTRUE\nresult\n\n\n501\nbribe\nunused", result.Texts[0].Text)
	assertPhrases(t, result, "Zürich fee 2")
	assert.Empty(t, result.UnsearchableParts)
}

func TestReadsEmbeddedObjects(t *testing.T) {
	packaged := pack(0, uint16(2), "offer.txt\x00C:\\offer.txt\x00", 0x30000, 2, "a\x00", len(sentence), sentence)
	var compressed bytes.Buffer
	writer := zlib.NewWriter(&compressed)
	document := loadTestdata(t, "writer.doc")
	_, _ = writer.Write(document)
	require.NoError(t, writer.Close())
	for expectedName, streams := range map[string]map[string]string{
		"a/MBD1/offer.txt": {"Workbook": buildWorkbook(), "MBD1/\x01Ole10Native": packaged},
		"a/Package":        {"Package": string(filesample.Build("xlsx", sentence))},
		"a/CONTENTS":       {"CONTENTS": string(filesample.Build("pdf", sentence))},
		"a/object1": {"PowerPoint Document": formatAtom(0xf, 0x3e8, "") +
			formatAtom(0x10, 0x1011, pack(len(document), compressed.String()))},
	} {
		result := readContent(t, "a", filesample.BuildCompoundFile(streams))
		assertPhrases(t, result, sentence)
		assert.Equal(t, expectedName, result.Texts[len(result.Texts)-1].Name)
		assert.Empty(t, result.UnsearchableParts)
	}
}

func TestListsWhatItCannotReadOfMicrosoftFormats(t *testing.T) {
	buildStream := func(name, content string) []byte {
		return filesample.BuildCompoundFile(map[string]string{name: content})
	}
	document, tnef := loadTestdata(t, "writer.doc"), buildMessages()["winmail.dat"]
	nested := ""
	for range 100 {
		nested = formatAtom(0xf, 0x3e8, nested)
	}
	for index, test := range []struct {
		expected string
		content  []byte
	}{
		{"a: encrypted", buildStream("EncryptedPackage", "x")},
		{"a: encrypted", buildStream("WordDocument", pack("\xec\xa5\xc1\x00", [6]byte{}, uint16(0x100), [200]byte{}))},
		{"a: encrypted", buildStream("Workbook", buildWorkbook(formatRecord(0x2f, uint16(1), 0x10001, [48]byte{})))},
		{"a: encrypted", filesample.BuildCompoundFile(map[string]string{"PowerPoint Document": "", "Current User": pack(0, 0, 0, uint32(0xf3d1c4df))})},
		{"a: damaged", document[:len(document)/2]},
		{"a: damaged", buildStream("WordDocument", pack("\xec\xa5\xc1\x00", [200]byte{}))},
		{"a: damaged", buildStream("Workbook", formatRecord(0x809, uint16(0x600)))},
		{"a: damaged", buildStream("PowerPoint Document", pack(uint16(0xf), uint16(0x3e8), 100))},
		{"a: damaged", tnef[:100]},
		{"a: damaged", []byte(`{\rtf1 cut`)},
		{"a: damaged", filesample.BuildMSG(filesample.Properties{0x10090102: compressedRTF[:22]})},
		{"a: unsupported format", buildStream("VisioDocument", "x")},
		{"a/_VBA_PROJECT_CUR: unsupported format", filesample.BuildCompoundFile(map[string]string{"Workbook": buildWorkbook(), "_VBA_PROJECT_CUR/a": "x"})},
		{"a: unknown charset", []byte(`{\rtf1\ansicpg1361 \'88\'61}`)},
		{"a: picture", []byte(`{\rtf1 text{\pict\picwgoal1440\pichgoal1440 00}}`)},
		{"a: scanned", []byte(`{\rtf1 text{\pict\picwgoal10000\pichgoal14000 00}}`)},
		{"a: scanned", []byte(`{\rtf1{\pict 00}\par}`)},
		{"a: nested too deeply", []byte(`{\rtf1` + strings.Repeat("{", 2000))},
		{"a: nested too deeply", buildStream("PowerPoint Document", nested)},
		{"a: too large", buildStream("Workbook", buildWorkbook(formatRecord(0xfc, 1, 1, uint16(8000), "\x00", strings.Repeat("a ", 4000)),
			strings.Repeat(formatRecord(0xfd, [10]byte{}), 3000)))},
	} {
		assert.Equal(t, []string{test.expected}, readContent(t, "a", test.content).UnsearchableParts, index)
	}
}

func listMicrosoftSamples(t testing.TB) [][]byte {
	samples := append(slices.SortedFunc(maps.Values(buildMessages()), bytes.Compare), loadPresentation(t))
	for _, name := range []string{"writer.doc", "form.doc", "writer.rtf", "calc.xls", "validation.xls"} {
		samples = append(samples, loadTestdata(t, name))
	}
	return samples
}

func TestPressureNeverChangesTheTextOfMicrosoftFormats(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for _, content := range listMicrosoftSamples(t) {
		file, expected := File{Name: "a", Content: content}, readContent(t, "a", content)
		for range 100 {
			extractor := New(&failingAccount{remainingCallCount: random.IntN(40)})
			result, err := extractor.ReadFile(&expiringContext{t.Context(), random.IntN(1 << random.IntN(14))}, file)
			require.Zero(t, extractor.Memory.usedBytes)
			if err == nil {
				require.Equal(t, expected, result)
			}
		}
	}
}

// readUnguarded lets a panic of read through, which ReadFile would report as damage.
func readUnguarded(t *testing.T, read func([]byte, microsoft.Sink) error, content []byte) {
	x := &extraction{
		ctx: t.Context(), extractor: New(nil), part: &part{isInValues: map[string]bool{}},
		remainingMemoryBytes: 64 << 20, remainingTextBytes: 1 << 20, remainingDecodedBytes: 4 << 20,
	}
	require.NoError(t, x.recordFailure(newMicrosoftReader(read)(x, File{Content: content})))
	x.part.joinText()
}

func FuzzCompoundFile(f *testing.F) {
	for _, content := range listMicrosoftSamples(f) {
		if microsoft.IsCompoundFile(content) && len(content) < 1<<16 {
			f.Add(content)
		}
	}
	f.Fuzz(func(t *testing.T, content []byte) { readUnguarded(t, microsoft.ReadCompoundFile, content) })
}

// FuzzCompoundStreams reaches the parser of each stream without the container.
func FuzzCompoundStreams(f *testing.F) {
	f.Add(buildWorkbook(formatRecord(0xfc, 1, 1, uint16(1), "\x0c", uint16(1), 0, "a", 0), formatRecord(0x1b6, [14]byte{}),
		formatRecord(0x2f, uint16(1), 0x20004, 0, 20, [20]byte{}, 16, [32]byte{}, 20, [20]byte{})), "")
	f.Add(formatAtom(0xf, 0x3e8, formatAtom(0, 0xfa8, "a")+formatAtom(0, 0xfa1, pack(2, [6]byte{}, 1, 0x80000, 1))+
		formatAtom(0x13, 0xf00b, pack(uint16(0x8382), 30, [20]byte{}, 0x19, 1, "a\x00"))), pack([16]byte{}, 8))
	f.Add(pack("\xec\xa5\xc1\x00", [72]byte{}, 9, [72]byte{}, uint16(93), strings.Repeat(pack(0, 21), 93)), pack("\x02", 16, 0, 9, "\x00\x00", 0, "\x00\x00"))
	f.Add(compressedRTF, pack([24]byte{}, 1, [16]byte{}, 48, 0, 1, 2, 16, 0x1e, 1, "a"))
	f.Fuzz(func(t *testing.T, first, second string) {
		for _, names := range [][2]string{
			{"Workbook", "_SX_DB_CUR/1"}, {"PowerPoint Document", "Current User"}, {"WordDocument", "0Table"},
			{"__substg1.0_10090102", "\x05SummaryInformation"}, {"\x01Ole10Native", "\x05DocumentSummaryInformation"},
			{"__substg1.0_007D001E", "__properties_version1.0"},
		} {
			streams := map[string]string{names[0]: first, names[1]: second, "Data": second}
			readUnguarded(t, microsoft.ReadCompoundFile, filesample.BuildCompoundFile(streams))
		}
	})
}

func FuzzRTF(f *testing.F) {
	f.Add(loadTestdata(f, "form.rtf"))
	f.Add([]byte(`{\rtf1\u-10176?{\deleted a\'fc}{\*\objdata 01050000020000000}{\pict\bin2 }}}{\upr{\*\ud\chftn}}{\creatim\yr1999}`))
	f.Fuzz(func(t *testing.T, content []byte) { readUnguarded(t, microsoft.ReadRTF, content) })
}

func FuzzTNEF(f *testing.F) {
	f.Add(buildMessages()["winmail.dat"])
	f.Fuzz(func(t *testing.T, content []byte) { readUnguarded(t, microsoft.ReadTNEF, content) })
}
