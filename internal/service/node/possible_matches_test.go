//go:build connectors

package node_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const bankStatement = ":20:STARTUMS\r\n:61:2403010301DR1250,00NTRFNONREF\r\n:86:166?00GUTSCHRIFT"

var uncertainBodies = map[string]string{
	"account":    "\r\n" + `audit by CORP\tsmith`,
	"plain":      "\r\naudit by Smith, of the invoice",
	"references": "\r\nR&amp;D\r\none\r\nthe invoice\r\nthree\r\nQ&amp;A at https://a.example/?q=a%20b",
	"return":     "\r\n" + `TOTAL\r4711`,
	"footnote":   "Content-Type: text/html\r\n\r\n<p>a wire<br>transfer<sup>1</sup> to Z&uuml;rich",
	"link":       "\r\nhttps://filter.example/v2/url?u=https-3A__files.north-2Dstar.example_offer&d=DwMF",
	"anchor":     "Content-Type: text/html\r\n\r\n" + `<a href="https://filter.example/v2/url?u=https-3A__files.north-2Dstar.example_offer&amp;d=1">offer</a>`,
	"exchange":   "To: IMCEAEX-_O=NORTH_OU=GROUP_CN=RECIPIENTS_CN=DANA@relay.example\r\n\r\nminutes",
	"name":       "To: Dana </O=NORTH/OU=GROUP/CN=RECIPIENTS/CN=DANA>\r\n\r\nminutes",
	"address":    "To: dana@north.example\r\n\r\nminutes",
	"forwarded":  "To: SRS0=ab=TT=west.example=kim@relay.example\r\n\r\nagenda",
	"tagged":     "To: kim+legal@west.example\r\n\r\nagenda",
	"colleague":  "To: lee+legal@east.example\r\n\r\nagenda",
	"hyphen":     "\r\nthe settle-\r\nment<https://a.example/1> offer",
	"group":      "To: undisclosed-recipients:;\r\n\r\nminutes",
}

var uncertainFiles = map[string]string{
	"short.dat":    "þBEGDOCþ\x14þTITLEþ\r\n" + strings.Repeat("þNRT000001þ\x14þkickback scheduleþ\r\n", 3),
	"long.dat":     "þNRT000001þ\x14þkickback " + strings.Repeat("filler ", 40_000) + "scheduleþ\r\n",
	"subfield.sta": bankStatement + "?32Nordlicht",
	"split.sta":    bankStatement + "?20Nord?21licht",
	"wrapped.sta":  bankStatement + "?20Nord\r\nlicht",
	"cells.pdf":    string(filesample.BuildPDF("BT /F 10 Tf 100 700 Td (paid) Tj ET BT 118.9 700 Td (kickback) Tj ET")),
}

// resultsByUncertainQuery holds the subjects of the matches. That of a possible match ends in a question mark.
var resultsByUncertainQuery = map[string][]string{
	"smith":           {"account?", "plain"},
	"audit NOT smith": {"account?"},
	"audit NOT (NOT (smith OR zebra) OR lion)": {"account?", "plain"},
	"audit NOT sm?th NOT unsearchable:true":    {"account?"},
	"audit NOT (corp NEAR/0 smith)":            {"account?", "plain"},
	"invoice NOT attachment_text:invoice":      {"plain", "references"},
	"4711":                                     {"return?"},
	`text:"wire transfer to Zürich"`:           {"footnote?"},
	"files.north-star.example":                 {"anchor?", "link?"},
	"participants:dana@north.example":          {"address", "exchange?", "name?"},
	"participants:@north.example":              {"address", "exchange?", "name?"},
	"minutes NOT dana@north.example":           {"exchange?", "group", "name?"},
	"agenda participants:kim@west.example":     {"forwarded?", "tagged?"},
	"agenda participants:@west.example":        {"forwarded?", "tagged"},
	"agenda NOT kim@west.example":              {"colleague", "forwarded?", "tagged?"},
	`"settlement offer"`:                       {"hyphen?"},
	"kickback":                                 {"cells.pdf?", "long.dat?", "short.dat?"},
	"NRT000001 schedule":                       {"long.dat?", "short.dat?"},
	`regex("nord.?licht")`:                     {"split.sta?", "subfield.sta", "wrapped.sta?"},
	`audit NOT regex("\bsmith")`:               {"account?"},
	"Nordlicht":                                {"split.sta?", "subfield.sta?", "wrapped.sta?"},
}

