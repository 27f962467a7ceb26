package legacy

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// markerCounter counts the rows of a gateway's stream under one assumption about its progress markers.
type markerCounter struct {
	// A row that does not match is a marker if the high half of its hash is a multiple of interval. With hashesIDs the
	// id of a marker is derived from that hash.
	interval  uint64
	hashesIDs bool
	// needsOnlyAnchor is true if the rows before the anchor are consumed, however many they are.
	needsOnlyAnchor bool
	// hasIDOrder implies the same. A later release can match other rows, so only markerCount then bounds the search for a deleted anchor.
	hasIDOrder bool

	count int64
	// markerCount counts the rows that are part of the stream whether they match or not.
	markerCount int64
	digest      uint32
}

// addRow reports whether the row with hash is the last one that stored has consumed.
func (c *markerCounter) addRow(stored *gatewayPosition, hash uint64, isMatch bool) (isAnchor bool) {
	if hash>>32%c.interval == 0 {
		c.markerCount++
	} else if !isMatch {
		return false
	}
	if !isMatch && c.hashesIDs {
		hash = xxh3.HashString("~" + strconv.FormatUint(hash, 36))
	}
	c.count, c.digest = c.count+1, (c.digest+uint32(hash))&digestMask
	hasConsumedTies := c.count == stored.tieCount && (stored.tieDigest == 0 || stored.tieDigest == c.digest)
	return stored.anchor.matchesID(hash) && (hasConsumedTies || c.needsOnlyAnchor || c.hasIDOrder)
}

// hasIDOrder reports whether stored is a point in the order of ids, in which no row moves, and enough of its anchor is known.
func (u *Upstream) hasIDOrder(stored *gatewayPosition) bool {
	const minAnchorWidth = 24
	methods, capabilities := u.listSearchMethods(stored), u.Connector.Capabilities()
	isObjectStore := capabilities.FileLimit != nil && capabilities.FileLimit.SettingName == "max_file_bytes" // It lists by key.
	return !stored.hasKey && len(methods) == 1 && methods[0].Order == source.OrderSource &&
		(isObjectStore || capabilities.OrderedBy.Field == source.IDField) && stored.anchor.getIDWidth() >= minAnchorWidth
}

// trustsTieOrder reports whether the anchor alone shows the position of stored among its ties. Where a walk has turned
// around, the count is only a lower bound, and the digest is unknown. A few ties may have kept their order by chance.
func trustsTieOrder(stored *gatewayPosition, capabilities *source.Capabilities) bool {
	const minOrderedTies = 8
	hasOrder := stored.hasKey && (stored.hasOrderedTies || capabilities.ReversesTies)
	return hasOrder && stored.tieCount > 1 &&
		(stored.tieDigest == 0 || stored.tieCount >= minOrderedTies && !capabilities.HasMovableTies())
}

// computeWindow returns the rows of a turn as formats 2 to 5 derived them for a stream of class from pageSize.
func computeWindow(class iterator.Class, pageSize int, capabilities *source.Capabilities) int {
	const maxSeekOverhead = 8
	switch {
	case class == iterator.ClassSeekable:
		pageSize -= min(1+pageSize/16, maxSeekOverhead)
	case capabilities.FixedPageSize:
		return pageSize
	case capabilities.CursorType != source.CursorKeyset:
		pageSize--
	}
	return min(pageSize, maxWindow)
}

func computeFormat1Window(capabilities *source.Capabilities) int {
	window := capabilities.MaxPageSize
	if capabilities.CursorType == source.CursorOffset {
		window--
	}
	if capabilities.FixedPageSize {
		return window
	}
	return min(window, maxWindow)
}

// listMarkerWindows returns the windows from which the gateway may have derived its markers. A stream format leaves
// one.
func (u *Upstream) listMarkerWindows(stored *gatewayPosition) (windows []int) {
	const format1MarkersFlag = 4
	markerPageSize, isUnknown := stored.markerPageSize, u.StreamFormat == 0 || !stored.hasStreamFormat
	plain := u.Connector.Capabilities()
	guarded := u.Define(iterator.Method{Order: source.OrderSource}, plain.RequestsRunAhead).Capabilities
	hasFormat1Markers := u.StreamFormat&format1MarkersFlag != 0 && u.getPinnedClass() != iterator.ClassKeyset
	if isUnknown || hasFormat1Markers {
		windows = append(windows, computeFormat1Window(&guarded))
	}
	for _, method := range plan.ListStoredMethods(u.Connector, u.Planned.Order) {
		// A start time or a previous page reads by ranges, whatever class the format has.
		isPossible := isUnknown || !hasFormat1Markers && (method.Class == u.getPinnedClass() || u.Planned.HasKey)
		used := &guarded
		if method.Class == iterator.ClassSeekable {
			used = &plain
		}
		if isPossible {
			windows = append(windows, computeWindow(method.Class, cmp.Or(markerPageSize, plain.MaxPageSize), used))
		}
		if isPossible && markerPageSize == 0 {
			windows = append(windows, computeWindow(method.Class, used.MaxPageSize, used))
		}
	}
	return windows
}

