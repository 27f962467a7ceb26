//go:build connectors

package testserver_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const tiedSourcesConfiguration = `
token_key_file: token.keys
auth: {mode: none}
source_timeout: 30s
sources:
- {name: postgres, type: postgres, dsn: '%s', table: tied, id_column: id, max_page_size: 100, fields: {body: {type: text}, time: {type: time}}}
- {name: opensearch, type: opensearch, url: 'http://%s', index: tied, id_field: id, max_page_size: 100, fields: {body: {type: text}, time: {type: time}}}
- {name: inbox, type: imap, url: 'imap://%[3]s/INBOX', username: dana, password: '%[4]s', sortable: true, max_page_size: 100}
- {name: folders, type: imap, url: 'imap://%[3]s/*', username: dana, password: '%[4]s', sortable: true, max_page_size: 100}
`

// startTiedSources returns sources with runs of ties that are longer than a reply, rows with distinct times, rows without a
// time, and ids in no order that the engine knows.
func startTiedSources(t *testing.T) *federation {
	var values, documents, messages []string
	for index := range 700 {
		id, body := fmt.Sprintf("%c-%d", "aBcD"[index%4], index*7919%1009), []string{"zebra", "horse"}[index%3/2]
		rowTime := time.Date(2024, time.Month(1+index/250), 1, 0, 0, 0, 0, time.UTC)
		if index >= 500 {
			rowTime = rowTime.Add(time.Duration(index/2) * time.Hour)
		}
		timeLiteral, timeJSON := "'"+rowTime.Format(time.RFC3339)+"'", `"`+rowTime.Format(time.RFC3339)+`"`
		if index >= 640 {
			timeLiteral, timeJSON = "null", "null"
		}
		values = append(values, fmt.Sprintf("('%s', '%s', %s)", id, body, timeLiteral))
		documents = append(documents, fmt.Sprintf(`{"id": %q, "body": %q, "time": %s}`, id, body, timeJSON))
		messages = append(messages, fmt.Sprintf("Message-ID: <%s@north.example>\r\nDate: %s\r\n\r\n%s\r\n", id, rowTime.Format(time.RFC1123Z), body))
	}
	dovecot, postgres, openSearch := testserver.StartDovecot(t), testserver.StartPostgres(t), testserver.StartOpenSearch(t)
	postgres.Execute(t, `CREATE TABLE tied (id text COLLATE "und-x-icu" PRIMARY KEY, body text, time timestamptz); CREATE INDEX ON tied (time, id);
		INSERT INTO tied VALUES `+strings.Join(values, ", "))
	openSearch.Send(t, "PUT", "/tied", `{"settings": {"number_of_shards": 3}, "mappings": {"properties": {"id": {"type": "keyword"}, "time": {"type": "date"}}}}`)
	openSearch.IndexDocuments(t, "tied", documents)
	dovecot.WriteMaildir("dana", "INBOX", messages[100:600])
	dovecot.WriteMaildir("dana", "Archive", messages[:200])

	files := testserver.NewInstance(t, "files")
	files.WriteFile("token.keys", token.GenerateKey())
	configuration := fmt.Sprintf(tiedSourcesConfiguration, postgres.FormatDSN("postgres"), openSearch.Address(), dovecot.Address(), testserver.MailPassword)
	f := &federation{configPath: files.WriteFile("fedsearch.yaml", configuration), binaryPath: filepath.Join(files.Directory, "fedsearch")}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", f.binaryPath, "../../../cmd/fedsearch").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return f
}

func fetchPage(t *testing.T, node *client.Client, request api.SearchRequest) *api.Page {
	page, err := node.Search(t.Context(), request)
	require.NoError(t, err)
	return page
}

func getRowMonth(t *testing.T, row api.Row) string {
	var fields struct{ Time string }
	require.NoError(t, json.Unmarshal(row.Fields, &fields))
	return fields.Time[:min(len(fields.Time), len("2024-03"))]
}

func TestNavigationOnRealServers(t *testing.T) {
	t.Parallel()
	f := startTiedSources(t)
	node, other := f.startNode(t), f.startNode(t)
	for _, names := range [][]string{{"postgres"}, {"opensearch"}, {"inbox"}, {"folders"}, nil} {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			t.Run(fmt.Sprint(names, order), func(t *testing.T) {
				t.Parallel()
				request := api.SearchRequest{Query: "zebra", Sources: names, Order: order, PageSize: new(37)}
				pages := readPages(t, request, node)
				var rows []api.Row
				for index, page := range pages {
					if rows = append(rows, page.Rows...); index > 0 {
						require.Empty(t, page.NoPreviousReason)
						previous := fetchPage(t, other, api.SearchRequest{PageToken: page.PreviousPageToken})
						require.Equal(t, pages[index-1].Rows, previous.Rows, "before page %d", index)
						require.Equal(t, page.Rows, fetchPage(t, node, api.SearchRequest{PageToken: previous.NextPageToken}).Rows, "page %d", index)
					}
				}

				request.StartTime = "2024-02-01"
				page := fetchPage(t, node, request)
				start := slices.IndexFunc(rows, func(row api.Row) bool { return getRowMonth(t, row) == "2024-02" })
				require.Equal(t, rows[start:][:37], page.Rows)
				for page.PreviousPageToken != "" {
					page = fetchPage(t, other, api.SearchRequest{PageToken: page.PreviousPageToken})
					require.Equal(t, rows[start+int(page.RowOffset):][:len(page.Rows)], page.Rows)
				}
				require.EqualValues(t, -start, page.RowOffset)

				months := map[string]int64{"": 0}
				for _, row := range rows {
					months[getRowMonth(t, row)]++
				}
				var last *api.CountLine
				for line, err := range node.Count(t.Context(), request) {
					require.NoError(t, err)
					last = line
				}
				last.CountsByMonth[""] = last.CountWithoutTime
				require.Equal(t, months, last.CountsByMonth)
			})
		}
	}
}
