//go:build connectors

package testserver_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/export"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// runOnBothRoutes calls check with a node that reads the entries of addSources directly, and again through a gateway.
// The argument of addSources is a name for the data of that run.
func runOnBothRoutes(t *testing.T, addSources func(f *federation, route string), check func(t *testing.T, server *client.Client, route string)) {
	for _, route := range []string{"direct", "gateway"} {
		t.Run(route, func(t *testing.T) {
			f := newFederation()
			addSources(f, route)
			for _, proxy := range f.proxyBySource {
				proxy.SetSettings(link.Settings{Off: true})
			}
			if f.buildFiles(t); route == "gateway" {
				f = f.startGateway(t)
			}
			check(t, f.startNode(t), route)
		})
	}
}

// review reads pages with a ledger, and collects the subjects of their rows.
type review struct {
	*testing.T
	server   *client.Client
	ledger   *client.Ledger
	subjects []string
}

func newReview(t *testing.T, server *client.Client, search api.SearchRequest) *review {
	ledger := client.NewLedger(search)
	return &review{T: t, server: server.WithLedger(ledger), ledger: ledger}
}

func listSubjects(t *testing.T, rows []api.Row) (subjects []string) {
	for _, row := range rows {
		var fields struct{ Subject string }
		require.NoError(t, json.Unmarshal(row.Fields, &fields))
		subjects = append(subjects, fields.Subject)
	}
	return subjects
}

func (r *review) readPage(request api.SearchRequest) *api.Page {
	for page, err := range r.server.IteratePages(r.Context(), request) {
		require.NoError(r, err)
		r.subjects = append(r.subjects, listSubjects(r.T, page.Rows)...)
		return page
	}
	return nil
}

// readRemainder continues the last page to the end.
func (r *review) readRemainder(restartSources ...string) error {
	request := api.SearchRequest{PageToken: r.ledger.GetNextPageToken(), RestartSources: restartSources}
	for row, err := range r.server.IterateRows(r.Context(), request) {
		if err != nil {
			return err
		}
		r.subjects = append(r.subjects, listSubjects(r.T, []api.Row{row})...)
	}
	return nil
}

func (r *review) catchUp() (result *client.CatchUpResult) {
	for batch, err := range r.server.CatchUp(r.Context(), r.ledger, client.CatchUpOptions{}) {
		require.NoError(r, err)
		r.subjects, result = append(r.subjects, listSubjects(r.T, batch.Rows)...), batch.Result
	}
	return result
}

// exportFile runs the export command's code on one output.
type exportFile struct {
	*testing.T
	server *client.Client
	export.Options
}

func newExportFile(t *testing.T, server *client.Client, fileName string, request api.SearchRequest) *exportFile {
	file := &exportFile{t, server, export.Options{OutputPath: filepath.Join(t.TempDir(), fileName), Request: request}}
	file.run()
	return file
}

func (e *exportFile) run() *export.Manifest {
	manifest, err := export.Run(e.Context(), e.server, e.Options)
	require.NoError(e, err)
	return manifest
}

// requirePass runs a pass, and compares its counts. The output must keep its earlier bytes.
func (e *exportFile) requirePass(addedCount, missingCount, movedCount int64) *export.Manifest {
	e.Helper()
	before, err := os.ReadFile(e.OutputPath)
	require.NoError(e, err)
	e.CatchUp = true
	manifest := e.run()
	pass := manifest.GetLastCatchUp()
	require.Equal(e, []int64{addedCount, missingCount, movedCount}, []int64{pass.AddedRowCount, pass.MissingRowCount, pass.MovedRowCount})
	after, err := os.ReadFile(e.OutputPath)
	require.NoError(e, err)
	require.True(e, bytes.HasPrefix(after, before))
	return manifest
}

func formatSubjects(prefix string, count int) (subjects []string) {
	for index := range count {
		subjects = append(subjects, fmt.Sprint(prefix, index))
	}
	return subjects
}

