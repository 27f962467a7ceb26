package oracle

import (
	"fmt"
	"math/bits"

	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

// rowChecker advances state over the rows of one page.
type rowChecker struct {
	*Search
	state State
	// span begins with the walk, and requestSpan with the request of this page.
	span, requestSpan walkSpan
	buffer            []byte
}

// consumeRow checks that row is a match of its source, and that it neither repeats nor skips one.
func (c *rowChecker) consumeRow(row *apiclient.Row) *Violation {
	if fault := c.findRowFault(row); fault != "" {
		return NewViolation(PromiseExactlyOnce, "row offset %d, source %q: %s", c.state.RowOffset, row.Source, fault)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	c.state.OrderDigest = bits.RotateLeft64((c.state.OrderDigest^row.FieldsDigest)*oddMultiplier, 31)
	c.state.RowOffset++
	return nil
}

func (c *rowChecker) findRowFault(row *apiclient.Row) string {
	streamIndex, ok := c.streamIndexes[row.Source]
	if !ok {
		return "the source is not searched"
	}
	index, fault := c.identifyRow(c.streams[streamIndex], row)
	if fault != "" {
		return fault
	}
	if !c.streams[streamIndex].rows.GetAttributes(index).HasTime {
		streamIndex++
	}
	rows := c.streams[streamIndex]
	switch {
	case !rows.matches(index):
		return fmt.Sprintf("the row at index %d does not match the query", index)
	case c.requestSpan.isAbsent(rows.sourceIndex, index):
		return fmt.Sprintf("the row at index %d was deleted or edited before the request", index)
	case row.MayRepeat && !c.state.Restarted && !rows.allowsMark(index, c.span):
		return "the row is marked may_repeat, but its source was not restarted, and is unchanged or has a key"
	case row.Late && !c.state.Reordered && !row.MayRepeat && c.span.isUnchanged(rows.sourceIndex, index):
		return "the row is marked late, but no page was incomplete"
	}
	if fault := c.advancePosition(streamIndex, index, row.MayRepeat); fault != "" || !c.isTimeOrder {
		return fault
	}
	key := rows.getSortKey(rows.getIndex(index))
	if key < c.state.SortKey && !row.Late && !row.MayRepeat {
		return fmt.Sprintf("the row at index %d is out of order %s and not marked late", index, c.Order)
	}
	c.state.SortKey = max(c.state.SortKey, key)
	return ""
}

// identifyRow returns the index of the version of the row that has these fields.
func (c *rowChecker) identifyRow(rows *stream, row *apiclient.Row) (index int, fault string) {
	idIndex, isCopy, ok := rows.rows.ParseID(row.ID)
	versions := c.span.last[rows.sourceIndex].AppendVersions(make([]int, 0, 4), idIndex)
	if !ok || isCopy || len(versions) == 0 {
		return 0, "the id is unknown"
	}
	for _, index := range versions {
		if rows.digestFields(&c.buffer, index) == row.FieldsDigest {
			return index, ""
		}
	}
	return 0, fmt.Sprintf("the fields of the row at index %d differ from the source's", idIndex)
}

// advancePosition moves a stream past the row at index. The first row of a stream decides its direction.
func (c *rowChecker) advancePosition(streamIndex, index int, mayRepeat bool) (fault string) {
	stored := &c.state.Positions[streamIndex]
	rows, position := c.streams[streamIndex].resolvePosition(*stored)
	fault = c.checkNextRow(rows, position, index, mayRepeat)
	if fault != "" && position == 0 && rows.ascending != nil && c.checkNextRow(rows.ascending, 0, index, mayRepeat) == "" {
		rows, fault = rows.ascending, ""
	}
	*stored = int32(max(position, rows.getIndex(index)+1))
	if rows != c.streams[streamIndex] {
		*stored = -*stored
	}
	return fault
}

func (c *rowChecker) checkNextRow(rows *stream, position, index int, mayRepeat bool) (fault string) {
	required, sentCount, found := rows.findRequired(position, c.span)
	actual := rows.getIndex(index)
	isExcused := mayRepeat || !c.span.isUnchanged(rows.sourceIndex, index) && !rows.hasUniqueKey(index)
	switch isRepeat := actual < position && !isExcused; {
	case isRepeat && !found:
		return fmt.Sprintf("got the row at index %d after the last match", index)
	case isRepeat || found && required < actual:
		return fmt.Sprintf("got the row at index %d, expected index %d", index, rows.getIndex(required))
	case found && required == actual:
		c.state.NeededRowCount += sentCount
	default:
		c.state.NeededRowCount++
	}
	return ""
}

// checkRemainingRows checks that no undelivered match should have come already: at the end none may remain, and in a
// time order none may sort before a delivered row.
func (c *rowChecker) checkRemainingRows(isEnd bool) *Violation {
	if !isEnd && (!c.isTimeOrder || c.state.Reordered) {
		return nil
	}
	for streamIndex, stored := range c.state.Positions {
		rows, position := c.streams[streamIndex].resolvePosition(stored)
		position, _, found := rows.findRequired(position, c.span)
		if found && (isEnd || rows.getSortKey(position) < c.state.SortKey) {
			return NewViolation(PromiseExactlyOnce, "row offset %d, source %q: the row at index %d was skipped", c.state.RowOffset, rows.settings.Name, rows.getIndex(position))
		}
	}
	return nil
}
