//go:build connectors

package opensearch

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestIrregularDocuments(t *testing.T) {
	// The cluster holds several copies of the 34 MiB document of SourceFiltering, each in contiguous heap regions.
	f := fixture{testserver.StartSizedOpenSearch(t, "-Xms2g -Xmx2g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1")}
	t.Run("MalformedTimes", f.testMalformedTimes)
	t.Run("EpochAmongMissingNanos", f.testEpochAmongMissingNanos)
	t.Run("FieldMappedAfterIndexing", f.testFieldMappedAfterIndexing)
	t.Run("IndexCreatedAfterMappingLoad", f.testIndexCreatedAfterMappingLoad)
	t.Run("EmptyID", f.testEmptyID)
	t.Run("DerivedObject", f.testDerivedObject)
	t.Run("NullValue", f.testNullValue)
	t.Run("NestedTimeOrder", f.testNestedTimeOrder)
	t.Run("ArrayOfNulls", f.testArrayOfNulls)
	t.Run("SourceFiltering", f.testSourceFiltering)
	t.Run("OverlongRow", f.testOverlongRow)
	t.Run("DottedNames", f.testDottedNames)
}

func (f fixture) testMalformedTimes(t *testing.T) {
	f.createIndex(t, "malformed", `"time": {"type": "date", "ignore_malformed": true}`, `{"id": 1, "time": "2024-03-01"}`,
		`{"id": 2, "time": "2024-03-01 08:00:00"}`, `{"id": 3, "time": "03/01/2024"}`, `{"id": 4, "time": "2020-03-01 08:00:00"}`, `{"id": 5}`)
	connector := f.newSubject(t, "index: malformed\nid_field: id\nfields: {time: {type: time}}").OpenConnector(t)
	for text, expected := range map[string]string{"time>=2024-01-01": "1 2 3", "NOT time>=2024-01-01": "3 4 5"} {
		for _, request := range []api.SearchRequest{{}, {Order: api.OrderOldest}, {Order: api.OrderNewest, StartTime: "2030-01-01"}} {
			request.Query = text
			conformance.CheckWalks(t, connector, request, strings.Fields(expected))
		}
	}
}

func (f fixture) testEpochAmongMissingNanos(t *testing.T) {
	f.createIndex(t, "epoch", `"time": {"type": "date_nanos"}`, `{"id": 1}`, `{"id": 2, "time": "1970-01-01T00:00:00Z"}`, `{"id": 3}`,
		`{"id": 4}`, `{"id": 5, "time": "2024-01-05"}`, `{"id": 6, "time": "1970-01-01T00:00:00.000000001Z"}`, `{"id": 7, "time": 0}`)
	subject := f.newSubject(t, "index: epoch\nid_field: id\nfields: {time: {type: time}}")
	connector := subject.OpenConnector(t)
	assert.Equal(t, "1 3 4 2 7 6 5", listOldestIDs(t, connector))
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderNewest, StartTime: "2024-01-08"}, strings.Fields("1 2 3 4 5 6 7"))
	conformance.RunOnAnyRows(t, subject)

	// A stored cursor inside the run in which both kinds of document tie keeps that order.
	for order, expected := range map[source.Order]string{source.OrderOldest: "4 7 6 5", source.OrderNewest: "2 1"} {
		cursor := source.NewCursor(string(keyset.AppendCursor(nil, order, keyset.Key{ID: "3"})))
		assert.Equal(t, strings.Fields(expected), conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Cursor: cursor, Limit: 1})))
	}
}

