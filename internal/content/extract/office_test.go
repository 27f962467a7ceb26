package extract

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// The files were written by LibreOffice 7.4.
func TestReadsFormsPropertiesAndSuperscripts(t *testing.T) {
	for name, phrases := range map[string][]string{
		"form.docx":       {"the 1st kickback", "a secret fee", "choiceword", "propertyword"},
		"form.odt":        {"the 1st kickback", "a secret fee", "choiceword", "propertyword"},
		"form.xml":        {"the 1st kickback", "a secret fee", "propertyword"},
		"validation.xlsx": {"choiceword", "promptword", "titleword"},
		"validation.ods":  {"choiceword", "promptword", "titleword"},
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, "file", loadTestdata(t, name))
			assertPhrases(t, result, phrases...)
			assert.Empty(t, result.UnsearchableParts)
		})
	}
}

func TestLeavesOutSettingsAndFragmentsOfWords(t *testing.T) {
	for _, name := range []string{"form.docx", "form.odt", "writer.docx", "calc.xlsx", "calc.ods", "impress.pptx", "impress.odp"} {
		words := listWords(readContent(t, "file", loadTestdata(t, name)))
		for _, word := range []string{"libreoffice", "liberation", "normal", "schemas", "false", "kick"} {
			assert.NotContains(t, words, joinWords(word), name)
		}
	}
}

func TestSearchesEveryPartOfAPackage(t *testing.T) {
	const relationships = `<Relationship Type="http://schemas.example/aFChunk" Target="/word/included.xml"/>`
	for name, content := range map[string]string{
		"word/chunk.doc":                          `{\rtf1 kickback}`,
		"word/chunk.bin":                          "<html><p>kick<b>back</b>",
		"word/included.xml":                       "<html><p>kick<b>back</b></p></html>",
		"word/chunk.mhtml":                        "MIME-Version: 1.0\nContent-Transfer-Encoding: quoted-printable\n\nkick=\nback",
		"word/settings.xml":                       `<w:docVar w:name="a" w:val="kickback"/>`,
		"word/header1.xml":                        `<w:ddList><w:listEntry w:val="kickback"/></w:ddList>`,
		"word/future.xml":                         "<w99:unknown>kickback</w99:unknown>",
		"customXml/item1.xml":                     `<matter topic="kickback"/>`,
		"docProps/app.xml":                        "<Company>kickback</Company>",
		"ppt/slides/slide1.xml":                   `<a:r><a:t>kickback</a:t></a:r><a:r><a:rPr baseline="30000"/><a:t>1</a:t></a:r>`,
		"ppt/comments/comment1.xml":               "<p:cm><p:text>kickback</p:text></p:cm>",
		"xl/pivotCache/pivotCacheDefinition1.xml": `<sharedItems><s v="kickback"/></sharedItems>`,
		"xl/pivotCache/pivotCacheRecords1.xml":    `<r><x v="0"/><s v="kickback"/></r>`,
		"xl/drawings/vmlDrawing1.vml":             "<v:textbox><div>kickback<br></div></v:textbox>",
		"xl/sharedStrings.xml":                    `<si><r><t>kickback</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>1</t></r></si>`,
		"xl/worksheets/sheet1.xml":                `<c t="str"><f>IF(A1,"kickback","fee")</f><v>fee</v></c>`,
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, "a", filesample.BuildOffice(name, content, "word/document.xml", "<w:t>body</w:t>", "word/_rels/document.xml.rels", relationships))
			assertPhrases(t, result, "kickback")
			assert.Empty(t, result.UnsearchableParts)
		})
	}
}

func TestListsEveryPartOfAPackageThatItCannotRead(t *testing.T) {
	for _, test := range []struct {
		name, content string
		expected      []string
	}{
		{"word/vbaProject.bin", "\xd0\xcf\x11\xe0", []string{"a/vbaProject.bin: damaged"}},
		{
			"word/vbaProject.bin", string(filesample.BuildCompoundFile(map[string]string{"VBA/dir": "x"})),
			[]string{"a/vbaProject.bin: unsupported format"},
		},
		{"word/media/call.mp3", "", []string{"a/call.mp3: audio"}},
		{"word/media/table.emf", "\x01\x00\x00\x00\x00\x00", []string{"a/table.emf: unsupported format"}},
		{"word/header1.xml", `<pic:pic><a:ext cx="5760000" cy="8150000"/></pic:pic>`, []string{"a: scanned"}},
		{"word/header1.xml", `<pic:pic><a:ext cx="1800000" cy="900000"/></pic:pic>`, nil},
		{"word/media/logo.png", "\x89PNG\r\n\x1a\n\x00\x00\x00", []string{"a: picture"}},
		{"word/printerSettings/printerSettings1.bin", "\x00\x00\x00\x01", nil},
	} {
		result := readContent(t, "a", filesample.BuildOffice("word/document.xml", "<w:t>body</w:t>", test.name, test.content))
		assert.Equal(t, test.expected, result.UnsearchableParts, test.name)
	}
}

func TestReadsADateFieldButNotTheDateOfSaving(t *testing.T) {
	result := readContent(t, "a", []byte(`<office:document><dc:date>2031-05-06</dc:date><text:p>Paid <text:date>1 March</text:date></text:p></office:document>`))
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "Paid 1 March"}}}, result)
}