func TestCatchUpRepairsBackdatedAndEditedRowsOfPostgreSQL(t *testing.T) {
	t.Parallel()
	postgres := testserver.StartPostgres(t)
	runOnBothRoutes(t, func(f *federation, table string) {
		postgres.Execute(t, fmt.Sprintf(`CREATE TABLE %[1]s (id bigint PRIMARY KEY, subject text, time timestamptz);
			INSERT INTO %[1]s SELECT n, 'row' || n, '2024-03-01Z'::timestamptz + n * interval '1 hour' FROM generate_series(0, 19) n`, table))
		f.addSource(t, "cases", postgres.Instance, fmt.Sprintf("\nname: postgres\ntype: postgres\ndsn: %s\ntable: %s\nid_column: id\nsortable: true\n"+
			"fields: {subject: {type: text}, time: {type: time}}\n", postgres.FormatDSN("postgres"), table))
	}, func(t *testing.T, server *client.Client, table string) {
		search := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}
		files := []*exportFile{newExportFile(t, server, "rows.jsonl", search), newExportFile(t, server, "rows.csv", search)}
		reviewed := newReview(t, server, search)
		reviewed.readPage(search)
		postgres.Execute(t, fmt.Sprintf(`INSERT INTO %[1]s VALUES (20, 'row20', '2020-01-01Z');
			UPDATE %[1]s SET time = '2021-01-01Z' WHERE id = 10; UPDATE %[1]s SET time = '2025-01-01Z' WHERE id = 1;
			DELETE FROM %[1]s WHERE id = 2`, table))
		require.NoError(t, reviewed.readRemainder())
		assert.Len(t, reviewed.subjects, 20)
		assert.Equal(t, map[string]int64{"cases": 1}, reviewed.catchUp().MissingRowCounts)
		assert.ElementsMatch(t, append(formatSubjects("row", 21), "row1"), reviewed.subjects) // Both versions of the row 1.
		for _, file := range files {
			file.requirePass(1, 1, 0)
			assert.EqualValues(t, 21, file.requirePass(0, 1, 0).RowCount)
		}
	})
}

func TestCatchUpAfterAChangeOfSearchPathAddsTheOtherRecords(t *testing.T) {
	postgres := testserver.StartPostgres(t)
	postgres.Execute(t, `CREATE SCHEMA migrated; CREATE TABLE cases (id bigint PRIMARY KEY, subject text); CREATE TABLE migrated.cases (LIKE cases INCLUDING ALL);
			INSERT INTO cases VALUES (1, 'first'); INSERT INTO migrated.cases VALUES (1, 'another')`)
	startNode := func(schema string) *client.Client {
		address, err := url.Parse(postgres.FormatDSN("postgres"))
		require.NoError(t, err)
		address.RawQuery = strings.TrimPrefix(address.RawQuery+"&search_path="+schema, "&")
		f := newFederation()
		f.addSource(t, "cases", postgres.Instance, fmt.Sprintf("\nname: postgres\ntype: postgres\ndsn: %s\ntable: cases\nid_column: id\nfields: {subject: {type: text}}\n", address))
		f.buildFiles(t)
		return f.startNode(t)
	}
	file := newExportFile(t, startNode("public"), "rows.jsonl", api.SearchRequest{Query: "*"})
	file.server, file.CatchUp = startNode("migrated"), true
	assert.EqualValues(t, 2, file.run().RowCount, "the pass took the other record for an edit")
}

// mailAccount is the user of one run on Dovecot.
type mailAccount struct {
	*testing.T
	testserver.MailServer
}

// formatMessage omits an empty messageID.
func formatMessage(messageID, subject string) (message string) {
	if messageID != "" {
		message = "Message-ID: <" + messageID + "@example.com>\r\n"
	}
	return message + "Date: 1 Mar 2024 08:00:00 +0000\r\nSubject: " + subject + "\r\n\r\nbody\r\n"
}

func (a mailAccount) addMessages(folder string, subjects ...string) {
	var messages []string
	for _, subject := range subjects {
		messages = append(messages, formatMessage(subject, subject))
	}
	a.CreateMailbox(a.T, folder, messages)
}

