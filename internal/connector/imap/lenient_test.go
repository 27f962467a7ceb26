//go:build connectors

package imap

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestDisplayNameMatchesAcrossInvisibleDifferences(t *testing.T) {
	entry := testserver.StartDovecot(t).CreateMailbox(t, "A", []string{"From: =?utf-8?q?=C4=B0brahim_Y=C4=B1l=C2=ADmaz?= <a@x.example>\r\nSubject: =?utf-8?q?kick=C2=ADback?=\r\n\r\nbody\r\n"})
	connector := openConnector(t, entry)
	assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry+"server_search: text"), "subject:kickback"), 1)
	for _, text := range []string{"from:ibrahim", `participants:"Ibrahim Yilmaz"`, "yilmaz"} {
		assert.Len(t, conformance.SearchIDs(t, connector, text), 1, text)
	}
}
