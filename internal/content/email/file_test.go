package email

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A server that describes the parts of a large message adds a charset to each part of type text.
func TestFileLabelledAsTextReachesTheFileReader(t *testing.T) {
	for disposition, names := range map[string][]string{"": nil, "attachment": {".txt"}} {
		part := Part{MediaType: "text/plain", Disposition: disposition, Parameters: map[string]string{"charset": "us-ascii"}, Body: []byte("%PDF-1.4")}
		content, err := part.Extract(func(name, _ string, file []byte) ([]Attachment, []string, error) {
			return []Attachment{{Name: name, Text: "text of " + string(file)}}, nil, nil
		})
		require.NoError(t, err)
		assert.Equal(t, Content{AttachmentNames: names, Attachments: []Attachment{{Name: "text/plain", Text: "text of %PDF-1.4"}}}, content)
	}
}

func TestInlineFileIsNotRepeatedAsAnAttachment(t *testing.T) {
	content, err := Parse([]byte("Content-Type: text/plain; name=a.txt\n\nlion\n")).Extract(readPlainText)
	require.NoError(t, err)
	assert.Equal(t, Content{Text: "lion", AttachmentNames: []string{"a.txt"}}, content)
}

func FuzzReadSignedContent(f *testing.F) {
	f.Add([]byte("\x30\x80" + signedDataType + "\xa0\x80\x30\x80\x02\x01\x01\x31\x00\x30\x09\x06\x00\xa0\x05\x04\x03fee"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		content, _ := ReadSignedContent(encoded)
		require.LessOrEqual(t, len(content), len(encoded))
	})
}
