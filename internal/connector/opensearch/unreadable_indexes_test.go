//go:build connectors

package opensearch

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const unreadableKeys = "id_field: id\nordered_by: id\nmax_cursor_bytes: 9\nfields: {body: {type: text}, time: {type: time}}\nindex: "

// createYearIndexes creates prefix-1 to prefix-3 with the alias prefix. Index N has the ids N1 to N4, of which N4 has no time.
func (f fixture) createYearIndexes(t *testing.T, prefix string) {
	for year := 1; year <= 3; year++ {
		index := fmt.Sprint(prefix, "-", year)
		f.Send(t, http.MethodPut, "/"+index, `{"settings": {"number_of_shards": 2, "number_of_replicas": 0}, "aliases": {"`+prefix+`": {},
			"filtered_`+prefix+`": {"filter": {"term": {"body": "zebra"}}}},
			"mappings": {"properties": {"id": {"type": "long"}, "body": {"type": "text"}, "time": {"type": "date"}}}}`)
		documents := []string{fmt.Sprintf(`{"id": %d4, "body": "horse"}`, year)}
		for month, word := range []string{"zebra", "horse", "zebra"} {
			documents = append(documents, fmt.Sprintf(`{"id": %d%d, "body": %q, "time": "202%[1]d-0%[2]d-01"}`, year, month+1, word))
		}
		f.IndexDocuments(t, index, documents)
	}
}

func (f fixture) testUnreadableIndexes(t *testing.T) {
	f.createYearIndexes(t, "closed")
	f.createYearIndexes(t, "blocked")
	f.Send(t, http.MethodPost, "/closed-2/_close", "")
	f.Send(t, http.MethodPut, "/blocked-2/_block/read", "")
	for index, expectedPart := range map[string]string{
		"closed-*": "index closed-2: closed", "closed": "index closed-2: closed", "closed-1,closed-2,closed-3": "index closed-2: closed",
		"blocked-*": "index blocked-2: blocked for reading", "blocked-1,blocked-2,blocked-3": "index blocked-2: blocked for reading",
	} {
		t.Run(index, func(t *testing.T) {
			connector := f.newSubject(t, unreadableKeys+index).OpenConnector(t)
			assert.Equal(t, map[string][]string{unreadableRowID: {expectedPart}}, conformance.ListUnsearchableParts(t, connector))
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, strings.Fields("(unread) 11 13 31 33"))
		})
	}
	filtered := f.newSubject(t, unreadableKeys+"filtered_closed").OpenConnector(t)
	conformance.CheckWalks(t, filtered, api.SearchRequest{Query: "*"}, strings.Fields("(unread) 11 13 31 33"))

	subject := f.newSubject(t, unreadableKeys+"closed")
	connector := subject.OpenConnector(t)
	for text, expectedIDs := range map[string]string{
		"*": "(unread) 14 34 11 12 13 31 32 33", "absent": "(unread)", "NOT zebra": "(unread) 14 34 12 32", "unsearchable:true": "(unread)",
		"time>2022-01-01": "(unread) 31 32 33", "time<2022-06-01 zebra": "(unread) 11 13", "id:21": "(unread)",
	} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: order}, strings.Fields(expectedIDs))
		}
	}
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
		expectedIDs := conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order}))
		for _, limit := range []int{1, 2, 8, 9} {
			assert.Equal(t, expectedIDs, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: limit})))
		}
	}
	unused := subject.OpenConnector(t)
	profilePage(t, unused, "zebra", 5)
	assert.EqualValues(t, 1, profilePage(t, unused, "zebra", 5).RequestCount)

	// This walk starts after the row.
	for _, route := range []conformance.Subject{subject, conformance.StartGateway(t, connector)} {
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "2022-01-01T00:00:00Z"}
		page, err := conformance.NewEngine(t, route).Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err)
		assert.Len(t, page.UnverifiedSources, 1)
		page.Release()
	}
	err := connector.(source.RecordReader).FetchRecord(t.Context(), "21", func(*source.Row) error { return nil })
	assert.ErrorContains(t, err, "the index closed-2 is closed")
}

// testChangedReadability closes or opens an index during a walk, while the connector has the earlier mappings.
func (f fixture) testChangedReadability(t *testing.T) {
	f.createYearIndexes(t, "changing")
	subject := f.newSubject(t, unreadableKeys+"changing")
	connector := subject.OpenConnector(t)
	for _, step := range []struct{ change, undo, expectedIDs string }{
		{"1/_close", "1/_open", "(unread) 21 23 31 33"},
		{"2/_close", "2/_open", "(unread) 31 33"},
		{"1/_open", "1/_close", "(unread) 11 13 31 33"},
		{"2/_open", "2/_close", "11 13 21 23 31 33"},
	} {
		applyChange := func() { f.Send(t, http.MethodPost, "/changing-"+step.change, "") }
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
			for route, expectedCode := range map[*conformance.Subject]api.SourceCode{
				&subject: api.SourceChanged, new(conformance.StartGateway(t, subject.OpenConnector(t))): api.SourceReconfigured,
			} {
				_, err := conformance.WalkWithChange(t, *route, api.SearchRequest{Query: "*", Order: order, PageSize: new(2)}, applyChange)
				require.ErrorContains(t, err, string(expectedCode), "%s in the order %s", step.change, order)
				f.Send(t, http.MethodPost, "/changing-"+step.undo, "")
			}
		}
		conformance.ReadRows(t, connector, source.PageRequest{})
		applyChange()
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, strings.Fields(step.expectedIDs))
	}
}
