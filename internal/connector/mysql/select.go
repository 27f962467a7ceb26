package mysql

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A statement whose matches are rare must end before its timeout, and at the same row on every node. So it examines only
// a window of rows, which shrinks as its expressions grow.
const (
	maxWindowRowCount = 30_000
	// windowRegexpBytes is the size of the expressions from which the window shrinks.
	windowRegexpBytes = 4 << 10
)

// pageQuery holds the parts of the statements of one page.
type pageQuery struct {
	*table
	request source.PageRequest
	after   *keyset.Key
	// ids holds the ids of the request's locators.
	ids       []string
	condition splitCondition
	// selected holds the members of the rows.
	selected []field
	// timeValue is the time by which the rows sort, or NULL in source.OrderSource.
	timeValue string
	// sortsKeysAlone selects formatKeySort.
	sortsKeysAlone bool
}

func newPageQuery(t *table, request source.PageRequest, after *keyset.Key, ids []string) *pageQuery {
	t = t.selectReadings(request)
	q := &pageQuery{table: t, request: request, after: after, ids: ids, timeValue: "NULL"}
	q.condition = t.splitFilter(request.Filter)
	if q.condition.hasOmittedComparison {
		request.RetainedFields = slices.Concat(request.RetainedFields, request.Filter.ListFields())
	}
	q.selected = store.SelectFields(request, t.fields, func(candidate field) string { return candidate.Name })
	if request.Order != source.OrderSource {
		q.timeValue = t.findField(source.TimeField).quoteName()
	}
	return q
}

func (q *pageQuery) hasWindow() bool { return q.condition.scanned != "" && q.ids == nil }

// formatKeyComparison accepts the rows whose key is above (time, id), or below it if operator is "<". With a suffix "=",
// it accepts that key too. time may be NULL, which sorts first. The optimizer folds the tests of the two constants, and
// reads what remains from an index on (time, id) in order.
func (q *pageQuery) formatKeyComparison(operator, time, id string) string {
	idTest := fmt.Sprintf("%s %s %s", q.id.quoteName(), operator, id)
	if q.id.isNullable {
		// A row without an id must fail the page instead of being skipped.
		idTest = "(" + idTest + " OR " + formatNullTest(q.id.quoteName()) + ")"
	}
	if q.request.Order == source.OrderSource {
		return idTest
	}
	nullTest := fmt.Sprintf("%s IS NULL AND %s IS NOT NULL", time, q.timeValue)
	if operator[0] == '<' {
		nullTest = fmt.Sprintf("%s IS NOT NULL AND %s", time, formatNullTest(q.timeValue))
	}
	return fmt.Sprintf("(%[1]s %[2]c %[3]s OR (%[1]s <=> %[3]s AND %[4]s) OR (%[5]s))",
		q.timeValue, operator[0], time, idTest, nullTest)
}

// formatRange accepts the rows that remain of the stream.
func (q *pageQuery) formatRange() (string, error) {
	if q.ids != nil {
		return q.formatIDs(q.ids), nil
	}
	if q.after == nil {
		return "TRUE", nil
	}
	id, time, operator := q.formatIDLiteral(q.after.ID), "NULL", ">"
	if id == "" || (q.after.Time < 0 && q.after.Time != nullTimeKey) {
		return "", source.Errorf(api.SourceReconfigured, "the cursor does not fit the type of id_column")
	}
	if q.after.Time != nullTimeKey {
		time = formatTimeKey(q.after.Time)
	}
	if q.request.Order == source.OrderNewest {
		operator = "<"
	}
	return q.formatKeyComparison(operator, time, id), nil
}

func (q *pageQuery) formatOrder() string { return q.formatOrderOf(q.timeValue, q.formatIDSortKey()) }

func (q *pageQuery) formatOrderOf(time, id string) string {
	switch q.request.Order {
	case source.OrderOldest:
		return time + ", " + id
	case source.OrderNewest:
		return time + " DESC, " + id + " DESC"
	default:
		return id
	}
}

