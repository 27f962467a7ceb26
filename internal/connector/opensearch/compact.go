package opensearch

import (
	"regexp/syntax"
	"slices"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// The forms of the expressions in lenient.go that are cheap to compile.
//
// Lucene determinizes an expression and does not minimize it. If two branches can consume the same text, and one ends with ".*", every
// state of the other is built twice. These forms avoid such branches, and send finite lists as terms. They accept a few other documents,
// so a walk that began before token format 7 does not use them (journal/decisions/word-queries-on-opensearch.md).

const (
	asciiWordCharacters = "0123456789abcdefghijklmnopqrstuvwxyz"
	// semicolonTermRegexp matches the terms in which the analyzer has joined a reference with the digit that follows it.
	semicolonTermRegexp = "[0-9a-z]+;.*"
)

// fragmentAtom is the set of characters with which a term can spell one segment of a word, or a part of it.
type fragmentAtom struct {
	characters string
	isRepeated bool
}

func (a fragmentAtom) String() string {
	expression := a.characters
	if len([]rune(expression)) > 1 {
		expression = "[" + expression + "]"
	}
	if a.isRepeated {
		return expression + "+"
	}
	return expression
}

// fragmentShape holds what buildFragmentRegexps has derived from a word.
type fragmentShape struct {
	atoms []fragmentAtom
	// segments is parallel to atoms. coveredIndexes is parallel to fragmentRegexps.covering.
	segments       [][]string
	coveredIndexes []int
	// end matches what may follow the word in its term.
	end string
	// loneCount is the number of atoms that fragmentRegexps.lone compares, and loneEnd matches what may follow them: anyRegexp or wordEndRegexp.
	loneCount int
	loneEnd   string
	// referenceEnd matches what may follow a reference in its term.
	referenceEnd string
	readsMarkup  bool
	// needsSemicolonTerms is true if the compact forms leave some terms to semicolonTermRegexp.
	needsSemicolonTerms bool
}

// applyCompactForms replaces each expression of f whose compact form is not too long.
func (f *fragmentRegexps) applyCompactForms() {
	replace := func(target *string, expression string) {
		if len(expression) <= maxRegexpLength-len("()") {
			*target = expression
		}
	}
	shape := &f.shape
	for slot, index := range shape.coveredIndexes {
		replace(&f.covering[slot], shape.formatCovering(index))
	}
	replace(&f.start, shape.formatCovering(0))
	compared, first := shape.atoms[:shape.loneCount], slices.Min(shape.coveredIndexes)
	firstFragments := strings.Join(formatAtoms(compared[:first]), "") + shape.formatPrefixes(compared[first:], shape.loneEnd)
	separator := strings.TrimPrefix(f.joinedStart, anyRegexp)
	letter := strings.Replace(separator, "^", "", 1)
	replace(&f.lone[0], letter+"*"+separator+formatOtherWord(compared, shape.loneEnd == anyRegexp)+"*"+firstFragments)
	if shape.readsMarkup {
		replace(&f.lone[1], markup.UnterminatedSeparatorExpression+firstFragments)
	}
	if shape.readsMarkup && first > 0 { // The underscore of Textile's "_]" stays in the term of the first fragment.
		f.head = shape.formatPrefixes(shape.atoms[:first], "_?")
	}
}

func formatAtoms(atoms []fragmentAtom) []string {
	expressions := make([]string, len(atoms))
	for index, atom := range atoms {
		expressions[index] = atom.String()
	}
	return expressions
}

// formatPrefixes is the function of that name followed by "_?" in a text with markup. end must accept "_".
func (s *fragmentShape) formatPrefixes(atoms []fragmentAtom, end string) string {
	if !s.readsMarkup {
		return formatPrefixes(formatAtoms(atoms), end)
	}
	return strings.Join(formatAtoms(atoms), "(") + end + strings.Repeat("|_)?", len(atoms)-1)
}

// formatCovering returns an expression for the terms that cover the segment at index.
func (s *fragmentShape) formatCovering(index int) string {
	fragment := formatSuffixes(formatAtoms(s.atoms[:index])) + s.formatPrefixes(s.atoms[index:], s.end)
	if !s.readsMarkup {
		return fragment
	}
	references := formatReferenceTerms(s.segments[index])
	if !s.needsSemicolonTerms {
		references += s.referenceEnd
	}
	return formatAlternation([]string{markupFragmentStartRegexp + fragment, references})
}

// formatOtherWord returns an expression for the text from one separator in a term up to and including the next, unless that text starts
// with atoms. Without isOpenEnded, it also matches atoms followed by an ASCII letter or digit. Every character outside ASCII
// is a separator here, except where it continues atoms.
func formatOtherWord(atoms []fragmentAtom, isOpenEnded bool) string {
	// Both match some of the first atoms and then a character that continues none: a separator, or an ASCII letter or digit.
	var atSeparator, atLetter string
	last := len(atoms)
	if isOpenEnded {
		last--
	}
	for index := last; index >= 0; index-- {
		continuing := ""
		if index > 0 && atoms[index-1].isRepeated {
			continuing = atoms[index-1].characters
		}
		if index < len(atoms) {
			continuing += atoms[index].characters
		}
		var separators []string
		if index < len(atoms) {
			separators = []string{"[^0-9a-z" + removeCharacters(continuing, asciiWordCharacters) + "]"}
		}
		letters := []string{formatRanges(removeCharacters(asciiWordCharacters, continuing))}
		if atSeparator != "" {
			separators = append(separators, atoms[index].String()+atSeparator)
		}
		if atLetter != "" {
			letters = append(letters, atoms[index].String()+atLetter)
		}
		if atLetter = formatAlternation(letters); separators != nil {
			atSeparator = formatAlternation(separators)
		}
	}
	return formatAlternation([]string{atSeparator, atLetter + "[0-9a-z]*" + asciiSeparatorRegexp})
}

func removeCharacters(text, removed string) string {
	return string(slices.DeleteFunc([]rune(text), func(character rune) bool { return strings.ContainsRune(removed, character) }))
}

// formatRanges returns a class for characters, which are ascending ASCII letters and digits.
func formatRanges(characters string) string {
	class := []byte{'['}
	for index := range len(characters) {
		followsPrevious := index > 0 && characters[index-1]+1 == characters[index]
		precedesNext := index+1 < len(characters) && characters[index]+1 == characters[index+1]
		switch {
		case !followsPrevious:
			class = append(class, characters[index])
		case !precedesNext:
			class = append(class, '-', characters[index])
		}
	}
	return string(class) + "]"
}

// termList is a set of terms: those of literals, and those that match one of patterns.
type termList struct {
	literals, patterns []string
}

var (
	listMarkupTerms    = sync.OnceValue(func() termList { return parseTermList(markup.TermExpression) })
	listSeparatorTerms = sync.OnceValue(func() termList { return parseTermList(strings.Trim(markup.UnterminatedSeparatorExpression, "()")) })
)

// parseTermList lists the terms of each alternative of expression that has few.
func parseTermList(expression string) (list termList) {
	start, depth := 0, 0
	for offset, character := range expression + "|" {
		switch {
		case character == '(':
			depth++
		case character == ')':
			depth--
		case character == '|' && depth == 0:
			if literals := listLiterals(expression[start:offset]); literals != nil {
				list.literals = append(list.literals, literals...)
			} else {
				list.patterns = append(list.patterns, expression[start:offset])
			}
			start = offset + 1
		}
	}
	return list
}

// listLiterals returns the strings that expression matches, or nil unless they are few.
func listLiterals(expression string) []string {
	parsed, err := syntax.Parse(expression, syntax.POSIX)
	if err != nil {
		return nil
	}
	return appendLiterals([]string{""}, parsed)
}

// appendLiterals returns each of prefixes followed by each string of node, or nil unless those are few.
func appendLiterals(prefixes []string, node *syntax.Regexp) (literals []string) {
	const maxLiteralCount = 8
	var choices []*syntax.Regexp
	switch node.Op {
	case syntax.OpEmptyMatch:
		return prefixes
	case syntax.OpLiteral:
		if node.Flags&syntax.FoldCase != 0 { // The parser makes this of a class such as [Üü].
			return nil
		}
		for _, prefix := range prefixes {
			literals = append(literals, prefix+string(node.Rune))
		}
		return literals
	case syntax.OpConcat, syntax.OpCapture:
		for _, child := range node.Sub {
			prefixes = appendLiterals(prefixes, child)
		}
		return prefixes
	case syntax.OpQuest:
		choices = []*syntax.Regexp{{Op: syntax.OpEmptyMatch}, node.Sub[0]}
	case syntax.OpAlternate:
		choices = node.Sub
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(node.Rune, 2) {
			for character := bounds[0]; character <= bounds[1] && len(choices) <= maxLiteralCount; character++ {
				choices = append(choices, &syntax.Regexp{Op: syntax.OpLiteral, Rune: []rune{character}})
			}
		}
	default:
		return nil
	}
	for _, choice := range choices {
		extended := appendLiterals(prefixes, choice)
		if literals = append(literals, extended...); extended == nil || len(literals) > maxLiteralCount {
			return nil
		}
	}
	return literals
}

// buildClauses returns clauses of which one accepts each term of l.
func (l termList) buildClauses(path string) (clauses []object) {
	if l.patterns != nil {
		clauses = buildRegexpClauses(path, formatAlternation(l.patterns))
	}
	if l.literals != nil {
		clauses = append(clauses, object{"terms": object{path: l.literals}})
	}
	return clauses
}

// buildAfterReferenceClauses returns the clauses for the terms in which head follows a reference without its semicolon.
func (b *queryBuilder) buildAfterReferenceClauses(path, head string) []object {
	separators, heads := listSeparatorTerms(), listLiterals(head)
	if b.keepsFormat6Hits || heads == nil {
		return buildRegexpClauses(path, markup.UnterminatedSeparatorExpression+head)
	}
	list := termList{patterns: []string{formatAlternation(separators.patterns) + head}}
	for _, separator := range separators.literals {
		for _, literal := range heads {
			list.literals = append(list.literals, separator+literal)
		}
	}
	return list.buildClauses(path)
}