func (f fixture) testFieldMappedAfterIndexing(t *testing.T) {
	const values = `"owner": "alice", "tag": "red", "body": "zebra", "amount": 7, "time": "2024-03-01"}`
	f.Send(t, http.MethodPut, "/late", `{"mappings": {"dynamic": false, "properties": {"id": {"type": "long"}}}}`)
	f.createIndex(t, "multi", `"tag": {"type": "text"}`, `{"id": 1, `+values)
	f.IndexDocuments(t, "late", []string{`{"id": 1, ` + values})
	f.Send(t, http.MethodPut, "/late/_mapping", `{"dynamic": true}`)
	f.Send(t, http.MethodPut, "/multi/_mapping", `{"properties": {"tag": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}}`)
	for _, index := range []string{"late", "multi"} {
		f.Send(t, http.MethodPost, "/"+index+"/_doc?refresh", `{"id": 2, `+values)
		subject := f.newSubject(t, "index: "+index+"\nid_field: id\n"+
			"fields: {owner: {type: keyword}, tag: {type: keyword}, body: {type: text}, amount: {type: number}, time: {type: time}}")
		conformance.CheckSearches(t, subject.OpenConnector(t), map[string]string{
			"owner:alice": "1 2", "tag:red": "1 2", "zebra amount:7": "1 2", "time:2024-03-01": "1 2", "time:2024-03-02 OR owner:bob": "",
		})
	}
}

func (f fixture) testIndexCreatedAfterMappingLoad(t *testing.T) {
	f.createIndex(t, "rolled-1", `"body": {"type": "text"}`, `{"id": 1, "body": "transfers"}`)
	connector := f.newSubject(t, "index: rolled-*\nid_field: id\nfields: {body: {type: text}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"transfers": "1"})
	f.createIndex(t, "rolled-2", `"body": {"type": "text", "analyzer": "english"}`, `{"id": 2, "body": "transfers"}`)
	conformance.CheckSearches(t, connector, map[string]string{"transfers": "1 2"})
}

func (f fixture) testEmptyID(t *testing.T) {
	f.createIndex(t, "blank", `"key": {"type": "keyword"}`, `{"key": ""}`, `{"key": "a"}`)
	connector := f.newSubject(t, "index: blank\nid_field: key").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*"}, []string{"(empty)", "a"})
	conformance.CheckSearches(t, connector, map[string]string{`id:"(empty)"`: "(empty)"})
}

func (f fixture) testDerivedObject(t *testing.T) {
	f.Send(t, http.MethodPut, "/derived", `{"mappings": {"derived": {"parsed": {"type": "object", "script": "emit('{}')", "properties": {"code": "keyword"}}}}}`)
	f.IndexDocuments(t, "derived", []string{`{"id": 1}`})
	conformance.CheckSearches(t, f.newSubject(t, "index: derived\nid_field: id").OpenConnector(t), map[string]string{"*": "1"})
}

func (f fixture) testNullValue(t *testing.T) {
	f.createIndex(t, "nulls", `"closed": {"type": "date", "null_value": "1970-01-01"}`, `{"id": 1, "closed": null}`, `{"id": 2, "closed": "2019-01-01"}`)
	connector := f.newSubject(t, "index: nulls\nid_field: id\nfields: {closed: {type: time}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"NOT closed<2020-01-01": "1", "closed<2020-01-01": "2"})
}

func (f fixture) testArrayOfNulls(t *testing.T) {
	f.createIndex(t, "arrays", `"closed": {"type": "date", "null_value": "1970-01-01"}`, `{"id": 1, "closed": [null, null]}`)
	connector := f.newSubject(t, "index: arrays\nid_field: id\nfields: {closed: {type: time}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"NOT closed<2020-01-01": "1", "closed<2020-01-01": "", "unsearchable:true": ""})
}

func (f fixture) testSourceFiltering(t *testing.T) {
	f.createIndex(t, "filtered", `"id": {"type": "long"}, "twin": {"type": "long"}, "time": {"type": "date"},
		"invoice": {"type": "keyword"}, "total": {"type": "double"}, "blob": {"type": "object", "enabled": false}`,
		`{"id": 1, "twin": 1, "invoice": "a.b", "time": "2024-03-01"}`, `{"id": 2, "twin": 1, "invoice": 4711.10, "time": "2024-03-01"}`,
		`{"id": 3, "total": 12345678901234567.89}`, `{"id": 5, "invoice": ["x", 1.50]}`, `{"id": 6, "invoice": ["1.50",  "\u00e9"]}`)
	const keys = "index: filtered\nsource_filtering: true\nfields: {invoice: {type: keyword}, total: {type: number}, time: {type: time}}\nid_field: "
	subject := f.newSubject(t, keys+"id")
	connector := subject.OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"invoice:4711.10": "2", "total:12345678901234567.89": "3", "-invoice:1.50": "1 2 3"})
	conformance.RunOnAnyRows(t, subject)
	allRows := conformance.ReadRows(t, connector, source.PageRequest{})
	assert.Equal(t, string(allRows[4].JSON), string(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "invoice:é"))[0].JSON))

	twins := f.newSubject(t, keys+"twin").OpenConnector(t)
	conformance.RequireFailure(t, twins, conformance.NewRequest(t, twins, "time:2024-03-01"), api.SourceCursorLoop, "unique")

	f.IndexDocuments(t, "filtered", []string{`{"id": 4, "total": 2.50, "blob": "` + strings.Repeat("x", maxUnusedHitBytes+2<<20) + `"}`})
	conformance.CheckSearches(t, connector, map[string]string{"-invoice:1.50": "1 2 3 4", "unsearchable:true": "4"})
}

