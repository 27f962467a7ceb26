package postgres

import (
	"fmt"

	"github.com/fedsearch/fedsearch/internal/source"
)

// canLocate reports whether the index on the ids serves formatIDs for id. Any other row gets no locator, since fetching it
// would read the whole table.
func (t *table) canLocate(id string) bool {
	isComparable := t.id.isInteger() || t.id.isText() || t.id.hasType("uuid", "numeric", "bpchar")
	return isComparable && !t.id.IsArray && (t.locale.isUTF8() || isASCII(id))
}

// buildLocatorStatement selects the rows with ids that pass the filter of request, in the columns that rowReader reads.
func (t *table) buildLocatorStatement(request source.PageRequest, ids []string) statement {
	q := t.newPageQuery(request)
	formatter := t.newFormatter(&q.statement)
	formatter.isFormat1 = request.NeedsFormat1Rows()
	// OFFSET 0 keeps the planner from starting with an index of the filter.
	rows := fmt.Sprintf("SELECT *, TRUE AS %s, FALSE AS %s FROM (SELECT %s FROM %s AS t WHERE %s OFFSET 0) AS t WHERE %s",
		isMatchColumn, isLastColumn, t.formatColumnList(), t.id.Table, formatter.formatIDs(ids), formatter.formatFilter(request.Filter))
	return q.buildStatement(request, rows, q.streamOrder)
}
