package query

import (
	"regexp"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	// listSeparators separate the values of a field, any of which may match.
	listSeparators = ",;|，、"
	zeroWidthSpace = "\u200B"
)

// value is the text of a term, without its quotes and its final *.
type value struct {
	text               string
	offset             int
	isQuoted, isPrefix bool
	// followsTilde is true for field:~alice, whose ~ may also be the first character of a keyword.
	followsTilde bool
}

// selectorPattern accepts a field name with its operator.
var selectorPattern = regexp.MustCompile(`^[\pL_][\pL\pN_.-]*[:<>≤≥]`)

// parseValues parses a term of Grammar2: one value, or a list of them.
func (p *parser) parseValues(current scope) (node, error) {
	start := p.offset
	// In a bare term a comma is punctuation, except between addresses.
	allowsList := current.selector.field != "" || strings.Contains(p.peekWord(), "@")
	var operands []node
	for {
		valueScope := current
		if p.grammar >= Grammar3 && len(operands) > 0 {
			p.acceptTilde(&valueScope)
		}
		operand, err := p.parseValue(valueScope, allowsList)
		if err != nil {
			return node{}, err
		}
		if !allowsList || !p.acceptListSeparator() || current.selector.operator != OpEqual {
			return p.joinValues(current, start, operands, operand)
		}
		operands = append(operands, operand)
	}
}

// joinValues returns the OR of a list. A list without spaces or quotes may also be one keyword, such as cn=a,ou=b.
func (p *parser) joinValues(current scope, start int, operands []node, last node) (node, error) {
	text := p.text[start:p.offset]
	if len(operands) == 0 || current.selector.field == "" || strings.ContainsFunc(text, isDelimiter) || strings.Contains(text, "@") {
		return joinNodes(KindOr, operands, last), nil
	}
	text, isPrefix := strings.CutSuffix(text, "*")
	whole, err := p.addTerm(current, value{text: text, offset: start, isQuoted: true, isPrefix: isPrefix})
	if err != nil {
		return node{}, err
	}
	whole.isKeywordOnly = true
	return joinNodes(KindOr, append(operands, last), node{kind: KindPredicate, term: whole}), nil
}

// acceptListSeparator consumes a comma with the space around it, and reports whether a value follows it.
func (p *parser) acceptListSeparator() bool {
	start := p.offset
	p.skipSpace()
	if !strings.ContainsRune(listSeparators, p.peekCharacter()) {
		p.offset = start
		return false
	}
	p.offset = len(p.text) - len(strings.TrimLeft(p.getRest(), listSeparators))
	p.skipSpace()
	word := p.peekWord()
	isOperator := word == "NOT" || strings.EqualFold(word, "and") || strings.EqualFold(word, "or") ||
		(strings.ContainsRune(minusSigns, p.peekCharacter()) && formatNumber(word) == "")
	return p.hasOperand() && p.peekCharacter() != '(' && !isOperator && !selectorPattern.MatchString(word)
}

func (p *parser) parseValue(current scope, allowsList bool) (node, error) {
	read := value{offset: p.offset}
	switch first := p.peekCharacter(); {
	case isQuote(first):
		var err error
		read.text, err = p.readQuoted()
		if err != nil {
			return node{}, err
		}
		read.isQuoted, read.isPrefix = true, p.accept("*")
	case strings.ContainsRune(singleQuotes, first):
		return node{}, p.fail(read.offset, singleQuotesMessage)
	default:
		read.followsTilde = current.ignoresAccents && (strings.HasSuffix(p.text[:read.offset], ":~") ||
			p.grammar >= Grammar3 && current.selector.field != "" && p.text[read.offset-1] == '~')
		read.text, read.isPrefix = strings.CutSuffix(p.readWord(current.selector.field != "", allowsList), "*")
		if p.offset == read.offset {
			return node{}, p.fail(read.offset, "missing value before %c", first)
		}
	}
	p.noteForeignText(current, read)
	parsed, err := p.addTerm(current, read)
	if err == nil && p.isNewQuery {
		err = p.checkForeignValue(parsed, read.isQuoted)
	}
	switch {
	case err != nil:
		return node{}, err
	case read.isQuoted && p.peekCharacter() == '~':
		return p.parseSlop(current, parsed)
	case p.isNewQuery && parsed.field != "" && p.isParenthesisInWord():
		parsed.ambiguousType, parsed.ambiguity = Keyword, "a parenthesis ends the value; quote the whole value, or put a space before the parenthesis"
	}
	return node{kind: KindPredicate, term: parsed}, p.rejectDetachedValue(parsed)
}