func (u *Upstream) listMarkerCounters(stored *gatewayPosition) (counters []markerCounter) {
	const markersPerPage, minInterval = 2, 16
	needsOnlyAnchor, hasIDOrder := trustsTieOrder(stored, new(u.Connector.Capabilities())), u.hasIDOrder(stored)
	for _, window := range u.listMarkerWindows(stored) {
		for _, hashesIDs := range []bool{false, true} {
			interval := uint64(max(window/markersPerPage, minInterval))
			counters = append(counters,
				markerCounter{interval: interval, hashesIDs: hashesIDs, needsOnlyAnchor: needsOnlyAnchor, hasIDOrder: hasIDOrder})
		}
	}
	return counters
}

// listSearchMethods returns a method for each order in which the gateway may have read the source, the likelier first.
func (u *Upstream) listSearchMethods(stored *gatewayPosition) []iterator.Method {
	if stored.hasKey {
		return []iterator.Method{u.selectKeyedMethod()}
	}
	methods := plan.ListStoredMethods(u.Connector, u.Planned.Order)
	pinnedIndex := slices.IndexFunc(methods, func(method iterator.Method) bool {
		return method.Class == u.getPinnedClass()
	})
	best, planned := methods[0], u.selectMethod(u.Planned)
	switch {
	case u.StreamFormat != 0 && pinnedIndex >= 0:
		return methods[pinnedIndex:][:1]
	case best.Order == planned.Order:
		return []iterator.Method{planned}
	case u.Planned.Class == iterator.ClassKeyset && !u.Define(best, false).KeepsSourceOrder:
		return []iterator.Method{best, planned} // The entry had announced a key.
	}
	return []iterator.Method{planned, best}
}

// search reads the source up to the point after the consumed rows. It reports false if they have changed.
func (u *Upstream) search(stored *gatewayPosition) (_ GatewayStart, isFound bool, _ error) {
	if stored.tieCount == 0 {
		return GatewayStart{}, false, nil
	}
	for _, method := range u.listSearchMethods(stored) {
		start := u.newStart(method, iterator.Continuation{Key: stored.key})
		if isFound, err := u.passConsumedRows(&start, stored); isFound || err != nil {
			return start, isFound, err
		}
	}
	return GatewayStart{}, false, nil
}

// passConsumedRows moves start past the rows that stored has consumed, and reports whether they are unchanged.
func (u *Upstream) passConsumedRows(start *GatewayStart, stored *gatewayPosition) (isFound bool, err error) {
	counters, mayInferKeys := u.listMarkerCounters(stored), u.mayInferKeys()
	lacksRows := func(counter markerCounter) bool {
		return counter.count < stored.tieCount || counter.needsOnlyAnchor || counter.hasIDOrder && counter.markerCount < stored.tieCount
	}
	definition := u.Define(start.Method, start.IsGuarded)
	err = u.Scan(definition, start.Continuation, stored.tieCount, func(batch *iterator.Batch) bool {
		var end int
		end, isFound = findAnchor(batch, stored, counters, mayInferKeys)
		if checkpoint, exists := batch.Resumer.GetContinuation(end); exists {
			start.Continuation = checkpoint.Continuation
		}
		return !isFound && end == batch.RowCount && slices.ContainsFunc(counters, lacksRows)
	})
	return isFound, err
}

// findAnchor adds the ties of stored in batch to counters. It returns the index after the anchor, or else after those
// ties.
func findAnchor(
	batch *iterator.Batch, stored *gatewayPosition, counters []markerCounter, mayInferKeys bool,
) (end int, isFound bool) {
	matches := batch.Matches
	for index, row := range batch.Rows {
		isMatch := len(matches) > 0 && matches[0].Index == index
		if stored.hasKey && row.Key.Compare(stored.key) > 0 && (!mayInferKeys || isMatch && !matches[0].LacksKey) {
			return index, false
		}
		if isMatch {
			matches = matches[1:]
		}
		for counterIndex := range counters {
			if counters[counterIndex].addRow(stored, row.Hash, isMatch) {
				return index + 1, true
			}
		}
	}
	return len(batch.Rows), false
}
