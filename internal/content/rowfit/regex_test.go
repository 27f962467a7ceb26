package rowfit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

func TestLongMatchOfAGreedyExpressionFitsInARow(t *testing.T) {
	filler := strings.Repeat("office supplies ", 4000)
	document := Document{ID: "1", Members: []Member{NewText("text", filler+"kickback "+filler)}}
	for _, text := range []string{`regex(".*kickback.*")`, `regex("^.*kickback")`, `regex("kickback.*supplies")`} {
		parsed, err := query.Parse(text)
		require.NoError(t, err)
		filter := parsed.Bind(query.Schema{{Name: "text", Type: query.Text}})
		var row record.Record
		require.NoError(t, document.BuildRow(&row, 16<<10, filter), text)
		require.True(t, match.Compile(filter).Match(&row), text)
		require.Contains(t, string(row.GetValue("text")), "kickback", text)
	}
}
