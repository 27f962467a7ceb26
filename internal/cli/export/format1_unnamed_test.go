package export

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFormat1RowMatchesARecordThatListsAnUnnamedAttachment(t *testing.T) {
	newGetter := func(attachments string) func(string) []byte {
		return func(name string) []byte {
			return []byte(map[string]string{"text": `"fyi"`, "attachments": attachments}[name])
		}
	}
	body := readMessageBody(newGetter(`["a.pdf"]`))
	assert.True(t, body.matchesRecord(newGetter(`[".eml","a.pdf"]`)))
	assert.False(t, body.matchesRecord(newGetter(`["b.eml","a.pdf"]`)))
}
