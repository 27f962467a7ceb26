//go:build connectors

package imap

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestConnectionWithAStaleOpenFolderKeepsThePosition(t *testing.T) {
	f := fixture{testserver.StartDovecot(t).MailServer}
	for _, name := range []string{"A", "B", "C"} {
		f.CreateMailbox(t, name, generateMessages(name, 3))
	}
	entry := f.FormatEntry("*") + "limits: {max_concurrency: 1}"
	idle, active := openConnector(t, entry), openConnector(t, entry)
	rowsByOrder, folders := startWalks(t, active, 1)
	// This request leaves the first folder open.
	request := newResumeRequest(source.OrderSource, rowsByOrder[source.OrderSource])
	_, _, err := conformance.FetchRows(t.Context(), idle, source.PageRequest{Locators: []string{rowsByOrder[source.OrderSource][0].Locator}})
	require.NoError(t, err)

	f.moveMessages(t, folders[2], folders[0], 1)
	rows, err := readRemainder(t, active, request)
	require.NoError(t, err)
	require.Len(t, rows, 8)
	rows, err = readRemainder(t, idle, newResumeRequest(source.OrderSource, rows))
	require.NoError(t, err)
	assert.Empty(t, rows)
}
