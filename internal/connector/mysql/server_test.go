//go:build connectors

package mysql

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

type fixture struct{ *testserver.MariaDB }

func (f fixture) newSubject(t testing.TB, table, keys string) conformance.Subject {
	return conformance.NewSubject(t, Open, fmt.Sprintf("name: db\ntype: mysql\ndsn: %s\nid_column: id\ntable: %s\nhedging: off\n%s",
		f.FormatDSN(), table, keys))
}

// createNumbers fills the table numbers with n from 1 to 100,000.
const createNumbers = `CREATE TABLE digits (d int); INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
	CREATE TABLE numbers AS SELECT 1 + a.d + 10 * b.d + 100 * c.d + 1000 * e.d + 10000 * f.d AS n
	FROM digits a, digits b, digits c, digits e, digits f`

// TestMariaDB shares one server, which takes seconds to install.
func TestMariaDB(t *testing.T) {
	f := fixture{testserver.StartMariaDB(t)}
	f.Execute(t, createNumbers)
	// It reads the counters of the whole server.
	t.Run("Cost", f.testCost)
	for name, test := range map[string]func(*testing.T){
		"Conformance": f.testConformance, "Lenient": f.testLenient, "Markup": f.testMarkup, "IDs": f.testIDs,
		"SortKeys": f.testSortKeys, "Values": f.testValues, "Failures": f.testFailures, "TableChange": f.testTableChange,
		"HardTexts": f.testHardTexts, "SilentHost": f.testSilentHost, "TruncatedSorts": f.testTruncatedSorts,
		"DisorderIsRefused": f.testDisorderIsRefused, "Collations": f.testCollations, "RecursiveView": f.testRecursiveView,
		"CutValues": f.testCutValues, "Floats": f.testFloats, "Booleans": f.testBooleans, "DoubleEncoding": f.testDoubleEncoding,
		"LargeJSON": f.testLargeJSON,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (f fixture) testSilentHost(t *testing.T) {
	dsn := strings.Replace(f.FormatDSN(), f.Address(), loopback.Listen(t).Addr().String()+","+f.Address(), 1)
	subject := conformance.NewSubject(t, Open, "name: db\ntype: mysql\nid_column: d\ntable: digits\ndsn: "+dsn)
	assert.Len(t, conformance.ReadRows(t, subject.OpenConnector(t), source.PageRequest{}), 10)
}

func (f fixture) testConformance(t *testing.T) {
	f.Execute(t, `CREATE TABLE documents (id bigint PRIMARY KEY, title text, body text, custodian varchar(400), tags json,
		amount decimal(30, 2), time datetime(6), KEY (time, id), KEY (amount), KEY (custodian))`)
	for _, d := range conformance.ListDocuments() {
		tags, _ := json.Marshal(d.Tags)
		f.Execute(t, "INSERT INTO documents VALUES (?, ?, NULLIF(?, ''), NULLIF(?, ''), ?, NULLIF(?, ''), ?)", d.Number, d.Title, d.Body,
			d.Custodian, string(tags), d.Amount, sql.NullTime{Time: d.Time, Valid: !d.Time.IsZero()})
	}
	conformance.Run(t, f.newSubject(t, "documents", conformance.FieldsYAML+"ordered_by: id"))
	// In the view, the id is text and the amount needs the connector's comparison.
	f.Execute(t, `CREATE VIEW converted AS SELECT CONCAT('Nr ', id) AS id, title, custodian, CONCAT(amount) AS amount, time FROM documents`)
	t.Run("View", func(t *testing.T) {
		t.Parallel()
		subject := f.newSubject(t, "records.converted", "fields: {title: {type: text}, amount: {type: number}, time: {type: time}}")
		subject.IsSlow = true
		conformance.Run(t, subject)
	})
	connector := f.newSubject(t, "documents", "columns: {label: custodian}\nfields: {label: {type: keyword}}").OpenConnector(t)
	conformance.CompareWithUnpushed(t, connector, conformance.GenerateQueries(t, connector))
}

// createTextTable stores each text in the column body, and the keyword of the same index, if any, in recipients.
func (f fixture) createTextTable(t *testing.T, table, columnType string, texts, keywords []string) {
	f.Execute(t, fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, body %s, recipients %[2]s)", table, columnType))
	for index, text := range texts {
		values := []any{index + 1, text, ""}
		if keywords != nil {
			values[2] = keywords[index]
		}
		for valueIndex := 1; valueIndex < len(values) && columnType == "json"; valueIndex++ {
			encoded, _ := json.Marshal(map[string]any{"name": []any{"other", values[valueIndex]}})
			values[valueIndex] = string(encoded)
		}
		f.Execute(t, "INSERT INTO "+table+" VALUES (?, ?, ?)", values...)
	}
}

const textKeys = "columns: {to: recipients}\nfields: {body: {type: text}, to: {type: keyword}}"

func (f fixture) testLenient(t *testing.T) {
	for index, columnType := range []string{"text", "json"} {
		random, table := rand.New(rand.NewPCG(1, uint64(index))), "lenient_"+columnType
		texts, keywords := conformance.GenerateLenientValues(random, 600)
		f.createTextTable(t, table, columnType, texts, keywords)
		conformance.CompareWithUnpushed(t, f.newSubject(t, table, textKeys).OpenConnector(t), conformance.GenerateLenientQueries(random))
	}
}

func (f fixture) testMarkup(t *testing.T) {
	const keys = "fields: {body: {type: text}}"
	f.createTextTable(t, "notes", "text", conformance.MarkupTexts, nil)
	conformance.CheckMarkup(t, f.newSubject(t, "notes", keys).OpenConnector(t))
	f.createTextTable(t, "unterminated", "text", conformance.UnterminatedTexts, nil)
	conformance.CheckUnterminatedReferences(t, f.newSubject(t, "unterminated", keys).OpenConnector(t))
	for index, columnType := range []string{"text", "json"} {
		random, table := rand.New(rand.NewPCG(2, uint64(index))), "markup_"+columnType
		f.createTextTable(t, table, columnType, conformance.GenerateMarkupTexts(random, 700), nil)
		conformance.CompareWithUnpushed(t, f.newSubject(t, table, keys).OpenConnector(t), conformance.GenerateMarkupQueries(random))
	}
}

func (f fixture) testHardTexts(t *testing.T) {
	f.createTextTable(t, "hard", "mediumtext", []string{
		strings.Repeat("filler ", 100_000) + "zebra", "a" + strings.Repeat("](x)", 60) + " ze<b>bra</b>", "zebra", "'; DROP TABLE hard -- \\", "other",
	}, nil)
	// MySQL refuses to store a surrogate.
	_, _ = f.Database.ExecContext(t.Context(), "UPDATE hard SET body = CONCAT(body, _utf8mb4 X'20eda080') WHERE id = 3")
	terms := make([]string, 150)
	for index := range terms {
		terms[index] = "straße" + strconv.Itoa(index)
	}
	conformance.CheckSearches(t, f.newSubject(t, "hard", textKeys).OpenConnector(t), map[string]string{
		"zebra": "1 2 3", `"'; DROP TABLE hard"`: "4", `to:"'\\"`: "", strings.Join(terms, " OR ") + " OR other": "5", `id:"1' OR '1"`: "",
	})
}

func (f fixture) testIDs(t *testing.T) {
	valuesByType := map[string]string{
		"bigint unsigned": "(0), (7), (9223372036854775807), (9223372036854775808), (18446744073709551615)", "int(5) zerofill": "(7), (10)",
		"int": "(-10), (-9), (0), (3)", "decimal(30, 2)": "(-1.5), (0), (9007199254740992), (9007199254740993)",
		"varchar(20)": `(''), ('a'), ('B'), ('ü'), ('Z'), ('o''b\\'), ('007'), ('😀')`, "binary(3)": "(X'000001'), (X'ff'), ('abc')",
		"varchar(20) CHARACTER SET latin1": "('a'), ('Ö'), ('€'), ('z')", "char(5) COLLATE utf8mb4_bin": "('a'), ('A'), ('a b')",
	}
	if _, err := f.Database.ExecContext(t.Context(), "DO CAST(NULL AS uuid)"); err == nil {
		valuesByType["uuid"] = "(UUID()), ('ffffffff-0000-1000-8000-000000000000'), ('00000000-0000-1000-8000-ffffffffffff')"
	}
	tableCount := 0
	for columnType, values := range valuesByType {
		tableCount++
		table := "ids" + strconv.Itoa(tableCount)
		f.Execute(t, fmt.Sprintf(`CREATE TABLE %s (id %s PRIMARY KEY, body varchar(9) DEFAULT 'zebra', time date DEFAULT '2024-03-01');
			INSERT INTO %[1]s (id) VALUES %[3]s`, table, columnType, values))
		t.Run(columnType, func(t *testing.T) {
			t.Parallel()
			subject := f.newSubject(t, table, "fields: {body: {type: text}, time: {type: time}}")
			// Every row is the end of a window.
			opened := subject.OpenConnector(t).(*connector)
			opened.maxWindowRowCount = 1
			for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
				request := conformance.NewRequest(t, opened, "zebra")
				request.Order = order
				rows := conformance.ReadRows(t, opened, source.PageRequest{Order: order})
				require.Len(t, rows, strings.Count(values, "), (")+1)
				expected := conformance.ListIDs(rows)
				assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, opened, source.PageRequest{Order: order, Limit: 1})), order)
				conformance.CheckLocators(t, opened, request, rows, rows)
				for _, id := range expected {
					require.NoError(t, opened.FetchRecord(t.Context(), id, func(*source.Row) error { return nil }), id)
				}
				assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, opened, request)), order)
			}
		})
	}
}

