//go:build connectors

package testserver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/imap"
	"github.com/fedsearch/fedsearch/internal/connector/opensearch"
	"github.com/fedsearch/fedsearch/internal/connector/postgres"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const storeEntryEnd = "hedging: off, max_page_size: 5, max_row_bytes: 4096, fields: {body: {type: text}, time: {type: time}}}"

var (
	ordinaryStartTime = time.Date(2024, time.January, 2, 0, 0, 0, 0, time.UTC)
	startTimesByQuery = map[string][]time.Time{
		"*": {
			ordinaryStartTime, time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC), time.Unix(0, 0).UTC(),
			time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		},
		"zebra": {ordinaryStartTime}, "time>=2024-01-02": {ordinaryStartTime},
	}
)

// formatRows applies format to an id, a body and each of values, twice. The ids follow no order of the values.
func formatRows(format string, values []string) (rows []string) {
	for index := range 2 * len(values) {
		rows = append(rows, fmt.Sprintf(format, index*37%101+1, []string{"zebra", "horse"}[index%3/2], values[index%len(values)]))
	}
	return rows
}

// formatLimitRows is formatRows for values, which ascend. The ids rise within each value, and fall from one to the next.
// Each value has 1 to 3 rows, so that replies end between any two that are shown as the same time.
func formatLimitRows(format string, shift int, values ...string) (rows []string) {
	for index, value := range values {
		for tie := range 1 + (index+shift)%3 {
			rows = append(rows, fmt.Sprintf(format, 100-10*index+tie, "zebra", value))
		}
	}
	return rows
}

func TestSortKeysOfPostgreSQL(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	extremes := []string{
		"null", "'-infinity'", "'4000-01-01 BC'", "'0002-01-01 BC'", "'0001-01-01'",
		"'2024-01-01'", "'2024-01-02'", "'2024-01-03'", "'9999-12-31'", "'10000-01-01'", "'200000-01-01'", "'infinity'",
	}
	valuesByType := map[string][]string{
		"timestamptz": extremes, "timestamp": extremes, "date": append([]string{"'5000000-01-01'"}, extremes...),
		"text": {
			"null", "''", "'n/a'", "'2024-02-30'", "'-infinity'", "'0001-01-01 00:00+14'", "'2024-01-01'", "'2 Jan 2024'",
			"'2024-01-02T00:00:00.0000009Z'", "'2024-01-03 01:00 CET'", "'9999-12-31 23:59-12'", "'infinity'",
		},
		"timestamptz[]": {
			"null", "'{}'", "'{null}'", "'{2024-01-03,2024-01-01}'", "'{null,2024-01-02}'", "'{infinity,-infinity}'",
			"'{{2024-01-04},{2024-01-02}}'", "'{2024-01-03}'", "'{infinity}'",
			// These exceed max_row_bytes.
			"array_fill('2024-01-02 12:00:00.5Z'::timestamptz, '{300}')", "array_fill('infinity'::timestamptz, '{300}')",
			"array_fill('-infinity'::timestamptz, '{300}') || '2024-01-05'::timestamptz",
		},
		"text[]": {"null", "'{n/a}'", "'{n/a,2024-01-01}'", "'{2024-01-03,n/a}'", "'{2024-01-04,2024-01-01}'", "'{2024-01-02}'"},
		"jsonb": {
			"null", "'null'", "'17'", "'{}'", `'"n/a"'`, `'"2024-01-02"'`, `'["n/a", "2024-01-03"]'`,
			`'{"sent": "2024-01-04", "read": ["2024-01-01"]}'`,
		},
	}
	const rowFormat = "(%d, '%s', %s)"
	var tables []string
	createTable := func(table, typeName string, rows []string) {
		server.Execute(t, fmt.Sprintf("CREATE TABLE %s (id integer PRIMARY KEY, body text, time %s); "+
			"INSERT INTO %[1]s VALUES %[3]s", table, typeName, strings.Join(rows, ", ")))
		tables = append(tables, table)
	}
	for typeName, values := range valuesByType {
		createTable("of_"+strings.ReplaceAll(typeName, "[]", "_array"), typeName, formatRows(rowFormat, values))
	}
	for shift := range 3 {
		createTable(fmt.Sprint("limits", shift), "timestamptz", formatLimitRows(rowFormat, shift,
			"null", "'-infinity'", "'0001-01-01Z'", "'2024-01-02Z'", "'9999-12-31 23:59:59.999999Z'", "'infinity'"))
	}
	for _, table := range tables {
		for _, ordering := range []string{"", "ordered_by: id, "} {
			t.Run(table+","+ordering, func(t *testing.T) {
				t.Parallel()
				entry := fmt.Sprintf("{name: test, type: postgres, dsn: '%s', table: %s, id_column: id, "+
					"limits: {max_concurrency: 4}, %s", server.FormatDSN("postgres"), table, ordering+storeEntryEnd)
				conformance.CheckSortKeys(t, conformance.NewSubject(t, postgres.Open, entry), startTimesByQuery)
			})
		}
	}
}

