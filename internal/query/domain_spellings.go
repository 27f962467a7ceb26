package query

import (
	"strings"

	"golang.org/x/net/idna"
)

// addDomainSpellings appends the Punycode form of each address or domain in spellings that is in Unicode, and the reverse.
func (t *term) addDomainSpellings(spellings []spelling) []spelling {
	if t.grammar < Grammar4 {
		return spellings
	}
	for _, added := range spellings {
		domainOffset := strings.LastIndexByte(added.text, '@') + 1
		domain := added.text[domainOffset:]
		if domainOffset == 0 || isASCII(domain) && !strings.Contains(strings.ToLower(domain), "xn--") {
			continue
		}
		convertDomain := idna.Lookup.ToASCII
		if isASCII(domain) {
			convertDomain = idna.Lookup.ToUnicode
		}
		if converted, err := convertDomain(domain); err == nil && strings.Contains(strings.ToLower(domain+converted), "xn--") {
			added.text = added.text[:domainOffset] + converted
			spellings = appendDistinct(spellings, added)
		}
	}
	return spellings
}
