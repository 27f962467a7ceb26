//go:build connectors

package opensearch

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

type fixture struct{ *testserver.OpenSearch }

func (f fixture) newSubject(t testing.TB, keys string) conformance.Subject {
	return conformance.NewSubject(t, Open, "name: test\ntype: opensearch\nurl: http://"+f.Address()+"\n"+keys)
}

func TestServer(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	t.Run("Conformance", f.testConformance)
	t.Run("Selectivity", f.testSelectivity)
	t.Run("SeveralIndexes", f.testSeveralIndexes)
	t.Run("MixedDateTypes", f.testMixedDateTypes)
	t.Run("NestedDates", f.testNestedDates)
	t.Run("HiddenIndexes", f.testHiddenIndexes)
	t.Run("Values", f.testValues)
	t.Run("TermLists", f.testTermLists)
	t.Run("ExtremeIDs", f.testExtremeIDs)
	t.Run("ResultWindow", f.testResultWindow)
	t.Run("MovedAlias", f.testMovedAlias)
	t.Run("InlineCheck", f.testInlineCheck)
	t.Run("UnreadableIndexes", f.testUnreadableIndexes)
	t.Run("ChangedReadability", f.testChangedReadability)
	t.Run("DateFormats", f.testDateFormats)
	t.Run("DefaultPipeline", f.testDefaultPipeline)
	t.Run("LateMultiFields", f.testLateMultiFields)
	t.Run("EarlierQueryOfALateMultiField", f.testEarlierQueryOfALateMultiField)
	t.Run("AliasWithAReadBlock", f.testAliasWithAReadBlock)
	t.Run("Failures", f.testFailures)
}

func (f fixture) testConformance(t *testing.T) {
	for index, properties := range map[string]string{
		"dynamic": `"amount": {"type": "float"}`,
		"typed": `"id": {"type": "long"}, "custodian": {"type": "keyword"}, "tags": {"type": "keyword", "ignore_above": 6},
			"amount": {"type": "long"}, "time": {"type": "date_nanos"}`,
		"lossy": `"id": {"type": "keyword"}, "title": {"type": "text", "analyzer": "english"}, "body": {"type": "text", "index": false},
			"custodian": {"type": "keyword", "normalizer": "lowercase"}, "amount": {"type": "double"}`,
	} {
		entry := f.LoadDocuments(t, index, properties)
		t.Run(index, func(t *testing.T) {
			t.Parallel()
			conformance.Run(t, conformance.NewSubject(t, Open, entry))
		})
	}
}

// testSelectivity checks that the cluster does filter: match_all would pass the conformance suite too.
func (f fixture) testSelectivity(t *testing.T) {
	connector := f.newSubject(t, "index: dynamic\nid_field: id\n"+conformance.FieldsYAML).OpenConnector(t)
	for _, text := range []string{"custodian:alice", "title:zebra", "title:送金", "title:caf\u00e9", "amount:1000", "time>2030-01-01"} {
		rowCount := len(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text)))
		assert.InDelta(t, 13, rowCount, 12, text)
	}
}

