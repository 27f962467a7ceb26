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
    request: {credentials_check: none, query: {limit: "{limit}", offset: "{offset}", order: "{order}", from: "{time.from}", to: "{time.to}"}}
    paging: {type: offset}
    orders: {source: asc, oldest: asc, newest: desc}
    filter: {time_format: unix}
    null_keys: first
    response: {max_results: none, rows: rows, total: total, time_format: unix}
    fields: {time: {type: time, pushdown: %s}}
`

func probeTimedAPI(t *testing.T, mock timedAPI, declaration string) *Report {
	server := httptest.NewServer(mock)
	t.Cleanup(server.Close)
	entry := strings.Replace(fmt.Sprintf(timedEntry, server.URL, "inexact"), "null_keys: first", declaration, 1)
	return ProbeEngine(t.Context(), writeConfig(t, engineKeys+entry))
}

func TestRangesThatOmitRowsWithoutAKeyAreAFault(t *testing.T) {
	t.Parallel()
	type result struct{ observation, change string }
	for mock, expected := range map[timedAPI]result{
		{rowCount: 31, index: 15, value: "n/a"}:                   {`row 16 of the order "oldest" has no readable time`, sequentialChange},
		{rowCount: 31, index: 15, value: "n/a", isInRanges: true}: {`row 16 of the order "oldest" has no readable time`, sequentialChange},
		{rowCount: 900, index: 700}:                               {`row 701 of the order "oldest" has no readable time`, sequentialChange},
		{rowCount: 5000, index: 2500, value: "n/a"}:               {`row 2501 of the order "oldest" has no readable time`, sequentialChange},
		{rowCount: 20_500, index: 10_250, value: "n/a"}:           {"the widest range of time by 1,", sequentialChange},
		{rowCount: 31, index: 30, value: "n/a"}:                   {`end the order "oldest"`, "null_keys: last"},
		{rowCount: 31, index: 30}:                                 {`end the order "oldest"`, "null_keys: last"},
		{rowCount: 31, index: 0, value: "n/a"}:                    {`lead the order "oldest"`, "null_keys: first"},
		{rowCount: 31, index: 0}:                                  {`lead the order "oldest"`, "null_keys: first"},
		{rowCount: 5000, index: 0}:                                {`lead the order "oldest"`, "null_keys: first"},
		{rowCount: 31, index: -1}:                                 {"every row has a readable time", "null_keys: none"},
	} {
		t.Run(fmt.Sprint(mock), func(t *testing.T) {
			t.Parallel()
			declarations := []string{"", "null_keys: none", "null_keys: first", "null_keys: last"}
			if mock.rowCount > 1000 {
				declarations = declarations[1:2]
			}
			for _, declaration := range declarations {
				report := probeTimedAPI(t, mock, declaration)
				if declaration == expected.change || declaration != "" && mock.index < 0 {
					assert.Zero(t, report.Findings.CountFaults(), "%s: %v", declaration, report.Findings)
					continue
				}
				assert.Contains(t, formatText(t, report), expected.observation)
				assert.Contains(t, formatText(t, report), "change "+expected.change)
				assert.Equal(t, min(len(declaration), 1), report.Findings.CountFaults(), "%s: %v", declaration, report.Findings)
			}
			if mock.rowCount <= 5000 {
				assert.Zero(t, probeTimedAPI(t, mock, expected.change).Findings.CountFaults(), "after the suggested change")
			}
		})
	}
}
