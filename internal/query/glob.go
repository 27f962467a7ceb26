package query

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	globEscaper        = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`)
	wildcardRunPattern = regexp.MustCompile(`[*?]+`)
	urlPattern         = regexp.MustCompile(`://|\?.*=`)
)

// hasWildcard reports whether an unquoted value has a wildcard. The question mark of a URL is none.
func (g Grammar) hasWildcard(text string) bool {
	return strings.Contains(text, "*") ||
		(strings.Contains(text, "?") && (!strings.ContainsAny(text, "/=") || g >= Grammar3 && !urlPattern.MatchString(text)))
}

func isWordPart(character rune) bool { return IsWordCharacter(character) || unicode.IsMark(character) }

// findTextGlob returns text in the syntax of Pattern.Text, or "" if it has no wildcard. Between quotes, * and ? are
// punctuation wherever prose has them: "why? no", "5*3", "*** note". mayBePunctuation is true if every wildcard could
// be punctuation as well, as in why? and "a*b".
func (g Grammar) findTextGlob(text string, isQuoted bool) (glob string, mayBePunctuation bool) {
	if !g.hasWildcard(text) {
		return "", false
	}
	text = strings.ReplaceAll(text, `\`, " ")
	if !isQuoted {
		sentence := text
		if g >= Grammar7 {
			sentence = strings.TrimRight(text, ".,;:")
		}
		return text, strings.IndexAny(text, "*?") == len(sentence)-1 && strings.HasSuffix(sentence, "?") ||
			!strings.Contains(text, "*") && strings.ContainsAny(text, "/=")
	}
	characters, wildcardCount := []byte(text), 0
	mayBePunctuation = true
	for _, bounds := range wildcardRunPattern.FindAllStringIndex(text, -1) {
		run := text[bounds[0]:bounds[1]]
		before, _ := utf8.DecodeLastRuneInString(text[:bounds[0]])
		after, _ := utf8.DecodeRuneInString(text[bounds[1]:])
		isProduct := run == "*" && unicode.IsDigit(before) && unicode.IsDigit(after)
		isWholeWord := run == "*" && before == ' ' && after == ' '
		if isProduct || (!isWholeWord && !isWordPart(after) && (!isWordPart(before) || !strings.Contains(run, "*"))) {
			copy(characters[bounds[0]:], strings.Repeat(" ", len(run)))
			continue
		}
		wildcardCount++
		mayBePunctuation = mayBePunctuation && isWordPart(before) == isWordPart(after)
	}
	if wildcardCount == 0 {
		return "", false
	}
	return string(characters), mayBePunctuation
}

// SplitGlob returns the literal fragments of a Pattern.Text, without their escapes, and the wildcard that follows each
// fragment but the last.
func SplitGlob(glob string) (fragments []string, wildcards []byte) {
	var fragment []byte
	for index := 0; index < len(glob); index++ {
		switch current := glob[index]; {
		case current == '*' || current == '?':
			fragments = append(fragments, string(fragment))
			wildcards = append(wildcards, current)
			fragment = fragment[:0]
		case current == '\\' && index+1 < len(glob):
			index++
			fragment = append(fragment, glob[index])
		default:
			fragment = append(fragment, current)
		}
	}
	return append(fragments, string(fragment)), wildcards
}

// Relax returns a filter of OpMatch and OpMatchPrefix that every value with the pattern satisfies. template gives its
// predicates their field and their rules.
func (p Pattern) Relax(template Predicate) Filter {
	const maxSequenceOperands = 8
	if p.Kind == PatternSequence {
		p.Operands = p.Operands[:min(len(p.Operands), maxSequenceOperands)]
	}
	var operands []Filter
	for _, operand := range p.Operands {
		operands = append(operands, operand.Relax(template))
	}
	if p.Kind == PatternOr {
		return combine(KindOr, operands...)
	}
	fragments, _ := SplitGlob(p.Text)
	for index, fragment := range fragments {
		if index > 0 {
			// The start of a word is unknown after a wildcard, and no operator matches the end of one.
			fragment = strings.TrimLeftFunc(fragment, isWordPart)
		}
		template.Operator, template.Value = OpMatch, strings.TrimSpace(fragment)
		if last, _ := utf8.DecodeLastRuneInString(fragment); index < len(fragments)-1 && isWordPart(last) {
			template.Operator = OpMatchPrefix
		}
		if strings.ContainsFunc(fragment, IsWordCharacter) {
			operands = append(operands, NewFilter(template))
		}
	}
	return combine(KindAnd, operands...)
}
