package query

import (
	"regexp"
	"strings"
	"time"
)

// The forms that Grammar3 refuses, and that Grammar2 reads as further terms or as words.

const (
	gapSyntax  = `[\s\p{Zs}]*`
	signSyntax = `[+‐‑–—−-]`
)

var (
	// dateTailPattern accepts a clock time, an offset or the name of a zone after a date or a time.
	dateTailPattern = regexp.MustCompile(`^` + gapSyntax + `((,|(?i:at))` + gapSyntax + `\d\d?:\d\d|` + signSyntax + `(\d\d?:\d\d|0\d[034][05])\b|` +
		`[(\[]?(Africa|America|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/)`)
	// clockTailPattern accepts further spellings of those after a clock time.
	clockTailPattern = regexp.MustCompile(`^(,\d{1,9}($|[^\d-])|` + gapSyntax + `(` + signSyntax + gapSyntax + `(0?\d|1[0-4])(:?[0-5]\d)?\b|` +
		`\(?([A-Z]{1,3}T|(?i:[ECMP][SD]?T|[CE]ES?T|[BIJ]ST|UTC|GMT|Eastern|Central|Mountain|Pacific))\b))`)
	shortNumberPattern = regexp.MustCompile(`^-?\d{1,3}$`)
)

// ambiguousForms lists unquoted words by where they are refused: directly after a field name, or anywhere else.
var ambiguousForms = []struct {
	pattern *regexp.Regexp
	isValue bool
	hint    string
}{
	{regexp.MustCompile(`^[!‐‑–—−-]\pL`), true, "write NOT before the field name"},
	{regexp.MustCompile(`；`), true, eitherHint},
	{regexp.MustCompile(`^(?i:and/or)$`), false, eitherHint},
	{regexp.MustCompile(`^-?\d[\d.-]*[<>≤≥]=?\pL`), false, "write the field name first, as in amount>5 amount<10"},
	{regexp.MustCompile(`^[A-Za-z_]\w*[：＜＞＝]|^（[^）]*$|^[^（]*）$`), false, "write operators and parentheses in ASCII"},
}

// rejectAmbiguousWord is rejectForeignOperator for Grammar3.
func (p *parser) rejectAmbiguousWord(isValue bool) error {
	word := p.peekWord()
	after := parser{lexer: lexer{p.text, p.offset + len(word)}}
	after.skipSpace()
	if isValue && word == "NOT" && after.hasOperand() {
		return p.fail(p.offset, "write NOT before the field name (or quote it to search for it as text)")
	}
	for _, form := range ambiguousForms {
		if form.isValue == isValue && form.pattern.MatchString(word) {
			return p.fail(p.offset, "%s is ambiguous; %s (or quote it to search for it as text)", word, form.hint)
		}
	}
	return nil
}

// rejectAmbiguousTail is rejectDetachedValue for Grammar3.
func (p *parser) rejectAmbiguousTail(parsed *term) error {
	rest, after := p.getRest(), p.lexer
	after.skipSpace()
	hasClock := len(parsed.text) > len(time.DateOnly)
	switch {
	case shortNumberPattern.MatchString(parsed.text) && digitGroupPattern.MatchString(rest) && strings.HasSuffix(p.text[:p.offset], parsed.text):
		return p.fail(parsed.valueOffset, detachedDigitsMessage)
	case parsed.start != nil && !after.hasKeyword("NOT") && (dateTailPattern.MatchString(rest) || hasClock && clockTailPattern.MatchString(rest)):
		return p.fail(p.offset, "a space or a comma ends the time; write it as in 2024-03-01 08:00 +01:00, or quote the term after it")
	}
	return nil
}
