package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// newRecipientSource serves 600 rows, of which every third has no recipient. It applies an `eq` filter or its negation by isSelected.
// A prefix selects every row with recipients.
func newRecipientSource(isSelected func(recipients []string, value string, isNegated bool) bool) http.Handler {
	type filter struct {
		Op, Value string
		Not       *filter
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Filter *filter
			Cursor string
			Limit  int
		}
		_ = json.NewDecoder(request.Body).Decode(&body)
		isNegated := body.Filter != nil && body.Filter.Not != nil
		if isNegated {
			body.Filter = body.Filter.Not
		}
		index, _ := strconv.Atoi(body.Cursor)
		rows := []any{}
		for ; index < 600 && len(rows) < body.Limit; index++ {
			recipients := [][]string{{"ann", "bob"}, {"bob", "ann"}, nil}[index%3]
			if body.Filter == nil || body.Filter.Op == "prefix" && recipients != nil || isSelected(recipients, strings.ToLower(body.Filter.Value), isNegated) {
				rows = append(rows, map[string]any{"id": strconv.Itoa(index), "to": recipients})
			}
		}
		reply := map[string]any{"rows": rows, "next_cursor": nil}
		if index < 600 {
			reply["next_cursor"] = strconv.Itoa(index)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	})
}

func TestFilterThatOmitsSampledMatchesIsAFault(t *testing.T) {
	for expected, isSelected := range map[string]func([]string, string, bool) bool{
		"faults: 0, advice: 0": func(recipients []string, value string, isNegated bool) bool {
			return slices.Contains(recipients, value) != isNegated
		},
		`fault: mail-0: a filter on field "to" omits rows`: func(recipients []string, value string, isNegated bool) bool {
			return (slices.Index(recipients, value) == 0) != isNegated
		},
		`fault: mail-0: the negation of a filter on field "to" omits rows`: func(recipients []string, value string, isNegated bool) bool {
			return recipients != nil && slices.Contains(recipients, value) != isNegated
		},
	} {
		for _, maxPageSize := range []int{10, 100} {
			keys := fmt.Sprintf("max_page_size: %d, ordered_by: id, fields: {to: {type: keyword, pushdown: exact}}", maxPageSize)
			report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, newRecipientSource(isSelected), 1, keys)))
			assert.Contains(t, formatText(t, report), expected)
		}
	}
}

func TestCountsOfAnOrderedSourceAreCompared(t *testing.T) {
	for index, expected := range map[int]string{2500: "the widest range of time by 1,", 4999: "faults: 0, advice: 0"} {
		server := httptest.NewServer(timedAPI{rowCount: 5000, index: index})
		t.Cleanup(server.Close)
		entry := strings.Replace(fmt.Sprintf(timedEntry, server.URL, "inexact"), ", oldest: asc, newest: desc}", "}\n    ordered_by: time", 1)
		assert.Contains(t, formatText(t, ProbeEngine(t.Context(), writeConfig(t, engineKeys+entry))), expected)
	}
}

func TestRangeThatEndsTooEarlyIsAFault(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if seconds, err := strconv.Atoi(request.FormValue("to")); err == nil {
			request.Form.Set("to", strconv.Itoa(seconds-seconds%86_400))
		}
		timedAPI{rowCount: 100, index: -1}.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	entry := strings.Replace(fmt.Sprintf(timedEntry, server.URL, "inexact"), ", oldest: asc, newest: desc}", "}\n    ordered_by: time", 1)
	assert.Contains(t, formatText(t, ProbeEngine(t.Context(), writeConfig(t, engineKeys+entry))), "fault: tickets: a range that ends after the time of row")
}

func TestSettingThatPreventsTheStartIsAFault(t *testing.T) {
	for line, faultCount := range map[string]int{
		"audit_log: logs/audit.jsonl": 1, "audit_log: .": 1, "audit_log: audit.jsonl": 0, "audit_log: stdout": 0, "debug_listen: 0.0.0.0:6060": 1,
		"people_file: missing.yaml": 1, "people_file: token.keys": 1,
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+line+"\n"+formatSources(t, newMinimalSource(1, false), 1, "")))
		assert.Equal(t, faultCount, report.Findings.CountFaults(), line)
	}
}
