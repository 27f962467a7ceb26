package htmltext

import (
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
	text, links := ConvertWithLinks(link + "wire</a> " + link + `transfer</a><img src=a.png alt="Logo"><input value=fee><a name=top><a href="100%">`)
	assert.Equal(t, "wire transfer", text)
	assert.Equal(t, []string{"https://filter.example/?url=https://bank.example&n=1", "Logo", "fee", "100%"}, links)
}
