package mysql

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
)

// A sort without an index compares only max_sort_length bytes of the weights of an id, while a cursor compares the whole id.
// A collation with several levels pads each to the declared length of the column, so even a short id can be cut.
const (
	// maxIndexedBytes is the longest key of an index, and so the longest column that can be read in order without a sort.
	maxIndexedBytes = 3072
	// maxSortLength holds the weights of maxIndexedBytes characters: up to 8 of 2 bytes at each of 4 levels.
	maxSortLength = 64 * maxIndexedBytes
	// minSortBufferBytes holds the 15 keys without which the server refuses to sort.
	minSortBufferBytes = 4 << 20
	// maxCharactersPerCursorByte allows for the digits that a cursor packs.
	maxCharactersPerCursorByte = 3
)

// formatIDSortKey returns the expression by which ids sort. If no index can give their order, it has the length of the
// longest id that fits a cursor, since the server would size the weights by the type.
func (t *table) formatIDSortKey() string {
	declaredBytes := t.id.declaredLength
	if strings.HasPrefix(t.id.collation, "utf8mb4") {
		declaredBytes *= 4
	}
	if !t.id.isText() || t.id.hasType("char", "varchar") && declaredBytes <= maxIndexedBytes {
		return t.id.quoteName()
	}
	return fmt.Sprintf("LEFT(%s, %d)", t.id.quoteName(), maxCharactersPerCursorByte*t.capabilities.MaxCursorBytes)
}

// weightedID is a text id with its WEIGHT_STRING.
type weightedID struct {
	text   string
	weight []byte
}

// compare returns the order of w relative to previous in their collation. The weights lack the spaces with which a comparison pads the
// shorter id, so they do not decide if an id may have a character that sorts at or below a space.
func (w *weightedID) compare(previous *weightedID) keyset.IDOrder {
	if previous == nil {
		return keyset.IDUnordered
	}
	order := keyset.NewIDOrder(bytes.Compare(w.weight, previous.weight))
	hasUnprintable := strings.ContainsFunc(w.text+previous.text, func(character rune) bool { return !unicode.IsPrint(character) })
	isPrefix := bytes.HasPrefix(w.weight, previous.weight) || bytes.HasPrefix(previous.weight, w.weight)
	if order != keyset.IDEqual && (hasUnprintable || isPrefix) {
		return keyset.IDUnordered
	}
	return order
}
