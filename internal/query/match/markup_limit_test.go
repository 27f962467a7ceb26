package match

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func TestMarkupWithTooManyAlternativesIsAPossibleMatch(t *testing.T) {
	for _, test := range []struct {
		tagCount int
		word     string
		expected Result
	}{
		{100, "okapi", No}, {100, "zebra", Possible}, {20_000, "okapi", Possible}, {200_000, "zebra", Possible}, {200_000, "wire", Certain},
	} {
		var builder record.Builder
		var row record.Record
		builder.Reset("1")
		builder.AddString("text", "wire big<b>zebra "+strings.Repeat("a<b>", test.tagCount))
		require.NoError(t, builder.Finish(&row))
		filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: test.word, ReadsMarkup: true})
		require.Equal(t, test.expected, Compile(filter).Evaluate(&row), "%+v", test)
	}
}
