//go:build connectors

package mixedbench

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	// rareWord is in 1 row of 500.
	rareWord       = "zebra"
	custodianCount = 10
	// paragraphCount makes a message or a file about 4 KB long.
	paragraphCount = 8
)

// sourceGroup is the sources of one server.
type sourceGroup struct {
	name string
	// pushedQuery is applied by the server, or for S3 to the listing.
	pushedQuery string
	start       func(b *testing.B) []linkedSource
}

var sourceGroups = []sourceGroup{
	{"postgres", "custodian:user3", startPostgres},
	{"opensearch", "custodian:user3", startOpenSearch},
	{"imap_folder", "from:user3@example.com", func(b *testing.B) []linkedSource { return startMail(b, "folder", "INBOX", 20_000, 200) }},
	{"imap_mailboxes", "from:user3@example.com", func(b *testing.B) []linkedSource { return startMail(b, "mailbox", "*", 12_000, 80, 135, 190, 245, 300) }},
	{"s3", "extension:txt", startS3},
	{"gitea", "updated>=2024-01-01", startGitea},
}

// linkedSource is a source behind an emulated link.
type linkedSource struct {
	name      string
	roundTrip time.Duration
	// entry is its element of the configuration's list of sources.
	entry string
}

// linkSource replaces the address of server in entry, and the name in its first line.
func linkSource(b *testing.B, name string, server *testserver.Instance, milliseconds int, entry string) linkedSource {
	roundTrip := time.Duration(milliseconds) * time.Millisecond
	wan := link.Settings{RoundTrip: roundTrip, HandshakeRoundTrips: 1}
	if *usesGateways {
		local := testserver.StartProxy(b, server.Address(), link.Settings{Off: true})
		entry = startGateway(b, testserver.NewInstance(b, "gateway"), local.FormatListEntry(name, server, entry), wan)
		return linkedSource{name: name, roundTrip: roundTrip, entry: entry}
	}
	proxy := testserver.StartProxy(b, server.Address(), wan)
	return linkedSource{name: name, roundTrip: roundTrip, entry: proxy.FormatListEntry(name, server, entry)}
}

// generateRows returns rows that span one year whatever their number, so that all sources mix in a time order.
func generateRows(sourceIndex, rowCount int) []testserver.CorpusRow {
	rows := testserver.GenerateCorpus(sourceIndex, rowCount)
	start, interval := rows[0].Time, 365*24*time.Hour/time.Duration(rowCount)
	for index := range rows {
		rows[index].Time = start.Add(time.Duration(index) * interval).Truncate(time.Second)
		rows[index].Custodian = fmt.Sprint("user", rows[index].Amount%custodianCount)
	}
	return rows
}

func startPostgres(b *testing.B) []linkedSource {
	return []linkedSource{loadTable(b, testserver.StartPostgres(b), 0, 300_000, 120)}
}

func loadTable(b *testing.B, server *testserver.Postgres, sourceIndex, rowCount, milliseconds int) linkedSource {
	name := fmt.Sprint("postgres_", sourceIndex)
	server.LoadCorpus(b, name, generateRows(sourceIndex, rowCount))
	entry := fmt.Sprintf("name: %s\ntype: postgres\ndsn: %s\ntable: %[1]s\nid_column: id\n%[3]s", name, server.FormatDSN("postgres"), testserver.CorpusFieldsYAML)
	return linkSource(b, name, server.Instance, milliseconds, entry)
}

func startOpenSearch(b *testing.B) []linkedSource {
	server := testserver.StartOpenSearch(b)
	server.LoadCorpus(b, "documents", generateRows(1, 200_000))
	entry := fmt.Sprintf("name: opensearch\ntype: opensearch\nurl: http://%s\nindex: documents\nid_field: id\n%s", server.Address(), testserver.CorpusFieldsYAML)
	return []linkedSource{linkSource(b, "opensearch", server.Instance, 160, entry)}
}

// startMail returns one account of messageCount messages for each link. With the mailbox "*", an account has three folders.
func startMail(b *testing.B, namePrefix, mailbox string, messageCount int, linkMilliseconds ...int) (sources []linkedSource) {
	server, folders := testserver.StartDovecot(b), []string{"INBOX"}
	if mailbox == "*" {
		folders = append(folders, "Sent", "Archive")
	}
	for accountIndex, milliseconds := range linkMilliseconds {
		account := server.SelectUser(fmt.Sprint(namePrefix, "-", accountIndex))
		messagesByFolder := map[string][]string{}
		for index, row := range generateRows(milliseconds+accountIndex, messageCount) {
			folder := folders[index%len(folders)]
			messagesByFolder[folder] = append(messagesByFolder[folder], formatPlainMessage(row))
		}
		session := account.Connect(b)
		for _, folder := range folders {
			server.WriteMaildir(account.Username, folder, messagesByFolder[folder])
			buildMailCache(b, session, folder)
		}
		require.NoError(b, session.Logout().Wait())
		sources = append(sources, linkSource(b, account.Username, server.Instance, milliseconds, account.FormatEntry(mailbox)+"sortable: true"))
	}
	return sources
}

// buildMailCache makes Dovecot index a folder, as it has for one that has been in use.
func buildMailCache(b *testing.B, session *imapclient.Client, folder string) {
	_, err := session.Select(folder, nil).Wait()
	require.NoError(b, err)
	options := &imap.FetchOptions{Envelope: true, InternalDate: true, RFC822Size: true, BodyStructure: &imap.FetchItemBodyStructure{Extended: true}}
	require.NoError(b, session.Fetch(imap.SeqSet{{Start: 1}}, options).Close())
}

func startS3(b *testing.B) []linkedSource {
	server, contentByKey := testserver.StartMinIO(b), map[string][]byte{}
	for index, row := range generateRows(2, 5000) {
		words := strings.Fields(row.Text)
		key := fmt.Sprintf("cases/%s/%s-%s-%d.%s", row.Time.Format("2006/01"), words[0], words[1], index, []string{"txt", "md", "log"}[index%3])
		contentByKey[key] = []byte(strings.Repeat(row.Text+"\n", paragraphCount))
	}
	return []linkedSource{linkSource(b, "s3", server.Instance, 240, server.CreateBucket(b, "files", contentByKey))}
}

func startGitea(b *testing.B) []linkedSource {
	var documents []conformance.Document
	for index, row := range generateRows(3, 2000) {
		documents = append(documents, conformance.Document{Number: index + 1, Title: fmt.Sprintf("%.40s", row.Text), Body: row.Text})
	}
	server := testserver.StartGitea(b, documents)
	return []linkedSource{linkSource(b, "gitea", server.Instance, 100, server.FormatEntry())}
}
