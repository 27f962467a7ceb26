package imap

import (
	"time"
	"unicode/utf8"

	"github.com/emersion/go-imap/v2"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source/spelling"
)

const (
	day = 24 * time.Hour
	// zoneMargin covers the zone of a message or of the server: SEARCH compares local dates.
	zoneMargin = day

	// maxSpellings bounds the search keys of one word, and maxWords the words of one term.
	maxSpellings = 16
	maxWords     = 3
)

var headerByField = map[string]string{
	fieldFrom: "From", fieldTo: "To", fieldCc: "Cc", fieldMessageID: "Message-ID", fieldSubject: "Subject",
}

func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if predicate.Type == query.Time || len(listWordSpellings(predicate)) > 0 {
		return query.PushdownInexact
	}
	return query.PushdownNone
}

// buildCriteria returns search keys for a superset of the matches of filter, which has no NOT because every field
// is inexact.
func (c *connector) buildCriteria(filter query.Filter) imap.SearchCriteria {
	operands := make([]imap.SearchCriteria, len(filter.Children))
	for index, child := range filter.Children {
		operands[index] = c.buildCriteria(child)
	}
	switch {
	case filter.Kind == query.KindAnd:
		return buildAnd(operands...)
	case filter.Kind == query.KindOr:
		return buildOr(operands...)
	case filter.Kind != query.KindPredicate:
		return imap.SearchCriteria{}
	case filter.Predicate.Type != query.Time:
		return buildWordCriteria(filter.Predicate)
	}
	earliest, latest := filter.Predicate.Time, filter.Predicate.Time
	switch filter.Predicate.Operator {
	case query.OpLess, query.OpLessOrEqual:
		earliest = time.Time{}
	case query.OpGreater, query.OpGreaterOrEqual:
		latest = time.Time{}
	}
	return c.buildTimeCriteria(earliest, latest)
}

func buildAnd(operands ...imap.SearchCriteria) imap.SearchCriteria {
	var conjunction imap.SearchCriteria
	for _, operand := range operands {
		conjunction.And(&operand)
	}
	return conjunction
}

// buildOr returns a balanced tree, because OR takes two keys and servers limit nesting.
func buildOr(operands ...imap.SearchCriteria) imap.SearchCriteria {
	if len(operands) == 1 {
		return operands[0]
	}
	middle := len(operands) / 2
	return imap.SearchCriteria{Or: [][2]imap.SearchCriteria{{buildOr(operands[:middle]...), buildOr(operands[middle:]...)}}}
}

// buildTimeCriteria accepts every message whose time is between earliest and latest. A zero time is no bound.
func (c *connector) buildTimeCriteria(earliest, latest time.Time) imap.SearchCriteria {
	since, before := roundBound(earliest, -zoneMargin), roundBound(latest, day+zoneMargin)
	if c.options.TimeSource == timeFromArrival {
		return imap.SearchCriteria{Since: since, Before: before}
	}
	// A message whose Date header the server cannot read may have any time: parseDate is more lenient than a server,
	// and falls back on the arrival. A bound on the arrival would also accept all of an archive imported in the range.
	undated := imap.SearchCriteria{Not: []imap.SearchCriteria{{SentSince: time.Unix(0, 0).UTC().Add(2 * day)}}}
	return buildOr(imap.SearchCriteria{SentSince: since, SentBefore: before}, undated)
}

// roundBound returns the date of bound plus margin, or no bound outside the years that 32-bit servers accept.
func roundBound(bound time.Time, margin time.Duration) time.Time {
	const minYear, maxYear = 1971, 2036
	if bound.Year() < minYear || bound.Year() > maxYear {
		return time.Time{}
	}
	return bound.Add(margin).UTC().Truncate(day)
}

// listWordSpellings returns, for some words of a keyword or text predicate, all their spellings. It takes whole words,
// which a server finds whether it matches substrings or words, and however it quotes an address.
func listWordSpellings(predicate *query.Predicate) [][]string {
	isPrefix := predicate.Operator == query.OpPrefix || predicate.Operator == query.OpMatchPrefix
	var words [][]string
	for _, word := range spelling.ExpandWords(predicate.Value, isPrefix) {
		// The server may have decoded other words than those of ASCII letters and digits differently.
		if !isASCII(word.Canonical) || len(words) == maxWords {
			continue
		}
		pattern := word.Pattern
		if !word.HasEndBoundary && len(pattern) > 0 {
			// The last letter of a prefix has dozens of spellings.
			pattern = pattern[:len(pattern)-1]
		}
		if spellings := pattern.ListSpellings(maxSpellings); len(pattern) > 0 && spellings != nil {
			words = append(words, spellings)
		}
	}
	return words
}

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

func buildWordCriteria(predicate *query.Predicate) imap.SearchCriteria {
	var words []imap.SearchCriteria
	for _, spellings := range listWordSpellings(predicate) {
		keys := make([]imap.SearchCriteria, len(spellings))
		for index, text := range spellings {
			if header, isHeader := headerByField[predicate.Field]; isHeader {
				keys[index].Header = []imap.SearchCriteriaHeaderField{{Key: header, Value: text}}
			} else {
				// Unlike BODY, TEXT includes the headers of the parts, which name the attachments.
				keys[index].Text = []string{text}
			}
		}
		words = append(words, buildOr(keys...))
	}
	return buildAnd(words...)
}
