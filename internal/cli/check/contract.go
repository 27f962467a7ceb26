package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A search trusts what a native or REST entry declares, since no reply shows a false declaration. These probes read each order
// without ranges, and compare the results with each other and with the entry.

// usualCapStep divides the usual result caps.
const usualCapStep = 5

// restContract is implemented by the REST connector.
type restContract interface {
	// GetMaxResults returns the number in response.max_results, or 0.
	GetMaxResults() (rowCount int64, isDeclared bool)
	// CloneUndeclared returns a walker.undeclared, which shares the connections of the original and must not be closed.
	CloneUndeclared() source.Connector
	GetScopeID() string
}

func (p *prober) checkContract(ctx context.Context) {
	w := &walker{prober: p, undeclared: p.connector, maxReplyCount: maxNativeWalkReplies}
	rest, isREST := source.As[restContract](p.connector)
	switch {
	case isREST && !p.settings.HasKey("preset"):
		w.undeclared, w.maxReplyCount = rest.CloneUndeclared(), maxRESTWalkReplies
	case p.settings.Type != "native" || !p.capabilities.Sortable:
		return
	}
	walks, isReadable := w.readOrders(ctx)
	if !isReadable {
		return
	}
	if !w.checkOmittedRows(ctx, walks) && isREST {
		w.suggestMaxResults(rest, walks)
	}
	if p.capabilities.Sortable {
		w.checkTimeOrders(ctx, walks[1], walks[2])
	}
}

func (w *walker) getMaxResults() (rowCount int64, isDeclared bool) {
	if rest, isREST := source.As[restContract](w.connector); isREST {
		return rest.GetMaxResults()
	}
	return 0, true
}

// readOrders returns the walks of the order source and, for a sortable source, then those of oldest and newest.
func (w *walker) readOrders(ctx context.Context) (walks []walk, isReadable bool) {
	orders := []source.Order{source.OrderSource}
	if w.capabilities.Sortable {
		orders = append(orders, source.OrderOldest, source.OrderNewest)
	}
	maxResults, _ := w.getMaxResults()
	for _, order := range orders {
		read, err := w.readWalk(ctx, order)
		failure, isFailure := errors.AsType[*source.Error](err)
		isAtCap := isFailure && strings.Contains(failure.Detail, "result cap")
		switch {
		case err == nil, isAtCap && maxResults > 0:
		case isAtCap:
			w.addFault(fmt.Sprintf("response.max_results: the API's cap, which is at least %d", len(read.rows)),
				"the order %q has a result cap: its rows end before its total", order)
			return nil, false
		default:
			w.addFailure(fmt.Sprintf("reading the order %q after %d rows", order, len(read.rows)), "", err)
			return nil, false
		}
		walks = append(walks, read)
	}
	return walks, true
}

// checkOmittedRows reports whether an order ends without a row that another one has, and adds the finding.
func (w *walker) checkOmittedRows(ctx context.Context, walks []walk) (isFound bool) {
	for _, ended := range walks {
		for _, other := range walks {
			if !ended.isComplete || len(ended.selectAbsentIDs(other.listIDs())) == 0 {
				continue
			}
			if isOmitted, isCapped := w.confirmOmission(ctx, ended, other); isOmitted {
				w.reportOmittedRows(ended, isCapped)
				return true
			}
		}
	}
	return false
}

// confirmOmission reads both orders again, since rows may have arrived or gone between the walks. isCapped is true if ended has
// the same length both times, and fewer rows than the source.
func (w *walker) confirmOmission(ctx context.Context, ended, other walk) (isOmitted, isCapped bool) {
	absentIDs := ended.selectAbsentIDs(other.listIDs())
	repeated, err := w.readWalk(ctx, ended.order)
	if err != nil || !repeated.isComplete {
		return false, false
	}
	omittedIDs := repeated.selectAbsentIDs(absentIDs)
	if len(omittedIDs) == 0 {
		return false, false
	}
	confirming, _ := w.readWalk(ctx, other.order) // Its rows before a failure suffice.
	isOmitted = len(confirming.selectAbsentIDs(omittedIDs)) < len(omittedIDs)
	return isOmitted, len(repeated.rows) == len(ended.rows) && ended.countDistinctRows()+len(absentIDs) > len(ended.rows)
}

func (w *walker) reportOmittedRows(ended walk, isCapped bool) {
	rowCount := len(ended.rows)
	switch maxResults, _ := w.getMaxResults(); {
	case !isCapped:
		w.addFault("the source's orders, which must end with a unique key such as the id",
			"the order %q omits rows that another order has: its ties change between requests", ended.order)
	case w.settings.Type != "rest":
		w.addFault("", "the order %q ends after %d rows, although the source has more: a result cap", ended.order, rowCount)
	case maxResults == 0 || maxResults > int64(rowCount):
		w.addFault(fmt.Sprintf("response.max_results: %d", rowCount),
			"the order %q ends after %d rows, although the API has more: a result cap", ended.order, rowCount)
	}
}

// suggestMaxResults prints the declaration for an API whose walks have shown no result cap.
func (w *walker) suggestMaxResults(rest restContract, walks []walk) {
	if _, isDeclared := rest.GetMaxResults(); isDeclared {
		return
	}
	const undeclared = "response.max_results is not declared, so searches list the source in unverified_sources; "
	shortest := slices.MinFunc(walks, func(left, right walk) int { return len(left.rows) - len(right.rows) })
	rowCount := len(shortest.rows)
	if len(walks) == 1 && shortest.isComplete && rowCount > 0 && rowCount%usualCapStep == 0 {
		w.addAdvice(fmt.Sprintf("response.max_results: %d, or none if the API has no more rows", rowCount),
			undeclared+"the list ends after %d rows, and no other order shows whether that is a result cap", rowCount)
		return
	}
	w.addAdvice("response.max_results: none",
		undeclared+"no result cap shows within %d rows, so declare a greater one only if the API documents it", rowCount)
}
