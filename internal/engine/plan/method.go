package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxWindow bounds the rows that one turn scans.
	maxWindow = 1000
	// maxSeekOverhead is the space that the reply to a window leaves for the ties that a range returns again.
	maxSeekOverhead = 8

	defaultMaxIDBytes = 8
	// keywordBytes is reserved beside the id for a keyword that orders a stream.
	keywordBytes = 16
)

// GetTimeOrdering returns the ordering of a time order.
func GetTimeOrdering(order source.Order) source.Ordering {
	return source.Ordering{Field: source.TimeField, IsDescending: order == source.OrderNewest}
}

// ListMethods returns the ways in which connector can serve order in a new walk, best first. Any order of the source
// serves OrderSource.
func ListMethods(connector source.Connector, order source.Order) []iterator.Method {
	return ListWalkMethods(connector, order, false)
}

// ListWalkMethods is ListMethods for a walk with this Plan.ReadsSequentially.
func ListWalkMethods(connector source.Connector, order source.Order, readsSequentially bool) []iterator.Method {
	capabilities := connector.Capabilities()
	allowsRanges := !readsSequentially && capabilities.AllowsRanges()
	methods := listMethods(connector, capabilities, order, allowsRanges)
	// Only the emulated cursors stay exact in a short run of ties that the source reorders.
	if capabilities.OrdersTiesByID && CanSeekTime(connector) {
		if ranged := listRangeCursorMethods(connector, order, allowsRanges); len(ranged) > 0 {
			methods = slices.Concat(ranged, methods[:1])
		}
	}
	return slices.DeleteFunc(methods, func(method iterator.Method) bool { return readsSequentially && method.Class == iterator.ClassSeekable })
}

// ListStoredMethods returns every method that a stored position may have, first those of a source that allows ranges.
func ListStoredMethods(connector source.Connector, order source.Order) []iterator.Method {
	methods := listMethods(connector, connector.Capabilities(), order, true)
	for _, method := range listMethods(connector, connector.Capabilities(), order, false) {
		if !slices.Contains(methods, method) {
			methods = append(methods, method)
		}
	}
	return methods
}

// ListStoredRangeCursorMethods is ListStoredMethods for a position with source.Capabilities.RangeCursors.
func ListStoredRangeCursorMethods(connector source.Connector, order source.Order) []iterator.Method {
	return append(listRangeCursorMethods(connector, order, true), listRangeCursorMethods(connector, order, false)...)
}

// listRangeCursorMethods returns the methods with a key that use source.Capabilities.RangeCursors, if order has those.
func listRangeCursorMethods(connector source.Connector, order source.Order, allowsRanges bool) []iterator.Method {
	capabilities := connector.Capabilities()
	if !capabilities.HasRangeCursors(order) {
		return nil
	}
	capabilities.CursorType, capabilities.OrderedBy = capabilities.RangeCursors.CursorType, source.Ordering{}
	return slices.DeleteFunc(listMethods(connector, capabilities, order, allowsRanges), func(method iterator.Method) bool { return !method.HasKey })
}

func listMethods(connector source.Connector, capabilities source.Capabilities, order source.Order, allowsRanges bool) (methods []iterator.Method) {
	add := func(class iterator.Class, hasKey bool, order source.Order, ordering source.Ordering) {
		methods = append(methods, iterator.Method{
			Class: class, HasKey: hasKey, CursorType: capabilities.CursorType, Order: order, Ordering: ordering,
		})
	}
	ordering, undeclared := capabilities.OrderedBy, source.Ordering{}
	if order != source.OrderSource {
		ordering, undeclared = GetTimeOrdering(order), GetTimeOrdering(order)
	}
	isKeyset := capabilities.CursorType == source.CursorKeyset && !capabilities.OpaqueRowCursors
	if isKeyset && !capabilities.PrefersRanges {
		add(iterator.ClassKeyset, false, order, undeclared)
	}
	hasRange := allowsRanges && classifyRange(connector, &capabilities, ordering, false) != query.PushdownNone
	oldest := GetTimeOrdering(source.OrderOldest)
	hasOldestRange := order == source.OrderSource && capabilities.Sortable && classifyRange(connector, &capabilities, oldest, false) != query.PushdownNone
	switch {
	case hasRange:
		add(iterator.ClassSeekable, true, order, ordering)
	case hasOldestRange && allowsRanges:
		add(iterator.ClassSeekable, true, source.OrderOldest, oldest)
	case hasOldestRange && !isKeyset && ordering.Field == "": // The time still proves the position.
		add(iterator.ClassOrdered, true, source.OrderOldest, oldest)
	}
	if isKeyset && capabilities.PrefersRanges {
		add(iterator.ClassKeyset, false, order, undeclared)
	}
	if !isKeyset && ordering.Field != "" {
		_, hasKey := findKeyField(&capabilities, ordering)
		add(iterator.ClassOrdered, hasKey || order != source.OrderSource, order, ordering)
	}
	if !isKeyset {
		add(iterator.ClassUnordered, false, order, undeclared)
	}
	// A gateway can reach any time by scanning its source from the start. That is slow, and needs no space for a cursor.
	if capabilities.AppliesWholeFilter && order != source.OrderSource && !hasRange && !capabilities.ReadsSequentially {
		add(iterator.ClassSeekable, true, order, ordering)
	}
	return methods
}

