package extract

import (
	"bytes"

	"golang.org/x/net/html"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
)

// readHTMLData adds the metadata and the data attributes of an HTML file. A chat that is exported as a page may keep its messages there.
func (x *extraction) readHTMLData(document []byte) error {
	// The tokenizer's buffer, and the value.
	if err := x.reserve(2 * len(document)); err != nil {
		return err
	}
	defer x.release(2 * len(document))
	tokenizer := html.NewTokenizer(bytes.NewReader(document))
	for tokenizer.Next() != html.ErrorToken {
		if err := x.spend(0); err != nil {
			return err
		}
		for _, value := range listDataAttributes(tokenizer) {
			if err := x.writeNote(backslash.Unescape(x.decodeUndeclared(string(value)))); err != nil {
				return err
			}
		}
	}
	return nil
}

// listDataAttributes returns the attributes of the current token that hold data for a program.
func listDataAttributes(tokenizer *html.Tokenizer) (values [][]byte) {
	_, hasAttribute := tokenizer.TagName()
	for hasAttribute {
		var key, value []byte
		key, value, hasAttribute = tokenizer.TagAttr()
		if string(key) == "http-equiv" {
			return nil
		}
		if string(key) == "content" || string(key) == "aria-label" || bytes.HasPrefix(key, []byte("data-")) {
			values = append(values, value)
		}
	}
	return values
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
