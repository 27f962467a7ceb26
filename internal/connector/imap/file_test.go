//go:build connectors

package imap

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// Dovecot adds a charset when it describes a part of type text, as it must for a large message.
func TestDovecotFilesLabelledAsText(t *testing.T) {
	t.Parallel()
	const maxFileMemoryBytes = 5 << 20
	var messages []string
	for _, file := range [][]byte{filesample.Build("pdf", "kickback"), []byte(`{"text":"ok\nkickback"}`), bytes.Repeat([]byte("fee "), maxFileMemoryBytes/16)} {
		message := strings.Replace(string(filesample.BuildMail("", "see file", "file", file)), "application/octet-stream", "text/plain", 1)
		messages = append(messages, message, message+strings.Repeat("\r\n", smallMessageBytes))
	}
	open := func(settings *config.Source, environment source.Environment) (source.Connector, error) {
		environment.MaxFileMemoryBytes = maxFileMemoryBytes
		return Open(settings, environment)
	}
	entry := testserver.StartDovecot(t).CreateMailbox(t, "Files", messages)
	conformance.CheckSearches(t, conformance.NewSubject(t, open, entry).OpenConnector(t), map[string]string{
		"kickback": "1 2 3 4", "nkickback OR unsearchable:true": "5 6",
	})
}

func TestDovecotRowsFollowTheFileMemoryOfTheRequest(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("wire,fee\n", 50_000) + "kickback"
	for _, file := range [][]byte{[]byte(text), filesample.BuildZIP("b.csv", text)} {
		entry := testserver.StartDovecot(t).CreateMailbox(t, "Files", []string{string(filesample.BuildMail("", "see file", "file", file))})
		conformance.CheckFileMemory(t, "kickback", func(maxFileMemoryBytes int) source.Connector {
			return conformance.NewSubject(t, func(settings *config.Source, environment source.Environment) (source.Connector, error) {
				environment.MaxFileMemoryBytes = maxFileMemoryBytes
				return Open(settings, environment)
			}, entry).OpenConnector(t)
		})
	}
}