func TestSortKeysOfOpenSearch(t *testing.T) {
	t.Parallel()
	server := testserver.StartOpenSearch(t)
	ordinary := []string{
		`null`, `[]`, `"n/a"`, `0`, `"2024-01-01"`, `"2024-01-02T00:00:00.0000009Z"`, `"2024-01-02"`,
		`["2024-01-04", "2024-01-01"]`, `["n/a", "2024-01-03"]`, `[null, "2024-01-03"]`,
	}
	extremes := append([]string{
		`"-20000-01-01"`, `"-10000-01-01"`, `"1960-01-01"`, `"+10000-01-01"`, `"+20000-01-01"`,
	}, ordinary...)
	const (
		date         = `{"type": "date", "ignore_malformed": true, "format": "date_optional_time||epoch_millis"}`
		nanos        = `{"type": "date_nanos", "ignore_malformed": true}`
		plainMapping = `{"mappings": {"dynamic": false, "properties": {"id": {"type": "long"}, "body": {"type": "text"}, %s}}}`
		plainRow     = `{"id": %d, "body": %q, "time": %s}`
		nestedRow    = `{"id": %d, "body": %q, "events": [{"time": %s}, {}]}`
	)
	formatNested := func(mapping string) string {
		return `"events": {"type": "nested", "properties": {"time": ` + mapping + `}}`
	}
	createIndex := func(name, properties string, documents []string) {
		server.Send(t, "PUT", "/"+name, fmt.Sprintf(plainMapping, properties))
		server.IndexDocuments(t, name, documents)
	}
	createIndex("date", `"time": `+date, formatRows(plainRow, extremes))
	createIndex("nanos", `"time": `+nanos, formatRows(plainRow, ordinary))
	createIndex("default", `"time": {"type": "date", "ignore_malformed": true, "null_value": "2024-01-02"}`,
		formatRows(plainRow, ordinary))
	for shift := range 3 {
		createIndex(fmt.Sprint("limits", shift), `"time": `+date, formatLimitRows(plainRow, shift,
			`null`, `"-20000-01-01"`, `"-10000-01-01"`, `"2024-01-02"`, `"+10000-01-01"`, `"+20000-01-01"`))
	}
	documents := formatRows(plainRow, extremes)
	createIndex("mixed-1", `"time": `+date, documents[:len(extremes)])
	createIndex("mixed-2", `"time": `+nanos, documents[len(documents)-len(ordinary):len(documents)-2])
	createIndex("mixed-3", `"other": {"type": "long"}`, documents[len(documents)-2:])
	createIndex("nested-date", formatNested(date), formatRows(nestedRow, extremes))
	createIndex("nested-nanos", formatNested(nanos), formatRows(nestedRow, ordinary))
	createIndex("nested-default", formatNested(`{"type": "date", "null_value": "2024-01-02"}`),
		formatRows(nestedRow, []string{`null`, `[]`, `"2024-01-01"`, `"2024-01-03"`, `[null, "2024-01-04"]`}))
	// The cluster has not indexed the times of the documents that precede the mapping.
	documents = formatRows(nestedRow, ordinary[3:8])
	createIndex("nested-late", `"events": {"type": "nested"}`, documents[:4])
	server.Send(t, "PUT", "/nested-late/_mapping", `{"properties": {`+formatNested(`{"type": "date"}`)+`}}`)
	server.IndexDocuments(t, "nested-late", documents[4:])

	for _, index := range []string{
		"date", "nanos", "default", "mixed-*", "nested-date", "nested-nanos", "nested-default", "nested-late",
		"limits0", "limits1", "limits2",
	} {
		t.Run(index, func(t *testing.T) {
			t.Parallel()
			path := "time"
			if strings.HasPrefix(index, "nested") {
				path = "events.time"
			}
			entry := fmt.Sprintf("{name: test, type: opensearch, url: 'http://%s', index: '%s', id_field: id, "+
				"ordered_by: id, paths: {time: %s}, %s", server.Address(), index, path, storeEntryEnd)
			conformance.CheckSortKeys(t, conformance.NewSubject(t, opensearch.Open, entry), startTimesByQuery)
		})
	}
}

func TestSortKeysOfIMAP(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	messages := formatRows("Message-ID: <%d@north.example>\r\n%[3]s\r\n\r\n%[2]s\r\n", []string{
		"Subject: no date", "Date: n/a", "Date: 30 Feb 2024 00:00 +0000", "Date: 1 Jan 1960 00:00 +0000",
		"Date: 1 Jan 2024 00:00 +0000", "Date: 2 Jan 2024 01:00 +0100",
		"Date: 3 Jan 2024 00:00 +0000\r\nDate: 3 Jan 2024 00:00 +0000",
		"Date: 31 Dec 9999 23:59:59 +0000", "Date: 31 Dec 9999 23:59:59 -1200",
	})
	server.WriteMaildir("dana", "INBOX", messages)
	server.WriteMaildir("dana", "Archive", messages[:6])
	for _, folder := range []string{"INBOX", "*"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			entry := server.SelectUser("dana").FormatEntry(folder) + "sortable: true\nhedging: off\nmax_page_size: 5"
			conformance.CheckSortKeys(t, conformance.NewSubject(t, imap.Open, entry), startTimesByQuery)
		})
	}
}
