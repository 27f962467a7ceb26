package query

import "strings"

// typographicDashes are the characters that a word processor substitutes for a hyphen.
const typographicDashes = "‐‑‒–—―−﹣－"

func replaceDashes(text string) string {
	return strings.Map(func(character rune) rune {
		if strings.ContainsRune(typographicDashes, character) {
			return '-'
		}
		return character
	}, text)
}

// addHyphenSpellings appends each of keywords that has typographicDashes with hyphens in their place.
func (t *term) addHyphenSpellings(keywords []spelling) []spelling {
	if t.grammar < Grammar7 || isASCII(t.plainText) {
		return keywords
	}
	for _, added := range keywords {
		added.text = replaceDashes(added.text)
		keywords = appendDistinct(keywords, added)
	}
	return keywords
}
