package rest

import (
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// startGraphWithAttachments serves the message "a" with an attachment for each key of contentByName, and "b" with none.
// A content of three digits is the status of its download.
func startGraphWithAttachments(t *testing.T, contentByName map[string]string, listed ...object) *mockAPI {
	for _, name := range slices.Sorted(maps.Keys(contentByName)) {
		listed = append(listed, object{"id": name, "name": name})
	}
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		switch directory, name := path.Split(request.URL.Path); name {
		case "messages":
			return object{"value": []object{
				{"id": "a", "subject": "first", "receivedDateTime": "2024-03-01T08:00:00Z", "hasAttachments": true},
				{"id": "b", "subject": "second", "receivedDateTime": "2024-03-01T08:00:01Z", "hasAttachments": false},
			}}
		case "attachments":
			return object{"value": listed}
		default:
			content := contentByName[path.Base(directory)]
			if status, err := strconv.Atoi(content); err == nil {
				writer.WriteHeader(status)
			}
			return content
		}
	})
}

func TestGraphAttachments(t *testing.T) {
	mock := startGraphWithAttachments(t, map[string]string{"minutes.txt": "the offshore account", "page.html": "<p>Z&uuml;rich</p>", "link.docx": "405"},
		object{"name": "scan.png", "contentType": "image/png"}, object{"name": "dump.txt", "size": extract.MaxFileBytes + 1})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"])
	for queryText, expectedRequestCount := range map[string]int{"*": 1, "subject:first": 1, "subject:second offshore": 1, "attachments:minutes": 2, "zürich": 5} {
		mock.requests = nil
		conformance.SearchIDs(t, opened, queryText)
		assert.Len(t, mock.requests, expectedRequestCount, queryText)
	}
	assert.Equal(t, []string{"a"}, conformance.SearchIDs(t, opened, "zürich unsearchable:true"))
	rows, err := walkRows(t, opened, conformance.NewRequest(t, opened, "offshore"))
	require.NoError(t, err)
	assert.Contains(t, rows[0].json, `"matched_attachments":["minutes.txt"]`)
	assert.Contains(t, rows[0].json, `"unsearchable_parts":["scan.png: unsupported format","dump.txt: too large","link.docx: not downloadable"]`)

	opened = openConnector(t, startGraphWithAttachments(t, map[string]string{"minutes.txt": "503"}).url, presetEntries["graph_mail"])
	_, err = walkRows(t, opened, conformance.NewRequest(t, opened, "offshore"))
	requireFailure(t, err, api.SourceUnreachable, "503")
}

func TestGraphInlineAttachment(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasSuffix(request.URL.Path, "/messages/a/attachments/1/$value") {
			return "the offshore account"
		}
		assert.Equal(t, "attachments($select=id,name,contentType,size)", request.FormValue("$expand"))
		return `{"value": [{"id": "a", "hasAttachments": false, "attachments": [{"id": "1", "name": "minutes.txt"}]}]}`
	})
	assert.Equal(t, []string{"a"}, conformance.SearchIDs(t, openConnector(t, mock.url, presetEntries["graph_mail"]), "offshore"))
	assert.Len(t, mock.requests, 2)
}

func TestTextBeyondMaxRowBytesIsSearched(t *testing.T) {
	filler := strings.Repeat("the minutes of a meeting ", 20_000)
	mock := startGraphWithAttachments(t, map[string]string{"long.txt": filler + "wire transfer " + filler + "offshore"})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"]+"max_row_bytes: 32KiB")
	for queryText, expected := range map[string][]string{
		`subject:first "wire transfer" offshore`: {"a"}, "NOT offshore": {"b"}, "subject:second OR offshore": {"a", "b"}, "unsearchable:true": {},
	} {
		assert.Equal(t, expected, conformance.SearchIDs(t, opened, queryText), queryText)
	}
}

func TestAttachmentsAreReserved(t *testing.T) {
	const fileBytes = 1 << 20
	opened := openConnector(t, startGraphWithAttachments(t, map[string]string{"long.txt": strings.Repeat("a ", fileBytes/2)}).url, presetEntries["graph_mail"])
	request := conformance.NewRequest(t, opened, "offshore")
	request.Memory = new(memoryBudget(fileBytes))
	_, _, err := fetchRows(t, opened, request)
	require.Same(t, errNoMemory, err)
}

func TestRowWithAWithheldAttachmentMayMatch(t *testing.T) {
	for content, expectedIDs := range map[string]string{"403": "a", "404": "a", "302": "", "<html>Sign in</html>": "a", "405": "", "minutes": ""} {
		mock := startGraphWithAttachments(t, map[string]string{"minutes.txt": content})
		conformance.CheckSearches(t, openConnector(t, mock.url, presetEntries["graph_mail"]), map[string]string{"offshore": expectedIDs})
	}
}

func TestErrorOrNothingInPlaceOfAnAttachmentIsNotSearchedAsItsText(t *testing.T) {
	for content, expectedIDs := range map[string]string{`{"error":{"code":"denied"}}`: "a", "": ""} {
		mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if !strings.HasSuffix(request.URL.Path, "/$value") {
				return object{"value": []object{{
					"id": "a", "receivedDateTime": "2024-03-01T08:00:00Z", "hasAttachments": true,
					"attachments": []object{{"id": "1", "name": "minutes.txt", "size": 5000}},
				}}}
			}
			writer.Header().Set("Content-Type", "application/json")
			return content
		})
		conformance.CheckSearches(t, openConnector(t, mock.url, presetEntries["graph_mail"]), map[string]string{
			"offshore": expectedIDs, "unsearchable:true": "a",
		})
	}
}

func TestXMLErrorInPlaceOfAnAttachmentIsWithheld(t *testing.T) {
	t.Parallel()
	const failure = `<?xml version="1.0"?><Error><Code>AccessDenied</Code></Error>`
	for _, testCase := range []struct {
		name, contentType, content string
		size                       int
		isWithheld                 bool
	}{
		{"minutes.txt", "application/xml", failure, 5000, true},
		{"minutes.docx", "text/xml; charset=utf-8", "<fault>denied</fault>", 5000, true},
		{"minutes.pdf", "application/problem+xml", "<problem/>", 5000, true},
		{"ledger.xml", "application/xml", failure, 5000, true},
		{"ledger.xml", "application/xml", "<ledger>fee</ledger>", 5000, false},
		{"invoice.ubl", "application/xml", "<invoice>fee</invoice>", 5000, false},
		{"log.txt", "application/xml", failure, len(failure), false},
	} {
		mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if strings.HasSuffix(request.URL.Path, "/$value") {
				writer.Header().Set("Content-Type", testCase.contentType)
				return testCase.content
			}
			attachments := []object{{"id": "1", "name": testCase.name, "size": testCase.size}}
			return object{"value": []object{{"id": "a", "receivedDateTime": "2024-03-01T08:00:00Z", "hasAttachments": true, "attachments": attachments}}}
		})
		ids := conformance.SearchIDs(t, openConnector(t, mock.url, presetEntries["graph_mail"]), "offshore")
		assert.Equal(t, testCase.isWithheld, len(ids) == 1, "%+v", testCase)
	}
}
