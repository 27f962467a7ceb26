package email

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAttachmentWithoutANameIsListedByAnExtension(t *testing.T) {
	for header, expected := range map[string][]string{
		"Content-Type: message/rfc822\nContent-Disposition: attachment": {".eml"},
		"Content-Type: text/plain\nContent-Disposition: attachment":     {".txt"},
		"Content-Type: image/png\nContent-Disposition: attachment":      {".png"},
		"Content-Type: application/pdf":                                 {".pdf"},
		"Content-Type: application/octet-stream":                        {".bin"},
		"Content-Type: image/png":                                       nil,
		"Content-Type: application/pgp-signature":                       nil,
		"Content-Type: text/html":                                       nil,
	} {
		content, err := Parse([]byte("Content-Type: multipart/mixed; boundary=b\n\n--b\n\nSee below.\n--b\n" + header + "\n\nzebra\n--b--\n")).Extract(nil)
		require.NoError(t, err)
		assert.Equal(t, expected, content.AttachmentNames, header)
	}
}

func TestBodyWithALineOfBase64IsReadAsAFile(t *testing.T) {
	line := strings.Repeat("emVicmEg", 8)
	for padding := range len(line) + 2 {
		prefix := strings.Repeat("a ", len(line))[:padding]
		for body, expected := range map[string]bool{
			prefix + "\n" + line + "\n": true, prefix + "<p>" + line[:60]: true, prefix + " " + line[:59]: false, prefix + " https://x.example/?id=" + line: false,
		} {
			isRead := false
			_, err := Parse([]byte("Subject: a\n\n" + body)).Extract(func(string, string, []byte) ([]Attachment, []string, error) {
				isRead = true
				return nil, nil, nil
			})
			require.NoError(t, err)
			assert.Equal(t, expected, isRead, body)
		}
	}
}
