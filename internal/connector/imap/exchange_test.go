package imap

import (
	"math"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

var allOrders = []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest}

// replaceMessage6 returns an editReply that replaces the FETCH response of UID 6.
func replaceMessage6(replacement string) func(string) string {
	pattern := regexp.MustCompile(`\* 1 FETCH \(UID 6 .*\r\nzebra\)\r\n`)
	return func(reply string) string { return pattern.ReplaceAllLiteralString(reply, replacement+"\r\n") }
}

func TestMessageThatFetchDoesNotDeliverIsListed(t *testing.T) {
	const (
		start     = `* 1 FETCH (UID 6 INTERNALDATE "01-Mar-2024 08:00:00 +0000"`
		structure = ` BODYSTRUCTURE ("text" "plain" NIL NIL NIL "7bit" 5 1)`
	)
	refuseFetch := func(command string) string {
		if strings.HasPrefix(command, "UID FETCH") {
			return "NO Some of the requested messages no longer exist."
		}
		return ""
	}
	for name, server := range map[string]scriptedServer{
		"omitted":      {editReply: replaceMessage6("* OK still here")},
		"refused":      {editReply: replaceMessage6("* OK still here"), getStatus: refuseFetch},
		"without body": {editReply: replaceMessage6(start + ")")},
		"NIL body":     {editReply: replaceMessage6(start + structure + ` BODY[HEADER.FIELDS (Date)] "" BODY[1] NIL BODY[TEXT] NIL)`)},
		"placeholder": {editReply: replaceMessage6(start + structure +
			` BODY[HEADER.FIELDS (Date)] "Subject: Retrieval using the IMAP4 protocol failed for the following message: 6" BODY[1] "" BODY[TEXT] "")`)},
		"placeholder body": {editReply: replaceMessage6(start + structure +
			` BODY[HEADER.FIELDS (Date)] "" BODY[1] "" BODY[TEXT] "The server couldn't retrieve the following message:")`)},
	} {
		t.Run(name, func(t *testing.T) {
			server.uids = []uint32{5, 6, 7}
			for folderName, prefix := range map[string]string{"INBOX": "", "*": "7."} {
				connector := server.openFolder(t, folderName, "sortable: true")
				for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
					request := api.SearchRequest{Query: "zebra -following time>2024-01-01 time<2025-01-01", Order: order}
					conformance.CheckWalks(t, connector, request, []string{prefix + "5", prefix + "6", prefix + "7"})
				}
				for _, order := range allOrders {
					for text, expected := range map[string][]string{"zebra": {prefix + "5", prefix + "6", prefix + "7"}, "unsearchable:true": {prefix + "6"}} {
						request := conformance.NewRequest(t, connector, text)
						request.Order = order
						request.Limit = 2
						assert.ElementsMatch(t, expected, conformance.ListIDs(conformance.ListMatches(t, connector, request)), "%s in order %s", text, order)
					}
				}
			}
		})
	}
}

func TestOriginalThatFetchOmitsIsNotReportedAsDeleted(t *testing.T) {
	connector := scriptedServer{uids: []uint32{5, 6}, editReply: replaceMessage6("* OK still here")}.openConnector(t)
	_, err := connector.(source.RecordReader).OpenContent(t.Context(), "6")
	assert.ErrorIs(t, err, errFetchRefused)
}

func TestMessageWithoutHeaderRanksByArrival(t *testing.T) {
	server := scriptedServer{uids: []uint32{5, 6, 7}, editReply: replaceMessage6(`* 1 FETCH (UID 6 INTERNALDATE "02-Mar-2024 08:00:00 +0000")`)}
	request := source.PageRequest{Order: source.OrderNewest, Limit: 1}
	assert.Equal(t, []string{"6", "7", "5"}, conformance.ListIDs(conformance.ReadRows(t, server.openFolder(t, "", "time_source: arrival"), request)))
	server.editReply = replaceMessage6("* OK still here")
	conformance.RequireFailure(t, server.openFolder(t, "", "time_source: arrival"), request, api.SourceInvalidResponse, "order interleave")
}

