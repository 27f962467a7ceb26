package legacy

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ConvertPositions completes w, whose sources have their names. findConnector returns nil for a retired source.
func (w *Walk) ConvertPositions(findConnector func(name string) source.Connector) {
	for index := range w.Plan.Sources {
		planned, state, stored := &w.Plan.Sources[index], &w.State.Sources[index], &w.positions[index]
		var capabilities *source.Capabilities
		if connector := findConnector(planned.Name); connector != nil {
			capabilities = new(connector.Capabilities())
		}
		hasOpaqueCursors := capabilities != nil && capabilities.OpaqueRowCursors
		if w.Plan.IsFormat1 && planned.Method.HasStableCursors() && !hasOpaqueCursors { // That format has no class.
			planned.Method.Class = iterator.ClassKeyset
		}
		isGateway := w.isGateway(index, capabilities)
		if isGateway {
			w.adaptTurns(index)
		}
		if !state.HasRemainingRows() {
			continue
		}
		// A walk that has turned around has left out the rows without a time that end both orders.
		mayHaveSharedTail := capabilities != nil && capabilities.MaySortNullsLast && !capabilities.NullKeys.IsDeclared()
		stored.marksInferredRows = stored.marksInferredRows || w.State.IsBackward && mayHaveSharedTail
		stored.nullRows = stored.classifyNullRows(&planned.Method, capabilities)
		if state.Spacing = stored.spacing; isGateway {
			markerPageSize := w.gatewaySettings[index].markerPageSize
			state.Continuation = stored.convertForGateway(&planned.Method, markerPageSize, state.StreamFormat)
		} else {
			state.Continuation = stored.convert(&planned.Method)
		}
	}
}

// adaptTurns adapts the source at index to a gateway whose turns count all rows, and no longer the matches and the
// progress markers. The two are the same unless it filters, and the walk then keeps its order.
func (w *Walk) adaptTurns(index int) {
	// A keyed continuation of a gateway takes more space than the count and the anchor that the plan has reserved.
	const maxSourceBytes, maxSafeBytes = 24, 2500
	planned := &w.Plan.Sources[index]
	isInexact := func(field query.Field) bool { return field.Pushdown != query.PushdownExact }
	mayFilter := slices.ContainsFunc(planned.Schema, isInexact)
	if mayFilter || w.Plan.Order != api.OrderInterleave {
		planned.Window = min(cmp.Or(w.gatewaySettings[index].markerPageSize, maxWindow), maxWindow)
	} else {
		planned.KeepsFilteredTurns = true
	}
	isFull := w.fixedBytes+maxSourceBytes*len(w.Plan.Sources) > maxSafeBytes
	planned.WaitsForSlot = w.Plan.SlotBudget > 0 && (mayFilter || isFull)
}

// classifyNullRows returns what p has inferred, if that contradicts the default of a source with exact ranges: its rows
// without a time come first in "oldest" and last in "newest". capabilities may be nil.
func (p *position) classifyNullRows(method *iterator.Method, capabilities *source.Capabilities) iterator.NullRowState {
	switch isDescending := method.Ordering.IsDescending; {
	case method.Class != iterator.ClassSeekable || method.Ordering.Field != source.TimeField || p.isRangeLoose:
	case capabilities == nil || capabilities.MaySortNullsLast || capabilities.ReversesTies:
	case isDescending && p.tail == tailAbsent:
		return iterator.NullRowsPassed
	case !isDescending && p.tail == tailPresent:
		return iterator.NullRowsOwed
	}
	return iterator.NullRowsAsDeclared
}

// gatewayCursorFormat is the source.Capabilities.CursorFormat of every gateway. maxWindow bounded the rows of a turn,
// and maxMarkerWindow those of a turn of a gateway.
const gatewayCursorFormat, maxWindow, maxMarkerWindow = "gateway", 1000, 16

// isGateway reports whether the walk has read the source at index through a gateway. capabilities may be nil.
func (w *Walk) isGateway(index int, capabilities *source.Capabilities) bool {
	planned := &w.Plan.Sources[index]
	difference := planned.FormatHash ^ uint32(xxh3.HashString(gatewayCursorFormat))
	switch {
	case !planned.Method.HasStableCursors() || !planned.IsFiltered || planned.Window > maxMarkerWindow:
		return false
	case w.gatewaySettings[index].isDescribed,
		capabilities != nil && capabilities.CursorFormat == gatewayCursorFormat:
		return true
	case w.Plan.IsFormat1: // Its hash has 8 bits.
		return capabilities == nil && uint8(difference) == 0
	}
	return difference<<8 == 0
}

