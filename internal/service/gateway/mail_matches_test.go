//go:build connectors

package gateway_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestUnreadableAddressIsAPossibleMatch(t *testing.T) {
	var messages []string
	for subject, sender := range map[string]string{
		"encapsulated": "IMCEAEX-_O=NORTH_OU=FIRST_CN=RECIPIENTS_CN=DW@relay.example",
		"directory":    "D. W. </O=NORTH/OU=FIRST/CN=RECIPIENTS/CN=DW>",
		"plain":        "dana@north.example",
		"other":        "lee@south.example",
	} {
		messages = append(messages, "Date: 1 Mar 2024 10:00:00 +0000\r\nFrom: "+sender+"\r\nSubject: "+subject+"\r\n\r\nzebra\r\n")
	}
	possible := []string{"directory", "encapsulated", "plain"}
	for _, server := range []testserver.MailServer{testserver.StartDovecot(t).MailServer, testserver.StartCyrus(t)} {
		checkMailSearches(t, server.CreateMailbox(t, "A", messages), map[string][]string{
			"from:dana@north.example": possible, "from:@north.example": possible, "participants:dana@north.example": possible,
			"-from:dana@north.example": {"directory", "encapsulated", "other"},
		})
	}
}

func TestWrappedAddressIsAPossibleMatch(t *testing.T) {
	var messages []string
	for subject, sender := range map[string]string{
		"forwarded": "SRS0=ab=TT=north.example=dana@relay.example", "list": "dana=40north.example@lists.example",
		"tagged": "dana+legal@north.example", "notes": "Dana Weiss/Legal/North@North", "other": "lee+legal@south.example",
	} {
		messages = append(messages, "Date: 1 Mar 2024 10:00:00 +0000\r\nFrom: "+sender+"\r\nSubject: "+subject+"\r\n\r\nzebra\r\n")
	}
	possible := []string{"forwarded", "list", "notes", "tagged"}
	for _, server := range []testserver.MailServer{testserver.StartDovecot(t).MailServer, testserver.StartCyrus(t)} {
		checkMailSearches(t, server.CreateMailbox(t, "A", messages), map[string][]string{
			"from:dana@north.example": possible, "from:@north.example": possible, "zebra participants:dana@north.example": possible,
			"-from:dana@north.example": {"forwarded", "list", "notes", "other", "tagged"},
		})
	}
}

func TestEscapeInASubjectIsAPossibleMatch(t *testing.T) {
	var messages []string
	for _, subject := range []string{"ze%62ra", "zebra", "otter"} {
		messages = append(messages, "Date: 1 Mar 2024 10:00:00 +0000\r\nSubject: "+subject+"\r\n\r\nminutes\r\n")
	}
	entry := testserver.StartDovecot(t).CreateMailbox(t, "A", messages)
	checkMailSearches(t, entry, map[string][]string{"zebra": {"ze%62ra", "zebra"}, "-zebra": {"otter", "ze%62ra"}})
	checkMailSearches(t, "server_search: text\n"+entry, map[string][]string{"subject:zebra": {"ze%62ra", "zebra"}})
}

func TestUnreadableMessageBlocksNoOther(t *testing.T) {
	server := testserver.StartDovecot(t)
	directory := server.WriteMaildir(server.Username, "A", generateMail("A", 4))
	require.NoError(t, os.Chmod(filepath.Join(directory, "1000000001.M0.test:2,"), 0))
	for _, folderName := range []string{"A", "*"} {
		refused := map[string]string{"A": "<nil> <nil>", "*": "<nil> A"}[folderName] + " message: refused by the server"
		checkMailSearches(t, server.FormatEntry(folderName), map[string][]string{
			"*": {"A0", "A2", "A3", refused}, "zebra time>=2024-03-03": {"A2", "A3", refused},
		})
	}
}

func TestFileInMinIOMatchesByItsOwnDate(t *testing.T) {
	entry := testserver.StartMinIO(t).CreateBucket(t, "mail", map[string][]byte{
		"a.eml": []byte("From: a@example.com\r\n" + generateMail("a", 1)[0]), "b.txt": []byte("zebra"),
	})
	for path, node := range openBothPaths(t, entry) {
		for _, text := range []string{"time:2024-03-01", "zebra time:2024-03-01", "NOT time>2024-03-02"} {
			page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: text})
			require.NoError(t, err)
			require.Len(t, page.Rows, 1, "%s %s", path, text)
			var fields struct{ Time string }
			require.NoError(t, json.Unmarshal(page.Rows[0].Fields, &fields))
			assert.Equal(t, "2024-03-01T10:00:00Z", fields.Time)
		}
	}
}

func TestUnreadMailIsCounted(t *testing.T) {
	const header = "Date: 1 Mar 2024 10:00:00 +0000\r\nSubject: minutes\r\n"
	const damaged = header + "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\notter\r\n--b\r\n" +
		"Content-Type: application/pdf\r\nContent-Disposition: attachment; filename=a.pdf\r\n\r\n%PDF-1.7\r\n--b--\r\n"
	messages := []string{damaged, header + "\r\nzebra\r\n", damaged, header + "\r\notter\r\n"}
	entry := "sortable: true\n" + testserver.StartDovecot(t).CreateMailbox(t, "A", messages)
	for _, hasGateway := range []bool{false, true} {
		node := newRoutedEngine(t, entry, hasGateway)
		require.Equal(t, new(int64(2)), countRows(t, node, "zebra").UnreadRowCount)
		require.Equal(t, new(int64(0)), countRows(t, node, "subject:zebra").UnreadRowCount)
		exported, _ := exportUnreadRows(t, node, api.SearchRequest{Query: "zebra", Order: api.OrderNewest})
		require.Equal(t, map[string]int64{"damaged": 2}, exported.CountsByReason)
	}
}
