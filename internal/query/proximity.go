package query

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxDistance bounds the distance of a proximity operator, in words.
const MaxDistance = 100_000

// proximityPattern accepts NEAR/5 and its spellings in other query languages.
var proximityPattern = regexp.MustCompile(`^(?:(?i:(o?near|around|within|adj|pre|w|n|)/([0-9]+)|(o?near|around)\((?:n=)?([0-9]+)\))|(O?NEAR|ADJ)([0-9]+))`)

// proximityOperator is an operator such as NEAR/5. Its length, in bytes, is 0 if there is none.
type proximityOperator struct {
	kind             PatternKind
	distance, length int
}

func (l *lexer) peekProximity() (operator proximityOperator) {
	word, rest := l.peekWord(), l.getRest()
	// Each spelling ends in a digit or continues with a parenthesis, which spares most words the pattern.
	if word == "" || (!isDigit(word[len(word)-1]) && !strings.HasPrefix(rest[len(word):], "(")) {
		return operator
	}
	parts := proximityPattern.FindStringSubmatch(rest)
	if parts == nil || len(parts[0]) < len(word) {
		return operator
	}
	operator = proximityOperator{kind: PatternNear, distance: parseDistance(parts[2] + parts[4] + parts[6]), length: len(parts[0])}
	switch strings.ToUpper(parts[1] + parts[3] + parts[5]) {
	case "PRE", "ONEAR", "ADJ":
		operator.kind = PatternBefore
	}
	return operator
}

// parseDistance saturates above MaxDistance.
func parseDistance(digits string) int {
	distance, _ := strconv.Atoi(digits) // Out of range, it returns the greatest int.
	return min(distance, MaxDistance+1)
}

// parseProximity parses primary { proximity primary }, which associates to the left.
func (p *parser) parseProximity(current scope) (node, error) {
	firstTermIndex := len(p.terms)
	left, err := p.parsePrimary(current)
	for err == nil {
		p.skipSpace()
		start, operator := p.offset, p.peekProximity()
		if operator.length == 0 {
			break
		}
		if err := p.enterScope(&current); err != nil {
			return node{}, err
		}
		if err := p.consumeOperator(p.getRest()[:operator.length]); err != nil {
			return node{}, err
		}
		if p.hasKeyword("NOT") || strings.ContainsRune(minusSigns, p.peekCharacter()) {
			return node{}, p.fail(p.offset, "NOT cannot be an operand of a proximity operator; write a NOT (a NEAR/5 b)")
		}
		var right node
		right, err = p.parsePrimary(current)
		if err == nil {
			left, err = p.joinOperands(operator, start, firstTermIndex, left, right)
		}
	}
	return left, err
}

// parseSlop parses the ~5 that follows phrase, which is the last term.
func (p *parser) parseSlop(current scope, phrase *term) (node, error) {
	start, suffix := p.offset, p.peekWord()
	digits, words := suffix[len("~"):], strings.Fields(phrase.text)
	if digits == "" || strings.Trim(digits, "0123456789") != "" || len(words) != 2 {
		return node{}, p.fail(start, "~ after a phrase needs two words and a distance; %s, and a NEAR/5 b NEAR/5 c for more words", proximityHint)
	}
	p.offset += len(suffix)
	firstTermIndex := len(p.terms) - 1
	var operands [2]node
	for index, word := range words {
		parsed, err := p.addTerm(current, value{text: word, offset: phrase.valueOffset, isQuoted: true})
		if err != nil {
			return node{}, err
		}
		operands[index] = node{kind: KindPredicate, term: parsed}
	}
	operator := proximityOperator{kind: PatternNear, distance: parseDistance(digits)}
	return p.joinOperands(operator, start, firstTermIndex, operands[0], operands[1])
}

// joinOperands replaces the terms from firstTermIndex on by one that holds their proximity.
func (p *parser) joinOperands(operator proximityOperator, offset, firstTermIndex int, left, right node) (node, error) {
	if operator.distance > MaxDistance {
		return node{}, p.fail(offset, "distance exceeds the limit of %d words", MaxDistance)
	}
	joined := &term{selector: selector{operator: OpEqual}, literal: literal{hasWord: true, wildcardIndex: -1}, valueOffset: offset}
	joined.grammar, joined.proximity = p.grammar, &Pattern{Kind: operator.kind, Distance: operator.distance}
	for _, operand := range []node{left, right} {
		pattern, err := p.convertOperand(operand, joined)
		if err != nil {
			return node{}, err
		}
		joined.proximity.Operands = append(joined.proximity.Operands, pattern)
	}
	if p.grammar >= Grammar7 && operator.kind == PatternBefore && slices.ContainsFunc(joined.proximity.Operands, Pattern.isOrdered) {
		joined.proximity.Kind = PatternChain
	}
	joined.text = joined.proximity.String()
	p.terms = append(p.terms[:firstTermIndex], joined)
	return node{kind: KindPredicate, term: joined}, nil
}

// isOrdered reports whether p, or one of its alternatives, is a proximity that requires an order.
func (p Pattern) isOrdered() bool {
	return p.Kind == PatternBefore || p.Kind == PatternChain || p.Kind == PatternOr && slices.ContainsFunc(p.Operands, Pattern.isOrdered)
}

// convertOperand returns operand as a pattern, and gives joined its field and its terms.
func (p *parser) convertOperand(operand node, joined *term) (Pattern, error) {
	if operand.kind == KindOr {
		union := Pattern{Kind: PatternOr}
		for _, child := range operand.children {
			if child.kind == KindPredicate && child.term.isKeywordOnly {
				continue
			}
			pattern, err := p.convertOperand(child, joined)
			if err != nil {
				return Pattern{}, err
			}
			union.Operands = append(union.Operands, pattern)
		}
		return union, nil
	}
	if operand.kind != KindPredicate {
		return Pattern{}, p.fail(joined.valueOffset, "an operand of a proximity operator is a word, a phrase, or an OR of these; write (a NEAR/5 c) (b NEAR/5 c) for an AND")
	}
	leaf := operand.term
	if leaf.regex != "" {
		return Pattern{}, p.fail(leaf.valueOffset, `regex() cannot be an operand of a proximity operator; `+
			`write the distance in the pattern, as in regex("a(\W+\w+){0,5}\W+b")`)
	}
	if mismatch := leaf.findMismatch(Text); mismatch != "" {
		return Pattern{}, p.fail(leaf.valueOffset, "invalid operand %q of a proximity operator: %s", leaf.text, mismatch)
	}
	if leaf.field != "" {
		if joined.field != "" && !strings.EqualFold(joined.field, leaf.field) {
			return Pattern{}, p.fail(leaf.fieldOffset, "the operands of a proximity operator have the different fields %q and %q", joined.field, leaf.field)
		}
		joined.selector = leaf.selector
	}
	joined.isNegated = leaf.isNegated
	joined.ignoresAccents = joined.ignoresAccents || leaf.ignoresAccents
	joined.operands = append(joined.operands, leaf)
	return leaf.buildTextPattern(), nil
}
