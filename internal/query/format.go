package query

import (
	"fmt"
	"strings"
)

var operatorSymbols = map[Operator]string{
	OpEqual: ":", OpPrefix: ":", OpMatch: ":", OpMatchPrefix: ":", OpPattern: ":", OpIdentical: ":", OpLogin: ":", OpRegex: ":",
	OpLess: "<", OpLessOrEqual: "<=", OpGreater: ">", OpGreaterOrEqual: ">=",
}

// String returns f in query syntax, or "" if f is KindTrue.
func (f Filter) String() string {
	var builder strings.Builder
	f.writeText(&builder)
	return builder.String()
}

func (f Filter) writeText(builder *strings.Builder) {
	switch f.Kind {
	case KindTrue:
	case KindFalse:
		builder.WriteString("NOT *")
	case KindPredicate:
		f.Predicate.writeText(builder)
	case KindTermList:
		fmt.Fprintf(builder, "(any of %d terms)", len(f.GetListedTerms()))
	case KindNot:
		builder.WriteString("NOT ")
		f.Children[0].writeOperand(builder)
	case KindAnd, KindOr:
		separator := " AND "
		if f.Kind == KindOr {
			separator = " OR "
		}
		for index, child := range f.Children {
			if index > 0 {
				builder.WriteString(separator)
			}
			child.writeOperand(builder)
		}
	}
}

// writeOperand also parenthesizes an AND inside an OR, so that the reader need not know the precedence.
func (f Filter) writeOperand(builder *strings.Builder) {
	if f.Kind != KindAnd && f.Kind != KindOr {
		f.writeText(builder)
		return
	}
	builder.WriteByte('(')
	f.writeText(builder)
	builder.WriteByte(')')
}

func (p *Predicate) writeText(builder *strings.Builder) {
	if p.Operator == OpSample {
		value := strings.TrimSuffix(p.Value[:max(strings.LastIndexByte(p.Value, ':'), 0)], "/")
		builder.WriteString(sampleField + ":")
		writeQuotedIf(builder, value, strings.ContainsFunc(value, isDelimiter))
		return
	}
	nameReader := lexer{text: p.Field}
	writeQuotedIf(builder, p.Field, nameReader.readName() != p.Field)
	builder.WriteString(operatorSymbols[p.Operator])
	if p.IgnoresAccents {
		builder.WriteByte('~')
	}
	if p.Operator == OpRegex {
		builder.WriteString(formatRegex(p.Value))
		return
	}
	if p.Operator == OpPattern {
		builder.WriteString(p.Pattern.String())
		return
	}
	writeQuotedIf(builder, p.Value, p.Value == "" || strings.ContainsFunc(p.Value, isDelimiter) || strings.ContainsAny(p.Value, "*?<>=≤≥"+singleQuotes+listSeparators))
	if p.Operator == OpPrefix || p.Operator == OpMatchPrefix {
		builder.WriteByte('*')
	}
}

// String returns p in query syntax.
func (p Pattern) String() string {
	if p.Kind == PatternTerm {
		var builder strings.Builder
		writeQuotedIf(&builder, p.Text, strings.ContainsFunc(p.Text, isDelimiter))
		return builder.String()
	}
	separator := " OR "
	switch p.Kind {
	case PatternNear:
		separator = fmt.Sprintf(" NEAR/%d ", p.Distance)
	case PatternBefore, PatternSequence, PatternChain:
		separator = fmt.Sprintf(" PRE/%d ", p.Distance)
	}
	operands := make([]string, len(p.Operands))
	for index, operand := range p.Operands {
		operands[index] = operand.String()
	}
	return "(" + strings.Join(operands, separator) + ")"
}

// QuoteValue returns text as a value that matches only itself in a keyword field.
func QuoteValue(text string) string {
	var builder strings.Builder
	writeQuotedIf(&builder, text, true)
	return builder.String()
}

func writeQuotedIf(builder *strings.Builder, text string, needsQuotes bool) {
	if !needsQuotes {
		builder.WriteString(text)
		return
	}
	builder.WriteByte('"')
	for _, character := range text {
		if character == '\\' || isQuote(character) {
			builder.WriteByte('\\')
		}
		builder.WriteRune(character)
	}
	builder.WriteByte('"')
}
