package query

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

// The syntax of other products that may also be text, and on which Grammar7 has a note.

const (
	distanceWordSyntax = `(?i:o?near|around|within|adj|pre|w/i|w/in)`
	// looseProximitySyntax is a proximity operator with spaces, a sentence or a paragraph as its distance, or no slash.
	looseProximitySyntax = `(?:` + distanceWordSyntax + `|(?i:[wn]))\s*/\s*(?:\d+|(?i:s|p|seg|sent|para))|` + distanceWordSyntax + `\s*\(?\d{1,3}\)?`
)

var (
	// looseOperatorPattern accepts such an operator before a further term.
	looseOperatorPattern = regexp.MustCompile(`^(` + looseProximitySyntax + `|[wn]\d{1,2})\s+\S`)
	// quotedSyntaxPattern finds, in a phrase in any letter case, a proximity operator, a wildcard, a fuzzy search or a boost.
	quotedSyntaxPattern = regexp.MustCompile(`\S\s+(` + looseProximitySyntax + `|[/+](?:\d{1,3}|[sp])|NEAR|&&|\|\|?)\s+\S|` +
		`(\pL{2,}(?:[!$%#&]+|~[\d.]*|\^[\d.]+))(?:[\s)]|$)|(\pL{2,}[!$%]\pL+|(?:^|\s)[%!]\pL{2,})`)
)

// findLooseOperator returns the part of read, or of the query from read on, that another product takes for an operator, or "".
func (p *parser) findLooseOperator(read value) string {
	var groups []string
	if rest := p.text[read.offset:]; read.isQuoted {
		groups = quotedSyntaxPattern.FindStringSubmatch(read.text)
	} else if len(p.terms) > 0 {
		groups = looseOperatorPattern.FindStringSubmatch(rest[:min(len(rest), maxConstructBytes)])
	}
	if groups == nil {
		return ""
	}
	return strings.TrimSpace(strings.Join(groups[1:], ""))
}

// noteDetachedWildcard adds a note if the * at the current offset follows a term, to which it may belong.
func (p *parser) noteDetachedWildcard() {
	before := strings.TrimRightFunc(p.text[:p.offset], isSpace)
	last, _ := utf8.DecodeLastRuneInString(before)
	if p.grammar < Grammar7 || len(p.terms) == 0 || !isWordPart(last) && !isQuote(last) {
		return
	}
	if previous := p.terms[len(p.terms)-1]; previous.text != "" && strings.HasSuffix(strings.TrimRightFunc(before, isQuote), previous.typed) {
		p.notes = appendDistinct(p.notes, "a * after a space matches every row; write it directly after a word, as in trans*, or write a NEAR/1 b")
	}
}
