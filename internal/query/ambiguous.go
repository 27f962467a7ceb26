package query

import (
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // startsWithLocation must not depend on the files of the host.
	"unicode/utf8"
)

// The forms that Grammar3 refuses, and that Grammar2 reads as further terms or as words.

const (
	gapSyntax  = `[\s\p{Zs}]*`
	signSyntax = `[+‐‑–—−-]`
	areaSyntax = `(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)`
	// zoneEndSyntax excludes a longer word and a field name.
	zoneEndSyntax = `(` + signSyntax + `\d\d?(:?\d\d)?)?($|[\s\p{Zs}),./])`
)

var (
	// dateTailPattern accepts a clock time, an offset or the name of a zone after a date or a time.
	dateTailPattern = regexp.MustCompile(`^` + gapSyntax + `((,|(?i:at))` + gapSyntax + `\d\d?:\d\d|` + signSyntax + `(\d\d?:\d\d|0\d[034][05])\b)`)
	// locationPattern captures what may be the name of a zone such as Europe/Berlin, and the next word, which a typed America/New York has.
	locationPattern = regexp.MustCompile(`^` + gapSyntax + `[(\[]?(` + areaSyntax + `/[\w/+-]*)(?: (\w+))?`)
	areaPairPattern = regexp.MustCompile(`^` + areaSyntax + `/` + areaSyntax + `$`)
	// clockTailPattern accepts further spellings of those after a clock time.
	clockTailPattern = regexp.MustCompile(`^(,\d{1,9}($|[^\d-])|` + gapSyntax + `(` + signSyntax + gapSyntax + `(0?\d|1[0-4])(:?[0-5]\d)?\b|` +
		`(\(?(?i:[ECMP][SD]?T|[CE]ES?T|[BIJKH]ST|A[CEW][SD]T|NZ[SD]T|MES?Z|MSK|HKT|SGT|UTC|GMT)|\([A-Z]{1,4}T\))` + zoneEndSyntax + `))`)
	// zoneWordPattern accepts the further names of zones, which may be words, after a clock time that has no zone.
	zoneWordPattern = regexp.MustCompile(`^` + gapSyntax + `\(?((?i:Eastern|Central|Mountain|Pacific|Uhr)|(A|AK|H|I|IR|N)[SD]T|WES?T|[CEW]AT|(SA|G|S|SL)ST|` +
		`(AE|AF|AM|AR|AZ|BN|BO|BR|BRS|BT|CL|CLS|CO|EC|FJ|GE|IC|KG|ME|MM|MU|MV|MY|NP|NZ|PE|PG|PH|PK|PY|TR|UY|UZ|VE)T|UT|WI(B|T|TA)|H[AN][CEP])` + zoneEndSyntax)
	// zonedTimePattern accepts a clock time that ends with its zone.
	zonedTimePattern   = regexp.MustCompile(`(?i)(Z|UTC|GMT|[+-][\d:]+)$`)
	shortNumberPattern = regexp.MustCompile(`^-?\d{1,3}$`)
	// spacedProximityPattern accepts a proximity operator with a space beside its slash. In lower case, "w/ 5" means "with 5".
	spacedProximityPattern = regexp.MustCompile(`^((?i:o?near|around|within|adj|pre)|[WN])( +/ *|/ +)\d+($|[\s("])`)
	// numberTailPattern accepts the groups of digits that are no term of their own, whatever the type of the field.
	numberTailPattern = regexp.MustCompile(`^\s(0\d\d|\d{3}\s\d{3})\b`)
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
	if spaced := spacedProximityPattern.FindString(p.getRest()); spaced != "" && p.isNewQuery && !isValue {
		return p.fail(p.offset, "%s is ambiguous; write the operator without a space, as in NEAR/5 (or quote it to search for it as text)", spaced)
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
	rest := p.getRest()
	hasClock := len(parsed.text) > len(time.DateOnly)
	lacksZone := hasClock && !zonedTimePattern.MatchString(parsed.text)
	switch {
	case shortNumberPattern.MatchString(parsed.text) && digitGroupPattern.MatchString(rest) && strings.HasSuffix(p.text[:p.offset], parsed.text):
		if numberTailPattern.MatchString(rest) {
			return p.fail(parsed.valueOffset, detachedDigitsMessage)
		}
		parsed.ambiguousType, parsed.ambiguity = Number, detachedDigitsMessage
	case parsed.start == nil:
	case dateTailPattern.MatchString(rest), hasClock && clockTailPattern.MatchString(rest),
		lacksZone && zoneWordPattern.MatchString(rest), p.isNewQuery && startsWithLocation(rest, lacksZone):
		return p.fail(p.offset, "a space or a comma ends the time; write it as in 2024-03-01 08:00 +01:00, or quote the term after it")
	}
	return nil
}

// startsWithLocation reports whether text starts with the name of a zone, and not with a term such as Asia/Pacific. Where a time lacksZone,
// a city without a zone of its own counts too. The zones change, so the query of a token must not depend on the result.
func startsWithLocation(text string, lacksZone bool) bool {
	parts := locationPattern.FindStringSubmatch(text)
	if parts == nil {
		return false
	}
	_, err := time.LoadLocation(parts[1])
	_, joinedErr := time.LoadLocation(parts[1] + "_" + parts[2])
	return err == nil || joinedErr == nil || lacksZone && !areaPairPattern.MatchString(parts[1])
}

// mayBeHyphen reports whether the minus sign at the current offset may continue a term, as in 10(b)-5 and "Acme"-owned.
func (p *parser) mayBeHyphen() bool {
	previous, _ := utf8.DecodeLastRuneInString(p.text[:p.offset])
	after := lexer{p.text, p.offset + utf8.RuneLen(p.peekCharacter())}
	return (previous == ')' || isQuote(previous)) && !isQuote(after.peekCharacter()) && !selectorPattern.MatchString(after.peekWord())
}

// hasAmbiguousSign reports whether parsed is a negative number at a position where a minus before a word means NOT, as in subject:(a -4711).
func (p *parser) hasAmbiguousSign(parsed *term) bool {
	if !strings.HasPrefix(parsed.number, "-") {
		return false
	}
	previous, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(p.text[:parsed.valueOffset], isSpace))
	return !strings.ContainsRune(":=<>≤≥"+listSeparators, previous)
}

// isParenthesisInWord reports whether an opening parenthesis at the current offset directly follows a word, as in 401(k).
func (p *parser) isParenthesisInWord() bool {
	previous, _ := utf8.DecodeLastRuneInString(p.text[:p.offset])
	return p.peekCharacter() == '(' && !isDelimiter(previous)
}

// isTermContinued reports whether only a parenthesis separates the operand before the current offset from more text, as in 401(k),
// (b)(6) and (202)555.
func (p *parser) isTermContinued() bool {
	if !strings.HasSuffix(p.text[:p.offset], ")") {
		return p.isParenthesisInWord()
	}
	isWord := IsWordCharacter(p.peekCharacter()) && p.hasOperand() && !p.hasKeyword("NOT") && !selectorPattern.MatchString(p.peekWord())
	return isWord || p.peekCharacter() == '('
}
