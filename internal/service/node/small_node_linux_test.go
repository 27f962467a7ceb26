// The race detector multiplies resident memory.

//go:build !race

package node_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallNodeWithManyClientsStaysWithinMemoryLimit(t *testing.T) {
	for configuredMiB, limitMiB := range map[int]uint64{32: 64, 128: 128} {
		t.Run(fmt.Sprint(configuredMiB, "MiB"), func(t *testing.T) {
			node := newProcess(t, "")
			node.writeFile("fedsearch.yaml", fmt.Sprintf("token_key_file: token.keys\nmemory_limit: %dMiB\n", configuredMiB)+
				authNone+"sources:\n"+startMockSource(t, 3).formatEntry("mail"))
			node.start()
			if configuredMiB == 32 {
				node.waitForLog("memory_limit 32MiB is less than the process needs, and is read as 64MiB", 1)
			}
			for range 15 * limitMiB {
				connection, err := net.Dial("tcp", strings.TrimPrefix(node.url, "http://"))
				require.NoError(t, err)
				defer connection.Close()
				// The node may refuse a client. Otherwise its "100 Continue" shows that it waits for the body.
				_, _ = io.WriteString(connection, "POST /v1/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n"+
					"Expect: 100-continue\r\nCookie: "+strings.Repeat("a", 15_000)+"\r\n\r\n")
				_, _ = connection.Read(make([]byte, 1))
			}
			require.LessOrEqual(t, readPeakMemory(t, node), limitMiB<<20)
		})
	}
}