// convert returns the continuation of p in a stream that is read by method.
func (p *position) convert(method *iterator.Method) iterator.Continuation {
	switch {
	case method.HasKey:
		p.normalizeKey(method)
		return p.convertKeyed().WithNullRows(p.nullRows)
	case method.Class == iterator.ClassKeyset:
		return p.convertKeyset()
	}
	return p.convertKeyless()
}

// getDirectCursor returns the cursor that directly follows the anchor in the stream without a range, or "".
func (p *position) getDirectCursor() string {
	if p.hint == nil || *p.hint != (hint{cursor: p.hint.cursor}) {
		return ""
	}
	return p.hint.cursor.Value
}

func (p *position) convertKeyset() iterator.Continuation {
	cursor := p.getDirectCursor()
	if p.tieCount == 0 && cursor == "" && p.repeats.rowCount == 0 {
		return iterator.Continuation{}
	}
	return iterator.NewKeysetContinuation(p.tieCount, p.anchor.bits, cursor, p.repeats.rowCount > 0)
}

// addHint returns converted with the cursor of p.
func (p *position) addHint(converted iterator.Continuation) iterator.Continuation {
	// The filter that selects the rows without a key has changed, and a cursor depends on its filter.
	if p.hint == nil || p.hint.origin == iterator.LastKey || !p.hint.cursor.Valid && p.hint.skipCount == 0 {
		return converted
	}
	return converted.WithCursor(iterator.CursorState{
		StartKey: p.hint.origin, EndKey: p.hint.bound, Cursor: p.hint.cursor, Skip: p.hint.skipCount,
	})
}

// normalizeKey gives a position among the rows without a time the key of their segment.
func (p *position) normalizeKey(method *iterator.Method) {
	// A walk that turned around among those rows reached them through an empty range.
	_, last := iterator.GetLiteralKeyRange(method.Ordering.IsDescending)
	if method.Order != source.OrderSource && p.tieCount == 0 && p.key.Compare(last) > 0 {
		p.key, p.hint = iterator.LastKey, nil
	}
	// The rows of a source without any time counted as the oldest, and yet came last. The source's bound still delays
	// them.
	if p.tail == tailAmbiguous && p.key == iterator.LastKey && p.tieCount == p.rowCount {
		p.key, p.hint = iterator.FirstKey, nil
	}
}

func (p *position) convertKeyed() iterator.Continuation {
	state := iterator.KeyedState{
		Key: p.key, TieCount: p.tieCount, TieDigest: p.tieDigest,
		AnchorHash: p.anchor.bits, AnchorWidth: p.anchor.getIDWidth(), LastID: p.lastID,
		BreaksOrderByValue:  p.brokenTrends&(idsRise|idsFall) == idsRise|idsFall,
		BreaksBytewiseOrder: p.brokenTrends&(idBytesRise|idBytesFall) == idBytesRise|idBytesFall,
		MarksTies:           p.repeats.rowCount > 0, MarksEndAtAnchor: p.repeats.endsAtAnchor,
		EarlierAnchorDigest: p.repeats.anchorDigest, RestartCount: p.repeats.restartCount,
		MarksNullRows: p.marksInferredRows, IsRangeLoose: p.isRangeLoose,
	}
	if state == (iterator.KeyedState{Key: p.key}) {
		return p.addHint(iterator.Continuation{Key: p.key})
	}
	return p.addHint(state.NewContinuation())
}

// convertKeyless turns marks that end after some rows into marks of all rows.
func (p *position) convertKeyless() iterator.Continuation {
	state := iterator.KeylessState{
		RowCount: p.tieCount, AnchorHash: p.anchor.bits, AnchorWidth: p.anchor.getIDWidth(), LastID: p.lastID,
		Successor: uint16(p.successor), Predecessor: uint16(p.predecessor), FirstRow: uint16(p.firstRow),
		KeptTrends: allTrends &^ p.brokenTrends, MaxRank: p.maxRank, History: string(p.history),
		MarksRows: p.repeats.rowCount > 0,
	}
	if digest := p.repeats.anchorDigest; digest != 0 {
		state.FormerAnchorHash, state.FormerAnchorWidth = uint64(digest), digestWidth
	}
	return p.addHint(state.NewContinuation())
}
