package legacy

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Upstream is the source of a gateway, as one stream reads it.
type Upstream struct {
	Connector source.Connector
	// Planned is the method in the node's plan, and StreamFormat that of its token.
	Planned      iterator.Method
	StreamFormat source.StreamFormat
	// Define returns the stream with method, and with the cursors of the guard run_ahead if isGuarded.
	Define func(method iterator.Method, isGuarded bool) *stream.Definition
	// DefineStored is Define without the constants and the aliases of the node's entry, which the node itself applied.
	DefineStored func(method iterator.Method, isGuarded bool) *stream.Definition
	// Scan passes the batches of definition from start to yield, until that returns false or the stream ends. It
	// expects to read at least minRowCount rows.
	Scan func(
		definition *stream.Definition, start iterator.Continuation, minRowCount int64, yield func(*iterator.Batch) bool,
	) error
}

// GatewayStart is a point in the stream of a gateway's source.
type GatewayStart struct {
	Method       iterator.Method
	Continuation iterator.Continuation
	// IsGuarded and HasEarlierKeys are those of iterator.Wrapping. IsAtEnd is true if no row follows.
	IsGuarded, HasEarlierKeys, IsAtEnd bool
}

// ConvertGatewayPosition converts a continuation of iterator.KindGatewayCursor. If that has no cursor, it reads the
// consumed rows again. Its error is a *source.Error, or that of a read.
func ConvertGatewayPosition(stored iterator.Continuation, upstream *Upstream) (GatewayStart, error) {
	decoded, isValid := decodeGatewayPosition(stored)
	if !isValid {
		return GatewayStart{}, newCursorError()
	}
	start, err := upstream.findStart(decoded)
	switch {
	case !decoded.contradictsNullKeys:
	case start.Method.Ordering.IsDescending:
		start.Continuation = start.Continuation.WithNullRows(iterator.NullRowsPassed)
	default:
		start.Continuation = start.Continuation.WithNullRows(iterator.NullRowsOwed)
	}
	return start, err
}

func newCursorError() error {
	return source.Errorf(api.SourceReconfigured,
		"the cursor is malformed, or the source's type, cursor settings or pushdown changed since it was issued")
}

func (u *Upstream) findStart(decoded gatewayPosition) (GatewayStart, error) {
	if start, isFound := u.convertCursor(&decoded); isFound {
		return u.recountRows(start, &decoded)
	}
	if u.isGateway() {
		decoded.cursor, decoded.hasStreamFormat = nil, false
		return GatewayStart{Method: u.selectMethod(u.Planned), Continuation: decoded.encode()}, nil
	}
	start, isFound, err := u.search(&decoded)
	switch {
	case isFound || err != nil:
		return start, err
	case len(decoded.cursor) > 0:
		return GatewayStart{}, newCursorError()
	}
	return u.restart(&decoded)
}

func (u *Upstream) isGateway() bool {
	return u.Connector.Capabilities().CursorFormat == gatewayCursorFormat
}

// mayInferKeys reports whether the node may have given a row without a key that of an earlier match or marker. Rows
// with greater keys can lie between the two.
func (u *Upstream) mayInferKeys() bool {
	capabilities := u.Connector.Capabilities()
	return !capabilities.NullKeys.IsDeclared() || capabilities.ReadsSequentially
}

// selectMethod returns the method of the source that gives the rows in the order of expected, if possible with its
// class and its key.
func (u *Upstream) selectMethod(expected iterator.Method) iterator.Method {
	methods := plan.ListStoredMethods(u.Connector, u.Planned.Order)
	for _, isSelected := range []func(iterator.Method) bool{
		func(method iterator.Method) bool { return method.Class == expected.Class },
		func(method iterator.Method) bool { return method.HasKey == expected.HasKey },
		func(iterator.Method) bool { return true },
	} {
		for _, method := range methods {
			if method.Order == expected.Order && isSelected(method) {
				return method
			}
		}
	}
	return methods[0]
}

// listCursorMethods returns the methods by which a gateway may have read the source.
func (u *Upstream) listCursorMethods() []iterator.Method {
	methods := plan.ListStoredMethods(u.Connector, u.Planned.Order)
	if !u.isGateway() {
		return methods
	}
	// A gateway behind this one gave each row a cursor, whatever its own source does.
	for _, class := range []iterator.Class{iterator.ClassKeyset, iterator.ClassOrdered, iterator.ClassUnordered} {
		method := iterator.Method{Class: class, HasKey: class == iterator.ClassOrdered, Order: u.Planned.Order}
		if method.Order != source.OrderSource {
			method.Ordering = plan.GetTimeOrdering(method.Order)
		}
		methods = append(methods, method)
	}
	for index := range methods {
		methods[index].CursorType = source.CursorKeyset
	}
	return methods
}