// testSortKeysOfEqualTimes has pairs of stored values that are shown as one time. The lesser value has the greater ids.
func (f fixture) testSortKeysOfEqualTimes(t *testing.T) {
	for shift := range 3 {
		table := "equal_times" + strconv.Itoa(shift)
		f.Execute(t, fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, body text, time datetime); INSERT INTO %[1]s
			SELECT n, 'zebra', ELT(1 + (n + %d) DIV 7, '2024-02-31', '2024-02-30', '0001-01-01', '0000-00-00') FROM numbers WHERE n <= 25`, table, shift))
		subject := f.newSubject(t, table, "ordered_by: id\nmax_page_size: 5\nfields: {body: {type: text}, time: {type: time}}")
		conformance.CheckSortKeys(t, subject, map[string][]time.Time{
			"*": {time.Date(2024, 4, 1, 0, 0, 0, 0, time.UTC), time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)},
		})
	}
}

func (f fixture) testSortKeys(t *testing.T) {
	t.Run("equal times", f.testSortKeysOfEqualTimes)
	const irregular = "'0000-00-00', '2024-00-00', '2024-02-31 08:00', '0001-01-01', '9999-12-31', '2023-12-31 23:59:59.999999'"
	for index, test := range []struct{ columnType, times string }{
		{"datetime(6)", "NULL, NULL, " + irregular}, {"datetime(6) NOT NULL", irregular}, {"date", "NULL, '0000-00-00', '2024-02-00'"},
		{"timestamp(3) NULL", "NULL, '0000-00-00', '1970-01-01 00:00:01', '2038-01-01'"},
	} {
		table := "times" + strconv.Itoa(index)
		f.Execute(t, fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, body text, time %s, KEY (time, id)); INSERT INTO %[1]s
			SELECT n, IF(n %% 5 = 0, 'okapi', 'zebra'), ELT(1 + n %% %[3]d, '2024-03-01 08:00', '2024-01-01', %[4]s) FROM numbers WHERE n <= 30`,
			table, test.columnType, strings.Count(test.times, ",")+3, test.times))
		t.Run(test.columnType, func(t *testing.T) {
			t.Parallel()
			subject := f.newSubject(t, table, "fields: {body: {type: text}, time: {type: time}}")
			startTimes := []time.Time{time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2024, 3, 1, 0, 0, 0, 1000, time.UTC)}
			conformance.CheckSortKeys(t, subject, map[string][]time.Time{"*": startTimes, "zebra": startTimes, "NOT time>2024-02-01": nil})
			opened := subject.OpenConnector(t).(*connector)
			conformance.CompareWithUnpushed(t, opened, []string{
				"time>=2024-01-01", "time<2024-01-01", "time<=2024-02-29", "time>2024-02-29", "time<1960-01-01", "time>2100-01-01",
				"time>1960-01-01", "time<2100-01-01", "NOT time>=0001-01-01", "NOT time<2024-01-01",
			})
			for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
				request := conformance.NewRequest(t, opened, "zebra")
				request.Order = order
				opened.maxWindowRowCount = 100
				expected := conformance.ListIDs(conformance.ReadRows(t, opened, request))
				for opened.maxWindowRowCount = 1; opened.maxWindowRowCount < 5; opened.maxWindowRowCount++ {
					assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, opened, request)), order)
				}
			}
		})
	}
}

