//go:build connectors

package imap

import (
	"fmt"
	"strings"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// fixture is an account of a real server.
type fixture struct{ testserver.MailServer }

func (f fixture) isCyrus() bool { return strings.Contains(f.Directory, "cyrus") }

// runTests runs each test with a user of its own.
func runTests(t *testing.T, server testserver.MailServer, testByName map[string]func(fixture, *testing.T)) {
	for name, test := range testByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(fixture{server.SelectUser(strings.ToLower(name))}, t)
		})
	}
}

var commonTests = map[string]func(fixture, *testing.T){
	"Defaults":    newConformanceTest(""),
	"Selectivity": fixture.testSelectivity, "Messages": fixture.testMessages, "LargeMessages": fixture.testLargeMessages,
	"TextBeyondLimits": fixture.testTextBeyondLimits, "MalformedDates": fixture.testMalformedDates, "People": fixture.testPeople,
	"Changes": fixture.testChanges, "NewMail": fixture.testNewMail, "Records": fixture.testRecords, "Attachments": fixture.testAttachments,
	"AllFolders": fixture.testAllFolders, "FolderChanges": fixture.testFolderChanges, "LiveWalks": fixture.testLiveWalks,
	"Diagnose": fixture.testDiagnose, "Participants": fixture.testParticipants, "Locators": fixture.testLocators,
	"IrregularParts": fixture.testIrregularParts, "RowsDoNotDependOnSize": fixture.testRowsDoNotDependOnSize,
	"IrregularHeaders": fixture.testIrregularHeaders, "DistantYears": fixture.testDistantYears, "CreatedFolders": fixture.testCreatedFolders,
	"Threads": fixture.testThreads, "MovedTies": fixture.testMovedTies, "MoveDuringARequest": fixture.testMoveDuringARequest,
	"UnrelatedChangesDuringARequest": fixture.testUnrelatedChangesDuringARequest,
	"RepeatedMovesDuringARequest":    fixture.testRepeatedMovesDuringARequest,
}

func TestDovecot(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t, "mail_max_userip_connections = 30")
	runTests(t, server.MailServer, commonTests)
	runTests(t, server.MailServer, map[string]func(fixture, *testing.T){
		"Date":    newConformanceTest("sortable: true\nserver_search: text\nsearch_window: 40"),
		"Arrival": newConformanceTest("sortable: true\ntime_source: arrival\nmax_cursor_bytes: 8"), "FlagsUnchanged": fixture.testFlagsUnchanged,
		"Failures": fixture.testFailures, "Traffic": fixture.testTraffic, "ManyMoves": fixture.testManyMoves,
		"TLS":            func(f fixture, t *testing.T) { f.testTLS(t, server) },
		"RefusedFolder":  func(f fixture, t *testing.T) { f.testRefusedFolder(t, server) },
		"RefusedMessage": func(f fixture, t *testing.T) { f.testRefusedMessage(t, server) },
		"LongTimeOrder":  func(f fixture, t *testing.T) { f.testLongTimeOrder(t, server) },
	})
}

func TestDovecotWithMdbox(t *testing.T) {
	t.Parallel()
	runTests(t, testserver.StartDovecot(t, "mail_location = mdbox:~/mail", "mail_max_userip_connections = 30").MailServer, map[string]func(fixture, *testing.T){
		"Date": newConformanceTest("sortable: true"), "AllFolders": fixture.testAllFolders, "Changes": fixture.testChanges, "NewMail": fixture.testNewMail,
		"FolderChanges": fixture.testFolderChanges, "Locators": fixture.testLocators, "MoveDuringARequest": fixture.testMoveDuringARequest,
	})
}

func TestCyrus(t *testing.T) {
	t.Parallel()
	runTests(t, testserver.StartCyrus(t), commonTests)
}

// TestMinimalServer hides the extensions that Exchange and Gmail lack, and announces a limit.
func TestMinimalServer(t *testing.T) {
	t.Parallel()
	runTests(t, testserver.StartDovecot(t, "imap_capability = IMAP4rev1 MESSAGELIMIT=50", "imap_id_send =").MailServer, map[string]func(fixture, *testing.T){
		"Messages": fixture.testMessages, "People": fixture.testPeople, "AllFolders": fixture.testAllFolders, "NewMail": fixture.testNewMail,
	})
}