func (f fixture) testOverlongRow(t *testing.T) {
	f.Send(t, http.MethodPut, "/strict", `{"mappings": {"dynamic": "strict",
		"properties": {"id": {"type": "long"}, "body": {"type": "text"}, "note": {"type": "text"}}}}`)
	f.IndexDocuments(t, "strict", []string{`{"id": 1, "body": "` + strings.Repeat("long ", 500) + `"}`, `{"id": 2, "body": "zebra"}`})
	opened := f.newSubject(t, "index: strict\nid_field: id\nmax_row_bytes: 1KiB\nfields: {body: {type: text}, note: {type: text}}").OpenConnector(t)
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "zebra"}, []string{"2"})
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "long OR zebra"}, []string{"1", "2"})
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "unsearchable:true"}, []string{"1"})
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "NOT unsearchable:true"}, []string{"2"})
	assert.Equal(t, map[string][]string{"1": {"body: the row exceeds max_row_bytes"}}, conformance.ListUnsearchableParts(t, opened))
	assert.Contains(t, fmt.Sprint(opened.(*connector).Diagnose(t.Context(), nil)), `every document that lacks "note"`)
}

// checkMappedSearch starts a cluster, and searches one document whose field "value" is mapped by each of mappings in turn.
func checkMappedSearch(t *testing.T, fieldType, value, text string, mappings ...string) {
	f := fixture{testserver.StartOpenSearch(t)}
	f.createIndex(t, "mapped", `"value": `+mappings[0], `{"id": 1, "value": `+value+`}`)
	for _, later := range mappings[1:] {
		f.Send(t, http.MethodPut, "/mapped/_mapping", `{"properties": {"value": `+later+`}}`)
	}
	subject := f.newSubject(t, "index: mapped\nid_field: id\nfields: {value: {type: "+fieldType+"}}")
	conformance.CheckSearches(t, subject.OpenConnector(t), map[string]string{text: "1"})
}

func TestKeywordIndexedUnderALowerIgnoreAboveMatches(t *testing.T) {
	checkMappedSearch(t, "keyword", `"kickback"`, "value:kickback", `{"type": "keyword", "ignore_above": 5}`, `{"type": "keyword"}`)
}

func TestArrayElementIndexedUnderALowerIgnoreAboveMatches(t *testing.T) {
	knownbug.Run(t, `Messages:\s+value:kickback`, func(t *testing.T) {
		checkMappedSearch(t, "keyword", `["a", "kickback"]`, "value:kickback", `{"type": "keyword", "ignore_above": 5}`, `{"type": "keyword"}`)
	})
}

func TestNullBesideATimeIsNoTime(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	for index, options := range []string{`"1970-01-01"`, `"1970-01-01", "doc_values": false`, `"01/01/1970", "format": "dd/MM/yyyy||date"`} {
		name := fmt.Sprint("nulls", index)
		f.createIndex(t, name, `"value": {"type": "date", "null_value": `+options+`}`,
			`{"id": 1, "value": [null, "2024-03-01"]}`, `{"id": 2, "value": [null, "1970-01-01", null]}`)
		connector := f.newSubject(t, "id_field: id\nfields: {value: {type: time}}\nindex: "+name).OpenConnector(t)
		conformance.CheckSearches(t, connector, map[string]string{"NOT value<2020-01-01": "1", "value<2020-01-01": "2", "value:2024-03-01": "1"})
	}
}

