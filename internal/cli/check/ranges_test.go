package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
)

// timedAPI serves rowCount rows whose times ascend, but for the one at index, which has value instead.
type timedAPI struct {
	rowCount, index int
	value           any
	isInRanges      bool
}

func (a timedAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	readInteger := func(name string) int {
		number, _ := strconv.Atoi(request.FormValue(name))
		return number
	}
	from, to := readInteger("from"), readInteger("to")
	rows := []map[string]any{}
	for index := range a.rowCount {
		seconds := 1_700_000_000 + 60*index
		row := map[string]any{"id": index, "time": seconds}
		if index == a.index {
			row["time"] = a.value
		}
		if seconds >= from && (to == 0 || seconds < to) && (index != a.index || a.isInRanges || from+to == 0) {
			rows = append(rows, row)
		}
	}
	if request.FormValue("order") == "desc" {
		slices.Reverse(rows)
	}
	start := min(readInteger("offset"), len(rows))
	_ = json.NewEncoder(writer).Encode(map[string]any{"total": len(rows), "rows": rows[start:min(start+readInteger("limit"), len(rows))]})
}

const timedEntry = `sources:
  - name: tickets
    type: rest
    url: %s
    request: {query: {limit: "{limit}", offset: "{offset}", order: "{order}", from: "{time.from}", to: "{time.to}"}}
    paging: {type: offset}
    orders: {source: asc, oldest: asc, newest: desc}
    filter: {time_format: unix}
    response: {rows: rows, total: total, time_format: unix}
    fields: {time: {type: time, pushdown: %s}}
`

func TestRangesThatOmitRowsWithoutAKeyAreAFault(t *testing.T) {
	for mock, expected := range map[timedAPI]string{
		{rowCount: 31, index: 15, value: "n/a"}:                   `row 16 of the order "oldest" has an unreadable time`,
		{rowCount: 31, index: 30, value: "n/a"}:                   `row 31 of the order "oldest" has an unreadable time`,
		{rowCount: 31, index: 0, value: "n/a"}:                    `row 31 of the order "newest" has an unreadable time`,
		{rowCount: 900, index: 700}:                               `row 701 of the order "oldest" has no time`,
		{rowCount: 31, index: 30}:                                 `row 31 of the order "oldest" has no time`,
		{rowCount: 5000, index: 2500, value: "n/a"}:               "the widest range of time by 1,",
		{rowCount: 31, index: 0}:                                  "",
		{rowCount: 5000, index: 0}:                                "",
		{rowCount: 31, index: 15, value: "n/a", isInRanges: true}: "",
	} {
		server := httptest.NewServer(mock)
		t.Cleanup(server.Close)
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+fmt.Sprintf(timedEntry, server.URL, "inexact")))
		assert.Contains(t, formatText(t, report), expected)
		assert.Equal(t, min(len(expected), 1), report.Findings.CountFaults(), "%+v: %v", mock, report.Findings)

		report = ProbeEngine(t.Context(), writeConfig(t, engineKeys+fmt.Sprintf(timedEntry, server.URL, "none")))
		assert.Zero(t, report.Findings.CountFaults(), "%+v after the suggested change: %v", mock, report.Findings)
	}
}
