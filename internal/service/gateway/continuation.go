package gateway

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The node plans a stream from its entry. If that is stale, or an earlier release has printed it, the source is read by another
// method, and its continuations are wrapped to say by which.

// openContinuation sets the start and the wrapping of s, and returns the method by which connector is read.
func (s *siteStream) openContinuation(
	ctx context.Context, connector source.Connector, defineStream func(iterator.Method, bool) *stream.Definition,
) (method iterator.Method, err error) {
	s.start = s.asked.Start
	planned, exists := s.asked.Method, true
	var isWrapped bool
	s.wrapping, s.start.Continuation, isWrapped = s.start.Continuation.Unwrap()
	switch pinned := s.format; {
	case !isWrapped && s.start.Continuation.GetKind() == iterator.KindGatewayCursor:
		if method, err = s.convertEarlierCursor(ctx, connector, defineStream); err != nil {
			return method, err
		}
	case isWrapped:
		method, exists = s.findStoredMethod(connector, s.wrapping.Class)
	case pinned != 0 && planned.Order == source.OrderSource:
		if method, exists = s.findStoredMethod(connector, iterator.Class(pinned&classMask)); !exists && s.upstream.isGateway() {
			method, exists = s.selectMethod(connector), true // The nested gateway checks the method.
		}
	default:
		method = s.selectMethod(connector)
	}
	if !exists {
		return method, source.Errorf(api.SourceReconfigured, "the source's cursor type, ordered_by or pushdown changed since the search began")
	}
	if s.asked.Start.Continuation.Hint == "" && s.asked.Start.Continuation.GetKind() != iterator.KindGatewayCursor {
		s.wrapping.IsGuarded = plan.NeedsGuard(connector, method) // Only a cursor depends on it.
	}
	s.wrapping.Class, s.wrapping.HasEarlierKeys = method.Class, s.hasEarlierKeys(method)
	isAsPlanned := method.Class == planned.Class && (planned.Ordering.Field == "" || method.Ordering == planned.Ordering) || method.HasKey && planned.HasKey
	s.isWrapped = !isAsPlanned || s.wrapping.IsGuarded || s.wrapping.HasEarlierKeys
	return method, nil
}

// hasEarlierKeys returns iterator.Wrapping.HasEarlierKeys for the stream with method.
func (s *siteStream) hasEarlierKeys(method iterator.Method) bool {
	isTimeKeyset := method.Class == iterator.ClassKeyset && method.Order != source.OrderSource
	return s.asked.KeyRules.HasCurrentTieOrder() && (s.wrapping.HasEarlierKeys || isTimeKeyset && s.format&earlierKeysFlag != 0)
}

// selectMethod returns the planned method if the source has it, and otherwise its best.
func (s *siteStream) selectMethod(connector source.Connector) iterator.Method {
	planned := s.asked.Method
	if method, exists := findMethod(connector, planned, planned.Class); exists {
		return method
	}
	return plan.ListWalkMethods(connector, planned.Order, s.asked.ReadsSequentially)[0]
}

// findStoredMethod returns the method of class that has produced the start of s. If the entry was stale then, it has another ordering
// than the planned one, which the stream format covers.
func (s *siteStream) findStoredMethod(connector source.Connector, class iterator.Class) (iterator.Method, bool) {
	planned := s.asked.Method
	method, exists := findMethod(connector, planned, class)
	isFormatPinned := s.format != 0 || s.asked.NeedsAcceptedFormats
	if exists || !isFormatPinned || planned.Order != source.OrderSource {
		return method, exists
	}
	planned.Ordering = source.Ordering{}
	return findMethod(connector, planned, class)
}

// findMethod returns the method of class that gives the order of planned. In a time order, any source can continue from a key.
func findMethod(connector source.Connector, planned iterator.Method, class iterator.Class) (_ iterator.Method, exists bool) {
	methods, cursorType := plan.ListStoredMethods(connector, planned.Order), connector.Capabilities().CursorType
	if new(connector.Capabilities()).IsRangeCursorType(planned.CursorType) {
		methods, cursorType = plan.ListStoredRangeCursorMethods(connector, planned.Order), planned.CursorType
	}
	index := slices.IndexFunc(methods, func(method iterator.Method) bool {
		return method.Class == class && (planned.Ordering.Field == "" || method.Ordering == planned.Ordering)
	})
	switch {
	case index >= 0:
		return methods[index], true
	case planned.Order == source.OrderSource || class == iterator.ClassKeyset || class == iterator.ClassUnordered:
		return iterator.Method{}, false
	}
	return iterator.Method{
		Class: iterator.ClassOrdered, HasKey: true, CursorType: cursorType,
		Order: planned.Order, Ordering: plan.GetTimeOrdering(planned.Order),
	}, true
}

// wrap returns inner as the node stores it, with as much detail as the token has space for, and reports whether it has kept
// its Hint.
func (s *siteStream) wrap(inner iterator.Continuation) (_ iterator.Continuation, hasHint bool) {
	if !s.isWrapped && inner.GetKind() != iterator.KindWrapped { // The next request would take the wrapping of a nested gateway for that of s.
		return inner, true
	}
	wrapped, maxBytes := s.wrapping.Wrap(inner, !s.asked.Method.HasKey), s.asked.MaxContinuationBytes
	isPlannedKeyset := s.asked.Method.Class == iterator.ClassKeyset // The token shortens any other by itself.
	for detail := iterator.DetailHinted; detail <= iterator.DetailMinimal && isPlannedKeyset && maxBytes > 0; detail++ {
		if len(wrapped.Position)+len(wrapped.Hint) > maxBytes {
			wrapped = wrapped.Shorten(detail)
		}
	}
	return wrapped, wrapped.Hint != "" || inner.Hint == ""
}

func (u *upstream) isGateway() bool { return u.capabilities.AppliesWholeFilter }
