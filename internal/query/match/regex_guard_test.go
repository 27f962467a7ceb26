package match

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
)

// expiringContext is cancelled from the second call of Err on.
type expiringContext struct {
	context.Context
	callCount int
}

func (c *expiringContext) Err() error {
	if c.callCount++; c.callCount > 1 {
		return context.Canceled
	}
	return nil
}

func TestRegexOverALongTextEndsWithItsContext(t *testing.T) {
	text := strings.Repeat("wire fee, ", WindowBytes/2) + "zebra"
	for _, pattern := range []string{`(?:\w+\W+){0,2}zebra`, `[a-z]{2}br`, `\w.*zebra$`} {
		newFinder := func() *PassageFinder {
			filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpRegex, Value: pattern})
			finder := NewPassageFinder("text", filter, true)
			finder.Guard = NewGuard(&expiringContext{Context: t.Context()}, nil)
			return finder
		}
		finder := newFinder()
		assert.Empty(t, finder.listRegexPassages([]string{text}, true), pattern)
		require.ErrorIs(t, finder.Guard.Err(), context.Canceled, pattern)
		finder = newFinder()
		finder.HasMatch(reading.Text{Value: text}, nil)
		require.ErrorIs(t, finder.Guard.Err(), context.Canceled, pattern)
	}
}

func TestGuardChangesNoMatchOfARegex(t *testing.T) {
	text := "é\xff" + strings.Repeat("wire fée, ", WindowBytes/10+1) + "\nZebra 42"
	for _, pattern := range []string{`(?:\w+\W+){0,2}zebra`, `^.{3}`, `(?s).\b\d+$`, `(?m)^z.*`, `(?s)^wire.*`, `(?s)f.e\B.*`} {
		expected := getRegex(pattern).findGuardedMatch(nil, []byte(text), new([]byte))
		finder := NewPassageFinder("text", query.NewConstant(true), true)
		finder.Guard = NewGuard(t.Context(), nil)
		assert.Equal(t, expected, finder.findRegexMatch(finder.Guard, &query.Predicate{Value: pattern}, text), pattern)
	}
}
