package query

import (
	"regexp"
	"slices"
	"strings"
)

// The syntax of other products that only a new query refuses. A token that holds such a query keeps its meaning, so these rules
// need no grammar of their own.

const (
	regexpHint     = `write regex("PATTERN") for a regular expression, ? for one character, or * for several`
	wildcardHint   = "write ? for one character and * for several"
	numberFormHint = `write the form of the number, as in regex("\b\d{3}-\d{2}-\d{4}\b")`
	caseHint       = "letter case is always ignored, so write the word alone"
	dateRangeHint  = "write time>=2002-09-01 time<2002-10-01 for the time of a row, or a phrase for a date in its text"
	fieldHint      = "write field:value, field:(a OR b), field:* for any value, or field>=low field<=high"

	// wordEndSyntax ends a word of the query, and argumentSyntax starts the argument of a function, unlike the (s) of a plural.
	wordEndSyntax  = `($|[\s\p{Zs}()])`
	argumentSyntax = `\(([^)]{3}|[^)sS]\)|[^)][^)sS]\))`
)

// foreignConstructs lists what may stand where a term starts. The first group of a pattern is the operator.
var foreignConstructs = []struct {
	pattern *regexp.Regexp
	hint    string
}{
	// dtSearch, which Relativity has too
	{compileConstruct(`(?i:(date))` + argumentSyntax), dateRangeHint},
	{compileConstruct(`(?i:(mail))\([^)]*[@*]`), "write the address alone, participants:a@b.example, or participants:*@b.example"},
	{compileConstruct(`(?i:(creditcard))\(|(<(?i:ssn|ein|iban|phone|email|credit-card)[=>])`), numberFormHint},
	{compileConstruct(`(?i:(xfilter))\(`), fieldHint},
	{compileConstruct(`(?i:(xfirstword|xlastword))` + wordEndSyntax), `write regex("^\W*word") for the first word of a text, or regex("word\W*$") for the last`},
	{compileConstruct(`(?i:(andany))` + wordEndSyntax), "results are not ranked, so leave out the optional terms"},
	{compileConstruct(`(\p{Sc}?[\d.,]*\d(?:~~|\.\.)\p{Sc}?\d[\d.,]*)` + wordEndSyntax), "write amount>=low amount<=high for a number field, or (a OR b)"},
	{compileConstruct(`(\pL{2,}~)` + wordEndSyntax), "there is no stemming or fuzzy search; write the stem with *, as in appl*"},
	{compileConstruct(`(\pL{2,}&)` + wordEndSyntax), "there is no thesaurus; " + eitherHint},
	{compileConstruct(`(\pL*%%+\pL+|\pL{2,}#\pL{1,2}|\pL{2,}\$\d)` + wordEndSyntax), wildcardHint},
	{compileConstruct(`([\d-]*\d-?==[=\d-]*|==[=-]*\d[=\d-]*)` + wordEndSyntax), `write \d for each =, as in regex("\b555-\d{4}\b")`},
	// Lexis and Westlaw
	{compileConstruct(`(?i:(atleast\d+))\(`), "there is no search by frequency; write the word alone, or a NEAR/100 a"},
	{compileConstruct(`(?i:(allcaps|nocaps|caps))` + argumentSyntax), caseHint},
	{compileConstruct(`(?i:(plural|singular|formsof))` + argumentSyntax), "a word matches only as it is written; write word* or (a OR b)"},
	{compileConstruct(`(TI|DA|JU|AU|CI|SY|DI|TE|WP|(?i:hlead|headline|byline|writtenby|judges|counsel))` + argumentSyntax), fieldHint},
	{compileConstruct(`(%)\s+\S`), "write a NOT b"},
	{compileConstruct(`(?i:((?:notnear|before|after)/\d+|w\\\d+|w/n|within\d+))` + wordEndSyntax), proximityHint},
	{compileConstruct(`(?i:(within\s+\d+\s+words?\s+of))\s`), proximityHint},
	{compileConstruct(`(?i:((?:next|p|w|pre|near)/(?:one|two|three|four|five|six|seven|eight|nine|ten)|(?:next|p)/\d+|(?:o?near|adj|w)\[\d+\]))` +
		wordEndSyntax), proximityHint},
	{compileConstruct(`(?i:(fuzzy|stem|soundex))` + argumentSyntax), "there is no stemming or fuzzy search; " + wildcardHint},
	{compileConstruct(`(\pL{2,}[!$]\pL{1,2})` + wordEndSyntax), wildcardHint},
	// KQL
	{compileConstruct(`(ALL)` + argumentSyntax), "write a b for both terms"},
	{compileConstruct(`(ANY|WORDS)` + argumentSyntax), eitherHint},
	{compileConstruct(`(NONE)` + argumentSyntax), "write NOT (a OR b)"},
	{compileConstruct(`(XRANK)\(`), "results are not ranked, so leave out the boost"},
	{compileConstruct(`(\(c[:：][cs]\))`), "write AND or OR"},
	{compileConstruct(`(?i:(phrase))` + argumentSyntax + `|(?i:(string))\("`), `write "a b" for a phrase`},
	// Lucene and SQL
	{compileConstruct(`(\*:)[^*\s]`), "write the term alone to search every text field"},
	{compileConstruct(`(\\b\pL+\\b|\^\pL{2,})` + wordEndSyntax), regexpHint},
	{compileConstruct(`(?i:(regexp?))\(`), regexpHint},
	{compileConstruct(`(\pL+\\)\s+\pL`), `write "a b" for a phrase`},
	{compileConstruct(`(CONTAINS|FREETEXT)\(|\[[^\]]+\]\s+(IS|IN|LIKE|CONTAINS|BETWEEN)\s`), fieldHint},
}

