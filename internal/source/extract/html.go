package extract

import (
	"bytes"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// readHTMLData adds what the scripts and the style sheets of an HTML file can display, and its metadata. A chat that is
// exported as a page keeps its messages there.
func (x *extraction) readHTMLData(document []byte) error {
	// The tokenizer's buffer, and the script.
	if err := x.reserve(2 * len(document)); err != nil {
		return err
	}
	defer x.release(2 * len(document))
	tokenizer := html.NewTokenizer(bytes.NewReader(document))
	var openElement atom.Atom
	for tokenType := tokenizer.Next(); tokenType != html.ErrorToken; tokenType = tokenizer.Next() {
		var values [][]byte
		switch raw := tokenizer.Raw(); {
		case tokenType != html.TextToken:
			openElement, values = listDataAttributes(tokenizer, tokenType)
		case openElement == atom.Script && (bytes.ContainsAny(raw, "\"'`/")):
			values = [][]byte{raw}
		case openElement == atom.Style:
			values = getStyleTextPattern().FindAll(raw, -1)
		}
		for _, value := range values {
			if err := x.writeNote(unescapeJSON(x.decodeUndeclared(string(value)))); err != nil {
				return err
			}
		}
	}
	return nil
}

// getStyleTextPattern matches the generated content and the comments of a style sheet.
var getStyleTextPattern = compileLazily(`\bcontent\s*:\s*("[^"]+"|'[^']+')|(?s:/\*.*?\*/)`)

// listDataAttributes returns the element that the current token starts, and those of its attributes that hold data for a program.
func listDataAttributes(tokenizer *html.Tokenizer, tokenType html.TokenType) (element atom.Atom, values [][]byte) {
	name, hasAttribute := tokenizer.TagName()
	if tokenType != html.EndTagToken {
		element = atom.Lookup(name)
	}
	for hasAttribute {
		var key, value []byte
		key, value, hasAttribute = tokenizer.TagAttr()
		if string(key) == "http-equiv" {
			return element, nil
		}
		if string(key) == "content" || string(key) == "aria-label" || bytes.HasPrefix(key, []byte("data-")) {
			values = append(values, value)
		}
	}
	return element, values
}

// readDataURLs adds the files that the attributes and style sheets of an HTML document embed.
func (x *extraction) readDataURLs(document []byte) error {
	for {
		_, rest, isFound := bytes.Cut(document, []byte(";base64,"))
		if !isFound {
			return nil
		}
		end := bytes.IndexAny(rest, `"'<>);`)
		if end < 0 {
			end = len(rest)
		}
		document = rest[end:]
		if err := x.reserve(end); err != nil {
			return err
		}
		if err := x.readBase64Runs(string(rest[:end])); err != nil {
			return err
		}
		x.release(end)
	}
}