// transferMessage moves or copies a message, or deletes it if destination is empty.
func (a mailAccount) transferMessage(folder string, uid imap.UID, destination string, keepsOriginal bool) {
	connection := a.Connect(a.T)
	_, err := connection.Select(folder, nil).Wait()
	require.NoError(a, err)
	if destination != "" {
		_, err = connection.Copy(imap.UIDSetNum(uid), destination).Wait()
		require.NoError(a, err)
	}
	if !keepsOriginal {
		flags := &imap.StoreFlags{Op: imap.StoreFlagsAdd, Silent: true, Flags: []imap.Flag{imap.FlagDeleted}}
		require.NoError(a, connection.Store(imap.UIDSetNum(uid), flags, nil).Close())
		require.NoError(a, connection.Expunge().Close())
	}
	require.NoError(a, connection.Logout().Wait())
}

func (a mailAccount) recreateFolder(folder string, subjects ...string) {
	connection := a.Connect(a.T)
	require.NoError(a, connection.Delete(folder).Wait())
	require.NoError(a, connection.Logout().Wait())
	a.addMessages(folder, subjects...)
}

// runOnMail runs check on both routes for a source "mail" that reads folderPattern of an account, which prepare fills.
func runOnMail(t *testing.T, folderPattern string, prepare func(mailAccount), check func(mailAccount, *client.Client)) {
	t.Parallel()
	dovecot := testserver.StartDovecot(t)
	runOnBothRoutes(t, func(f *federation, username string) {
		account := dovecot.SelectUser(username)
		prepare(mailAccount{t, account})
		f.addSource(t, "mail", dovecot.Instance, account.FormatEntry(folderPattern)+"sortable: true")
	}, func(t *testing.T, server *client.Client, username string) {
		check(mailAccount{t, dovecot.SelectUser(username)}, server)
	})
}

var everyRow = api.SearchRequest{Query: "*"}

func TestCatchUpTellsMovedMailFromCopiesAndDeletions(t *testing.T) {
	runOnMail(t, "*", func(a mailAccount) {
		a.addMessages("A", "moved", "copied", "deleted", "replaced")
		a.CreateMailbox(a.T, "A", []string{formatMessage("", "moved without an id"), formatMessage("", "deleted without an id")})
		a.addMessages("B")
	}, func(a mailAccount, server *client.Client) {
		files := []*exportFile{newExportFile(a.T, server, "rows.jsonl", everyRow), newExportFile(a.T, server, "rows.csv", everyRow)}
		a.transferMessage("A", 1, "B", false)
		a.transferMessage("A", 2, "B", true)
		a.transferMessage("A", 5, "B", false)
		for _, uid := range []imap.UID{3, 4, 6} {
			a.transferMessage("A", uid, "", false)
		}
		a.CreateMailbox(a.T, "B", []string{formatMessage("replaced", "another mail with that id"), formatMessage("", "new without an id")})
		for _, file := range files {
			file.requirePass(3, 3, 2)
			file.SaveOriginals = true
			originals := file.requirePass(0, 3, 2).Originals
			assert.Equal(a, []int64{6, 3}, []int64{originals.FileCount, originals.MissingCount})
		}
	})
}

func TestCatchUpKeepsTheMailOfARecreatedFolderThatReusesItsIDs(t *testing.T) {
	runOnMail(t, "Archive", func(a mailAccount) { a.addMessages("Archive", "first", "second", "third") }, func(a mailAccount, server *client.Client) {
		file, reviewed := newExportFile(a.T, server, "rows.csv", everyRow), newReview(a.T, server, everyRow)
		reviewed.readPage(api.SearchRequest{Query: "*", PageSize: new(1)})
		a.recreateFolder("Archive", "new", "third", "second")
		file.requirePass(1, 1, 2)
		require.ErrorContains(a, reviewed.readRemainder(), "source_changed")
		require.NoError(a, reviewed.readRemainder("mail"))
		assert.Equal(a, map[string]int64{"mail": 1}, reviewed.catchUp().MissingRowCounts)
		assert.Equal(a, []string{"first", "new", "third", "second"}, reviewed.subjects)
	})
}