// listUncertainMessages returns a message for each body and each file, by its subject.
func listUncertainMessages() map[string][]byte {
	messageBySubject := map[string][]byte{}
	addMessage := func(subject, rest string) {
		messageBySubject[subject] = fmt.Appendf(nil, "From: bob@south.example\r\nMessage-ID: <1@south.example>\r\nSubject: %s\r\n%s\r\n", subject, rest)
	}
	for subject, body := range uncertainBodies {
		addMessage(subject, body)
	}
	for name, content := range uncertainFiles {
		addMessage(name, "Content-Type: application/octet-stream\r\nContent-Disposition: attachment; filename="+name+
			"\r\nContent-Transfer-Encoding: base64\r\n\r\n"+base64.StdEncoding.EncodeToString([]byte(content)))
	}
	return messageBySubject
}

// printGatewaySources starts a gateway for sources, and returns the entries for a node.
func printGatewaySources(t *testing.T, sources string) string {
	t.Helper()
	binaryPath, gateway := testserver.BuildBinary(t), testserver.NewInstance(t, "gateway")
	path := gateway.WriteFile("gateway.yaml", "source_timeout: 1m\n"+sources)
	gateway.StartServer(gateway.NewHTTPProbe("/readyz"), binaryPath, "gateway", "--config", path, "--listen", gateway.Address())
	printed, err := exec.CommandContext(t.Context(), binaryPath, "gateway", "--config", path, "--print-sources", "http://"+gateway.Address()).Output()
	require.NoError(t, err)
	return string(printed)
}

func describeUncertainRow(t *testing.T, row api.Row) string {
	t.Helper()
	var fields struct{ Subject, Name string }
	require.NoError(t, json.Unmarshal(row.Fields, &fields))
	assert.NotContains(t, string(row.Fields), query.ReadingsMember)
	if strings.Contains(string(row.Fields), query.PossibleMatchSuffix) {
		return fields.Subject + fields.Name + "?"
	}
	return fields.Subject + fields.Name
}

func TestPossibleMatchesAreDeliveredAndMarkedOnEveryRoute(t *testing.T) {
	objects := listUncertainMessages()
	var messages []string
	for _, subject := range slices.Sorted(maps.Keys(objects)) {
		messages = append(messages, string(objects[subject]))
	}
	for name, content := range uncertainFiles {
		objects[name] = []byte(content)
	}
	dovecot := testserver.StartDovecot(t)
	sources := "sources:\n"
	for _, entry := range []string{dovecot.CreateMailbox(t, "INBOX", messages), testserver.StartMinIO(t).CreateBucket(t, "files", objects)} {
		sources += "  - " + strings.ReplaceAll(strings.TrimSpace(entry), "\n", "\n    ") + "\n"
	}
	// One peer owns each source, and the other reads it through that one.
	const settings = authNone + "source_timeout: 1m\n"
	nodes := append(startPeers(t, 2, settings+sources), startPeers(t, 2, settings+printGatewaySources(t, sources))...)

	for text, expected := range resultsByUncertainQuery {
		for _, sourceName := range []string{"imap", "minio"} {
			request := api.SearchRequest{Query: text, Sources: []string{sourceName}}
			var firstRows []api.Row
			for index, node := range nodes {
				description := fmt.Sprintf("%s in %s on node %d", text, sourceName, index)
				page := node.mustFetchPage(request)
				var actual []string
				for _, row := range page.Rows {
					actual = append(actual, describeUncertainRow(t, row))
				}
				assert.ElementsMatch(t, expected, actual, description)
				if index == 0 {
					firstRows = page.Rows
				}
				for rowIndex := range min(len(firstRows), len(page.Rows)) {
					assert.JSONEq(t, string(firstRows[rowIndex].Fields), string(page.Rows[rowIndex].Fields), description)
				}
				bookmarked := nodes[index^1].mustFetchPage(api.SearchRequest{PageToken: page.PageToken})
				assert.Equal(t, page.Rows, bookmarked.Rows, "bookmark of %s", description)
				assert.Contains(t, string(node.mustSend("/v1/count", request).body), fmt.Sprintf(`"count":%d`, len(expected)), description)
			}
		}
	}
	terms := slices.Sorted(maps.Keys(resultsByUncertainQuery))
	for index, node := range nodes {
		for _, counted := range node.mustCount(api.SearchRequest{Query: "source:imap", Terms: terms}).CountsByTerm {
			assert.Len(t, resultsByUncertainQuery[counted.Term], int(counted.Count), "term %s on node %d", counted.Term, index)
		}
		for _, counted := range node.mustCount(api.SearchRequest{Query: "source:minio", Terms: terms}).CountsByTerm {
			expected := node.mustCount(api.SearchRequest{Query: counted.Term, Sources: []string{"minio"}})
			assert.Equal(t, expected.Count, counted.Count, "term %s on node %d", counted.Term, index)
		}
		reopened := fmt.Sprintf(`row_lists_total{result="reopened"} %d`, 2*len(resultsByUncertainQuery))
		assert.Contains(t, string(node.mustSend("/metrics", nil).body), reopened, "bookmarks that node %d read by their row lists", index)
	}
}