func (f fixture) testValues(t *testing.T) {
	f.Execute(t, "CREATE TABLE `a.b` (id int PRIMARY KEY, `We``ird` varchar(20), due text, labels set('a', 'Bc'), ratio double, flag bit(1),"+
		`data blob, details json, body mediumtext); INSERT INTO `+"`a.b`"+` VALUES
		(1, ' 0012.50', 'Fri, 1 Mar 2024 08:00:00 +0100', 'a,Bc', 1e20, 1, 'Zürich', '{"a": [1, "x\\ny", null]}', 'short'),
		(2, '$1,250', 'soon', '', NULL, 0, X'ff00', '"x"', REPEAT('long ', 1000))`)
	connector := f.newSubject(t, "'`a.b`'", "max_row_bytes: 2048\ncolumns: {amount: 'we`ird', raw: details, flag: flag}\n"+`fields: {
		amount: {type: number}, due: {type: time}, labels: {type: keyword}, ratio: {type: number}, data: {type: text},
		details: {type: text}, body: {type: text}}`).OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	require.Len(t, rows, 2)
	assert.JSONEq(t, `{"id": "1", "amount": 12.5, "due": "2024-03-01T07:00:00Z", "labels": ["a", "Bc"], "ratio": 1e20, "flag": 1, "data": "Zürich",
		"details": ["1", "x\ny"], "raw": {"a": [1, "x\ny", null]}, "body": "short"}`, string(rows[0].JSON))
	assert.JSONEq(t, `{"id": "2", "amount": null, "due": null, "labels": [], "ratio": null, "flag": 0, "data": "ff00", "details": "x", "raw": "x",
		"unparsed_values": {"amount": ["$1,250"], "due": ["soon"]}, "unsearched_fields": ["body"], "unsearchable_parts": [
		"amount: \"$1,250\" cannot be read as a number", "body: the row exceeds max_row_bytes",
		"data: binary data is not decoded; convert it to text in a view", "due: \"soon\" cannot be read as a time"]}`, string(rows[1].JSON))
	conformance.CheckSearches(t, connector, map[string]string{
		"labels:bc": "1", "amount<100": "1", "ratio>5": "1", "NOT ratio>5": "2", "data:zürich": "1", "details:y": "1", "unsearchable:true": "2",
	})
}