func TestServerWithoutUTF8Search(t *testing.T) {
	senderPattern := regexp.MustCompile(`(UID 6 .*\(Date\)\]<0> )""`)
	for _, refusal := range []string{"NO [BADCHARSET (US-ASCII)] The specified charset is not supported.", "BAD Command Argument Error. 11"} {
		var refusalCount atomic.Int64
		connector := scriptedServer{
			uids: []uint32{5, 6, 7},
			editReply: func(reply string) string {
				return senderPattern.ReplaceAllString(reply, `$1"From: Jo ſmith <js@example.com>"`)
			},
			getStatus: func(command string) string {
				if !strings.Contains(command, "CHARSET") {
					return ""
				}
				refusalCount.Add(1)
				return refusal
			},
		}.openFolder(t, "", "server_search: text")
		conformance.CheckSearches(t, connector, map[string]string{"from:smith": "6", "smith": "6"})
		format1Request := conformance.NewRequest(t, connector, "smith")
		format1Request.Order, format1Request.KeepsSourceOrder = source.OrderSource, true
		assert.Equal(t, []string{"6"}, conformance.ListIDs(conformance.ListMatches(t, connector, format1Request)))
		assert.Positive(t, refusalCount.Load())
		request := source.PageRequest{Filter: conformance.NewRequest(t, connector, "from:smith").Filter}
		assert.Len(t, conformance.ReadRows(t, connector, request), 1, "the headers are filtered before any body is downloaded")
	}
}

func TestThrottlingIsARateLimit(t *testing.T) {
	for _, name := range []string{"LOGIN", "CAPABILITY", "LIST", "STATUS", "EXAMINE", "UID SEARCH", "UID FETCH"} {
		connector := scriptedServer{uids: []uint32{5}, getStatus: func(command string) string {
			if strings.HasPrefix(command, name) {
				return "BAD Request is throttled. Suggested Backoff Time: 2500 milliseconds"
			}
			return ""
		}}.openFolder(t, "*", "")
		_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
		var failure *source.Error
		require.ErrorAs(t, err, &failure, name)
		assert.Equal(t, source.Error{Code: api.SourceRateLimited, Detail: failure.Detail, RetryAfter: 2500 * time.Millisecond}, *failure, name)
	}
}

func TestUnquotedFolderNames(t *testing.T) {
	for _, name := range []string{"Deleted Items", "Archive (2019)", "1) to  do", `A "B"`} {
		for _, listedName := range []string{name, `"` + strings.ReplaceAll(name, `"`, `\"`) + `"`} {
			rename := strings.NewReplacer("NIL INBOX", `"/" `+listedName, "STATUS inbox", "STATUS "+name, "UIDVALIDITY 7)", "UIDVALIDITY 7) ").Replace
			connector := scriptedServer{uids: []uint32{5}, editReply: rename}.openFolder(t, "*", "")
			assert.Equal(t, []string{name}, listMember(t, conformance.ReadRows(t, connector, source.PageRequest{}), fieldFolder))
		}
	}
}

func TestExtremeIDs(t *testing.T) {
	uids := []uint32{1, 2, 255, 256, 1 << 24, math.MaxInt32, math.MaxInt32 + 1, math.MaxUint32 - 1, math.MaxUint32}
	for _, uidValidity := range []string{"0", "4294967295", "1700000000000"} {
		server := scriptedServer{uids: uids, editReply: strings.NewReplacer(
			"UIDVALIDITY 7)", "UIDVALIDITY "+uidValidity+" UIDNEXT 4294967296)", "UIDVALIDITY 7", "UIDVALIDITY "+uidValidity).Replace}
		for _, folderName := range []string{"INBOX", "*"} {
			connector := server.openFolder(t, folderName, "search_window: 2")
			for _, order := range allOrders {
				request := source.PageRequest{Order: order, Limit: 2}
				rows := conformance.ReadRows(t, connector, request)
				require.Len(t, rows, len(uids), "UIDVALIDITY %s of %s in order %s", uidValidity, folderName, order)
				conformance.CheckLocators(t, connector, request, rows, rows)
				for _, row := range rows {
					assert.Equal(t, []string{string(row.ID)}, conformance.SearchIDs(t, connector, "id:"+string(row.ID)))
				}
			}
		}
	}
}

