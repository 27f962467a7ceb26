package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// maxExactConjunctions is the number of AND operands up to which an OR is sent as it is.
	maxExactConjunctions = 4
	// MaxWordsPerTerm words of a phrase are nearly as selective as all of them.
	MaxWordsPerTerm = 3
)

// FindCover returns predicates of filter, each of which passes isUsable, such that every match of filter satisfies at
// least one. It returns nil if there are none. Of the operands of an AND it takes that with the longest values.
func FindCover(filter query.Filter, isUsable func(*query.Predicate) bool) (cover []*query.Predicate) {
	if filter.Kind == query.KindPredicate && isUsable(filter.Predicate) {
		return []*query.Predicate{filter.Predicate}
	}
	for _, child := range filter.Children {
		switch childCover := FindCover(child, isUsable); {
		case filter.Kind == query.KindOr && childCover == nil:
			return nil
		case filter.Kind == query.KindOr:
			cover = append(cover, childCover...)
		case filter.Kind == query.KindAnd && measureShortestValue(childCover) > measureShortestValue(cover):
			cover = childCover
		}
	}
	return cover
}

func measureShortestValue(predicates []*query.Predicate) int {
	if predicates == nil {
		return -1
	}
	return len(slices.MinFunc(predicates, func(a, b *query.Predicate) int { return cmp.Compare(len(a.Value), len(b.Value)) }).Value)
}

// FlattenDisjunction returns the operands of an OR that accepts a superset of the given one. In a long list it replaces
// each AND of text terms with one of them, so that the store can look for all the terms in one pass.
func FlattenDisjunction(operands []query.Filter) []query.Filter {
	var flattened []query.Filter
	conjunctionCount := 0
	for _, operand := range operands {
		cover := FindCover(operand, func(predicate *query.Predicate) bool { return predicate.Type == query.Text })
		if operand.Kind != query.KindAnd || cover == nil {
			flattened = append(flattened, operand)
			continue
		}
		conjunctionCount++
		for _, predicate := range cover {
			flattened = append(flattened, query.Filter{Kind: query.KindPredicate, Predicate: predicate})
		}
	}
	if conjunctionCount <= maxExactConjunctions {
		return operands
	}
	return flattened
}

// GroupWords returns up to MaxWordsPerTerm sorted sets, such that a text that has every word of one of the terms has a
// word of each set. The first set holds the longest word of each term. No term may be empty.
func GroupWords(terms [][]string) [][]string {
	groups := make([][]string, MaxWordsPerTerm)
	for _, words := range terms {
		words = slices.SortedStableFunc(slices.Values(words), func(a, b string) int { return cmp.Compare(len(b), len(a)) })
		for index := range groups {
			groups[index] = append(groups[index], words[min(index, len(words)-1)])
		}
	}
	for index, group := range groups {
		slices.Sort(group)
		groups[index] = slices.Compact(group)
	}
	return slices.CompactFunc(groups, slices.Equal)
}

// IsAnyLenient reports whether one of predicates has IsLenientAtSource. Those of one field differ if only an alias of it names people.
func IsAnyLenient(predicates []*query.Predicate) bool {
	return slices.ContainsFunc(predicates, func(predicate *query.Predicate) bool { return predicate.IsLenientAtSource })
}

// AcceptsUnreadableAddresses reports whether a value with match.IsUnreadableAddress may be a possible match of one of keywords.
func AcceptsUnreadableAddresses(keywords []*query.Predicate) bool {
	// The words may stand for a pattern of addresses.
	return slices.ContainsFunc(keywords, IsWordSearch) || IsAnyLenient(keywords) && slices.ContainsFunc(keywords, func(keyword *query.Predicate) bool {
		return keyword.Operator == query.OpPrefix || strings.Contains(keyword.Value, "@")
	})
}

// UnreadableAddressExpression is found in every keyword that satisfies match.IsUnreadableAddress.
const UnreadableAddressExpression = `=|IMCEA|mcea`

// FormatKeywordRegexp returns an expression without anchors that every match of a keyword predicate contains, or "".
func FormatKeywordRegexp(predicate *query.Predicate) string {
	if predicate.Operator == query.OpPrefix {
		return spelling.ExpandPrefix(predicate.Value).FormatRegexp()
	}
	if predicate.AcceptsTags {
		return FormatTaggedAddressRegexp(predicate.Value)
	}
	pattern, _ := spelling.ExpandKeyword(predicate.Value)
	return pattern.FormatRegexp()
}

// FormatTaggedAddressRegexp returns an expression for the local part of address, and then either its domain or the first word of a tag.
// With the domain after a tag, the automaton of a list would track each address.
func FormatTaggedAddressRegexp(address string) string {
	index := strings.IndexByte(address, '@')
	localPart, _ := spelling.ExpandKeyword(address[:index])
	domain, _ := spelling.ExpandKeyword(address[index:])
	return localPart.FormatRegexp() + "([+][0-9a-z]*|" + domain.FormatRegexp() + ")"
}

// ListExactSpellings returns the values that satisfy a keyword equality, with ASCII letters in lower case, or nil if they
// cannot be listed.
func ListExactSpellings(predicate *query.Predicate) []string {
	// maxSpellings bounds the values with which one keyword is compared. Beyond it a regular expression is used.
	const maxSpellings = 256
	if predicate.Type != query.Keyword || predicate.Operator != query.OpEqual {
		return nil
	}
	if pattern, isExact := spelling.ExpandKeyword(predicate.Value); isExact {
		return pattern.ListSpellings(maxSpellings)
	}
	return nil
}