func (f fixture) testFailures(t *testing.T) {
	f.Execute(t, `CREATE TABLE cased (id varchar(9)); INSERT INTO cased VALUES ('a'), ('A');
		CREATE TABLE nulls (id int); INSERT INTO nulls VALUES (1), (NULL); CREATE TABLE floats (id double);
		CREATE TABLE epochs (id varchar(9), time int); CREATE USER reader IDENTIFIED BY 'p@ss/word'; GRANT SELECT ON cased TO reader`)
	for _, test := range []struct {
		table, keys string
		code        api.SourceCode
		detail      string
	}{
		{"cased", "", api.SourceCursorLoop, "equal in the collation"},
		{"nulls", "", api.SourceInvalidResponse, "id_column is null"},
		{"floats", "", api.SourceInvalidResponse, "id_column has the type double"},
		{"absent", "", api.SourceInvalidResponse, "the table does not exist"},
		{"nulls", "fields: {body: {type: text}}", api.SourceInvalidResponse, `no column "body"`},
		{"epochs", "fields: {time: {type: time}}", api.SourceInvalidResponse, "convert it in a view"},
		{"epochs", "ordered_by: id", api.SourceInvalidResponse, "ordered_by is id"},
	} {
		conformance.RequireFailure(t, f.newSubject(t, test.table, test.keys).OpenConnector(t), source.PageRequest{}, test.code, test.detail)
	}
	for user, expected := range map[string]source.Error{"reader:wrong": credentialFailure, "reader:p%40ss%2Fword": privilegeFailure} {
		entry := fmt.Sprintf("{name: db, type: mysql, dsn: 'mysql://%s@%s/records', table: nulls, id_column: id}", user, f.Address())
		conformance.RequireFailure(t, conformance.NewSubject(t, Open, entry).OpenConnector(t), source.PageRequest{}, expected.Code, expected.Detail)
	}
}