func TestDovecotWithIndex(t *testing.T) {
	t.Parallel()
	runTests(t, testserver.StartDovecot(t, testserver.DovecotIndex).MailServer, map[string]func(fixture, *testing.T){
		"People": fixture.testPeople, "Participants": fixture.testParticipants,
		"IrregularHeaders": fixture.testIrregularHeaders, "DistantYears": fixture.testDistantYears, "MalformedDates": fixture.testMalformedDates,
	})
}

func newConformanceTest(keys string) func(fixture, *testing.T) {
	return func(f fixture, t *testing.T) {
		subject := conformance.NewSubject(t, Open, f.LoadDocuments(t)+keys)
		subject.IsSlow = f.isCyrus()
		expected := f.readServerContent(t)
		t.Cleanup(func() { assert.Equal(t, expected, f.readServerContent(t), "the searches have changed the server") }) // It follows parallel subtests.
		conformance.Run(t, subject)
	}
}

// testSelectivity checks that the server does filter: SEARCH ALL would pass the conformance suite too.
func (f fixture) testSelectivity(t *testing.T) {
	connector := openConnector(t, f.LoadDocuments(t)+"server_search: text")
	for _, text := range []string{"from:alice@example.com", "to:kar*", "subject:zebra", "message_id:77@example.com", "time>2030-01-01"} {
		rowCount := len(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text)))
		assert.InDelta(t, 13, rowCount, 12, text)
	}
	const text = "participants:alice@example.com"
	assert.Len(t, conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text)), len(conformance.SearchIDs(t, connector, text)))
}

func (f fixture) testFlagsUnchanged(t *testing.T) {
	rows := conformance.ReadRows(t, openConnector(t, f.LoadDocuments(t)), source.PageRequest{})
	status, err := f.Connect(t).Status("Documents", &imap.StatusOptions{NumUnseen: true}).Wait()
	require.NoError(t, err)
	assert.EqualValues(t, len(rows), *status.NumUnseen)
}

// testMalformedDates has headers that only one of the server and a strict or lenient parser accepts.
func (f fixture) testMalformedDates(t *testing.T) {
	var messages []string
	for _, date := range []string{
		`1 Mar 2002 08:00:00 "GMT"`, "1 Mar 2002 08:00:00 [CET]", "1 Mar 2002 08:00:00 , GMT", "1 Mar 2002 08.00.00 +0100",
		"Fri, (day (nested)) 1 Mar 2002 08:00:00 +0000", "1 Mar 2002 08:00:00 (zone) -0500", "1 Mar. 2002 08:00:00 +0000",
		"1 Mar2 2002 08:00:00 +0000", "Vié, 1 Mar 2002 08:00:00 +0000", "Sa1, 1 Mar 2002 08:00:00 +0000", "1 Mar 2002 08:00:61 +0000",
		"1 Mar 2002 08:00:00.123 +0000", "1 Mar 2002 08:00:00+0100", "1 Mar 2002 08:00:00 +9959", "1 Mar 1960 08:00:00 +0000",
		"1 Mar 2002 24:00:00 +0000", "31 Feb 2002 08:00:00 +0000", "1 Mar 2002 08:00:00 (open", "1 Mar 2002 08:00:00;", "1 Mar 2002",
		"01-MAR-2002 10:15:00", "Friday, 1 March 2002 08:00:00 +0000", "Fri Mar  1 08:00:00 2002", "2002-03-01T08:00:00Z", "1 Mar 102 08:00 EST",
		"1 Mar 0102 08:00 EST", "1 Jan 1900 08:00:00 +0000", "1 Mar 69 08:00 EST",
	} {
		messages = append(messages, "Date: "+date+"\r\n\r\nbody\r\n")
	}
	entry := f.CreateMailbox(t, "Dates", messages)
	pushed, unpushed := openConnector(t, entry), openConnector(t, entry+"server_search: none")
	for _, text := range []string{"time:2002-03-01", "time<2002-02-27", "time>2020-01-01"} {
		assert.Equal(t, conformance.SearchIDs(t, unpushed, text), conformance.SearchIDs(t, pushed, text), text)
	}
	conformance.RunOnAnyRows(t, conformance.NewSubject(t, Open, entry+"sortable: true"))
}

