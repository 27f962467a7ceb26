package extract

import (
	"bytes"

	"golang.org/x/net/html"
)

// readScriptData adds the scripts of an HTML document that hold JSON. A chat that is exported as a page keeps its
// messages there, and displays them only once the script runs.
func (x *extraction) readScriptData(document []byte) error {
	if !bytes.Contains(document, []byte(`":`)) {
		return nil
	}
	// The tokenizer's buffer, and the script.
	if err := x.reserve(2 * len(document)); err != nil {
		return err
	}
	defer x.release(2 * len(document))
	tokenizer := html.NewTokenizer(bytes.NewReader(document))
	isInScript := false
	for tokenType := tokenizer.Next(); tokenType != html.ErrorToken; tokenType = tokenizer.Next() {
		if isInScript && tokenType == html.TextToken && getJSONMemberPattern().Match(tokenizer.Raw()) {
			if err := x.writeNote(unescapeJSON(x.decodeUndeclared(string(tokenizer.Raw())))); err != nil {
				return err
			}
		}
		name, _ := tokenizer.TagName()
		isInScript = tokenType == html.StartTagToken && string(name) == "script"
	}
	return nil
}

var getJSONMemberPattern = compileLazily(`\{\s*"[\w@-]+"\s*:`)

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