func TestStallDoesNotChangeLaterReplies(t *testing.T) {
	const timeout = 20 * time.Millisecond
	var isStalled atomic.Bool
	server := scriptedServer{uids: []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}, editReply: func(reply string) string {
		if isStalled.Swap(false) {
			time.Sleep(2 * timeout)
		}
		return reply
	}}
	settings := conformance.NewSubject(t, Open, server.startListening(t, "", "")).Settings
	connector, err := Open(settings, source.Environment{FleetSize: 1, Timeout: timeout})
	require.NoError(t, err)
	defer connector.Close()
	expected, expectedNext, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 8})
	require.NoError(t, err)
	isStalled.Store(true)
	for range 2 {
		rows, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 8})
		require.NoError(t, err)
		assert.Equal(t, expected, rows)
		assert.Equal(t, expectedNext, next)
	}
}

func TestPlaceholderPassesFiltersOnTheHeader(t *testing.T) {
	server := scriptedServer{uids: []uint32{5, 6, 7}, editReply: replaceMessage6(`* 1 FETCH (UID 6 INTERNALDATE "01-Mar-2024 08:00:00 +0000" ` +
		`BODY[HEADER.FIELDS (Date)] "Subject: Retrieval using the IMAP4 protocol failed" BODY[1] "" BODY[TEXT] "")`)}
	server.getStatus = func(command string) string {
		if strings.Contains(command, "CHARSET") {
			return "NO [BADCHARSET (US-ASCII)] The specified charset is not supported."
		}
		return ""
	}
	connector := server.openFolder(t, "", "sortable: true")
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		for _, text := range []string{"from:smith", "time<2020-01-01", "time>2025-01-01"} {
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: order}, []string{"6"})
		}
	}
	calendar := server.openFolder(t, "Calendar/Birthdays", "sortable: true")
	conformance.CheckWalks(t, calendar, api.SearchRequest{Query: "time<2020-01-01", Order: api.OrderNewest}, nil)
	conformance.CheckSearches(t, calendar, map[string]string{"zebra": "5 7", "from:smith": "", "unsearchable:true": "6"})
}

func TestTimeOrderIsRefusedWhileADateIsWithheld(t *testing.T) {
	const arrival = `* 1 FETCH (UID 6 INTERNALDATE "02-Mar-2024 08:00:00 +0000"`
	checkRefusalWhileWithheld(t, "* OK still here")
	checkRefusalWhileWithheld(t, arrival+")")
	checkRefusalWhileWithheld(t, arrival+` BODY[HEADER.FIELDS (Date)] "Subject: Retrieval using the IMAP4 protocol failed" BODY[1] "")`)
}

// checkRefusalWhileWithheld begins and ends a refusal between two pages. response is the FETCH response during the refusal.
func checkRefusalWhileWithheld(t *testing.T, response string) {
	var isWithheld atomic.Bool
	omitMessage := replaceMessage6(response)
	connector := scriptedServer{uids: []uint32{5, 6, 7}, editReply: func(reply string) string {
		if isWithheld.Load() {
			return omitMessage(reply)
		}
		return reply
	}}.openConnector(t)
	for _, order := range allOrders[1:] {
		for _, isWithheldFirst := range []bool{false, true} {
			isWithheld.Store(isWithheldFirst)
			first, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Order: order, Limit: 1})
			require.NoError(t, err)
			request := source.PageRequest{Order: order, Limit: 1, Cursor: next}
			isWithheld.Store(!isWithheldFirst)
			conformance.RequireFailure(t, connector, request, api.SourceChanged, "withholds")
			isWithheld.Store(isWithheldFirst)
			assert.ElementsMatch(t, []string{"5", "6", "7"}, conformance.ListIDs(append(first, conformance.ReadRows(t, connector, request)...)))
		}
	}
}
