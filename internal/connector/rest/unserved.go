package rest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A partition is unserved if it may hold rows that the API does not list, such as a mailbox that is hosted on-premises or that the
// account may not read. One row stands for it in every search, and the other partitions are read. If the list of partitions shows
// that it is empty, only a query that names it or reads unsearchable_parts gets that row.

const unservedRowID = "unsearchable"

// unservedError is the failure of a request to an unserved partition.
type unservedError struct {
	reason  string
	failure *source.Error
	// isDenied is true if the cause is the account's rights, and so no outage that a retry would outlast.
	isDenied bool
}

func (e *unservedError) Error() string { return e.failure.Error() }

func (e *unservedError) Unwrap() error { return e.failure }

func (c *connector) newUnservedError(reason string) *unservedError {
	return &unservedError{
		reason:  c.Partitions.Variable + ": " + reason,
		failure: newInvalidReplyError("the API does not serve this %s: %s", c.Partitions.Variable, reason),
	}
}

// findAbsenceRule returns the rule by which received says that the connector's partition has no list, or nil.
func (c *connector) findAbsenceRule(received *reply) *absenceRule {
	if c.partition == nil {
		return nil
	}
	index := slices.IndexFunc(c.Partitions.Absent, func(rule absenceRule) bool { return rule.matchesReply(received) })
	if index < 0 {
		return nil
	}
	return &c.Partitions.Absent[index]
}

// mayHaveUnservedRows reports whether the connector's partition may hold rows although a reply matches rule.
func (c *connector) mayHaveUnservedRows(rule *absenceRule) bool {
	isExpected := !c.isDiscovered() || len(c.Partitions.List.EmptyIf) > 0 && !c.partition.isEmpty
	return rule.Unsearchable != "" || c.partition.shouldBeServed || isExpected
}

// convertPartitionRefusal returns an unservedError if received, the reply to a request for the list of the connector's partition,
// refuses that partition. Otherwise it returns err, the failure of that request.
func (c *connector) convertPartitionRefusal(received *reply, err error) error {
	if _, isUnserved := errors.AsType[*unservedError](err); isUnserved || c.partition == nil || !isRefusal(received, err) {
		return err
	}
	switch received.status {
	case http.StatusForbidden:
		denied := c.newUnservedError("access denied (HTTP status 403)")
		denied.isDenied = true
		return denied
	case http.StatusNotFound, http.StatusGone, http.StatusLocked:
		return c.newUnservedError(fmt.Sprintf("not served (HTTP status %d)", received.status))
	}
	return err
}

// describeUnservedPartitions returns a sentence on the partitions that searches may pass over, or "" if there can be none.
func (c *connector) describeUnservedPartitions() string {
	for _, rule := range c.Partitions.Absent {
		if rule.Unsearchable != "" && c.isDiscovered() {
			return "a " + c.Partitions.Variable + " that is " + rule.Unsearchable + " is not searched; unsearchable:true names each one"
		}
	}
	return ""
}

// needsUnservedRow reports whether request gets a row for the connector's partition if that is unserved from the start of the walk.
func (c *connector) needsUnservedRow(request source.PageRequest) bool {
	return !c.partition.isEmpty || slices.Contains(request.Residual.ListFields(), query.UnsearchablePartsField) ||
		c.selectsByName(request.Filter)
}

// selectsByName reports whether filter selects only partitions that it names.
func (c *connector) selectsByName(filter query.Filter) bool {
	return !c.compilePartitionFilter(filter).Match(&c.newPartition("", nil).row)
}

// replaceUnservedRows returns what request gets from the partition of s. The row that names it has no time, so it comes first
// in the order oldest and last in the order newest. In the order source it also replaces the rest of a partition that was begun.
func (s *partitionStream) replaceUnservedRows(request source.PageRequest) (*batch, error) {
	c := s.owner
	if s.isServed {
		return nil, c.newInterruptionError()
	}
	window := c.newTimeWindow(request.Order)
	row := entry{unservedReason: s.unserved.reason}
	afterRow := newCursorAfter(row.time, window.direction)
	row.cursor = afterRow.encode()
	if request.Cursor.Valid {
		position, err := decodeTimeCursor(request.Cursor.Value)
		end := newCursorBefore(time.Date(maxPushedYear, time.July, 1, 0, 0, 0, 0, time.UTC))
		s.isInterrupted = request.Order == source.OrderSource && !position.time.Equal(afterRow.time) && !position.time.Equal(end.time)
		switch {
		case err != nil:
			return nil, err
		case s.isInterrupted:
			return &batch{entries: []entry{{unservedReason: c.formatInterruptionReason(), cursor: end.encode(), mayRepeat: true}}}, nil
		case window.compareTimes(position.time, row.time) > 0:
			return &batch{}, nil
		}
	}
	if !c.needsUnservedRow(request) || slices.ContainsFunc(listConjuncts(request.Filter), isLowerRangeBound) {
		return &batch{}, nil
	}
	return &batch{entries: []entry{row}}, nil
}

func isLowerRangeBound(filter query.Filter) bool {
	predicate := filter.Predicate
	return predicate != nil && predicate.IsRangeBound && (predicate.Operator == query.OpGreater || predicate.Operator == query.OpGreaterOrEqual)
}

// buildDraft returns the row of e, whose owner is c.
func (e entry) buildDraft(c *connector) (*rowDraft, error) {
	if e.unservedReason == "" {
		return c.mapRow(e.item)
	}
	draft := &rowDraft{owner: c, id: unservedRowID, unsearchableParts: []string{e.unservedReason}, lackingDetails: c.details}
	knownFields := []string{query.IDField, query.UnsearchablePartsField}
	if c.partition != nil {
		draft.appendTexts(c.Partitions.Field, c.partition.names...)
		knownFields = append(knownFields, c.Partitions.Field)
	}
	draft.unsearchedFields = c.capabilities.Schema.ListNames(knownFields...)
	return draft, nil
}

// findUnservedReason returns "" if the API serves the connector's partition, or if that has no rows at all.
func (c *connector) findUnservedReason(ctx context.Context) (string, error) {
	_, err := c.sendCall(ctx, new(c.newCall(source.PageRequest{Order: source.OrderOldest, Limit: 1})))
	if unserved, isUnserved := errors.AsType[*unservedError](err); isUnserved {
		return unserved.reason, nil
	}
	return "", err
}

func (c *connector) fetchUnservedRow(ctx context.Context, yield func(*source.Row) error) error {
	reason, err := c.findUnservedReason(ctx)
	if reason == "" {
		return cmp.Or(err, source.ErrRecordNotFound)
	}
	_, err = c.emitBatch(ctx, source.PageRequest{}, &batch{entries: []entry{{unservedReason: reason}}}, yield)
	return err
}
