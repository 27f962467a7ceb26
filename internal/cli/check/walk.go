package check

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxWalkRows exceeds the usual result cap of 10,000.
	maxWalkRows = 10_100
	// A REST source may have a result cap, so its walks are longer than those of a native one.
	maxRESTWalkReplies, maxNativeWalkReplies = 1100, 20
)

// walk holds the ids and times of the first rows of one order, which were read without a range.
type walk struct {
	order      source.Order
	rows       []keyedRow
	isComplete bool
}

// walker reads the orders of a source by its own cursors.
type walker struct {
	*prober
	// undeclared reads the source without relying on a declaration, and without refusing a reply that contradicts one.
	undeclared    source.Connector
	maxReplyCount int
}

// readWalk returns the rows that it has read, also with an error.
func (w *walker) readWalk(ctx context.Context, order source.Order) (walk, error) {
	reader := *w.prober
	reader.connector = w.undeclared
	keys := rangeCheck{prober: &reader, Method: iterator.Method{Ordering: source.Ordering{Field: source.TimeField}}}
	keys.field, _ = w.capabilities.Schema.Find(source.TimeField)
	result := walk{order: order}
	request := source.PageRequest{Order: order, Limit: w.capabilities.MaxPageSize, OmitsContent: true, UsesContract: true}
	for range w.maxReplyCount {
		reply, err := keys.fetchKeys(ctx, request)
		if err != nil {
			return result, err
		}
		result.rows, result.isComplete = append(result.rows, reply.rows...), !reply.next.Valid
		if result.isComplete || len(result.rows) >= maxWalkRows || reply.next == request.Cursor {
			break
		}
		request.Cursor = reply.next
	}
	return result, nil
}

// selectAbsentIDs returns those of ids that w lacks.
func (w *walk) selectAbsentIDs(ids []string) (absentIDs []string) {
	isListed := make(map[string]bool, len(w.rows))
	for _, row := range w.rows {
		isListed[row.id] = true
	}
	for _, id := range ids {
		if !isListed[id] {
			absentIDs = append(absentIDs, id)
			isListed[id] = true
		}
	}
	return absentIDs
}

func (w *walk) listIDs() []string {
	ids := make([]string, len(w.rows))
	for index, row := range w.rows {
		ids[index] = row.id
	}
	return ids
}

func (w *walk) countDistinctRows() int { return len(new(walk).selectAbsentIDs(w.listIDs())) }
