package native

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestProjectingSourceFetchesOneRecordByID(t *testing.T) {
	const empty, row = `{"rows":[],"next_cursor":"a"}`, `{"rows":[{"id":"17","text":"zebra"}],"next_cursor":null}`
	for _, test := range []struct {
		id       string
		replies  []string
		expected string
	}{
		{"17", []string{empty, row}, `{"id":"17","text":"zebra"}`},
		{"17", []string{empty, `{"rows":[],"next_cursor":null}`}, source.ErrRecordNotFound.Error()},
		{"18", []string{row}, "was not asked for"},
		{"17", []string{empty}, "do not end"},
	} {
		replies := make(chan string, maxEmptyReplyCount+1)
		for index := range cap(replies) {
			replies <- test.replies[min(index, len(test.replies)-1)]
		}
		reader, canRead := source.As[source.RecordReader](openSource(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			assert.Contains(t, string(body), `"ids":["`+test.id+`"]`)
			assert.Contains(t, string(body), `"filter":null`)
			_, _ = io.WriteString(writer, <-replies)
		}, "projection: true"))
		require.True(t, canRead)
		var actual string
		if err := reader.FetchRecord(t.Context(), test.id, func(row *source.Row) error {
			actual = string(row.JSON)
			return nil
		}); err != nil {
			actual = err.Error()
		}
		assert.Contains(t, actual, test.expected)
	}
}
