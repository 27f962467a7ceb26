// Package percent decodes the percent escapes of URLs inside any text.
package percent

import (
	"encoding/hex"
	"regexp"
	"strings"
)

// maxDepth bounds the nested encodings. Each mail filter that rewrites a link adds one.
const maxDepth = 4

var escapesPattern = regexp.MustCompile(`(%[[:xdigit:]]{2})+`)

// nestedWordsPattern matches the text from the first to the last word that has a nested escape.
var nestedWordsPattern = regexp.MustCompile(`(?s)\S*%25(?:.*%25)?\S*`)

// Decode replaces each run of escapes in text with the result of convert for its bytes. If the result has escapes again,
// the fully decoded form of the URLs with such escapes follows it on a further line.
func Decode(text string, convert func([]byte) string) string {
	decodeOnce := func(text string) string {
		if strings.IndexByte(text, '%') < 0 {
			return text
		}
		return escapesPattern.ReplaceAllStringFunc(text, func(escapes string) string {
			content, _ := hex.DecodeString(strings.ReplaceAll(escapes, "%", "")) // The pattern has checked the digits.
			return convert(content)
		})
	}
	outer := decodeOnce(text)
	if strings.IndexByte(outer, '%') < 0 || !escapesPattern.MatchString(outer) {
		return outer
	}
	inner := "\n" + nestedWordsPattern.FindString(text)
	for range maxDepth {
		inner = decodeOnce(inner)
	}
	return outer + inner
}
