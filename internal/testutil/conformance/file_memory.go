package conformance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// CheckFileMemory checks that the first reply to queryText depends on PageRequest.MaxFileMemoryBytes alone, or fails on a node with
// less. open returns a connector with that value of Environment.MaxFileMemoryBytes. A file of the reply must need 128 KiB to 16 MiB.
func CheckFileMemory(t *testing.T, queryText string, open func(maxFileMemoryBytes int) source.Connector) {
	t.Helper()
	const minBytes, maxBytes = 128 << 10, 32 << 20
	connectorByBytes := map[int]source.Connector{}
	for byteCount := minBytes; byteCount <= maxBytes; byteCount *= 2 {
		connectorByBytes[byteCount] = open(byteCount)
	}
	fetchRows := func(nodeBytes, requestBytes int) (rows []string, _ error) {
		request := NewRequest(t, connectorByBytes[nodeBytes], queryText)
		request.Limit = 10
		request.MaxFileMemoryBytes = requestBytes
		_, err := connectorByBytes[nodeBytes].FetchPage(t.Context(), request, func(row *source.Row) error {
			rows = append(rows, string(row.JSON)+string(row.Locator))
			return nil
		})
		return rows, err
	}
	expectedByBytes := map[int][]string{}
	for requestBytes, connector := range connectorByBytes {
		require.Equal(t, requestBytes, connector.Capabilities().MaxFileMemoryBytes)
		expected, err := fetchRows(requestBytes, 0)
		require.NoError(t, err)
		expectedByBytes[requestBytes] = expected
		for nodeBytes := range connectorByBytes {
			rows, err := fetchRows(nodeBytes, requestBytes)
			if err != nil && nodeBytes < min(requestBytes, maxBytes/2) {
				require.ErrorContains(t, err, "memory_limit")
				continue
			}
			require.NoError(t, err)
			require.Equal(t, expected, rows, "node with %d bytes, request with %d", nodeBytes, requestBytes)
		}
	}
	assert.NotEqual(t, expectedByBytes[minBytes], expectedByBytes[maxBytes])
}
