package htmltext

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

func TestConvert(t *testing.T) {
	for document, expected := range map[string]string{
		"Z&uuml;rich &amp; wi<b>re</b>":                             "Zürich & wire",
		"<p>one</p><p>two<br>three":                                 "one\ntwo\nthree",
		"a fee<sup>2</sup> paid<p>next":                             "a fee2 paid\nnext",
		"<name>Dana</name><city>Bern</city><o:p></o:p>":             "DanaBern",
		"<td>one</td><td>two</td>":                                  "one two",
		"<style>p {}</style><script>a<b</script><!-- hidden -->end": "end",
		"<title>unclosed<p>trans&shy;fer":                           "unclosed\ntransfer",
	} {
		assert.Equal(t, expected, Convert(document), document)
	}
}

func TestLinksAreSeparateFromText(t *testing.T) {
	const link = `<a class=x HREF="https://filter.example/?url=https%3A%2F%2Fbank.example&amp;n=1">`
	text, links := Read(link + "wire</a> " + link + `transfer</a><img src=a.png alt="Logo"><input value=fee><a name=top><a href="100%">`)
	assert.Equal(t, "wire transfer", text.Value)
	assert.Equal(t, []string{"https://filter.example/?url=https://bank.example&n=1", "Logo", "fee", "100%"}, listValues(links))
}

func TestWritesBothReadingsOfAnUncertainBoundary(t *testing.T) {
	for document, phrases := range map[string][]string{
		"the <del>kickback</del><ins>fee</ins> was":                            {"the kickback was", "the fee was"},
		"<p>x<p>pay <s>5</s><ins>2</ins>0000<p>y":                              {"pay 50000", "pay 20000"},
		`<span style="DISPLAY:block">kickback</span>fee`:                       {"kickback fee", "kickbackfee"},
		`<b class=name>Dana</b><i>wrote</i>`:                                   {"Dana wrote", "Danawrote"},
		`<style>span{display:block}</style><span>Dana</span><span>Bern</span>`: {"Dana Bern"},
		`<div style="display:flex"><span>Dana</span><span>Bern</span></div>`:   {"Dana Bern"},
		"a fee<sup>2</sup> paid":                                               {"a fee 2 paid", "a fee paid"},
		"<name>Dana</name><city>Bern</city>":                                   {"Dana Bern"},
		"<p>a wire<br>transfer<sup>1</sup> to":                                 {"wire transfer to"},
		"a <del>old </del> wire<p><ins>new<p>text</ins><p>transfer":            {"a wire transfer"},
		"<ruby>東<rt>とう<rb>京<rt>きょう</ruby>都":                                    {"東京都"},
		"one<details>two</details>three":                                       {"one", "two", "three"},
		"wire\u200btransfer":                                                   {"wire transfer", "wiretransfer"},
	} {
		text, _ := Read(document)
		for _, expected := range phrases {
			assert.True(t, phrase.IsPossible(text, expected), "%q in %s", expected, document)
		}
	}
}

func TestKeepsALineEndOnlyInsideUnspacedText(t *testing.T) {
	for document, expected := range map[string]string{"東京\r\n  都": "東京\n都", "<b>สัญ</b>\nญา": "สัญ\nญา", "東京 都": "東京 都", "wire\ntransfer": "wire transfer"} {
		assert.Equal(t, expected, Convert(document))
	}
}

func TestDecodesALinkWithAStrayPercentSign(t *testing.T) {
	_, links := Read(`<a href="?u=https%3A%2F%2Fpanama.example&w=100%">`)
	assert.Equal(t, []string{"?u=https://panama.example&w=100%"}, listValues(links))
}

func TestReadsTheTextAfterAnUnclosedStyleSheet(t *testing.T) {
	for _, document := range []string{"<style><p>kick<b>back</b>", "<script><p>kickback", "<style><p>kickback<style></style>"} {
		_, links := Read(document)
		assert.Equal(t, []string{"kickback"}, listValues(links), document)
	}
}

func TestElementsBetweenScriptsChangeNoDisplayedText(t *testing.T) {
	assert.Equal(t, "请在2024年3月付款", Convert("<style>p {}</style>请在<span>2024</span>年<span>3</span>月付款"))
}

func listValues(texts []reading.Text) (values []string) {
	for _, text := range texts {
		values = append(values, text.Value)
	}
	return values
}

func FuzzRead(f *testing.F) {
	f.Add("<p>a <del>b </del> c<sup>1</sup><ruby>東<rt>と</ruby><!-- <b class=x>d</b>e --> <ins> ")
	f.Fuzz(func(t *testing.T, document string) {
		text, links := Read(document)
		for _, converted := range append(links, text) {
			for _, alternative := range converted.Alternatives {
				assert.True(t, alternative.IsValid(len(converted.Value)), "%+v", alternative)
			}
		}
	})
}