func findKeyField(capabilities *source.Capabilities, ordering source.Ordering) (_ query.Field, isKey bool) {
	field, _ := capabilities.Schema.Find(ordering.Field)
	return field, ordering.Field != source.IDField && (field.Type == query.Time || field.Type == query.Number)
}

// getSampleKey returns a key that stands for all keys of an ordering. It has a fraction, since a connector may round one. A time is
// of the present era, since an API may refuse a bound that is far from it.
func getSampleKey(fieldType query.FieldType, ordering source.Ordering) iterator.Key {
	if fieldType == query.Time {
		return iterator.NewTimeKey(time.Date(2020, time.June, 15, 12, 30, 30, 1001, time.UTC), ordering.IsDescending)
	}
	return iterator.Key{Major: iterator.NewKey(1).Major, Minor: 1}
}

// classifyRange returns how connector applies the bound that starts a range of ordering, or the one that ends it. That is
// unknown for a gateway whose entry does not describe its source.
func classifyRange(connector source.Connector, capabilities *source.Capabilities, ordering source.Ordering, isEnd bool) query.Pushdown {
	field, isKey := findKeyField(capabilities, ordering)
	if !isKey {
		return query.PushdownNone
	}
	if classifier, hasClassifier := source.As[source.PredicateClassifier](connector); hasClassifier && field.Pushdown != query.PushdownNone {
		predicate, _ := stream.BuildBound(ordering, field.Type, getSampleKey(field.Type, ordering), isEnd)
		return min(field.Pushdown, classifier.ClassifyPredicate(predicate))
	}
	return field.Pushdown
}

// DescribeRange returns how connector applies the bound that starts a range of ordering, and whether it applies the one that ends it.
func DescribeRange(connector source.Connector, ordering source.Ordering) (startPushdown query.Pushdown, hasEnd bool) {
	return describeRange(connector, new(connector.Capabilities()), ordering)
}

func describeRange(
	connector source.Connector, capabilities *source.Capabilities, ordering source.Ordering,
) (startPushdown query.Pushdown, hasEnd bool) {
	startPushdown = classifyRange(connector, capabilities, ordering, false)
	return startPushdown, classifyRange(connector, capabilities, ordering, true) != query.PushdownNone
}

// NeedsGuard reports whether connector requests the run-ahead guard, and method follows its cursors.
func NeedsGuard(connector source.Connector, method iterator.Method) bool {
	return method.Class != iterator.ClassSeekable && connector.Capabilities().RequestsRunAhead
}

// getWalkCapabilities returns those of connector, with the cursors of the run-ahead guard if method needs that.
func getWalkCapabilities(connector source.Connector, method iterator.Method) source.Capabilities {
	if NeedsGuard(connector, method) {
		return iterator.GuardCapabilities(connector.Capabilities())
	}
	return connector.Capabilities()
}

// selectWindow returns the most new rows that one reply holds.
func selectWindow(capabilities *source.Capabilities, method iterator.Method) int {
	window := capabilities.MaxPageSize
	switch {
	case method.Class == iterator.ClassSeekable:
		window -= min(1+window/16, maxSeekOverhead)
	case capabilities.FixedPageSize:
		return window
	case method.CursorType != source.CursorKeyset:
		window-- // Each reply also holds the anchor.
	}
	return min(max(window, 1), maxWindow)
}

func getMaxIDBytes(capabilities *source.Capabilities) int {
	maxBytes := cmp.Or(capabilities.MaxIDBytes, defaultMaxIDBytes)
	if capabilities.OrderedBy.Field != source.IDField {
		return 3*maxBytes + keywordBytes // Beside a keyword the id is not packed.
	}
	return maxBytes
}

// define returns the part of a stream's definition that does not depend on its filter.
func define(connector source.Connector, method iterator.Method) *stream.Definition {
	definition := &stream.Definition{Connector: connector, Rules: stream.Rules{UsesContract: true}}
	definition.Method, definition.Capabilities = method, connector.Capabilities()
	if method.Order != source.OrderSource {
		definition.Ordering, definition.KeyType = GetTimeOrdering(method.Order), query.Time
	} else if field, exists := definition.Capabilities.Schema.Find(method.Ordering.Field); exists && field.Name != source.IDField {
		definition.KeyType = field.Type
	}
	definition.RangePushdown, definition.PushesRangeEnd = describeRange(connector, &definition.Capabilities, definition.Ordering)
	return definition
}

// DefineStream returns the stream of the rows of connector that match filter, outside any walk.
func DefineStream(connector source.Connector, filter query.Filter, method iterator.Method) *stream.Definition {
	definition := DefineUnfilteredStream(connector, method, NeedsGuard(connector, method))
	pushed, residual := SplitFilter(filter, definition.Capabilities.Schema, connector)
	definition.SetFilters(pushed, residual, CompileOnce(residual))
	return definition
}

// DefineUnfilteredStream is DefineStream for a caller that sets the filters, and that knows whether the cursors are guarded.
func DefineUnfilteredStream(connector source.Connector, method iterator.Method, isGuarded bool) *stream.Definition {
	definition := define(connector, method)
	if isGuarded {
		definition.AddGuard()
	}
	definition.Window = selectWindow(&definition.Capabilities, method)
	return definition
}