// convertCursor reports false unless the cursor of stored belongs to a stream of the source. That stream may have begun
// with another loop_guard.
func (u *Upstream) convertCursor(stored *gatewayPosition) (_ GatewayStart, isFound bool) {
	if len(stored.cursor) == 0 {
		return GatewayStart{}, false
	}
	methods := u.listCursorMethods()
	for _, hasOtherGuard := range []bool{false, true} {
		for _, method := range methods {
			if hasOtherGuard && (method.CursorType != source.CursorOpaque || method.Class == iterator.ClassSeekable) {
				continue
			}
			isGuarded := plan.NeedsGuard(u.Connector, method) != hasOtherGuard
			if decoded := decodeGatewayCursor(stored.cursor, u.DefineStored(method, isGuarded)); decoded != nil {
				start := GatewayStart{
					Method: method, IsGuarded: isGuarded, HasEarlierKeys: decoded.hasEarlierKeys, IsAtEnd: decoded.isAtEnd,
				}
				u.convertCursorPosition(&start, &decoded.position, stored)
				return start, true
			}
		}
	}
	return GatewayStart{}, false
}

// convertCursorPosition gives start the continuation of decoded, the position in the cursor of stored.
func (u *Upstream) convertCursorPosition(start *GatewayStart, decoded *position, stored *gatewayPosition) {
	if decoded.rowCount == 0 && decoded.getDirectCursor() != "" {
		// The count and the anchor of the node apply if the stream has no markers, and otherwise restart it once a
		// token drops the cursor.
		decoded.tieCount, decoded.anchor = stored.tieCount, stored.anchor
		decoded.discardTrends()
	}
	expander, canExpand := source.As[source.CursorExpander](u.Connector)
	if canExpand && start.Method.Class == iterator.ClassKeyset && decoded.hint != nil {
		decoded.hint.cursor.Value = expander.ExpandCursor(start.Method.Order, decoded.hint.cursor.Value)
	}
	if u.isGateway() {
		start.Continuation, start.Method = decoded.convertForGateway(&start.Method, 0, 0), u.selectMethod(start.Method)
	} else {
		start.Continuation = decoded.convert(&start.Method)
	}
}

// recountRows returns converted, the content of the cursor of stored, with the true count of its rows. A resume needs
// that once a token has dropped the source's cursor. The first release did not count the rows of a source with its own
// keyset cursors, and later ones went on from zero.
func (u *Upstream) recountRows(converted GatewayStart, stored *gatewayPosition) (GatewayStart, error) {
	definition := u.Define(converted.Method, converted.IsGuarded)
	needsCount := definition.KeepsSourceOrder && definition.HasStableCursors() && !definition.HasKey
	if definition.Class == iterator.ClassKeyset { // None was counted. Only its first turns can cost a source its cursor.
		needsCount = definition.IsFiltered && stored.tieCount <= maxMarkerWindow && !stored.hasKey
	}
	if !needsCount || converted.IsAtEnd || u.isGateway() {
		return converted, nil
	}
	recounted := converted
	recounted.Continuation = iterator.Continuation{}
	if isFound, err := u.passConsumedRows(&recounted, stored); isFound || err != nil {
		return recounted, err
	}
	return converted, nil
}

// restart returns the point before the ties of stored, which it marks.
func (u *Upstream) restart(stored *gatewayPosition) (GatewayStart, error) {
	marked := position{
		key: stored.key, repeats: repeats{rowCount: maxCount, restartCount: 1}, marksInferredRows: u.mayInferKeys(),
	}
	if stored.hasKey {
		return u.newStart(u.selectKeyedMethod(), marked.convertKeyed()), nil
	}
	// Only a stream without keys can mark all its rows. In a time order, the format does not depend on the class.
	isPinned := u.StreamFormat != 0 && u.Planned.Order == source.OrderSource
	for _, method := range plan.ListStoredMethods(u.Connector, u.Planned.Order) {
		if !method.HasKey && (!isPinned || method.Class == u.getPinnedClass()) {
			return u.newStart(method, marked.convert(&method)), nil
		}
	}
	return GatewayStart{}, source.Errorf(api.SourceChanged,
		"rows before the position have changed, and the token holds no key")
}

// getPinnedClass returns the class of the gateway's method, if StreamFormat is not zero.
func (u *Upstream) getPinnedClass() iterator.Class { return iterator.Class(u.StreamFormat & 3) }

// selectKeyedMethod returns the method that continues from the key of a position. In a time order, any source can.
func (u *Upstream) selectKeyedMethod() iterator.Method {
	method := u.selectMethod(u.Planned)
	if !method.HasKey && method.Order != source.OrderSource {
		method.Class, method.HasKey = iterator.ClassOrdered, true
	}
	return method
}

func (u *Upstream) newStart(method iterator.Method, continuation iterator.Continuation) GatewayStart {
	return GatewayStart{Method: method, Continuation: continuation, IsGuarded: plan.NeedsGuard(u.Connector, method)}
}
