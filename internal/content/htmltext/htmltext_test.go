package htmltext

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestConvert(t *testing.T) {
	for document, expected := range map[string]string{
		"Z&uuml;rich &amp; wi<b>re</b>":                             "Zürich & wire",
		"<p>one</p><p>two<br>three":                                 "one\ntwo\nthree",
		"a fee<sup>2</sup> paid<p>next":                             "a fee2 paid\nnext\na fee 2 paid",
		"<name>Dana</name><city>Bern</city><o:p></o:p>":             "DanaBern\nDana Bern",
		"<td>one</td><td>two</td>":                                  "one two",
		"<style>p {}</style><script>a<b</script><!-- hidden -->end": "end",
		"<title>unclosed<p>trans&shy;fer":                           "unclosed\ntransfer",
	} {
		assert.Equal(t, expected, Convert(document), document)
	}
}

func TestLinksAreSeparateFromText(t *testing.T) {
	const link = `<a class=x HREF="https://filter.example/?url=https%3A%2F%2Fbank.example&amp;n=1">`
	text, links, _ := ConvertWithLinks(link + "wire</a> " + link + `transfer</a><img src=a.png alt="Logo"><input value=fee><a name=top><a href="100%">`)
	assert.Equal(t, "wire transfer", text)
	assert.Equal(t, []string{"https://filter.example/?url=https://bank.example&n=1", "Logo", "fee", "100%"}, links)
}

func TestWritesBothReadingsOfAnUncertainBoundary(t *testing.T) {
	for document, expectedLines := range map[string][]string{
		"the <del>kickback</del><ins>fee</ins> was":                            {"the kickback was", "the fee was"},
		"<p>x<p>pay <s>5</s><ins>2</ins>0000<p>y":                              {"pay 50000", "pay 20000"},
		`<span style="DISPLAY:block">kickback</span>fee`:                       {"kickback fee", "kickbackfee"},
		`<b class=name>Dana</b><i>wrote</i>`:                                   {"Dana wrote", "Danawrote"},
		`<style>span{display:block}</style><span>Dana</span><span>Bern</span>`: {"Dana Bern"},
		`<div style="display:flex"><span>Dana</span><span>Bern</span></div>`:   {"Dana Bern"},
		"one<details>two</details>three":                                       {"one", "two", "three"},
		"wire\u200btransfer":                                                   {"wire transfer", "wiretransfer"},
	} {
		assert.Subset(t, strings.Split(Convert(document), "\n"), expectedLines, document)
	}
}

func TestKeepsALineEndOnlyInsideUnspacedText(t *testing.T) {
	for document, expected := range map[string]string{"東京\r\n  都": "東京\n都", "<b>สัญ</b>\nญา": "สัญ\nญา", "東京 都": "東京 都", "wire\ntransfer": "wire transfer"} {
		assert.Equal(t, expected, Convert(document))
	}
}

func TestDecodesALinkWithAStrayPercentSign(t *testing.T) {
	_, links, _ := ConvertWithLinks(`<a href="?u=https%3A%2F%2Fpanama.example&w=100%">`)
	assert.Equal(t, []string{"?u=https://panama.example&w=100%"}, links)
}

func TestReadsTheTextAfterAnUnclosedStyleSheet(t *testing.T) {
	for _, document := range []string{"<style><p>kick<b>back</b>", "<script><p>kickback", "<style><p>kickback<style></style>"} {
		_, links, _ := ConvertWithLinks(document)
		assert.Equal(t, []string{"kickback"}, links, document)
	}
}

func TestElementsInUnspacedTextHaveNoMixedReadings(t *testing.T) {
	_, mixedReadings, _ := ConvertWithReadings("<style>p {}</style>请在<span>2024</span>年<span>3</span>月付款")
	assert.Empty(t, mixedReadings)
}
