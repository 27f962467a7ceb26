//go:build connectors

package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestLoweredMaxRowBytesIsRefusedOnlyWhereItDecidesAMatch(t *testing.T) {
	const header = "From: dana@example.com\r\nDate: 1 Mar 2024 10:00:00 +0000\r\nSubject: report\r\n\r\n"
	messages := []string{header + "invoice\r\n", header + strings.Repeat("lorem ipsum\r\n", 100_000) + "invoice\r\n"}
	entry := strings.TrimSpace(testserver.StartDovecot(t).CreateMailbox(t, "Archive", messages)) + "\naliases: {content: text}\nmax_row_bytes: "
	for _, hasGateway := range []bool{false, true} {
		lower, initial, higher := newRoutedEngine(t, entry+"64KiB", hasGateway), newRoutedEngine(t, entry+"1MiB", hasGateway), newRoutedEngine(t, entry+"2MiB", hasGateway)
		for queryText, readsText := range map[string]bool{"invoice": true, "content:invoice": true, "subject:report": false, "*": false} {
			w := newWalk(initial, queryText, api.OrderInterleave, 1)
			w.readRows(t, 1)
			raised := *w
			raised.node, w.node = higher, lower
			assert.Len(t, raised.readRows(t, 3), 2, queryText)
			if readsText {
				require.ErrorContains(t, w.readPage(t.Context()), "max_row_bytes) was lowered from 16777216 to 1048576", queryText)
			} else {
				assert.Len(t, w.readRows(t, 3), 2, queryText)
			}
		}
	}

	lower, initial := startGateway(t, "", entry+"64KiB"), startGateway(t, "", entry+"1MiB")
	outdated := newEngine(t, strings.Replace(initial.entry, initial.url, lower.url, 1))
	require.ErrorContains(t, newWalk(outdated, "invoice", api.OrderInterleave, 3).readPage(t.Context()), "max_row_bytes) was lowered")
}
