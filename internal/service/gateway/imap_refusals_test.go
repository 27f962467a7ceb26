//go:build connectors

package gateway_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateMail returns count messages on consecutive days, whose subjects are prefix and an index.
func generateMail(prefix string, count int) (messages []string) {
	for index := range count {
		messages = append(messages, fmt.Sprintf("Date: %d Mar 2024 10:00:00 +0000\r\nMessage-ID: <%s%d@example>\r\n"+
			"Subject: %s%d\r\n\r\nzebra\r\n", index+1, prefix, index, prefix, index))
	}
	return messages
}

// describeMailRow returns the subject of a row, or what its source says of a refusal.
func describeMailRow(t *testing.T, row api.Row) string {
	var fields struct {
		Subject           string
		Custodian, Folder any
		Parts             []string `json:"unsearchable_parts"`
	}
	require.NoError(t, json.Unmarshal(row.Fields, &fields))
	if fields.Subject != "" {
		return fields.Subject
	}
	return fmt.Sprint(fields.Custodian, " ", fields.Folder, " ", fields.Parts[0])
}

// readMail follows request to the end or to the first error, and reopens each page.
func readMail(t *testing.T, node *engine.Engine, request *api.SearchRequest) (rows []string, _ error) {
	for {
		page, err := node.Search(t.Context(), engine.Caller{}, request)
		if err != nil {
			return rows, err
		}
		reopened, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{PageToken: page.PageToken})
		require.NoError(t, err)
		require.Len(t, reopened.Rows, len(page.Rows))
		for _, row := range page.Rows {
			rows = append(rows, describeMailRow(t, row))
		}
		if page.NextPageToken == "" {
			return rows, nil
		}
		request = &api.SearchRequest{PageToken: page.NextPageToken}
	}
}

// checkMailSearches compares the rows of each query with the expected ones, on both paths and in every order.
func checkMailSearches(t *testing.T, entry string, expectedByQuery map[string][]string) {
	for path, node := range openBothPaths(t, "sortable: true\n"+entry) {
		for text, expected := range expectedByQuery {
			for _, order := range allOrders {
				for _, pageSize := range []int{1, 50} {
					rows, err := readMail(t, node, &api.SearchRequest{Query: text, Order: order, PageSize: &pageSize})
					require.NoError(t, err, "%s %s %s", path, text, order)
					assert.ElementsMatch(t, expected, rows, "%s %s %s %d", path, text, order, pageSize)
				}
			}
		}
	}
}

func TestRefusedFolderBlocksNoOther(t *testing.T) {
	server := testserver.StartDovecot(t)
	for _, name := range []string{"A", "B", "C", "D"} {
		directory := server.WriteMaildir(server.Username, name, generateMail(name, 2))
		if name == "B" || name == "D" {
			require.NoError(t, os.Chmod(filepath.Dir(directory), 0))
		}
	}
	const refused = "<nil> [B D] folder: refused by the server"
	checkMailSearches(t, server.FormatEntry("*"), map[string][]string{
		"*":                       {"A0", "A1", "C0", "C1", refused},
		"zebra time>=2024-03-02":  {"A1", "C1", refused},
		"-zebra":                  {refused},
		"folder:B":                {"<nil> B folder: refused by the server"},
		"folder:A":                {"A0", "A1"},
		"from:nobody@example.com": {refused},
	})
}

func TestRefusalThatBeginsDuringAWalkIsNeverSilent(t *testing.T) {
	for _, order := range allOrders {
		server := testserver.StartDovecot(t)
		directoryByName := map[string]string{}
		for _, name := range []string{"A", "B", "C"} {
			directoryByName[name] = filepath.Dir(server.WriteMaildir(server.Username, name, generateMail(name, 6)))
		}
		for _, path := range []string{"direct", "gateway"} {
			// Each page has new connections, which have no folder open.
			readPage := func(request *api.SearchRequest) (*engine.Page, error) {
				return openBothPaths(t, server.FormatEntry("*")+"sortable: true\nlimits: {max_concurrency: 1}")[path].Search(t.Context(), engine.Caller{}, request)
			}
			var rows []string
			request := &api.SearchRequest{Query: "*", Order: order, PageSize: new(7)}
			for index := 0; request != nil; index++ {
				if index == 1 {
					require.NoError(t, os.Chmod(directoryByName["B"], 0))
				}
				page, err := readPage(request)
				require.NoError(t, os.Chmod(directoryByName["B"], 0o700))
				if err != nil {
					require.ErrorContains(t, err, "refuses other folders or mailboxes", order)
					continue
				}
				for _, row := range page.Rows {
					rows = append(rows, describeMailRow(t, row))
				}
				if request = nil; page.NextPageToken != "" {
					request = &api.SearchRequest{PageToken: page.NextPageToken}
				}
			}
			isListed := slices.ContainsFunc(rows, func(row string) bool { return strings.Contains(row, "B folder: refused") })
			assert.True(t, isListed || len(slices.Compact(slices.Sorted(slices.Values(rows)))) == 18, "%s %s %v", path, order, rows)
		}
	}
}

