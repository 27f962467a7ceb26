//go:build connectors

package mixedbench

import (
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

var (
	mailPattern  = flag.String("mail", "", "a pattern of message files, for the group real_mail of BenchmarkMatter and BenchmarkMailScan")
	messageCount = flag.Int("messages", 76_000, "number of messages of each group of BenchmarkMailScan, or a tenth of it with attachments")
)

// loadMailFiles returns the files of mailPattern, without the separator of an mbox file.
func loadMailFiles(b *testing.B) (messages []string) {
	paths, _ := filepath.Glob(*mailPattern)
	if paths == nil {
		b.Skip("-mail matches no file")
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(b, err)
		message := string(content)
		if strings.HasPrefix(message, "From ") {
			_, message, _ = strings.Cut(message, "\n")
		}
		messages = append(messages, message)
	}
	return messages
}

func formatMessage(row testserver.CorpusRow, rest string) string {
	return fmt.Sprintf("From: %s@example.com\r\nTo: archive@example.org\r\nDate: %s\r\nMessage-ID: <%d@example.com>\r\nSubject: %.40s\r\n%s",
		row.Custodian, row.Time.Format(time.RFC1123Z), row.ID, row.Text, rest)
}

func formatPlainMessage(row testserver.CorpusRow) string {
	return formatMessage(row, "\r\n"+strings.Repeat(row.Text+"\r\n", paragraphCount))
}

// generateMailWithFiles returns messages that each have a PDF or a DOCX file of 3,000 words.
func generateMailWithFiles() (messages []string) {
	const rowsPerFile = 50
	for rows := range slices.Chunk(generateRows(0, 100*rowsPerFile), rowsPerFile) {
		var text, encoded strings.Builder
		for _, row := range rows {
			for words := range slices.Chunk(strings.Fields(row.Text), 10) {
				text.WriteString(strings.Join(words, " ") + "\n")
			}
		}
		extension := []string{"pdf", "docx"}[len(messages)%2]
		for line := range slices.Chunk(filesample.Build(extension, text.String()), 57) {
			encoded.WriteString(base64.StdEncoding.EncodeToString(line) + "\r\n")
		}
		messages = append(messages, formatMessage(rows[0], fmt.Sprintf("Content-Type: multipart/mixed; boundary=a\r\n\r\n--a\r\n\r\n%s\r\n--a\r\n"+
			"Content-Type: application/octet-stream; name=a.%s\r\nContent-Transfer-Encoding: base64\r\n\r\n%s--a--\r\n", rows[0].Text, extension, &encoded)))
	}
	return messages
}

// BenchmarkMailScan searches one Dovecot folder for a word that 1 message in 500 has, through a gateway 80 ms away.
func BenchmarkMailScan(b *testing.B) {
	prepareBinary(b)
	b.Run("plain", func(b *testing.B) {
		var messages []string
		for _, row := range generateRows(0, *messageCount) {
			messages = append(messages, formatPlainMessage(row))
		}
		measureMailScan(b, messages, *messageCount)
	})
	b.Run("real_mail", func(b *testing.B) { measureMailScan(b, loadMailFiles(b), *messageCount) })
	b.Run("attachments", func(b *testing.B) { measureMailScan(b, generateMailWithFiles(), *messageCount/10) })
}

// measureMailScan repeats templates up to totalCount messages.
func measureMailScan(b *testing.B, templates []string, totalCount int) {
	// The letters of the word are frequent, so that no filter gains from a rare one.
	const word, interval, roundTrip = "tarsier", 500, 80 * time.Millisecond
	messages, byteCount := make([]string, totalCount), 0
	for index := range messages {
		if messages[index] = templates[index%len(templates)]; index%interval == 0 {
			messages[index] += "\r\n" + word + "\r\n"
		}
		byteCount += len(messages[index])
	}
	server := testserver.StartDovecot(b)
	server.WriteMaildir(server.Username, "INBOX", messages)
	buildMailCache(b, server.Connect(b), "INBOX")
	for _, coreCount := range slices.Compact([]int{4, runtime.NumCPU()}) {
		b.Run(fmt.Sprint("cores=", coreCount), func(b *testing.B) {
			gateway := testserver.NewInstance(b, "gateway")
			gateway.Environment = []string{fmt.Sprint("GOMAXPROCS=", coreCount)}
			entry := "- " + strings.ReplaceAll(strings.TrimSpace(server.FormatEntry("INBOX")), "\n", "\n  ") + "\n"
			peers := startFleet(b, []linkedSource{{entry: startGateway(b, gateway, entry, link.Settings{RoundTrip: roundTrip, HandshakeRoundTrips: 1})}})
			request := api.SearchRequest{Query: word}
			peers.readWalk(b, request, totalCount) // This opens the connections.
			const walkCount = 3
			var nextPages []timedPage
			start, startCPU := time.Now(), gateway.ReadCPUTime()
			for range walkCount {
				pages, rowCount := peers.readWalk(b, request, totalCount), 0
				for index, page := range pages {
					rowCount += len(page.Rows)
					if index > 0 && len(page.Rows) == len(pages[0].Rows) && page.NextPageToken != "" {
						nextPages = append(nextPages, page)
					}
				}
				require.GreaterOrEqual(b, rowCount, totalCount/interval*9/10)
			}
			megabytes := float64(walkCount*byteCount) / 1e6
			b.ReportMetric(megabytes/time.Since(start).Seconds(), "MB/s")
			b.ReportMetric(megabytes/(gateway.ReadCPUTime()-startCPU).Seconds(), "MB/cpu-s")
			reportDurations(b, "next", nextPages, roundTrip)
		})
	}
}
