package iterator

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/record"
)

// idOrders is a set of orders of ids. They compare as record.CompareIDs says, or bytewise. Tokens store these values.
type idOrders uint8

const (
	idsRise idOrders = 1 << iota
	idBytesRise
	idsFall
	idBytesFall

	allIDOrders = idsRise | idBytesRise | idsFall | idBytesFall
)

// listIDOrders returns the orders in which next follows previous. An id may follow a keyword and a zero byte.
func listIDOrders(previous, next string) idOrders {
	bytewise := strings.Compare(previous, next)
	byValue := bytewise
	index := strings.IndexByte(previous, 0) + 1
	keyword, id, _ := strings.Cut(next, "\x00")
	if index == 0 || strings.HasPrefix(next, previous[:index]) {
		byValue = record.CompareIDs(previous[index:], next[index:])
	} else if isKeywordArray(previous[:index-1]) || isKeywordArray(keyword) {
		byKeyword := slices.Compare(listKeywords(previous[:index-1]), listKeywords(keyword))
		byValue = cmp.Or(byKeyword, record.CompareIDs(previous[index:], id))
	}
	return [...]idOrders{idsRise, 0, idsFall}[byValue+1] | [...]idOrders{idBytesRise, 0, idBytesFall}[bytewise+1]
}

// isKeywordArray reports whether text is a JSON array that is empty or starts with a string.
func isKeywordArray(text string) bool {
	elements, hasBracket := strings.CutPrefix(text, "[")
	return hasBracket && strings.IndexAny(strings.TrimSpace(elements), `"]`) == 0 && json.Valid([]byte(text))
}

// listKeywords returns the elements of text if it is an array, and otherwise text itself unless it is empty.
func listKeywords(text string) (keywords []string) {
	if text != "" && !isKeywordArray(text) {
		return []string{text}
	}
	for literal := range record.IterateScalars([]byte(text)) {
		keywords = append(keywords, record.FormatValue(literal))
	}
	return keywords
}