func TestExplanationOmitsAConditionThatIsNotPushed(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	f.createIndex(t, "stemmed", `"body": {"type": "text", "analyzer": "english"}`, `{"id": 1}`)
	subject := f.newSubject(t, "index: stemmed\nid_field: id\nfields: {body: {type: text}}")
	startTime := time.Now()
	coldFilter := conformance.ExplainQuery(t, subject, "zebra").PushedFilter
	assert.True(t, coldFilter == "" || time.Since(startTime) >= 2*time.Second, "the explanation has %q without having waited for the mappings", coldFilter)

	opened := subject.OpenConnector(t)
	conformance.CheckSearches(t, opened, map[string]string{"*": "1"})
	subject.Open = func(*config.Source, source.Environment) (source.Connector, error) { return opened, nil }
	assert.Empty(t, conformance.ExplainQuery(t, subject, "zebra").PushedFilter)
	assert.Equal(t, "id:1", conformance.ExplainQuery(t, subject, "zebra id:1").PushedFilter)
}

const (
	nestedTimeProperties = `"events": {"type": "nested", "properties": {"at": {"type": "date", "ignore_malformed": true}}}`
	nestedTimeKeys       = "index: nested\nid_field: id\npaths: {time: events.at}\nfields: {time: {type: time}}"
)

func (f fixture) testNestedTimeOrder(t *testing.T) {
	var documents []string
	for id := range 6000 {
		documents = append(documents, fmt.Sprintf(`{"id": %d, "events": [{"at": %d}]}`, id, 1_700_000_000_000+int64(id*7919%6000)*100_000))
	}
	f.createIndex(t, "nested", nestedTimeProperties, documents...)
	connector := f.newSubject(t, nestedTimeKeys).OpenConnector(t)
	for _, text := range []string{"*", "time>2020-01-01"} {
		for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
			request := conformance.NewRequest(t, connector, text)
			request.Order, request.Limit = order, 300
			rowCount := len(conformance.ReadRows(t, connector, request))
			assert.Equal(t, len(documents), rowCount, "%s in the order %s", text, order)
		}
	}
}

func TestNestedTimeBesideAMalformedOneIsShown(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	f.createIndex(t, "nested", nestedTimeProperties, `{"id": 1, "events": [{"at": "2024-03-01"}, {"at": "n/a"}]}`, `{"id": 2}`,
		`{"id": 3, "events": [{"at": "2024-02-01"}]}`, `{"id": 4, "events": [{"at": "2024-01-01 08:00"}, {"at": "2024-04-01"}]}`, `{"id": 5, "events": {"at": "n/a"}}`)
	rows := conformance.ReadRows(t, f.newSubject(t, nestedTimeKeys).OpenConnector(t), source.PageRequest{})
	assert.Contains(t, string(rows[0].GetValue("time")), "2024-03-01")
	connector := f.newSubject(t, nestedTimeKeys).OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"time<2024-01-15": "1 4 5", "unsearchable:true": "1 4 5"})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "2024-02-15"}, []string{"1", "4"})
}

func TestListOfNumbersBeyondTheClauseLimitIsSearched(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	f.createIndex(t, "invoices", `"value": {"type": "long"}`, `{"id": 1, "value": 5}`, `{"id": 2, "value": 1099}`, `{"id": 3, "value": 1100}`)
	connector := f.newSubject(t, "index: invoices\nid_field: id\nfields: {value: {type: number}}").OpenConnector(t)
	numbers := make([]string, 1100)
	for index := range numbers {
		numbers[index] = fmt.Sprint(index)
	}
	conformance.CheckSearches(t, connector, map[string]string{"value:" + strings.Join(numbers, ", "): "1 2"})
}

// The matcher accepts the word without the mark, which no expression for its fragments allows after an unterminated reference.
func TestUnterminatedReferenceToAMarkAfterATagIsAPossibleMatch(t *testing.T) {
	knownbug.Run(t, `Messages:\s+value:kickback`, func(t *testing.T) {
		checkMappedSearch(t, "text", `"kick<b>&#1770back"`, "value:kickback", `{"type": "text"}`)
	})
}
