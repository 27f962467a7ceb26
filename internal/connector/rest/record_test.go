package rest

import (
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// requireFindings checks that Diagnose gives one finding for each of expected, which starts it.
func requireFindings(t *testing.T, opened source.Connector, expected ...string) {
	t.Helper()
	findings := opened.(source.Diagnoser).Diagnose(t.Context(), nil)
	require.Len(t, findings, len(expected), findings)
	for index, finding := range findings {
		text := map[bool]string{true: "fault: ", false: "warning: "}[finding.IsFault] + finding.Message
		assert.True(t, strings.HasPrefix(text, expected[index]), text)
	}
}

func TestDiagnoseFindsPagesThatCountFromZero(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		return object{"rows": sliceWindow(listRange(1, 25), readInteger(request, "page")*10, 10)}
	})
	entry := declareContract(pagePaging+plainResponse+titleEntry+"max_page_size: 10\n", "none")
	requireFindings(t, openConnector(t, mock.url, entry), "fault: page 0 has rows that no search reads; set paging.first_page to 0")
	requireFindings(t, openConnector(t, mock.url, strings.Replace(entry, "type: page", "type: page, first_page: 0", 1)))
	requireFindings(t, openConnector(t, startGenericAPI(t, 10, 1000).url, entry))
}

func fetchRecordJSON(t testing.TB, opened source.Connector, id string) (text string, err error) {
	err = opened.(source.RecordReader).FetchRecord(t.Context(), id, func(row *source.Row) error {
		text = string(row.JSON)
		return nil
	})
	return text, err
}

func readContent(t testing.TB, opened source.Connector, id string) (*source.Content, string) {
	t.Helper()
	content, err := opened.(source.RecordReader).OpenContent(t.Context(), id)
	require.NoError(t, err)
	body, err := io.ReadAll(content.Body)
	require.NoError(t, err)
	require.NoError(t, content.Body.Close())
	return content, string(body)
}

func requireNoRecord(t *testing.T, opened source.Connector, ids ...string) {
	t.Helper()
	for _, id := range ids {
		_, err := fetchRecordJSON(t, opened, id)
		require.ErrorIs(t, err, source.ErrRecordNotFound, id)
		_, err = opened.(source.RecordReader).OpenContent(t.Context(), id)
		require.ErrorIs(t, err, source.ErrRecordNotFound, id)
	}
}

func TestRecordIDStaysInItsPathSegment(t *testing.T) {
	mock := startConstantAPI(t, http.StatusNotFound, `{}`)
	requireNoRecord(t, openConnector(t, mock.url, presetEntries["gitea"]), "", "..", "../../other/issues/1", "1?a=b#c", "%2e%2e")
	for _, request := range mock.requests {
		assert.Regexp(t, `^/api/v1/repos/reader/records/issues/[^/?]+$`, request.RequestURI)
	}
}

func TestNarrowedPresetServesNoRecordByPath(t *testing.T) {
	opened := openConnector(t, "https://records.example", presetEntries["gitea"]+"request: {query: {labels: public}}")
	assert.NotImplements(t, (*source.RecordReader)(nil), opened)
}

func TestOriginalIsTheRowOfTheAPIByDefault(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"row": {"id": 1, "unmapped": true}}`)
	opened := openConnector(t, mock.url, keysetPaging+titleEntry+`record: {path: "/rows/{row.id}", row: row}`)
	_, body := readContent(t, opened, "1")
	assert.Equal(t, `{"id": 1, "unmapped": true}`, body)
	requireNoRecord(t, opened, "2")
}

func TestDescribeScope(t *testing.T) {
	for entry, expected := range map[string]string{
		presetEntries["gitea"]:    "the issues and pull requests of the Gitea repository reader/records, with their comments on records.example",
		keysetPaging + titleEntry: "the rows of the API on records.example",
	} {
		scope := openConnector(t, "https://records.example", entry).(source.ScopeDescriber).DescribeScope()
		assert.Regexp(t, "^"+expected+`#ids:[0-9a-f]{8}(; not searched: .*)? \(scope [0-9a-f]{8}\)$`, scope)
	}
}

func TestRecordHoldsOnlyTheMembersThatTheEntrySelects(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		row := object{"id": "1", "sys_id": "1", "subject": "a"}
		if selected := request.FormValue("$select") + request.FormValue("fields") + request.FormValue("sysparm_fields"); selected != "id,sys_id,subject" {
			maps.Copy(row, object{"body": object{"content": "marker"}, "description": "marker", "fields": object{"description": "marker"}})
		}
		reply := object{"issues": []object{row}, "isLast": true, "result": []object{row}}
		maps.Copy(reply, row)
		return reply
	})
	for preset, parameter := range map[string]string{"graph_mail": "$select", "jira": "fields", "servicenow": "sysparm_fields"} {
		_, body := readContent(t, openConnector(t, mock.url, presetEntries[preset]), "1")
		assert.Contains(t, body, "marker", preset)

		narrowed := openConnector(t, mock.url, presetEntries[preset]+"request: {query: {"+parameter+": 'id,sys_id,subject'}}")
		text, err := fetchRecordJSON(t, narrowed, "1")
		require.NoError(t, err)
		_, body = readContent(t, narrowed, "1")
		assert.NotContains(t, text+body, "marker", preset)
	}
}