func TestRefusedMailboxBlocksNoOther(t *testing.T) {
	server := testserver.StartDovecot(t)
	for _, name := range []string{"ann", "bob"} {
		server.WriteMaildir(name, "INBOX", generateMail(name, 2))
	}
	// Dovecot refuses a login with a character outside auth_username_chars.
	const refused = "left! <nil> mailbox: refused by the server"
	entry := formatCompanyEntry(server, "ann", "left!", "bob")
	checkMailSearches(t, entry, map[string][]string{
		"zebra":             {"ann0", "ann1", "bob0", "bob1", refused},
		"folder:Sent":       {refused},
		`custodian:"left!"`: {refused},
		"custodian:ann":     {"ann0", "ann1"},
	})
	for path, node := range openBothPaths(t, entry) {
		original, err := downloadReference(t, node, api.RecordReference{Source: formatSourceName(0), ID: "left!.0.0"})
		require.NoError(t, err)
		assert.Contains(t, original, "mailbox: refused by the server", path)
	}
	for path, node := range openBothPaths(t, strings.Replace(entry, testserver.MailPassword, "wrong", 1)) {
		_, err := readMail(t, node, &api.SearchRequest{Query: "*"})
		assert.ErrorContains(t, err, "refused the login", path)
	}
}

const gmailSettings = `
imap_capability = +X-GM-EXT-1
namespace inbox {
  inbox = yes
  mailbox Alle {
    special_use = \All
  }
  mailbox Papierkorb {
    special_use = \Trash
  }
  mailbox Spam {
    special_use = \Junk
  }
}`

func TestGmailGivesEachMessageOnce(t *testing.T) {
	server := testserver.StartDovecot(t, gmailSettings)
	received, archived := generateMail("received", 1), generateMail("archived", 1)
	for name, messages := range map[string][]string{
		"INBOX": received, "Work": received, "Alle": slices.Concat(received, archived),
		"Papierkorb": generateMail("deleted", 1), "Spam": generateMail("spam", 1),
	} {
		server.WriteMaildir(server.Username, name, messages)
	}
	checkMailSearches(t, server.FormatEntry("*"), map[string][]string{
		"*":                      {"received0", "archived0", "deleted0", "spam0"},
		"folder:Work":            {"received0"},
		"folder:Work OR nothing": {"received0"},
	})
	checkMailSearches(t, server.FormatEntry("*")+"exclude_folders: [Alle]", map[string][]string{
		"*": {"received0", "received0", "deleted0", "spam0"},
	})
}

func TestScanBeyondTheDownloadBudgetIsRefused(t *testing.T) {
	for _, path := range []string{"direct", "gateway"} {
		server := testserver.StartDovecot(t, gmailSettings)
		messages := generateMail("large", 20)
		for index := range messages {
			messages[index] += strings.Repeat("a line of text to fill the body\r\n", 3000)
		}
		server.WriteMaildir(server.Username, "Alle", messages)
		server.WriteMaildir(server.Username, "Papierkorb", nil)
		server.WriteMaildir(server.Username, "Spam", nil)
		entry := server.FormatEntry("*") + "max_daily_download_bytes: 6MB"
		_, err := openBothPaths(t, entry)[path].Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "okapi"})
		require.NoError(t, err, path)
		node := openBothPaths(t, entry)[path] // A reload keeps the count.
		_, err = readMail(t, node, &api.SearchRequest{Query: "gnu"})
		require.ErrorContains(t, err, "max_daily_download_bytes", path)
		require.ErrorContains(t, err, "Gmail suspends", path)
		rows, err := readMail(t, node, &api.SearchRequest{Query: "zebra subject:large3 time:2024-03-04"})
		require.NoError(t, err, path)
		assert.Equal(t, []string{"large3"}, rows)
	}
}