// formatStatements selects the last key of the window if the query has one, and then the rows. marker is that of the session.
func (q *pageQuery) formatStatements(marker string) (string, error) {
	keyRange, err := q.formatRange()
	conditions, window := []string{keyRange, q.condition.indexed}, ""
	if q.hasWindow() {
		rowCount := max(1, q.maxWindowRowCount*windowRegexpBytes/max(windowRegexpBytes, q.condition.regexpBytes))
		// INTO leaves the variables as they are if the stream ends inside the window.
		window = fmt.Sprintf(`SET @has_end = NULL, @end_time = NULL, @end_id = NULL;
%sSELECT TRUE, CONVERT(%s USING utf8mb4), %s, %s INTO @has_end, @end_time, @end_id, @end_text FROM %s WHERE %s
ORDER BY %s LIMIT %d, 1; SELECT @end_text, @end_time FROM DUAL WHERE @has_end; %[1]s`, marker, q.timeValue, q.id.quoteName(),
			q.formatIDText(), q.quotedName, strings.Join(conditions, " AND "), q.formatOrder(), rowCount-1)
		operator := "<="
		if q.request.Order == source.OrderNewest {
			operator = ">="
		}
		conditions = append(conditions, "(@has_end IS NULL OR "+q.formatKeyComparison(operator, "@end_time", "@end_id")+")")
	}
	if q.condition.scanned != "" {
		conditions = append(conditions, q.condition.scanned)
	}
	if q.sortsKeysAlone {
		return window + q.formatKeySort(strings.Join(conditions, " AND ")), err
	}
	return fmt.Sprintf("%sSELECT %s FROM %s WHERE %s ORDER BY %s LIMIT %d", window, strings.Join(q.listOutputs(), ", "), q.quotedName,
		strings.Join(conditions, " AND "), q.formatOrder(), keyset.CountRequestedRows(q.request)), err
}

// formatKeySort selects the rows that condition accepts, without a sort of the table itself. MySQL would copy each JSON or geometry
// column that the statement names into its sort buffer. A LIMIT makes it store a derived table, whose columns alone are then sorted.
// That reads all matches, even if an index has their order.
func (q *pageQuery) formatKeySort(condition string) string {
	const noLimit = "LIMIT 18446744073709551615"
	var names, outputs []string
	for index, output := range q.listOutputs() {
		name := fmt.Sprint("output", index)
		names, outputs = append(names, name), append(outputs, output+" AS "+name)
	}
	order, rowCount := q.formatOrderOf("fedsearch_time", "fedsearch_sort_key"), keyset.CountRequestedRows(q.request)
	keys := fmt.Sprintf("SELECT * FROM (SELECT %s AS fedsearch_id, %s AS fedsearch_time, %s AS fedsearch_sort_key FROM %s WHERE %s %s) AS matches "+
		"ORDER BY %s LIMIT %d", q.id.quoteName(), q.timeValue, q.formatIDSortKey(), q.quotedName, condition, noLimit, order, rowCount)
	return fmt.Sprintf("SELECT %s FROM (SELECT %s, fedsearch_time, fedsearch_sort_key FROM (%s) AS page_keys STRAIGHT_JOIN %s "+
		"ON %s <=> fedsearch_id AND %s <=> fedsearch_time %s) AS page_rows ORDER BY %s LIMIT %d", strings.Join(names, ", "),
		strings.Join(outputs, ", "), keys, q.quotedName, q.id.quoteName(), q.timeValue, noLimit, order, rowCount)
}

// listOutputs lists the columns that rowReader reads.
func (q *pageQuery) listOutputs() []string {
	id, weight := q.id.quoteName(), "NULL"
	if q.id.isText() {
		if !strings.Contains(q.id.collation, "nopad") && !strings.Contains(q.id.collation, "_0900_") {
			id = "RTRIM(" + id + ")"
		}
		weight = "WEIGHT_STRING(" + id + ")"
	}
	outputs := []string{q.formatIDText(), "CONVERT(" + q.timeValue + " USING utf8mb4)", weight}
	for _, each := range q.selected {
		isOverlong := fmt.Sprintf("LENGTH(%s) > %d", each.quoteName(), q.capabilities.MaxRowBytes)
		outputs = append(outputs, fmt.Sprintf("IF(%s, NULL, %s)", isOverlong, each.formatOutput()), isOverlong)
	}
	return outputs
}
