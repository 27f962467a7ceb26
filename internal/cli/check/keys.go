package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minOrderedRows is the size of a sample whose order is worth reporting.
	minOrderedRows = 8

	noKeyMessage = "it is read without a key, so searches list it in unverified_sources"
)

// areIDsOrdered reports whether there are two ids or more, and they strictly rise or fall by value or bytewise.
func areIDsOrdered(ids []string, isDescending bool) bool {
	return len(ids) > 1 && slices.ContainsFunc([]func(left, right string) int{record.CompareIDs, strings.Compare}, func(compare func(left, right string) int) bool {
		for index := 1; index < len(ids); index++ {
			if comparison := compare(ids[index-1], ids[index]); comparison == 0 || comparison > 0 != isDescending {
				return false
			}
		}
		return true
	})
}

// areKeysOrdered reports whether records have values in field that follow ordering and are not all equal.
func areKeysOrdered(records []record.Record, field query.Field, ordering source.Ordering) bool {
	keys := make([]iterator.Key, len(records))
	for index := range records {
		keys[index], _ = stream.ReadKey(&records[index], ordering, field.Type)
	}
	return len(keys) >= minOrderedRows && slices.IsSortedFunc(keys, iterator.Key.Compare) && keys[0].HasValue() && keys[0] != keys[len(keys)-1]
}

// suggestOrdering names the setting that would give a source without a key one.
func (p *prober) suggestOrdering(ids []string, records []record.Record) {
	if p.report.PositionClass != iterator.ClassUnordered.String() || p.capabilities.AppliesWholeFilter {
		return
	}
	for _, isDescending := range []bool{false, true} {
		ordering := source.Ordering{Field: source.IDField, IsDescending: isDescending}
		isOrdered := len(ids) >= minOrderedRows && areIDsOrdered(ids, isDescending)
		for _, field := range p.capabilities.Schema {
			if !isOrdered && (field.Type == query.Time || field.Type == query.Number) {
				ordering.Field = field.Name
				isOrdered = areKeysOrdered(records, field, ordering)
			}
		}
		if isOrdered {
			p.addAdvice(fmt.Sprintf("ordered_by: %s, if the source guarantees the order of the sample", ordering), noKeyMessage)
			return
		}
	}
	p.addAdvice("sortable: true with pushdown on time, or ordered_by, if the source can sort", noKeyMessage)
}
