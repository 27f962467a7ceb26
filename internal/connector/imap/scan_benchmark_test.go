//go:build connectors

package imap

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generatePlainMail returns messages of about 4 KB, of which 1 in 500 has the word zebra.
func generatePlainMail(messageCount int) (messages []string) {
	for index, row := range testserver.GenerateCorpus(0, messageCount) {
		messages = append(messages, fmt.Sprintf("From: Dana Weiss <%s@example.com>\r\nTo: archive@example.org\r\nDate: %s\r\n"+
			"Message-ID: <%d@example.com>\r\nSubject: %.40s\r\n\r\n%s",
			row.Custodian, row.Time.Format(time.RFC1123Z), index, row.Text, strings.Repeat(row.Text+"\r\n", 8)))
	}
	return messages
}

// loadMailFiles returns the files that match the pattern in FEDSEARCH_MAIL_FILES, without the separator of an mbox file.
func loadMailFiles(t testing.TB) (messages []string) {
	paths, err := filepath.Glob(os.Getenv("FEDSEARCH_MAIL_FILES"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		message := string(content)
		if strings.HasPrefix(message, "From ") {
			_, message, _ = strings.Cut(message, "\n")
		}
		messages = append(messages, message)
	}
	return messages
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkRareWord scans a folder on loopback, and reports the megabytes of mail for each second of this process's CPU.
func BenchmarkRareWord(b *testing.B) {
	server := testserver.StartDovecot(b)
	for folder, messages := range map[string][]string{"plain": generatePlainMail(20_000), "files": loadMailFiles(b)} {
		if len(messages) == 0 {
			continue
		}
		server.WriteMaildir(server.Username, folder, messages)
		b.Run(folder, func(b *testing.B) {
			connector := conformance.NewSubject(b, Open, server.FormatEntry(folder)).OpenConnector(b)
			scanSource(b, connector, "zebra", len(messages)) // Dovecot fills its cache.
			byteCount, startSeconds := len(strings.Join(messages, "")), getCPUSeconds(b)
			b.SetBytes(int64(byteCount))
			benchmarkScan(b, connector, "zebra", len(messages))
			b.ReportMetric(float64(byteCount*b.N)/1e6/(getCPUSeconds(b)-startSeconds), "MB/cpu-s")
		})
	}
}
