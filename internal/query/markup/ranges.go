package markup

import (
	"iter"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// wikiBytes holds the first byte of every wiki rule.
var wikiBytes = func() *simd.Set {
	var members []byte
	for value, rules := range wikiRulesByFirstByte {
		if rules != nil {
			members = append(members, byte(value))
		}
	}
	return simd.NewSet(string(members))
}()

// IterateWikiMarkup yields the start and the end of each piece of wiki markup in a text that is not rendered. They may overlap.
func IterateWikiMarkup(text string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		content, hasBBCode := []byte(text), strings.Contains(text, "[/")
		for start := 0; start < len(text); start++ {
			if start = simd.FindMember(content, start, wikiBytes); start == len(text) {
				return
			}
			if isJSONSyntax(text[start:]) {
				continue
			}
			for _, rule := range wikiRulesByFirstByte[text[start]] {
				if rule.isBBCode && !hasBBCode {
					continue
				}
				length := rule.measureMatch(text[start:min(len(text), start+maxRuleBytes)])
				if length > 0 && !yield(start, start+length) {
					return
				}
				if length > 0 && !rule.isContainer {
					start += length - 1
					break
				}
			}
		}
	}
}

// isJSONSyntax spares the members of JSON, with which no markup starts, the patterns.
func isJSONSyntax(text string) bool {
	return strings.HasPrefix(text, `{"`) || len(text) > 2 && text[:2] == `":` && text[2] != '/' && !isLetter(text[2])
}
