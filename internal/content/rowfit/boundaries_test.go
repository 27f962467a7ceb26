package rowfit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// TestNoTermMatchesAcrossABoundaryInAnyRowSize moves the boundary through the passage of a phrase, which takes its index in a shortened row.
func TestNoTermMatchesAcrossABoundaryInAnyRowSize(t *testing.T) {
	filler := strings.Repeat("office supplies ", 3000)
	for offset := 0; offset < 2*match.PassageBytes; offset += 113 {
		joined := reading.Join([]reading.Text{{Value: filler[:offset] + " privileged"}, reading.Text{Value: "kickback " + filler}.WithBoundary()}, "\n\n")
		phrase := strings.Repeat("wire transfer ", 20)
		document := Document{ID: "1", Members: []Member{NewContent("text", reading.Text{Value: filler + phrase + filler}, joined)}}
		for text, expected := range map[string]bool{
			`"privileged kickback"`: false, "privileged W/5 kickback": false, "NOT (privileged W/5 kickback)": true, `"kickback office"`: true,
			`"` + phrase + `"`: true, `regex("privileged\s+kickback")`: false, `-regex("privileged\s+kickback")`: true, `regex("kickback\s+office")`: true,
		} {
			parsed, err := query.Parse(text)
			require.NoError(t, err)
			filter := parsed.Bind(query.Schema{{Name: "text", Type: query.Text}})
			for _, maxRowBytes := range []int{16 << 10, 1 << 20} {
				var row record.Record
				require.NoError(t, document.BuildRow(&row, maxRowBytes, filter), text)
				require.Equal(t, expected, match.Compile(filter).Match(&row), "%s with offset %d and maxRowBytes %d", text, offset, maxRowBytes)
			}
		}
	}
}

func TestExpressionAcrossABoundaryRefusesNoLongRow(t *testing.T) {
	filler := strings.Repeat("office supplies ", 30000)
	joined := reading.Join([]reading.Text{{Value: filler + "privileged 東"}, reading.Text{Value: "京 kickback " + filler}.WithBoundary()}, "\n\n")
	document := Document{ID: "1", Members: []Member{NewContent("text", joined)}}
	for text, expected := range map[string]bool{`regex("東\s+京")`: false, "東京": false, `regex("京 kickback")`: true, `regex("^京")`: true} {
		parsed, err := query.Parse(text)
		require.NoError(t, err)
		filter := parsed.Bind(query.Schema{{Name: "text", Type: query.Text}})
		for _, maxRowBytes := range []int{16 << 10, 2 << 20} {
			var row record.Record
			require.NoError(t, document.BuildRow(&row, maxRowBytes, filter), text)
			require.Equal(t, expected, match.Compile(filter).Match(&row), "%s with maxRowBytes %d", text, maxRowBytes)
		}
	}
}
