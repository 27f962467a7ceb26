// Package phrase tests whether a search finds a phrase in a text with alternatives.
package phrase

import (
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// IsPossible reports whether any reading of text has the words of phrase.
func IsPossible(text reading.Text, phrase string) bool {
	filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: phrase, IsLenient: true})
	return match.NewPassageFinder("text", filter, false).HasMatch(text, nil)
}
