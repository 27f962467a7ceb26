//go:build connectors

package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// BenchmarkIMAPPage needs -benchtime 10x, since the mailbox holds 14 pages of the rarest query.
func BenchmarkIMAPPage(b *testing.B) {
	server := testserver.StartDovecot(b)
	messages := make([]string, 7000)
	for index := range messages {
		messages[index] = fmt.Sprintf("From: user%d@example.com\r\nDate: 1 Mar 2024 10:00:00 +0000\r\nSubject: report %d\r\n\r\nword%d %s\r\n",
			index%7, index, index%10, strings.Repeat("the quarterly figures are attached ", 30))
	}
	entry := server.CreateMailbox(b, "Archive", messages)
	for _, text := range []string{"*", "from:user3@example.com", "word3"} {
		b.Run(text+"/direct", func(b *testing.B) {
			proxy := testserver.StartProxy(b, server.Address(), link.Settings{Off: true})
			measurePages(b, text, []string{strings.Replace(entry, server.Address(), proxy.Addr().String(), 1)}, []*link.Listener{proxy.Listener})
		})
		b.Run(text+"/gateway", func(b *testing.B) {
			remote := startGateway(b, "", entry)
			measurePages(b, text, []string{remote.entry}, []*link.Listener{remote.link})
		})
	}
}
