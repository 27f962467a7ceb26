package node_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestSmallNodeWithManyClientsStaysWithinMemoryLimit(t *testing.T) {
	knownbug.Run(t, `is not less than or equal to "33554432"`, func(t *testing.T) {
		node := newProcess(t, "")
		node.writeFile("fedsearch.yaml", "token_key_file: token.keys\nmemory_limit: 32MiB\n"+authNone+"sources:\n"+startMockSource(t, 3).formatEntry("mail"))
		node.start()
		for range 280 {
			connection, err := net.Dial("tcp", strings.TrimPrefix(node.url, "http://"))
			require.NoError(t, err)
			defer connection.Close()
			// The node may refuse a client. Otherwise its "100 Continue" shows that it waits for the body.
			_, _ = io.WriteString(connection, "POST /v1/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\nExpect: 100-continue\r\n"+
				"Cookie: "+strings.Repeat("a", 15_000)+"\r\n\r\n")
			_, _ = connection.Read(make([]byte, 1))
		}
		require.LessOrEqual(t, readPeakMemory(t, node), uint64(32<<20))
	})
}
