package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/common/runahead"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxWindow bounds the rows that one turn scans.
	maxWindow = 1000
	// maxMarkerWindow does so for a source with progress markers, each of which stands for many scanned rows.
	maxMarkerWindow = 16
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
func ListMethods(connector source.Connector, order source.Order) []scan.Method {
	return ListWalkMethods(connector, order, true, false)
}

// ListWalkMethods is ListMethods for a walk with this Plan.UsesContract and Plan.ReadsSequentially.
func ListWalkMethods(connector source.Connector, order source.Order, usesContract, readsSequentially bool) []scan.Method {
	methods := listMethods(connector, order, !readsSequentially && new(connector.Capabilities()).AllowsRanges(usesContract))
	return slices.DeleteFunc(methods, func(method scan.Method) bool { return readsSequentially && method.Class == position.Seekable })
}

// ListStoredMethods returns every method that a stored position may have, first those of a source that allows ranges.
func ListStoredMethods(connector source.Connector, order source.Order) []scan.Method {
	methods := listMethods(connector, order, true)
	for _, method := range listMethods(connector, order, false) {
		if !slices.Contains(methods, method) {
			methods = append(methods, method)
		}
	}
	return methods
}

func listMethods(connector source.Connector, order source.Order, allowsRanges bool) (methods []scan.Method) {
	capabilities := connector.Capabilities()
	add := func(class position.Class, hasKey bool, order source.Order, ordering source.Ordering) {
		methods = append(methods, scan.Method{Layout: position.Layout{Class: class, HasKey: hasKey, CursorType: capabilities.CursorType}, Order: order, Ordering: ordering})
	}
	ordering, undeclared := capabilities.OrderedBy, source.Ordering{}
	if order != source.OrderSource {
		ordering, undeclared = GetTimeOrdering(order), GetTimeOrdering(order)
	}
	isKeyset := capabilities.CursorType == source.CursorKeyset && !capabilities.OpaqueRowCursors
	if isKeyset && !capabilities.PrefersRanges {
		add(position.Keyset, false, order, undeclared)
	}
	hasRange := allowsRanges && classifyRange(connector, &capabilities, ordering, false) != query.PushdownNone
	oldest := GetTimeOrdering(source.OrderOldest)
	hasOldestRange := order == source.OrderSource && capabilities.Sortable && classifyRange(connector, &capabilities, oldest, false) != query.PushdownNone
	switch {
	case hasRange:
		add(position.Seekable, true, order, ordering)
	case hasOldestRange && allowsRanges:
		add(position.Seekable, true, source.OrderOldest, oldest)
	case hasOldestRange && !isKeyset && ordering.Field == "" && !capabilities.ProgressMarkers: // The time still proves the position.
		add(position.Ordered, true, source.OrderOldest, oldest)
	}
	if isKeyset && capabilities.PrefersRanges {
		add(position.Keyset, false, order, undeclared)
	}
	if !isKeyset && ordering.Field != "" {
		_, hasKey := findKeyField(&capabilities, ordering)
		add(position.Ordered, hasKey || order != source.OrderSource, order, ordering)
	}
	if !isKeyset {
		add(position.Unordered, false, order, undeclared)
	}
	// A gateway can reach any time by scanning its source from the start. That is slow, and needs no space for a cursor.
	if capabilities.AppliesWholeFilter && order != source.OrderSource && !hasRange && !capabilities.ReadsSequentially {
		add(position.Seekable, true, order, ordering)
	}
	return methods
}

func findKeyField(capabilities *source.Capabilities, ordering source.Ordering) (_ query.Field, isKey bool) {
	field, _ := capabilities.Schema.Find(ordering.Field)
	return field, ordering.Field != source.IDField && (field.Type == query.Time || field.Type == query.Number)
}

// getSampleKey returns a key that stands for all keys of an ordering. It has a fraction, since a connector may round one. A time is
// of the present era, since an API may refuse a bound that is far from it.
func getSampleKey(fieldType query.FieldType, ordering source.Ordering) position.Key {
	if fieldType == query.Time {
		return position.NewTimeKey(time.Date(2020, time.June, 15, 12, 30, 30, 1001, time.UTC), ordering.IsDescending)
	}
	return position.Key{Major: position.NewKey(1).Major, Minor: 1}
}

