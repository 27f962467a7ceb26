// Package linefile splits a text file of one value a line, in any form that an editor saves.
package linefile

import (
	"fmt"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// normalizer also removes byte order marks, which remain inside files that were concatenated.
var normalizer = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "")

// SplitLines returns the lines of content, which is UTF-8, or UTF-16 with a byte order mark.
func SplitLines(content []byte) ([]string, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	return strings.Split(normalizer.Replace(string(text)), "\n"), nil
}
