package imap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
)

func buildNameList() query.Filter {
	names := query.Filter{Kind: query.KindOr}
	for index := range 2000 {
		predicate := query.Predicate{Field: email.FieldSubject, Type: query.Text, Operator: query.OpMatch, Value: fmt.Sprint("dana", index)}
		names.Children = append(names.Children, query.NewFilter(predicate))
	}
	return names
}

func TestKeyOfANameListEndsAtTheFirstNameThatAcceptsEveryMessage(t *testing.T) {
	callCount := 0
	builder := criteriaBuilder{isSearchable: func(*query.Predicate) bool { callCount++; return false }}
	assert.Empty(t, builder.buildKey(buildNameList()))
	assert.Equal(t, 1, callCount)
}

func TestGuessKeyOfANameListEndsOnceItIsTooLong(t *testing.T) {
	callCount := 0
	builder := criteriaBuilder{isGuess: true, isSearchable: func(*query.Predicate) bool { callCount++; return true }}
	assert.Greater(t, len(builder.buildKey(buildNameList())), maxKeyBytes)
	assert.Less(t, callCount, 300)
}
