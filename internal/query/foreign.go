package query

import (
	"regexp"
	"strings"
	"time"
)

const (
	proximityHint = "write a NEAR/5 b for at most 5 words between a and b"
	eitherHint    = "write (a OR b) for either term"

	foreignSyntaxMessage  = "%s is the syntax of another query language; %s (or quote it to search for it as text)"
	detachedDigitsMessage = "a space ends the number; write it as digits without a separator, or quote the term after it"
)

// foreignKeywords maps the upper-case operators of other query languages to what to write instead.
var foreignKeywords = map[string]string{
	"NEAR": proximityHint, "ONEAR": proximityHint, "AROUND": proximityHint, "WITHIN": proximityHint, "SAME": proximityHint,
	"ADJ":    `write "a b" for adjacent words`,
	"XOR":    "write (a OR b) NOT (a b)",
	"NOR":    "write NOT (a OR b)",
	"ANDNOT": "write a NOT b", "BUTNOT": "write a NOT b", "BUT": "write a NOT b", "EXCEPT": "write a NOT b",
}

// foreignForms lists the unquoted words that hold an operator of another query language.
var foreignForms = []struct {
	pattern *regexp.Regexp
	// appliesToValue is true if the form is also refused directly after a field name.
	appliesToValue bool
	hint           string
}{
	{regexp.MustCompile(`(?i)^((o?near|within|around|adj)/.*|(w|pre|not)/(s|p|seg|sent|para|-?[0-9].*)|[/+][sp])$`), false, proximityHint},
	{regexp.MustCompile(`^~[0-9]+$`), false, proximityHint},
	{regexp.MustCompile(`\pL\pM*!+,?$|\pL{2}[%$#]$|^\pL*%\pL{2,}%?$`), true, "write * for the rest of a word, as in trans*"},
	{regexp.MustCompile(`\pL\pM*~[0-9.]*$`), true, "there is no fuzzy search; write ? for one character, * for several, or ~ before a word to ignore accents"},
	{regexp.MustCompile(`(^|\pL)\^[0-9.]+$`), true, "results are not ranked, so remove the boost"},
	{regexp.MustCompile(`\pL\[\^?[\pL-]+\]\pL|^/.*[\[\\|^$+].*/$`), true, regexpHint},
	{regexp.MustCompile(`^/[^/]+/$|^[^@]*\pL\.[*+]\pL[^@]*$`), false, regexpHint},
	{regexp.MustCompile(`[^|]\|+[^|]|^[^@]*\pL[,;]\pL[^@]*$`), false, eitherHint},
	{regexp.MustCompile(`^\{[^}]*$|^[\[{][^\]}]*[,;]`), true, eitherHint},
	{regexp.MustCompile(`&&`), true, "write a AND b"},
}

// foreignCharacters has a character of every match of the foreignForms, and spares most words those tests.
const foreignCharacters = "/+~!%$#^[*{|,;&"

var (
	bracketRangePattern = regexp.MustCompile(`^[\[{]\s*("[^"]*"|\S+)\s+(?i:TO)\s+("[^"]*"|\S+)\s*[\]}]`)
	rangeTailPattern    = regexp.MustCompile(`^\s+((?i:TO)|\.\.)\s+[0-9]`)
	digitGroupPattern   = regexp.MustCompile(`^\s([0-9]{3}|(?i:thousand|million|billion))\b`)
	clockPattern        = regexp.MustCompile(`^\s+(\d\d?[.h][0-5]\d|(0\d|1[0-8]|2[1-3])[0-5]\d)\b`)
	zoneNamePattern     = regexp.MustCompile(`^\s+([ECMP][SD]?T|[CEW]ES?T|[BIJKH]ST|AE[SD]T|UTC|GMT|MSK|HKT|SGT)\b`)
)

// rejectForeignOperator is rejectForeignSyntax for the operators that Grammar1 searches as words. isValue is true
// directly after a field name.
func (p *parser) rejectForeignOperator(current *scope, isValue bool) error {
	word, rest := p.peekWord(), p.getRest()
	if word == "" {
		return nil
	}
	hint, isForeign := foreignKeywords[word]
	isForeign = isForeign && !isValue && word != strings.TrimFunc(p.text, isSpace)
	switch {
	case isForeign:
	case !isValue && p.peekProximity().length > 0:
		return p.fail(p.offset, "missing term before %s; quote it to search for it as text", rest[:p.peekProximity().length])
	case strings.HasPrefix(rest[len(word):], "(") && foreignKeywords[strings.ToUpper(word)] == proximityHint:
		hint = proximityHint
	case (word[0] == '[' || word[0] == '{') && bracketRangePattern.MatchString(rest):
		return p.failRange(p.offset, current.selector.field)
	case !strings.ContainsAny(word, foreignCharacters):
		return nil
	default:
		hint = findForeignForm(word, current.selector.field != "" && (isValue || strings.ContainsAny(word, listSeparators)))
	}
	if hint == "" {
		return nil
	}
	return p.fail(p.offset, foreignSyntaxMessage, word, hint)
}

func findForeignForm(word string, isValue bool) (hint string) {
	for _, form := range foreignForms {
		if (form.appliesToValue || !isValue) && form.pattern.MatchString(word) {
			return form.hint
		}
	}
	return ""
}

// rejectDetachedValue refuses the text after a number or a time if it looks like a part of that value. It would
// otherwise become a term of its own, which hardly any row has.
func (p *parser) rejectDetachedValue(parsed *term) error {
	switch rest := p.getRest(); {
	case parsed.field == "" || rest == "" || (parsed.number == "" && parsed.start == nil):
	case rangeTailPattern.MatchString(rest):
		return p.failRange(parsed.valueOffset, parsed.field)
	case parsed.number != "" && parsed.operator != OpEqual && digitGroupPattern.MatchString(rest):
		return p.fail(parsed.valueOffset, detachedDigitsMessage)
	case parsed.start != nil && (zoneNamePattern.MatchString(rest) || (len(parsed.text) == len(time.DateOnly) && clockPattern.MatchString(rest))):
		return p.fail(p.offset+1, "a space ends the time; write it as in 2024-03-01 08:00 +01:00, or quote the term after it")
	case p.grammar >= Grammar3:
		return p.rejectAmbiguousTail(parsed)
	}
	return nil
}

func (p *parser) failRange(offset int, field string) error {
	if field == "" {
		field = "field"
	}
	return p.fail(offset, "write a range as two comparisons, %s>=low %s<=high", field, field)
}
