package imap

import (
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestUnconnectedExchangeLoginIsAnErrorAboutRights(t *testing.T) {
	server := scriptedServer{uids: []uint32{5}, getStatus: func(command string) string {
		if strings.HasPrefix(command, "LIST") || strings.HasPrefix(command, "EXAMINE") {
			return "BAD User is authenticated but not connected."
		}
		return ""
	}}
	for _, folderName := range []string{"", "*"} {
		conformance.RequireFailure(t, server.openFolder(t, folderName, ""), source.PageRequest{}, api.SourceUnreachable, "rights to the mailbox")
	}
}

// newYahooServer returns a server of 14 messages, of which it shows the newest 10 until a client enables UIDONLY.
func newYahooServer(allowsEnable bool) scriptedServer {
	var isEnabled atomic.Bool
	all := []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}
	fetchPattern := regexp.MustCompile(`\* 1 FETCH \(UID (\d+) `)
	return scriptedServer{
		getReply: func(words []string) string {
			switch {
			case words[0] == "LOGIN":
				isEnabled.Store(false)
			case words[0] == "ENABLE" && allowsEnable:
				isEnabled.Store(true)
				return "* ENABLED UIDONLY\r\n"
			case isEnabled.Load():
				return fetchPattern.ReplaceAllString(scriptedServer{uids: all}.buildReply(words), "* $1 UIDFETCH (")
			}
			return scriptedServer{uids: all[4:]}.buildReply(words)
		},
		editReply: strings.NewReplacer("IMAP4rev1", "IMAP4rev1 ENABLE UIDONLY MESSAGELIMIT=10",
			"UIDVALIDITY 7)", "UIDVALIDITY 7 UIDNEXT 15)", "valid\r\n", "\r\n* OK [UIDNEXT 15]\r\n").Replace,
	}
}

func TestPartialViewOfAFolderIsReadWholeOrRefused(t *testing.T) {
	const keys = "limits: {max_concurrency: 1}"
	for _, folderName := range []string{"", "*"} {
		for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
			request := source.PageRequest{Order: order}
			assert.Len(t, conformance.ReadRows(t, newYahooServer(true).openFolder(t, folderName, keys), request), 14)
			conformance.RequireFailure(t, newYahooServer(false).openFolder(t, folderName, keys), request, api.SourceInvalidResponse, "UIDONLY")
		}
	}
}

func TestViewThatIsSmallerThanItsStatusIsRefused(t *testing.T) {
	server := scriptedServer{uids: []uint32{5, 6}, editReply: strings.NewReplacer("IMAP4rev1", "IMAP4rev1 MESSAGELIMIT=2",
		"MESSAGES 2 UIDVALIDITY 7", "MESSAGES 6 UIDVALIDITY 7 UIDNEXT 7").Replace}
	conformance.RequireFailure(t, server.openFolder(t, "*", ""), source.PageRequest{}, api.SourceInvalidResponse, "only 2 of the 6 messages")
}

func TestFolderThatOnlyExamineRefusesBecomesARow(t *testing.T) {
	server := scriptedServer{
		uids: []uint32{5},
		getReply: func(words []string) string {
			switch {
			case words[0] == "LIST":
				return "* LIST () NIL INBOX\r\n* LIST () NIL Shared\r\n"
			case words[0] == "STATUS" && words[1] == `"Shared"`:
				return "* STATUS Shared (MESSAGES 3 UIDVALIDITY 3 UIDNEXT 4)\r\n"
			}
			return ""
		},
		getStatus: func(command string) string { return map[string]string{`EXAMINE "Shared"`: "NO no rights"}[command] },
		editReply: strings.NewReplacer("UIDVALIDITY 7)", "UIDVALIDITY 7 UIDNEXT 6)", "valid\r\n", "\r\n* OK [UIDNEXT 6]\r\n").Replace,
	}
	for _, order := range []source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest} {
		rows := conformance.ReadRows(t, server.openFolder(t, "*", ""), source.PageRequest{Order: order, Limit: 1})
		assert.ElementsMatch(t, []string{"7.5", "0.0"}, conformance.ListIDs(rows), order)
	}
}

