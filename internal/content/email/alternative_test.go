package email

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

func TestOnlyAlternativePartsHaveABoundaryBetweenThem(t *testing.T) {
	const body = "; boundary=b\n\n--b\n\nplain words\n--b\nContent-Type: text/html\n\n<p>other words</p>\n--b--\n"
	for mediaType, expected := range map[string][]int{"multipart/alternative": {len("plain words\n\n")}, "multipart/mixed": nil} {
		content, err := Parse([]byte("Content-Type: " + mediaType + body)).Extract(nil)
		require.NoError(t, err)
		text, offsets := reading.Text{Value: content.Text, Alternatives: content.Alternatives}.CutBoundaries()
		assert.Equal(t, "plain words\n\nother words", text.Value)
		assert.Equal(t, expected, offsets, mediaType)
	}
}
