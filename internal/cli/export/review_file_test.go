package export

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/api"
)

const reviewText = `{"source":"mail","id":"1","tags":["responsive"]}
{"source":"mail","id":"2","tags":["hot","responsive"],"note":"x","reviewer":"dana"}
{"source":"chat","id":"1","tags":["Responsive"]}
{"source":"mail","id":"1","tags":[]}
{"source":"mail","id":"3","uid_validity":1,"tags":["responsive"]}
{"source":"mail","id":"3","uid_validity":2,"note":"another message"}
`

func readSelectionOf(t *testing.T, text, tag string) (*Selection, error) {
	path := filepath.Join(t.TempDir(), "review.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadSelection(path, tag)
}

func TestLaterLineOfAReviewReplacesAnEarlierOne(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(reviewText)
	require.NoError(t, err)
	for _, text := range []string{
		reviewText, utf16, "\uFEFF" + strings.ReplaceAll(reviewText, "\n", "\r\n\r\n"), strings.Replace(reviewText, "\n", "\uFEFF", 1),
	} {
		selection, err := readSelectionOf(t, text, "responsive")
		require.NoError(t, err)
		assert.Equal(t, &Selection{
			Tag: "responsive", Rows: []api.RecordReference{{Source: "mail", ID: "2"}, {Source: "mail", ID: "3", UIDValidity: 1}},
			SimilarTags: []string{"Responsive"},
		}, selection)
	}
}

func TestReviewErrorsNameTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"": `no row of`, `{"source":"mail","id":4}`: "line 7: id is a JSON number", `{"source":"mail"}`: "line 7: source or id is missing",
		`{"source":"mail","id":"4","tags":"hott"}`: "tags is a JSON string", `{"source":"ma`: "line 7: unexpected EOF",
		strings.Repeat(" ", maxReviewLineBytes): "line 7",
	} {
		_, err := readSelectionOf(t, reviewText+line, "hott")
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzParseReview(f *testing.F) {
	f.Add(reviewText)
	f.Fuzz(func(t *testing.T, text string) {
		entries, _ := parseReview(strings.NewReader(text))
		for index, entry := range entries {
			for _, other := range entries[:index] {
				require.False(t, isSameRow(entry.RecordReference, other.RecordReference))
			}
		}
	})
}
