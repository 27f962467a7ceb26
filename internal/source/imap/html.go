package imap

import (
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// separatorByElement holds the elements that end a word. Others, such as <b>, may stand inside one.
var separatorByElement = func() map[atom.Atom]string {
	separators := map[atom.Atom]string{}
	for name := range strings.FieldsSeq(`address article aside blockquote body br caption center dd div dl dt fieldset
		figcaption figure footer form h1 h2 h3 h4 h5 h6 header hr legend li main nav ol p pre section summary table title tr ul`) {
		separators[atom.Lookup([]byte(name))] = "\n"
	}
	for name := range strings.FieldsSeq("button img input option select td textarea th") {
		separators[atom.Lookup([]byte(name))] = " "
	}
	return separators
}()

// textReplacer turns line ends into spaces, and removes the invisible characters that only hint where a word may break.
var textReplacer = strings.NewReplacer("\n", " ", "\u00ad", "", "\u200b", "")

// convertHTML returns the text of a document, with one line for each block.
func convertHTML(document string) string {
	var text strings.Builder
	tokenizer := html.NewTokenizer(strings.NewReader(document))
	isInCode := false
	for tokenType := tokenizer.Next(); tokenType != html.ErrorToken; tokenType = tokenizer.Next() {
		switch tokenType {
		case html.TextToken:
			if !isInCode {
				text.WriteString(textReplacer.Replace(string(tokenizer.Text())))
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := tokenizer.TagName()
			element := atom.Lookup(name)
			if isInCode = tokenType == html.StartTagToken && (element == atom.Script || element == atom.Style); !isInCode {
				// The content of an element such as <noscript> or an unclosed <title> is still markup.
				tokenizer.NextIsNotRawText()
			}
			text.WriteString(separatorByElement[element])
		}
	}
	var lines []string
	for line := range strings.Lines(text.String()) {
		if words := strings.Fields(line); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return strings.Join(lines, "\n")
}
