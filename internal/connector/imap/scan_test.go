//go:build connectors

package imap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateObscuredMail returns messages in which markup, encodings and malformed headers may split or hide words.
func generateObscuredMail(messageCount int) (messages []string) {
	random := rand.New(rand.NewPCG(1, 1))
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	obscure := func() string {
		word := choose("zebra", "ZEBRA", "zebras", "okapi", "wire transfer", "dana@north.example", "straße", "café", "giraffe", "plain")
		index := random.IntN(len(word))
		return word[:index] + choose("", "", "", "", " ", "\r\n ", "=\r\n", "<b>", "&#101;", "%65", "\u200b", "\u00ad", `"`, "(c)", "<a@b>", "\xe9") + word[index:]
	}
	for index := range messageCount {
		header := fmt.Sprintf("Date: 1 Mar 2024 10:%02d:%02d +0000\r\n", index/60%60, index%60)
		for range random.IntN(4) {
			name := choose("From:", "to:", "CC:", "Subject:", "Subject :", "Keywords:", "Delivered-To:", "X-Other:", "no field", "Comments:\r\n")
			header += name + " " + choose(obscure(), "=?utf-8?Q?"+obscure()+"?=", "Lee <lee@south.example>", "/O=NORTH/CN=LEE") + "\r\n"
		}
		messages = append(messages, header+choose(
			"\r\n"+obscure(), "\r\nnothing", "\r\nnothing", obscure(), "\r\n"+strings.Repeat("nothing\r\n", 9000*(index%50/49))+obscure(),
			"Content-Type: text/html\r\n\r\n<p>"+obscure()+"<a href='"+obscure()+"'>",
			"Content-Type: text/plain; charset=latin1\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n"+obscure(),
			formatMultipart("a", "\r\nnothing", formatTextAttachment(obscure()+".txt", obscure())),
			formatMultipart("a", "\r\n"+obscure(), "Content-Type: image/png\r\n\r\nimage"),
		))
	}
	return messages
}

// readAllRows returns every row of a walk as text, also those that fail the filter. Without usesShortcuts it builds each
// row in full, from the header fields that the server selects.
func readAllRows(t *testing.T, opened *connector, pageRequest source.PageRequest, usesShortcuts bool) (rows []string, matchCount int) {
	pageRequest.Limit = minScanCount - 1
	if usesShortcuts {
		pageRequest.Limit = defaultMaxLimit
	}
	for isFirst := true; isFirst || pageRequest.Cursor.Valid; isFirst = false {
		r := opened.newRequest(pageRequest)
		if !usesShortcuts {
			r.screen = nil
		}
		fetched, err := r.fetchNextRows(t.Context())
		require.NoError(t, err)
		for _, current := range fetched.messages {
			rows = append(rows, fmt.Sprintf("%s %q", current.row.JSON, current.row.Members))
			if !current.row.Excluded {
				matchCount++
			}
		}
		pageRequest.Cursor = fetched.next
	}
	return rows, matchCount
}

// The pattern in FEDSEARCH_MAIL_FILES adds real mail.
func TestScanGivesTheRowsOfTheFullExtraction(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	messages := append(generateObscuredMail(2100), loadMailFiles(t)...)
	server.WriteMaildir(server.Username, "INBOX", messages)
	opened := openConnector(t, server.FormatEntry("INBOX")).(*connector)
	for _, text := range []string{
		"zebra", "zebr*", `"wire transfer" OR okapi`, "dana@north.example", "strasse OR café", "giraffe -zebra", "ze?ra OR linux", "remove list",
	} {
		request := conformance.NewRequest(t, opened, text)
		request.Order = source.OrderSource
		require.NotNil(t, opened.newRequest(request).residual)
		expected, expectedMatchCount := readAllRows(t, opened, request, false)
		actual, _ := readAllRows(t, opened, request, true)
		require.Len(t, actual, len(messages), text)
		for index := range expected {
			require.Equal(t, expected[index], actual[index], "query %s, message %q", text, messages[index])
		}
		t.Logf("%s: %d matches", text, expectedMatchCount)
	}
}

