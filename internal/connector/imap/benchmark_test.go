//go:build connectors

package imap

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateArchive returns 100 messages a day, from 20 senders. Each has attachmentBytes of attachment.
func generateArchive(messageCount, attachmentBytes int) []string {
	body := "\r\n" + strings.Repeat("the quarterly figures are attached\r\n", 80)
	if attachmentBytes > 0 {
		body = formatMultipart("a", body, "Content-Type: application/octet-stream; name=a.txt\r\nContent-Transfer-Encoding: base64\r\n\r\n"+
			base64.StdEncoding.EncodeToString([]byte(strings.Repeat("a line of text \n", attachmentBytes/16))))
	}
	messages := make([]string, messageCount)
	for index := range messages {
		date := time.Unix(1_600_000_000+864*int64(index), 0).UTC().Format(time.RFC1123Z)
		messages[index] = fmt.Sprintf("Message-ID: <%d>\r\nFrom: user%02d@example.com\r\nDate: %s\r\nSubject: report\r\n%s", index, index%20, date, body)
	}
	return messages
}

// BenchmarkPage resumes at a page of 50 in a Maildir of 48,000 messages, over a link of 100 ms.
func BenchmarkPage(b *testing.B) {
	server := testserver.StartDovecot(b)
	server.WriteMaildir(server.Username, "INBOX", generateArchive(48_000, 0))
	server.WriteMaildir(server.Username, "Sent", generateArchive(2000, 0))
	proxy := testserver.StartProxy(b, server.Address(), link.Settings{RoundTrip: 100 * time.Millisecond})
	for _, folder := range []string{"INBOX", "*"} {
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
			for _, text := range []string{"*", "from:user07@example.com"} {
				b.Run(fmt.Sprintf("%s/%s/%s", folder, order, text), func(b *testing.B) {
					connector := conformance.NewSubject(b, Open, strings.Replace(server.FormatEntry(folder), server.Address(), proxy.Addr().String(), 1)).OpenConnector(b)
					request := conformance.NewRequest(b, connector, text)
					request.Order, request.Limit = order, 50
					fetchNextPage := func() {
						rows, next, err := conformance.FetchRows(b.Context(), connector, request)
						require.NoError(b, err)
						require.Len(b, rows, request.Limit)
						request.Cursor = next
					}
					for range 3 {
						fetchNextPage()
					}
					proxy.RoundTripCount.Store(0)
					for b.Loop() {
						fetchNextPage()
					}
					b.ReportMetric(float64(proxy.RoundTripCount.Load())/float64(b.N), "round-trips/op")
				})
			}
		}
	}
}

// BenchmarkScan reads whole sources on loopback, with and without their attachments.
func BenchmarkScan(b *testing.B) {
	server := testserver.StartDovecot(b)
	for _, size := range [][2]int{{1000, 0}, {48_000, 0}, {20, 200 << 10}, {1000, 200 << 10}} {
		folder := fmt.Sprintf("%d messages with %d KiB", size[0], size[1]>>10)
		server.WriteMaildir(server.Username, folder, generateArchive(size[0], size[1]))
		for _, text := range []string{"*", "zebra"} {
			b.Run(folder+"/"+text, func(b *testing.B) {
				benchmarkScan(b, conformance.NewSubject(b, Open, server.FormatEntry(folder)).OpenConnector(b), text, size[0])
			})
		}
	}
	b.Run("500 mailboxes", func(b *testing.B) {
		benchmarkScan(b, conformance.NewSubject(b, Open, loadCompany(server, 500, 10)).OpenConnector(b), "zebra", 10_000)
	})
}

func benchmarkScan(b *testing.B, connector source.Connector, text string, expectedRowCount int) {
	for b.Loop() {
		scanSource(b, connector, text, expectedRowCount)
	}
}

// scanSource counts the rows that fail the query too, and uses the largest limit as the engine does for a scan.
func scanSource(b *testing.B, connector source.Connector, text string, expectedRowCount int) {
	request := conformance.NewRequest(b, connector, text)
	request.Limit = defaultMaxLimit
	rowCount := 0
	for isFirst := true; isFirst || request.Cursor.Valid; isFirst = false {
		next, err := connector.FetchPage(b.Context(), request, func(*source.Row) error {
			rowCount++
			return nil
		})
		require.NoError(b, err)
		request.Cursor = next
	}
	require.Equal(b, expectedRowCount, rowCount)
}

// BenchmarkManyMailboxes resumes at a page of 50 in newest over 500 mailboxes of 200 messages, 200 ms away.
func BenchmarkManyMailboxes(b *testing.B) {
	const mailboxCount, messageCount, spanSeconds = 500, 200, 1000 * secondsPerDay
	server, random := testserver.StartDovecot(b), rand.New(rand.NewPCG(1, 1))
	names := make([]string, mailboxCount)
	for index := range names {
		names[index] = fmt.Sprintf("u%x", random.Uint64())
		messages := generateArchive(messageCount, 0)
		for position, message := range messages {
			date := time.Unix(1_600_000_000+random.Int64N(spanSeconds), 0).UTC().Format(time.RFC1123Z)
			messages[position] = "Date: " + date + "\r\n" + strings.Replace(message, "Date:", "X-Date:", 1)
		}
		server.WriteMaildir(names[index], "INBOX", messages[:messageCount/2])
		server.WriteMaildir(names[index], "Sent", messages[messageCount/2:])
	}
	proxy := testserver.StartProxy(b, server.Address(), link.Settings{RoundTrip: 200 * time.Millisecond})
	entry := server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes: [" + strings.Join(names, ",") + "]"
	entry = strings.Replace(entry, server.Address(), proxy.Addr().String(), 1)
	for _, text := range []string{"*", "from:user07@example.com"} {
		b.Run(text, func(b *testing.B) {
			connector := conformance.NewSubject(b, Open, entry).OpenConnector(b)
			request := conformance.NewRequest(b, connector, text)
			request.Order, request.Limit = source.OrderNewest, 51
			request.MaxHintBytes = connector.Capabilities().MaxHintBytes
			fetchNextPage := func() float64 {
				start := time.Now()
				rows, _, err := conformance.FetchRows(b.Context(), connector, request)
				require.NoError(b, err)
				require.Len(b, rows, request.Limit)
				request.Cursor = source.NewCursor(rows[request.Limit-2].Cursor)
				return time.Since(start).Seconds()
			}
			firstSeconds, maxSeconds := fetchNextPage(), 0.0
			for b.Loop() {
				maxSeconds = max(maxSeconds, fetchNextPage())
			}
			b.ReportMetric(firstSeconds, "first-page-s")
			b.ReportMetric(maxSeconds, "max-s")
		})
	}
}