func (f fixture) testChanges(t *testing.T) {
	var messages []string
	for index := range 60 {
		messages = append(messages, fmt.Sprintf("Date: 1 Mar 2024 10:%02d:00 +0000\r\n\r\nbody\r\n", index/2))
	}
	connector := openConnector(t, f.CreateMailbox(t, "Changing", messages)+"sortable: true\nsearch_window: 8")
	var requests []source.PageRequest
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
		_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Order: order, Limit: 3})
		require.NoError(t, err)
		requests = append(requests, source.PageRequest{Order: order, Cursor: next, Limit: 2})
	}

	client := f.Connect(t)
	_, err := client.Select("Changing", nil).Wait()
	require.NoError(t, err)
	deleted := imap.UIDSet{{Start: 3, Stop: 4}, {Start: 6, Stop: 57}, {Start: 60, Stop: 60}}
	require.NoError(t, client.Store(deleted, &imap.StoreFlags{Op: imap.StoreFlagsAdd, Flags: []imap.Flag{imap.FlagDeleted}}, nil).Close())
	require.NoError(t, client.UnselectAndExpunge().Wait())
	for _, request := range requests {
		assert.Equal(t, []string{"5", "58", "59"}, conformance.ListIDs(conformance.ReadRows(t, connector, request)), request.Order)
	}

	require.NoError(t, client.Rename("Changing", "Renamed", nil).Wait())
	conformance.RequireFailure(t, connector, requests[0], api.SourceUnreachable, "check the folder")
	f.CreateMailbox(t, "Changing", messages[:10])
	for _, request := range requests {
		conformance.RequireFailure(t, connector, request, api.SourceChanged, "UIDVALIDITY")
	}
}

func (f fixture) testTLS(t *testing.T, server *testserver.Dovecot) {
	plain, trust := f.LoadDocuments(t), fmt.Sprintf("tls: {ca_file: %q}", server.CertificateFile)
	implicit := strings.Replace(plain, "imap://"+f.Address(), fmt.Sprintf("imaps://127.0.0.1:%d", server.TLSPort), 1)
	for _, entry := range []string{plain + trust, implicit + trust} {
		assert.Len(t, conformance.ReadRows(t, openConnector(t, entry), source.PageRequest{}), len(conformance.ListDocuments()))
	}
	for _, entry := range []string{implicit, plain + "tls: {server_name: example.com}"} {
		conformance.RequireFailure(t, openConnector(t, entry), source.PageRequest{}, api.SourceUnreachable, "unknown authority")
	}
}

func (f fixture) testFailures(t *testing.T) {
	for entry, expected := range map[string]string{
		strings.Replace(f.FormatEntry("INBOX"), testserver.MailPassword, "wrong", 1): "check username and password",
		f.FormatEntry("Absent"): "check the folder", f.FormatEntry("Absent/*"): "check the folder",
	} {
		connector := openConnector(t, entry)
		conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, expected)
		findings := connector.(source.Diagnoser).Diagnose(t.Context(), nil)
		require.Len(t, findings, 1)
		assert.True(t, findings[0].IsFault)
		assert.Regexp(t, `check username and password|no folder "Absent"; change url to one of "INBOX"`, findings[0].Message)
	}
	assert.Empty(t, conformance.ReadRows(t, openConnector(t, f.CreateMailbox(t, "Empty", nil)), source.PageRequest{}))
}

// testNewMail uses a connection that knows an earlier state of its folder.
func (f fixture) testNewMail(t *testing.T) {
	for _, folder := range []string{"INBOX", "*"} {
		connector := openConnector(t, f.FormatEntry(folder)+"limits: {max_concurrency: 1}")
		for _, order := range []source.Order{source.OrderSource, source.OrderNewest, source.OrderSource} {
			rowCount := len(conformance.ReadRows(t, connector, source.PageRequest{Order: order}))
			f.CreateMailbox(t, "INBOX", []string{"Subject: new\r\n\r\nbody\r\n"})
			assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{Order: order}), rowCount+1, "%s in order %s", folder, order)
		}
	}
}