func TestScanOfSmallMessagesHasLongerRepliesWithTheSameRows(t *testing.T) {
	t.Parallel()
	const messageCount = defaultMaxLimit + 200
	server := testserver.StartDovecot(t)
	for folder, text := range map[string]string{"small": "text\r\n", "large": strings.Repeat("long text\r\n", 2500)} {
		messages := make([]string, messageCount)
		for index := range messages {
			messages[index] = "Subject: mail\r\n\r\n" + text + map[int]string{0: "zebra"}[index%100]
		}
		server.WriteMaildir(server.Username, folder, messages)
	}
	for _, test := range []struct {
		folder, keys                      string
		fileMemoryBytes, expectedRowCount int
	}{
		{"small", "", 0, messageCount},
		{"small", "", source.ComputeMaxFileMemory(512<<20, true), messageCount},
		{"small", "", source.ComputeMaxFileMemory(128<<20, false), defaultMaxLimit},
		{"small", "max_daily_download_bytes: 1GB", 0, defaultMaxLimit},
		{"small", "max_page_size: 300", 0, 300},
		{"large", "", 0, defaultMaxLimit},
	} {
		connector := openConnector(t, server.FormatEntry(test.folder)+test.keys)
		request, rowCount := conformance.NewRequest(t, connector, "zebra"), 0
		request.Order, request.Limit = source.OrderSource, max(connector.Capabilities().MaxScanLimit, connector.Capabilities().MaxLimit)
		request.MaxFileMemoryBytes = test.fileMemoryBytes
		request.Cursor = cursorLayout{maxBytes: defaultMaxCursorBytes}.newUIDCursor(uidPosition{spacing: 1})
		next, err := connector.FetchPage(t.Context(), request, func(row *source.Row) error {
			rowCount++
			require.Equal(t, fmt.Sprint(rowCount), string(row.ID))
			require.True(t, rowCount%100 != 1 || !row.Excluded, "row %d", rowCount)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, test.expectedRowCount, rowCount, "%+v", test)
		require.Equal(t, rowCount < messageCount, next.Valid)
	}
}

// longReplyAccount counts the requests that hold the memory of a reply above defaultMaxLimit.
type longReplyAccount struct {
	holderCount, maxHolderCount *atomic.Int32
	isHolder                    atomic.Bool
}

func (a *longReplyAccount) Reserve(byteCount int) error {
	if byteCount >= 1<<20 && !a.isHolder.Swap(true) {
		count := a.holderCount.Add(1)
		for known := a.maxHolderCount.Load(); count > known && !a.maxHolderCount.CompareAndSwap(known, count); {
			known = a.maxHolderCount.Load()
		}
	}
	return nil
}

func TestConcurrentScansHoldFewLongReplies(t *testing.T) {
	t.Parallel()
	const messageCount = 2 * defaultMaxLimit
	server := testserver.StartDovecot(t)
	server.WriteMaildir(server.Username, "small", slices.Repeat([]string{"Subject: mail\r\n\r\ntext\r\n"}, messageCount))
	connector := openConnector(t, server.FormatEntry("small"))
	var holderCount, maxHolderCount atomic.Int32
	var scans sync.WaitGroup
	for range 6 {
		account := &longReplyAccount{holderCount: &holderCount, maxHolderCount: &maxHolderCount}
		request, rowCount := conformance.NewRequest(t, connector, "zebra"), 0
		request.Order, request.Limit, request.Memory = source.OrderSource, messageCount, account
		request.Cursor = cursorLayout{maxBytes: defaultMaxCursorBytes}.newUIDCursor(uidPosition{spacing: 1})
		scans.Go(func() {
			_, err := connector.FetchPage(t.Context(), request, func(*source.Row) error {
				if rowCount++; rowCount == messageCount && account.isHolder.Load() {
					holderCount.Add(-1)
				}
				return nil
			})
			assert.Equal(t, messageCount, rowCount)
			assert.NoError(t, err)
		})
	}
	scans.Wait()
	assert.Positive(t, maxHolderCount.Load())
	assert.LessOrEqual(t, maxHolderCount.Load(), int32(2))
}
