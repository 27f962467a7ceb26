//go:build connectors

package gateway_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// openBothPaths returns an engine that reads entry directly, and one that reads it through a gateway.
func openBothPaths(t *testing.T, entry string) map[string]*engine.Engine {
	return map[string]*engine.Engine{
		"direct": newEngine(t, entry), "gateway": newEngine(t, startGateway(t, "", entry).entry),
	}
}

func downloadReference(t *testing.T, node *engine.Engine, reference api.RecordReference) (original string, err error) {
	err = node.StreamContent(t.Context(), engine.Caller{}, reference, func(content *source.Content) error {
		body, err := io.ReadAll(content.Body)
		original = string(body)
		return err
	})
	return original, err
}

func TestReferenceToReplacedFolderOpensNoOtherMessage(t *testing.T) {
	const oldMessage, newMessage = "Subject: old\r\n\r\nold\r\n", "Subject: new\r\n\r\nnew\r\n"
	server := testserver.StartDovecot(t)
	nodeByPath := openBothPaths(t, server.CreateMailbox(t, "A", []string{oldMessage}))
	acceptRow := func(*api.Row) error { return nil }
	referenceByPath := map[string]api.RecordReference{}
	for path, node := range nodeByPath {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*"})
		require.NoError(t, err)
		reference := page.Rows[0].GetReference()
		require.NotZero(t, reference.UIDValidity, path)
		require.NoError(t, node.FetchRecord(t.Context(), engine.Caller{}, reference, acceptRow))
		original, err := downloadReference(t, node, reference)
		require.NoError(t, err)
		assert.Equal(t, oldMessage, original, path)
		referenceByPath[path] = reference
	}
	require.NoError(t, server.Connect(t).Rename("A", "Damaged", nil).Wait())
	server.CreateMailbox(t, "A", []string{newMessage})
	for path, node := range nodeByPath {
		reference := referenceByPath[path]
		require.ErrorContains(t, node.FetchRecord(t.Context(), engine.Caller{}, reference, acceptRow), "UIDVALIDITY", path)
		_, err := downloadReference(t, node, reference)
		require.ErrorContains(t, err, "UIDVALIDITY", path)
		reference.UIDValidity = 0
		original, err := downloadReference(t, node, reference)
		require.NoError(t, err)
		assert.Equal(t, newMessage, original, path)
	}
}

func TestLinkWithoutAUIDValidityOpensNoOtherMessage(t *testing.T) {
	knownbug.Run(t, "the link opens another message", func(t *testing.T) {
		const oldMessage, newMessage = "Subject: old\r\n\r\nold\r\n", "Subject: new\r\n\r\nnew\r\n"
		server := testserver.StartDovecot(t)
		node := newEngine(t, server.CreateMailbox(t, "A", []string{oldMessage}))
		row := fetchPage(t, node, api.SearchRequest{Query: "*"}).Rows[0]
		require.NoError(t, server.Connect(t).Rename("A", "Damaged", nil).Wait())
		server.CreateMailbox(t, "A", []string{newMessage})
		original, _ := downloadReference(t, node, api.RecordReference{Source: row.Source, ID: row.ID})
		assert.NotEqual(t, newMessage, original, "the link opens another message")
	})
}