// readWord consumes an unquoted value.
func (p *parser) readWord(hasField, allowsList bool) string {
	start, rest := p.offset, p.getRest()
	if timestamp := findTimestamp(rest); hasField && timestamp != "" {
		p.offset += len(timestamp)
		return timestamp
	}
	if p.grammar >= Grammar3 {
		p.offset += len(noBreakGroupsPattern.FindString(rest))
	}
	p.offset += len(p.peekWord())
	for p.isInsideWord() {
		p.offset += len(zeroWidthSpace)
		p.offset += len(p.peekWord())
	}
	if allowsList {
		p.offset = start + findListSeparator(p.text[start:p.offset])
	}
	return p.text[start:p.offset]
}

// isInsideWord reports whether the text continues with a zero-width space that a pasted word holds.
func (p *parser) isInsideWord() bool {
	after := p.lexer
	if !after.accept(zeroWidthSpace) {
		return false
	}
	isOperator := after.hasKeyword("AND") || after.hasKeyword("OR") || after.hasKeyword("NOT") || after.peekProximity().length > 0
	return IsWordCharacter(after.peekCharacter()) && !isOperator && !selectorPattern.MatchString(after.peekWord())
}

// findListSeparator returns the index of the first separator, or len(word). A comma between digits is part of a number.
func findListSeparator(word string) int {
	for index, character := range word {
		if character != ',' && character != ';' && character != '|' && character < utf8.RuneSelf {
			continue
		}
		isInNumber := character == ',' && index > 0 && index+1 < len(word) && isDigit(word[index-1]) && isDigit(word[index+1]) &&
			(index != len(time.DateOnly) || parseInstant(word[:index]) == nil)
		if !isInNumber && strings.ContainsRune(listSeparators, character) {
			return index
		}
	}
	return len(word)
}

func isDigit(character byte) bool { return character-'0' <= 9 }

// addTerm appends the term of Grammar2 that has read as its value.
func (p *parser) addTerm(current scope, read value) (*term, error) {
	p.termCount++
	if p.grammar >= Grammar3 && !read.isQuoted && strings.Count(read.text, ",") >= MaxTerms-1 {
		return nil, p.fail(read.offset, tooManyTermsMessage, MaxTerms)
	}
	if p.termCount > MaxTerms {
		return nil, p.fail(read.offset, tooManyTermsMessage, MaxTerms)
	}
	parsed := &term{selector: current.selector, literal: parseLiteral(read.text, read.isPrefix), valueOffset: read.offset, isNegated: current.isNegated}
	parsed.ignoresAccents = current.ignoresAccents
	parsed.grammar = p.grammar
	parsed.addReadings(read)
	p.markBuiltinName(parsed)
	p.noteThread(parsed)
	parsed.isSignAmbiguous = p.isNewQuery && !read.isQuoted && p.hasAmbiguousSign(parsed)
	if parsed.field == "" && !parsed.hasWord {
		return nil, p.fail(read.offset, noWordMessage, read.text)
	}
	if len(read.text) > MaxPatternBytes && (parsed.texts[0].isGlob || parsed.keywords[0].isGlob) {
		return nil, p.fail(read.offset, "term with wildcards exceeds the limit of %d bytes", MaxPatternBytes)
	}
	p.terms = append(p.terms, parsed)
	return parsed, nil
}
