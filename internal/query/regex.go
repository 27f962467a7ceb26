package query

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

const (
	regexOpener = "regex("
	// maxRegexInstructionCount bounds the time for each character of a text.
	maxRegexInstructionCount = 2000
)

// ParseRegex parses the Value of an OpRegex predicate. The result ignores letter case and is simplified.
func ParseRegex(pattern string) (*syntax.Regexp, error) {
	parsed, _, err := parseAndMeasureRegex(pattern)
	return parsed, err
}

func parseAndMeasureRegex(pattern string) (_ *syntax.Regexp, instructionCount int, _ error) {
	if len(pattern) > MaxPatternBytes {
		return nil, 0, fmt.Errorf("it exceeds the limit of %d bytes", MaxPatternBytes)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl|syntax.FoldCase)
	if syntaxError, isSyntaxError := errors.AsType[*syntax.Error](err); isSyntaxError {
		return nil, 0, fmt.Errorf("%s: %s", syntaxError.Code, syntaxError.Expr)
	}
	if err != nil {
		return nil, 0, err
	}
	parsed = parsed.Simplify()
	program, err := syntax.Compile(parsed)
	if err != nil {
		return nil, 0, err
	}
	if len(program.Inst) > maxRegexInstructionCount {
		err = fmt.Errorf("its repetitions expand to more than %d instructions", maxRegexInstructionCount)
	}
	return parsed, len(program.Inst), err
}

// acceptRegexOpener consumes regex( and the space after it, if a quote follows.
func (l *lexer) acceptRegexOpener() bool {
	rest := l.getRest()
	if len(rest) <= len(regexOpener) || !strings.EqualFold(rest[:len(regexOpener)], regexOpener) {
		return false
	}
	after := lexer{l.text, l.offset + len(regexOpener)}
	if after.skipSpace(); !isQuote(after.peekCharacter()) {
		return false
	}
	*l = after
	return true
}

// followsRegexOpener reports whether the quote at the current offset starts the argument of regex(.
func (l *lexer) followsRegexOpener() bool {
	before := strings.TrimRightFunc(l.text[:l.offset], isSpace)
	start := len(before) - len(regexOpener)
	if start < 0 || !strings.EqualFold(before[start:], regexOpener) {
		return false
	}
	previous, _ := utf8.DecodeLastRuneInString(before[:start])
	return !IsWordCharacter(previous)
}

// readRegexArgument consumes a quoted pattern, in which a backslash stands for itself unless a quote follows.
func (l *lexer) readRegexArgument() (string, error) {
	opener := l.peekCharacter()
	isCloser := func(character rune) bool { return character == '"' || opener != '"' && isQuote(character) }
	var pattern strings.Builder
	for index := l.offset + utf8.RuneLen(opener); index < len(l.text); {
		character, length := utf8.DecodeRuneInString(l.text[index:])
		index += length
		if isCloser(character) {
			l.offset = index
			return pattern.String(), nil
		}
		if next, nextLength := utf8.DecodeRuneInString(l.text[index:]); character == '\\' && isCloser(next) {
			character, index = next, index+nextLength
		}
		pattern.WriteRune(character)
	}
	return "", l.fail(l.offset, `unclosed quote; write a final backslash of a pattern as [\\]`)
}

// parseRegex parses what follows regex(, which starts at start.
func (p *parser) parseRegex(current scope, start int) (node, error) {
	patternOffset := p.offset
	pattern, err := p.readRegexArgument()
	if err != nil {
		return node{}, err
	}
	p.skipSpace()
	_, instructionCount, patternErr := parseAndMeasureRegex(pattern)
	switch p.termCount++; {
	case !p.accept(")"):
		return node{}, p.fail(p.offset, `missing ) after the pattern; write \" for a quote in it`)
	case pattern == "":
		return node{}, p.fail(patternOffset, "the pattern is empty")
	case patternErr != nil:
		return node{}, p.fail(patternOffset, "invalid RE2 pattern: %v", patternErr)
	case current.ignoresAccents:
		return node{}, p.fail(start, "~ does not apply to regex(); write a class such as [uü]")
	case p.termCount > MaxTerms:
		return node{}, p.fail(start, tooManyTermsMessage, MaxTerms)
	}
	parsed := &term{selector: current.selector, valueOffset: start, isNegated: current.isNegated}
	parsed.literal = literal{text: formatRegex(pattern), hasWord: true, wildcardIndex: -1}
	parsed.regex, parsed.regexInstructionCount, parsed.grammar = pattern, instructionCount, p.grammar
	p.terms = append(p.terms, parsed)
	p.markBuiltinName(parsed)
	return node{kind: KindPredicate, term: parsed}, nil
}

func formatRegex(pattern string) string {
	return regexOpener + `"` + strings.ReplaceAll(pattern, `"`, `\"`) + `")`
}

// bindRegex returns a predicate that no source can apply.
func (b *binder) bindRegex(field Field, term *term) Filter {
	filter := b.addPredicate(field, OpRegex, term.regex)
	filter.Predicate.Superset = &Filter{}
	return filter
}
