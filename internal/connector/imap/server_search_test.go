//go:build connectors

package imap

import (
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// checkAllOrders expects that text finds expectedIDs in each order.
func checkAllOrders(t *testing.T, entry, text string, expectedIDs []string) {
	t.Run(text, func(t *testing.T) {
		connector := openConnector(t, entry+"\nsortable: true")
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: order}, expectedIDs)
		}
	})
}

func TestServerSearchOfTextLosesNoMatch(t *testing.T) {
	t.Parallel()
	var messages []string
	for _, content := range []string{
		"text/html\r\n\r\nze<b>bra</b>", "text/html\r\n\r\nze&#98;ra", "text/plain\r\nSubject: =?windows-1258?q?zebra?=\r\n\r\nbody",
		"text/plain; format=flowed; delsp=yes\r\n\r\nze \r\nbra", "text/plain\r\nContent-Transfer-Encoding: base64;\r\n\r\n" + encodeBase64("zebra"),
	} {
		messages = append(messages, "From: a@x.example\r\nContent-Type: "+content+"\r\n")
	}
	checkAllOrders(t, testserver.StartDovecot(t).CreateMailbox(t, "A", messages)+"server_search: text", "zebra", listUIDs(len(messages)))
}

func TestTrustedServerDatesLoseNoMatch(t *testing.T) {
	t.Parallel()
	var messages []string
	for _, date := range []string{
		"1 March 2002 08:00:00 +0000", "2002-03-01T08:00:00Z", "2002/3/1 08:00", "01-MAR-02 10:15:00", "Fri Mar  1 08:00:00 2002", "March 1, 2002",
		"1 Mar 102 08:00 EST", "28 Feb 2002 23:00:00 -0800", "31 Feb 2002 08:00:00 +0000", "1 Mar 2003 08:00:00 +0000", "1 Mar 2160 08:00:00 +0000",
	} {
		messages = append(messages, "Date: "+date+"\r\n\r\nbody\r\n")
	}
	entry := testserver.StartCyrus(t).CreateMailbox(t, "A", messages) + "trust_server_dates: true"
	for text, expectedIDs := range map[string][]string{"time:2002-03-01": listUIDs(8), "time>2020-01-01": {"9", "11"}, "*": listUIDs(11)} {
		checkAllOrders(t, entry, text, expectedIDs)
	}
}

func TestAddressSplitAcrossEncodedWordsIsFound(t *testing.T) {
	t.Parallel()
	const address = "dana@north.example"
	encodeWord := func(text string) string { return "=?windows-1258?b?" + encodeBase64(text) + "?=" }
	values := []string{encodeWord("d") + encodeWord("a") + encodeWord("n") + encodeWord("a") + "@north.example"}
	for index := 1; index < len(address); index++ {
		values = append(values, encodeWord(address[:index])+" "+encodeWord(address[index:]))
	}
	var messages []string
	for _, value := range append(values, "lee@north.example") {
		messages = append(messages, "From: "+value+"\r\nReply-To: "+value+"\r\n\r\nbody\r\n")
	}
	entry := testserver.StartDovecot(t).CreateMailbox(t, "A", messages)
	for _, field := range []string{"from:", "reply_to:", "participants:"} {
		checkAllOrders(t, entry, field+address, listUIDs(len(values)))
	}
}

func TestFieldWithASpaceBeforeItsColonIsFound(t *testing.T) {
	t.Parallel()
	for _, server := range []testserver.MailServer{testserver.StartCyrus(t), testserver.StartDovecot(t).MailServer} {
		entry := server.CreateMailbox(t, "A", []string{
			"Subject: a\r\nFrom : dana@north.example\r\n\r\nbody\r\n", "From : dana@north.example\r\n\r\nbody\r\n",
			"From: jo@x.example\r\nFrom  : ann@x.example,\r\n dana@north.example\r\nSubject: a\r\n\r\nbody\r\n", "From: bob@north.example\r\n\r\nbody\r\n",
		})
		for _, field := range []string{"from:", "participants:", ""} {
			checkAllOrders(t, entry, field+"dana@north.example", listUIDs(3))
		}
	}
}