// classifyRange returns how connector applies the bound that starts a range of ordering, or the one that ends it. That is
// unknown for a gateway whose entry does not describe its source.
func classifyRange(connector source.Connector, capabilities *source.Capabilities, ordering source.Ordering, isEnd bool) query.Pushdown {
	field, _ := findKeyField(capabilities, ordering)
	return classifyBound(connector, capabilities, ordering, getSampleKey(field.Type, ordering), isEnd)
}

// IsFormat2Method reports whether the release of token format 2 had method. Its sample key was in 1970, which a REST source does not send.
func IsFormat2Method(connector source.Connector, method scan.Method) bool {
	sampleKey := getSampleKey(query.Number, method.Ordering)
	return method.Class != position.Seekable || classifyBound(connector, new(connector.Capabilities()), method.Ordering, sampleKey, false) != query.PushdownNone
}

func classifyBound(connector source.Connector, capabilities *source.Capabilities, ordering source.Ordering, key position.Key, isEnd bool) query.Pushdown {
	field, isKey := findKeyField(capabilities, ordering)
	if !isKey || capabilities.ProgressMarkers && !capabilities.AppliesWholeFilter {
		return query.PushdownNone
	}
	if classifier, hasClassifier := source.As[source.PredicateClassifier](connector); hasClassifier && field.Pushdown != query.PushdownNone {
		predicate, _ := scan.BuildBound(ordering, field.Type, key, isEnd)
		return min(field.Pushdown, classifier.ClassifyPredicate(predicate))
	}
	return field.Pushdown
}

// DescribeRange returns how connector applies the bound that starts a range of ordering, and whether it applies the one that ends it.
func DescribeRange(connector source.Connector, ordering source.Ordering) (startPushdown query.Pushdown, hasEnd bool) {
	capabilities := connector.Capabilities()
	return classifyRange(connector, &capabilities, ordering, false), classifyRange(connector, &capabilities, ordering, true) != query.PushdownNone
}

// selectGuard returns connector with the run-ahead guard, if it requests that and method follows its cursors.
func selectGuard(connector source.Connector, method scan.Method) source.Connector {
	if method.Class != position.Seekable && connector.Capabilities().RequestsRunAhead {
		return runahead.Guard(connector)
	}
	return connector
}

// selectWindow returns the most new rows that one reply holds.
func selectWindow(capabilities *source.Capabilities, method scan.Method) int {
	window := capabilities.MaxPageSize
	switch {
	case capabilities.ProgressMarkers:
		return min(window, maxMarkerWindow)
	case method.Class == position.Seekable:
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
func define(connector source.Connector, method scan.Method) scan.Definition {
	definition := scan.Definition{Method: method, Connector: connector, Capabilities: connector.Capabilities()}
	if method.Class == position.Seekable {
		definition.RangePushdown, definition.PushesRangeEnd = DescribeRange(connector, method.Ordering)
		if definition.Capabilities.AppliesWholeFilter {
			definition.RangePushdown = max(definition.RangePushdown, query.PushdownInexact)
		}
	}
	isUndeclared := definition.Capabilities.NullKeys == source.NullKeysUndeclared && !definition.Capabilities.AppliesWholeFilter
	if isUndeclared && method.Class == position.Ordered && method.Ordering.Field == source.TimeField {
		pushdown, _ := DescribeRange(connector, method.Ordering)
		definition.HasUnusedRanges = pushdown != query.PushdownNone
	}
	return definition
}

// DefineStream returns the stream of the rows of connector that match filter, outside any walk.
func DefineStream(connector source.Connector, filter query.Filter, method scan.Method) scan.Definition {
	return defineFiltered(selectGuard(connector, method), filter, method)
}

// DefineStreamOfOtherGuard is DefineStream for a stream of opaque cursors that began before loop_guard was changed.
func DefineStreamOfOtherGuard(connector source.Connector, filter query.Filter, method scan.Method) scan.Definition {
	if !connector.Capabilities().RequestsRunAhead {
		connector = runahead.Guard(connector)
	}
	return defineFiltered(connector, filter, method)
}

func defineFiltered(connector source.Connector, filter query.Filter, method scan.Method) scan.Definition {
	definition := define(connector, method)
	definition.Pushed, definition.Residual = SplitFilter(filter, definition.Capabilities.Schema, connector)
	definition.GetMatcher, definition.Window = CompileOnce(definition.Residual), selectWindow(&definition.Capabilities, method)
	return definition
}