func TestSecondReadingRepeatsNoMailAfterMovesIntoManyFolders(t *testing.T) {
	names := []string{"A", "B", "C", "D", "E", "F"}
	runOnMail(t, "*", func(a mailAccount) {
		for _, name := range names {
			a.addMessages(name, formatSubjects(name, 5)...)
		}
	}, func(a mailAccount, server *client.Client) {
		all, reviewed := newReview(a.T, server, everyRow), newReview(a.T, server, everyRow)
		all.readPage(everyRow)
		getFolder := func(index int) string { return all.subjects[5*index][:1] }
		reviewed.readPage(api.SearchRequest{Query: "*", PageSize: new(22)})
		a.transferMessage(getFolder(5), 1, getFolder(0), false)
		for index, subject := range formatSubjects("new", 3) {
			a.addMessages(getFolder(index+1), subject)
		}
		require.NoError(a, reviewed.readRemainder())
		assert.Empty(a, reviewed.catchUp().MissingRowCounts)
		assert.ElementsMatch(a, slices.Concat(all.subjects, formatSubjects("new", 3)), reviewed.subjects)
	})
}

// turnTwice reads a first page of pageSize rows and the page after it with server alone, and returns that first page
// as Previous gives it.
func turnTwice(t *testing.T, server *client.Client, pageSize, secondPageSize int) (first, second *api.Page) {
	first, err := server.Search(t.Context(), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize})
	require.NoError(t, err)
	second, err = server.Search(t.Context(), api.SearchRequest{PageToken: first.NextPageToken, PageSize: &secondPageSize})
	require.NoError(t, err)
	previous, err := server.Search(t.Context(), api.SearchRequest{PageToken: second.PreviousPageToken})
	require.NoError(t, err)
	previous.Rows = first.Rows
	return previous, second
}

func TestCatchUpRepeatsNoCopyThatMovesAcrossATurnAndSixteenCopies(t *testing.T) {
	runOnMail(t, "*", func(a mailAccount) {
		var messages []string
		for _, subject := range formatSubjects("mail", 17) {
			messages = append(messages, formatMessage("shared", subject))
		}
		a.addMessages("a")
		a.CreateMailbox(a.T, "c", messages)
	}, func(a mailAccount, server *client.Client) {
		first, _ := turnTwice(a.T, server, 16, 1)
		reviewed := newReview(a.T, server, api.SearchRequest{Query: "*", Order: api.OrderOldest})
		for _, row := range first.Rows {
			reviewed.ledger.Add(row)
		}
		reviewed.subjects = listSubjects(a.T, first.Rows)
		a.transferMessage("c", 17, "a", false)
		page := reviewed.readPage(api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(100)})
		assert.ElementsMatch(a, formatSubjects("mail", 17), listSubjects(a.T, page.Rows))
		assert.False(a, slices.ContainsFunc(page.Rows, func(row api.Row) bool { return !row.MayRepeat }), "a copy lacks may_repeat")
		reviewed.subjects = nil
		reviewed.catchUp()
		assert.Empty(a, reviewed.subjects)
	})
}

func TestCatchUpAfterATurnRepeatsNoMovedMail(t *testing.T) {
	runOnMail(t, "*", func(a mailAccount) {
		a.addMessages("a")
		a.addMessages("c", "1", "2", "3")
	}, func(a mailAccount, server *client.Client) {
		first, _ := turnTwice(a.T, server, 2, 2)
		reviewed := newReview(a.T, server, api.SearchRequest{Query: "*", Order: api.OrderOldest})
		for _, row := range first.Rows {
			reviewed.ledger.Add(row)
		}
		reviewed.subjects = listSubjects(a.T, first.Rows)
		a.transferMessage("c", imap.UID(reviewed.subjects[1][0]-'0'), "a", false)
		assert.EqualValues(a, 1, reviewed.catchUp().MovedRowCount)
		assert.ElementsMatch(a, []string{"1", "2", "3"}, reviewed.subjects)
	})
}