func TestGmailScanIsRefusedBeforeItsDownload(t *testing.T) {
	var hasDownloaded atomic.Bool
	server := scriptedServer{
		uids:      []uint32{5},
		editReply: strings.NewReplacer("IMAP4rev1", "IMAP4rev1 X-GM-EXT-1", " BODYSTRUCTURE", " RFC822.SIZE 2600000000 BODYSTRUCTURE").Replace,
		getStatus: func(command string) string {
			hasDownloaded.CompareAndSwap(false, strings.Contains(command, "BODY.PEEK[TEXT]"))
			return ""
		},
	}
	connector := server.openConnector(t)
	conformance.RequireFailure(t, connector, conformance.NewRequest(t, connector, "zebra"), api.SourceOverlongPage, "Gmail suspends")
	assert.False(t, hasDownloaded.Load())
	conformance.CheckSearches(t, server.openFolder(t, "", "max_daily_download_bytes: 0"), map[string]string{"zebra": "5"})
}

// startBudgetServer serves one message of about 60 KB, and returns the entry of a source that may download 300 KB.
func startBudgetServer(t *testing.T) string {
	padding := strings.Repeat("x", 60_000)
	server := scriptedServer{uids: []uint32{5}, editReply: strings.NewReplacer("{5}\r\nzebra", "{60006}\r\nzebra "+padding).Replace}
	// A meter belongs to an address and a login, and another test may get the same port.
	return strings.Replace(server.startListening(t, "", "max_daily_download_bytes: 300KB"), "username: a", "username: "+t.Name(), 1)
}

// countScans searches until the budget of the source is used up.
func countScans(t *testing.T, connector source.Connector) (scanCount int) {
	for ; scanCount < 100; scanCount++ {
		if _, _, err := conformance.FetchRows(t.Context(), connector, conformance.NewRequest(t, connector, "zebra")); err != nil {
			require.ErrorContains(t, err, "max_daily_download_bytes")
			break
		}
	}
	return scanCount
}

// deleteMeters removes what a restart would of the accounts of t.
func deleteMeters(t *testing.T) {
	meterByAccount.Range(func(key, _ any) bool {
		if strings.HasSuffix(key.(string), " "+strings.ToLower(t.Name())) {
			meterByAccount.Delete(key)
		}
		return true
	})
}

func TestNewProcessHasADownloadBudget(t *testing.T) {
	t.Cleanup(func() { deleteMeters(t) })
	assert.InDelta(t, 3, countScans(t, openConnector(t, startBudgetServer(t))), 2)
}

func TestDownloadBudgetSurvivesARestart(t *testing.T) {
	knownbug.Run(t, "scans after the restart", func(t *testing.T) {
		t.Cleanup(func() { deleteMeters(t) })
		entry := startBudgetServer(t)
		require.Positive(t, countScans(t, openConnector(t, entry)))
		deleteMeters(t)
		assert.Zero(t, countScans(t, openConnector(t, entry)), "scans after the restart")
	})
}

func TestDownloadMeterCountsTheLastDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter downloadMeter
		time.Sleep(59 * time.Minute)
		meter.recordBytes(60)
		_, isReserved := meter.reserve(30, 100)
		require.True(t, isReserved)
		_, isReserved = meter.reserve(30, 100)
		require.False(t, isReserved, "a download in flight counts")
		meter.release(30)
		time.Sleep(24 * time.Hour)
		_, isReserved = meter.reserve(50, 100)
		require.False(t, isReserved)
		time.Sleep(time.Minute)
		_, isReserved = meter.reserve(100, 100)
		require.True(t, isReserved)
	})
}

func TestMistypedExcludedFolderIsReported(t *testing.T) {
	server := scriptedServer{uids: []uint32{5}, editReply: strings.NewReplacer("* LIST () NIL INBOX\r\n",
		"* LIST () \".\" INBOX\r\n* LIST (\\Noselect) \".\" Private\r\n* LIST (\\Noselect) \".\" INBOX.Trash\r\n").Replace}
	for excluded, expected := range map[string]string{
		"Privat": `; did you mean "Private"?`, "private": `; did you mean "Private"?`, "Trash": `; did you mean "INBOX.Trash"?`, "Newsletters": "",
	} {
		findings := server.openFolder(t, "*", "exclude_folders: [INBOX.Trash, "+excluded+"]").(source.Diagnoser).Diagnose(t.Context(), nil)
		message := `exclude_folders has "` + excluded + `", which matches no folder and so excludes nothing` + expected
		assert.Equal(t, []source.Finding{{Message: message}}, findings)
	}
}