// testPeople has terms that a full-text index does not find: prefixes, short words, and the end of a long address.
func (f fixture) testPeople(t *testing.T) {
	var messages []string
	for _, header := range []string{
		"From: legal@x.example", "From: Legal Department <legaldepartment@north.example>", "From: jo@ab.example\r\nBcc: Dana Weiss <dana@north.example>",
		"From: a.very.long.address.of.someone@some.long.domain.example.com\r\nSender: desk@x.example", "Reply-To: jo@ab.example",
		"From: Ann [work] <ann@example.com\r\nTo: bob@example.com; cy@example.com",
	} {
		messages = append(messages, header+"\r\nSubject: hello\r\n\r\nwire transfer\r\n")
	}
	entry := f.CreateMailbox(t, "People", messages)
	// A search of the body builds the index.
	client := f.Connect(t)
	_, err := client.Select("People", nil).Wait()
	require.NoError(t, err)
	_, err = client.Search(&imap.SearchCriteria{Body: []string{"wire"}}, nil).Wait()
	require.NoError(t, err)
	var addresses []string
	for index := range 200 {
		addresses = append(addresses, fmt.Sprintf("from:person%d@example.com OR ", index))
	}
	for _, keys := range []string{"", "server_search: text"} {
		conformance.CheckSearches(t, openConnector(t, entry+keys), map[string]string{
			"from:legal*": "1 2", "from:jo@ab.example": "3", "from:a.very.long.address.of.someone@some.long.domain.example.com": "4",
			"bcc:dana@north.example": "3", `bcc_name:"dana weiss"`: "3", "sender:desk@x.example": "4", "reply_to:jo*": "5",
			"to:cy@example.com from:ann@example.com": "6", "from:legal* trans*": "1 2", "from:nobody@x.example": "",
			strings.Join(addresses, "") + "from:legal@x.example": "1",
		})
	}
}

func (f fixture) testThreads(t *testing.T) {
	entry := f.CreateMailbox(t, "Threads", []string{
		"Message-ID: <root@x>\r\n\r\nbody", "Message-ID: <a@x>\r\nIn-Reply-To: <root@x>\r\n\r\nbody",
		"Message-ID: <b@x>\r\nIn-Reply-To: <a@x>\r\nReferences: <root@x>\r\n <a@x>\r\n\r\nbody",
		"Message-ID: <c@x>\r\nReferences: <other@x> <root@x>\r\n\r\nbody", "Subject: no id\r\n\r\nbody",
	})
	for _, keys := range []string{"", "server_search: none"} {
		conformance.CheckSearches(t, openConnector(t, entry+keys), map[string]string{
			"thread:root@x": "1 2 3", "thread:<root@x> body": "1 2 3", "thread:other@x": "4", "thread:a@x": "", "-thread:root@x": "4 5",
		})
	}
}

func (f fixture) testParticipants(t *testing.T) {
	const (
		report   = "\r\nSender: ann@north.example\r\nSubject: hello\r\nTo: lee@north.example, Expanded: board@north.example\r\nBcc: kim@south.example"
		enclosed = "Content-Type: message/rfc822\r\n\r\nFrom: Ann Novak <ann@north.example>\r\n\r\nAs you wrote\r\nFrom: quoted@north.example"
	)
	entry := f.CreateMailbox(t, "Participants", []string{
		"From: \"Weiss, Dana\" <dw@north.example>\r\n\r\nbody", "To: bob@north.example, Weiss, Dana <dw@north.example>\r\n\r\nbody",
		"From: bob@north.example\r\nResent-To: Dana Weiss <dw@north.example>\r\n\r\nbody", "From: bob@north.example\r\nDelivered-To: lee@north.example\r\n\r\nbody",
		"From: journal@north.example\r\nX-MS-Journal-Report:\r\nMessage-ID: <1@journal.report.generator>\r\n" + formatMultipart("a", report, enclosed),
		"From: Dana Lee <dl@north.example>\r\nTo: Jo Weiss <jw@north.example>, \"van Berg, Jan\" <jb@north.example>\r\n" + report,
	})
	for _, keys := range []string{"", "server_search: text", "server_search: none"} {
		conformance.CheckSearches(t, openConnector(t, entry+keys), map[string]string{
			`participants:"Dana Weiss"`: "1 2 3", `participants:"Weiss, Dana"`: "1 2 3", `"Dana Weiss"`: "1 2 3", `from:"Dana Weiss"`: "1",
			`to:"Jan van Berg"`: "6", "participants:dw@north.example": "1 2 3", "participants:lee@north.example": "4 5",
			"participants:board@north.example": "5", "participants:@south.example": "5", `participants:"Ann Novak"`: "5",
			"participants:quoted@north.example": "", "-participants:lee@north.example": "1 2 3 6",
		})
	}
}