func compileConstruct(syntax string) *regexp.Regexp { return regexp.MustCompile(`^(?:` + syntax + `)`) }

var (
	// orderedDistancePattern accepts the +5 of Westlaw before a word, unlike the start of a telephone number.
	orderedDistancePattern = regexp.MustCompile(`^\+[1-9]\d?\s+[\pL"(]`)
	// regexpPattern finds the "##" of dtSearch before an operator, a class of characters, or an expression between slashes.
	regexpPattern = regexp.MustCompile(`^##\S*[\\\[{|+*?(]|\\[dws](\{\d|\+)|\\d\\d($|\\d|\W)|\[\^?(0-9|a-z|A-Z)+\]|^/.*\.[*+].*/$`)
	// fieldOperatorPattern accepts what makes the word before it the name of a field in dtSearch, Relativity, Lexis or SQL.
	fieldOperatorPattern = regexp.MustCompile(`^(` + argumentSyntax + `|\s+((?i:contains)\s|IS\s+(NOT\s+)?(SET|NULL|EMPTY|LIKE)\b|` +
		`(NOT\s+)?(IN\s*\(|LIKE\s|BETWEEN\s)))`)
	// unquotedRegexPattern accepts regex( without its quotes.
	unquotedRegexPattern = regexp.MustCompile(`^(?i:regexp?)\(`)
	// wordOperatorPattern accepts the operators of EBSCO, Oracle Text and translated products that are also words.
	wordOperatorPattern = regexp.MustCompile(`^([NW]\d{1,2}|NEXT|MINUS|ACCUM|UND|ODER|NICHT|OU|SAUF|ＯＲ|ＡＮＤ|ＮＯＴ)$`)
	// quotedOperatorPattern finds the operators that dtSearch and Westlaw also apply between quotes.
	quotedOperatorPattern = regexp.MustCompile(`\S\s+(OR|AND|NOT|(?i:w|pre|near)/\d+|\*)\s+\S|(\pL{2,}~|\pL{2,}%\pL*)(?:\s|$)`)
	// joinedAddressesPattern accepts two addresses that no list separator divides.
	joinedAddressesPattern = regexp.MustCompile(`^[^@*]+@[\pL\pN-]+\.[^@*]+@[\pL\pN-]+\.\pL`)
	phonicPattern          = regexp.MustCompile(`^#\pL+$`)
)

// maxConstructBytes bounds the text that a pattern reads for each term.
const maxConstructBytes = 256

