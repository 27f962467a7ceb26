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

// Decode replaces each run of escapes in text with the result of convert for its bytes. If the result has escapes again,
// its fully decoded form follows it on a further line.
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
	inner := outer
	for range maxDepth - 1 {
		inner = decodeOnce(inner)
	}
	if inner == outer {
		return outer
	}
	return outer + "\n" + inner
}
