//go:build connectors

package imap

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestWalkSurvivesMovesIntoManyFolders(t *testing.T) {
	knownbug.Run(t, `messages may have been moved into folders`, func(t *testing.T) {
		f := fixture{testserver.StartDovecot(t).MailServer}
		for name := range strings.FieldsSeq("A B C D E F") {
			f.CreateMailbox(t, name, generateMessages(name, 5))
		}
		connector := openConnector(t, f.FormatEntry("*"))
		rowsByOrder, folders := startWalks(t, connector, 22)
		f.moveMessages(t, folders[5], folders[0], 1)
		for _, name := range folders[1:4] {
			f.CreateMailbox(t, name, generateMessages("new", 1))
		}
		remainder, err := readRemainder(t, connector, newResumeRequest(source.OrderSource, rowsByOrder[source.OrderSource]))
		require.NoError(t, err)
		assert.Contains(t, listMember(t, remainder, "subject"), folders[5]+"0")
	})
}

func TestServerSearchOfTextLosesNoMatch(t *testing.T) {
	knownbug.Run(t, `should have 1 item\(s\), but has 0`, func(t *testing.T) {
		entry := testserver.StartDovecot(t).CreateMailbox(t, "A", []string{"From: a@x.example\r\nContent-Type: text/html\r\n\r\nze<b>bra</b>\r\n"})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry+"server_search: text"), "zebra"), 1)
	})
}

func TestTrustedServerDatesLoseNoMatch(t *testing.T) {
	knownbug.Run(t, `should have 1 item\(s\), but has 0`, func(t *testing.T) {
		entry := testserver.StartCyrus(t).CreateMailbox(t, "A", []string{"Date: 1 March 2002 08:00:00 +0000\r\n\r\nbody\r\n"})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry+"trust_server_dates: true"), "time:2002-03-01"), 1)
	})
}

func TestIDOfReplacedFolderOpensNoOtherMessage(t *testing.T) {
	knownbug.Run(t, `An error is expected but got nil`, func(t *testing.T) {
		server := testserver.StartDovecot(t)
		entry := server.CreateMailbox(t, "A", generateMessages("old", 1))
		rows := conformance.ReadRows(t, openConnector(t, entry), source.PageRequest{})
		require.NoError(t, server.Connect(t).Rename("A", "Damaged", nil).Wait())
		server.CreateMailbox(t, "A", generateMessages("new", 1))
		_, err := openConnector(t, entry).(source.RecordReader).OpenContent(t.Context(), string(rows[0].ID))
		assert.Error(t, err)
	})
}

func TestRowOfHeaderQueryShowsMalformedPart(t *testing.T) {
	knownbug.Run(t, `actual  : \[\]string\{"emVicmE="\}`, func(t *testing.T) {
		message := formatMultipart("a", "Content-Type: text/plain\r\nContent-Transfer-Encoding: base64;\r\n\r\n"+encodeBase64("zebra"))
		connector := openConnector(t, testserver.StartDovecot(t).CreateMailbox(t, "A", []string{message}))
		assert.Equal(t, []string{"zebra"}, listMember(t, conformance.ReadRows(t, connector, source.PageRequest{}), "text"))
	})
}

func TestAddressSplitAcrossEncodedWordsIsFound(t *testing.T) {
	knownbug.Run(t, `should have 1 item\(s\), but has 0`, func(t *testing.T) {
		const message = "From: =?windows-1258?q?dan?= =?windows-1258?q?a=40north.example?=\r\n\r\nbody\r\n"
		entry := testserver.StartDovecot(t).CreateMailbox(t, "A", []string{message})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry), "from:dana@north.example"), 1)
	})
}

func TestFieldWithASpaceBeforeItsColonIsFound(t *testing.T) {
	knownbug.Run(t, `should have 1 item\(s\), but has 0`, func(t *testing.T) {
		entry := testserver.StartCyrus(t).CreateMailbox(t, "A", []string{"Subject: a\r\nFrom : dana@north.example\r\n\r\nbody\r\n"})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry), "from:dana@north.example"), 1)
	})
}