// rejectForeignConstruct refuses one of the foreignConstructs at the current offset.
func (p *parser) rejectForeignConstruct() error {
	rest, word := p.getRest(), p.peekWord()
	rest = rest[:min(len(rest), maxConstructBytes)]
	if isPlainWord(word) && !strings.HasPrefix(rest[min(len(word), len(rest)):], "(") && !isForeignWord(word) {
		return nil
	}
	if len(p.terms) > 0 && orderedDistancePattern.MatchString(rest) {
		return p.failForeign(word, "write a PRE/5 b for a before b, with at most 5 words between them")
	}
	for _, construct := range foreignConstructs {
		if groups := construct.pattern.FindStringSubmatch(rest); groups != nil {
			return p.failForeign(groups[1], construct.hint)
		}
	}
	return nil
}

// isPlainWord spares most terms the patterns.
func isPlainWord(word string) bool {
	return word != "" && !strings.ContainsAny(word, `<~.&%#$=\/+[!^*`)
}

func isForeignWord(word string) bool {
	word = strings.ToLower(word)
	return strings.HasPrefix(word, "within") || slices.Contains([]string{"xfirstword", "xlastword", "andany"}, word)
}

func (p *parser) failForeign(operator, hint string) error {
	if operator == "" {
		operator = p.peekWord()
	}
	return p.fail(p.offset, foreignSyntaxMessage, operator, hint)
}

// checkForeignValue refuses parsed, which ends at the current offset, if it is a regular expression. It leaves to Check what depends
// on the fields.
func (p *parser) checkForeignValue(parsed *term, isQuoted bool) error {
	rest := p.getRest()
	switch {
	case strings.ContainsAny(parsed.typed, `#\[/`) && regexpPattern.MatchString(parsed.typed):
		const message = "the term is a regular expression; " + regexpHint + " (to search for its words, leave out the punctuation)"
		if parsed.field == "" || !isQuoted || strings.HasPrefix(parsed.typed, "##") {
			return p.fail(parsed.valueOffset, message)
		}
		parsed.ambiguousType, parsed.ambiguity = Text, message
	case !isQuoted && (parsed.field == "" || isListedField(parsed.field)) && joinedAddressesPattern.MatchString(parsed.typed):
		return p.fail(parsed.valueOffset, "%.80q has several addresses without a separator; write a comma between them, or quote the term", parsed.typed)
	case parsed.field != "" || isQuoted:
	default:
		parsed.mayBeFieldName = fieldOperatorPattern.MatchString(rest[:min(len(rest), maxConstructBytes)])
	}
	return nil
}

// noteForeignText adds a note for a term that is an operator in another product, and may also be text. #smith is a phonic search in
// dtSearch, and a hashtag elsewhere.
func (p *parser) noteForeignText(current scope, read value) {
	operator := findTextOperator(read)
	if operator == "" && p.grammar >= Grammar7 {
		operator = p.findLooseOperator(read)
	}
	if operator != "" && (read.isQuoted || current.selector.field == "") {
		p.notes = append(p.notes, operator+" is searched for as text; an operator needs its own spelling outside quotes, "+
			`as in (a OR b), a NOT b, a NEAR/5 b or trans*`)
	}
	if current.selector.field == "" && !read.isQuoted && strings.HasPrefix(read.text, "#") && phonicPattern.MatchString(read.text) {
		p.notes = append(p.notes, read.text+" is searched for as the word "+read.text[1:]+
			"; there is no phonic search, so write ? or * for the letters that may differ")
	}
}

// findTextOperator returns the part of read that another product takes for an operator, or "".
func findTextOperator(read value) string {
	if !read.isQuoted {
		return wordOperatorPattern.FindString(read.text)
	}
	// A phrase in capitals may be a heading.
	if groups := quotedOperatorPattern.FindStringSubmatch(read.text); groups != nil && strings.ToUpper(read.text) != read.text {
		return groups[1] + groups[2]
	}
	return ""
}

// isFieldName reports whether one of schemas, or another product, has a field with this name.
func isFieldName(name string, schemas []Schema) bool {
	_, isForeign := equivalentsByForeignField[normalizeFieldName(name)]
	_, isComparison := comparisonsByForeignField[normalizeFieldName(name)]
	return isForeign || isComparison || slices.ContainsFunc(schemas, func(schema Schema) bool { return schema.resolveName(name) >= 0 })
}
