package extract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMailboxFileHoldsEachPartyOnce(t *testing.T) {
	const message = "From dana@north.example Fri Mar  1 08:00:00 2024\nFrom: Dana <dana@north.example>\nTo: Lee <lee@north.example>\n\nHello\n\n"
	parties := readContent(t, "archive.mbox", []byte(strings.Repeat(message, 100))).Parties
	assert.Equal(t, []string{"dana@north.example", "lee@north.example"}, parties.Addresses)
	assert.Equal(t, []string{"Dana", "Lee"}, parties.Names)
}