func (f fixture) testSeveralIndexes(t *testing.T) {
	const mapping = `{"mappings": {"properties": {"at": {"type": "date", "format": "dd/MM/yyyy||epoch_second"}, "owner": {"type": %q}}}}`
	f.Send(t, http.MethodPut, "/cases-1", fmt.Sprintf(mapping, "object"))
	f.Send(t, http.MethodPut, "/cases-2", fmt.Sprintf(mapping, "nested"))
	f.Send(t, http.MethodPut, "/cases-3", "{}")
	f.IndexDocuments(t, "cases-1", []string{
		`{"key": 9007199254740993, "at": ["02/03/2024", "01/03/2024"], "owner": [{"name": "Ann"}, {"name": "Bob"}], "extra": {"a": 1.50}}`,
		`{"key": -4, "at": "31/12/1960", "owner.name": "Cy", "note": "` + strings.Repeat("a.", 126) + `zebra"}`,
	})
	f.IndexDocuments(t, "cases-2", []string{`{"key": 7, "owner": {"name": "ann"}, "note": "ze\ufe00bra"}`, `{"key": 8, "at": 1700000000}`})
	const fields = "paths: {time: at, owner: owner.name, extra: extra}\nfields: {time: {type: time}, owner: {type: keyword}, note: {type: text}}"
	subject := f.newSubject(t, "index: cases-*\nid_field: key\nordered_by: id\n"+fields)
	connector := subject.OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	assert.Equal(t, `{"id":"9007199254740993","owner":["Ann","Bob"],`+
		`"time":["2024-03-01T00:00:00.000Z","2024-03-02T00:00:00.000Z"],"extra":{"a": 1.50}}`, string(rows[3].JSON))
	assert.Equal(t, []string{"-4", "7"}, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra"))))
	assert.Equal(t, []string{"9007199254740993"}, conformance.SearchIDs(t, connector, "time:2024-03-02"))
	t.Run("key", func(t *testing.T) { conformance.RunOnAnyRows(t, subject) })
	t.Run("_id", func(t *testing.T) {
		conformance.RunOnAnyRows(t, f.newSubject(t, "index: cases-*\nid_field: _id\n"+fields))
	})
}

func (f fixture) testFailures(t *testing.T) {
	f.IndexDocuments(t, "faulty", []string{`{"same": 1, "name": "a", "number": 1}`, `{"same": 1, "body": "` + strings.Repeat("x ", 50_000) + `"}`})
	f.Send(t, http.MethodPut, "/derived", `{"mappings": {"_source": {"excludes": ["content"]}, "properties": {"all": {"type": "text"},
		"title": {"type": "text", "copy_to": "all", "fields": {"raw": {"type": "keyword"}}}, "name": {"type": "alias", "path": "title"}}}}`)
	for _, index := range []string{"archive-1", "archive-2"} {
		f.IndexDocuments(t, index, []string{`{}`})
	}
	f.Send(t, http.MethodPost, "/archive-1/_close", "")
	const derived = "index: derived\nid_field: _id\nfields: {body: {type: text}}\npaths:\n  body: "
	for _, test := range []struct {
		keys   string
		code   api.SourceCode
		detail string
	}{
		{"index: absent\nid_field: id", api.SourceInvalidResponse, "index_not_found_exception"},
		{"index: absent-*\nid_field: id", api.SourceInvalidResponse, "no index matches"},
		{"index: archive-1*\nid_field: _id", api.SourceInvalidResponse, "index_closed_exception in the index archive-1"},
		{derived + "content.text", api.SourceInvalidResponse, "left out by the mapping"},
		{derived + "title.raw", api.SourceInvalidResponse, "a multi-field"},
		{derived + "name", api.SourceInvalidResponse, "an alias"},
		{derived + "all", api.SourceInvalidResponse, "copy_to"},
		{"index: faulty\nid_field: absent", api.SourceInvalidResponse, "is not a keyword or an integer"},
		{"index: faulty\nid_field: name\nordered_by: id", api.SourceInvalidResponse, "ordered_by needs"},
		{"index: faulty\nid_field: same", api.SourceCursorLoop, "must be unique"},
		{"index: faulty\nid_field: name", api.SourceInvalidResponse, "lacks id_field"},
		{"index: faulty\nid_field: number", api.SourceInvalidResponse, "lacks id_field"},
	} {
		t.Run(test.detail, func(t *testing.T) {
			conformance.RequireFailure(t, f.newSubject(t, test.keys).OpenConnector(t), source.PageRequest{}, test.code, test.detail)
		})
	}
}

func (f fixture) testExtremeIDs(t *testing.T) {
	for typeName, ids := range map[string][]string{
		"long":    {"-9223372036854775808", "-9223372036854775807", "-2147483648", "0", "9223372036854775806", "9223372036854775807"},
		"integer": {"-2147483648", "-1", "0", "2147483647"},
		"byte":    {"-128", "0", "127"},
		"keyword": {"-9223372036854775808", "0", "00", "18446744073709551616", "9223372036854775807", "null"},
	} {
		index := "extreme-" + typeName
		var documents []string
		for _, id := range ids {
			documents = append(documents, fmt.Sprintf(`{"key": %q, "time": "2024-03-01"}`, id))
		}
		f.createIndex(t, index, fmt.Sprintf(`"key": {"type": %q}`, typeName), documents...)
		subject := f.newSubject(t, "index: "+index+"\nid_field: key\nfields: {time: {type: time}}")
		connector := subject.OpenConnector(t)
		assert.Equal(t, strings.Join(ids, " "), listOldestIDs(t, connector))
		t.Run(typeName, func(t *testing.T) { conformance.RunOnAnyRows(t, subject) })
		f.IndexDocuments(t, index, []string{`{"time": "2024-03-01"}`})
		for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
			_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Order: order})
			assert.Error(t, err, "a document without an id of type %s", typeName)
		}
	}
}

func (f fixture) testResultWindow(t *testing.T) {
	entry := f.LoadDocuments(t, "capped", `"amount": {"type": "double"}`)
	f.Send(t, http.MethodPut, "/capped/_settings", `{"index.max_result_window": 20}`)
	assert.Len(t, conformance.SearchIDs(t, conformance.NewSubject(t, Open, entry).OpenConnector(t), "*"), len(conformance.ListDocuments()))
}

// testInlineCheck counts the requests of a page on indexes of several shards, one of which is then replaced.
func (f fixture) testInlineCheck(t *testing.T) {
	createIndex := func(name string, key int) {
		f.Send(t, http.MethodPut, "/"+name, `{"settings": {"number_of_shards": 3}, "mappings": {"properties":
			{"key": {"type": "long"}, "owner": {"type": "keyword"}}}}`)
		f.IndexDocuments(t, name, []string{fmt.Sprintf(`{"key": %d, "owner": "ann"}`, key)})
	}
	createIndex("inline-1", 1)
	createIndex("inline-2", 2)
	opened := f.newSubject(t, "index: inline-*\nid_field: key\nfields: {owner: {type: keyword}}").OpenConnector(t)
	profilePage(t, opened, "owner:ann", 2)
	assert.EqualValues(t, 1, profilePage(t, opened, "owner:ann", 2).RequestCount)

	f.Send(t, http.MethodDelete, "/inline-2", "")
	createIndex("inline-2", 3)
	request := conformance.NewRequest(t, opened, "owner:ann")
	conformance.RequireFailure(t, opened, request, api.SourceUnreachable, "an index was replaced")
	profilePage(t, opened, "owner:ann", 2)
	assert.EqualValues(t, 1, profilePage(t, opened, "owner:ann", 2).RequestCount)
}