func (f fixture) testTableChange(t *testing.T) {
	f.Execute(t, "CREATE TABLE changed (id int PRIMARY KEY); INSERT INTO changed SELECT n FROM numbers WHERE n <= 120")
	conformance.CheckOrderChange(t, f.newSubject(t, "changed", ""), false, func() { f.Execute(t, "ALTER TABLE changed MODIFY id bigint") })
	conformance.CheckOrderChange(t, f.newSubject(t, "changed", ""), true, func() { f.Execute(t, "ALTER TABLE changed MODIFY id varchar(9)") })
}

// countingSocket counts the commands of a client, each of which is one write.
type countingSocket struct {
	net.Conn
	writeCount *atomic.Int64
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

func (f fixture) countReadRows(t *testing.T) (rowCount int) {
	rows, err := f.Database.QueryContext(t.Context(), "SHOW GLOBAL STATUS LIKE 'Handler_read%'")
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		var name string
		var value int
		require.NoError(t, rows.Scan(&name, &value))
		rowCount += value
	}
	return rowCount
}

func (f fixture) testCost(t *testing.T) {
	f.Execute(t, `CREATE TABLE large (id int PRIMARY KEY, status varchar(9), body text, time datetime, KEY (status), KEY (time, id));
		INSERT INTO large SELECT n, IF(n % 1000 = 0, 'Open', 'closed'), IF(n = 99999, 'okapi', 'zebra'),
		IF(n % 3 = 0, NULL, TIMESTAMP '2024-01-01 00:00:00' + INTERVAL n % 3001 MINUTE) FROM numbers ORDER BY n;
		CREATE TABLE unindexed AS SELECT id, time FROM large LIMIT 20000; ANALYZE TABLE large`)
	opened := f.newSubject(t, "large", "fields: {status: {type: keyword}, body: {type: text}, time: {type: time}}").OpenConnector(t).(*connector)
	var writeCount atomic.Int64
	dial := opened.hosts.Dial
	opened.hosts.Dial = func(ctx context.Context, networkName, address string) (net.Conn, error) {
		socket, err := dial(ctx, networkName, address)
		return countingSocket{socket, &writeCount}, err
	}
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
		rows := conformance.ReadRows(t, opened, source.PageRequest{Order: order, OmitsContent: true})
		require.Len(t, rows, 100_000)
		for text, maxReadCount := range map[string]int{
			"*": 1000, "status:open": 1000, "zebra": maxWindowRowCount + 1000, "okapi": 2*maxWindowRowCount + 1000,
		} {
			for _, index := range []int{10_000, 50_000, 90_000} {
				request := conformance.NewRequest(t, opened, text)
				request.Order, request.Limit, request.Cursor = order, 50, source.NewCursor(rows[index].Cursor)
				writeCount.Store(0)
				readCount := f.countReadRows(t)
				_, _, err := conformance.FetchRows(t.Context(), opened, request)
				require.NoError(t, err)
				assert.LessOrEqual(t, f.countReadRows(t)-readCount, maxReadCount, "rows read for %s, %s, %d", text, order, index)
				assert.EqualValues(t, 1, writeCount.Load(), "round trips")
			}
		}
	}
	assert.Equal(t, []string{"99999"}, conformance.ListIDs(conformance.ReadRows(t, opened, conformance.NewRequest(t, opened, "okapi"))))
	count, err := opened.CountRows(t.Context(), query.Filter{})
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 100_000, Exact: true}, count)
	_, err = opened.CountRows(t.Context(), conformance.NewRequest(t, opened, "okapi").Filter)
	require.ErrorIs(t, err, errors.ErrUnsupported)

	assert.Len(t, opened.Diagnose(t.Context(), nil), 1, "only the advice on ordered_by")
	findings := f.newSubject(t, "unindexed", "fields: {time: {type: time}}\nordered_by: id").OpenConnector(t).(*connector).Diagnose(t.Context(), nil)
	require.Len(t, findings, 2)
	assert.Contains(t, findings[1].Message, "create an index on `unindexed` (`time`, `id`)")
}
