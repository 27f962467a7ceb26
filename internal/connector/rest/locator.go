package rest

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A locator has four parts (journal/decisions/connector-locators.md):
//
//  1. the start of its partition's hash, if the source has partitions;
//  2. its origin, which says where a list that holds the row starts;
//  3. the packed id or, if that is too long or no request could use it, a hash of the id;
//  4. one byte with the length of the packed id, or zero, and the details that take a request for this row.
//
// A token omits what a locator shares with the one before it, so the rows of one reply store their origin once.
const (
	locatorPartitionBytes = 4
	locatorHashBytes      = 3
	// locatorTimeBytes holds the seconds of a time, plus secondsBias.
	locatorTimeBytes   = 5
	locatorLengthWidth = 5
	maxLocatorIDBytes  = 1<<locatorLengthWidth - 1
	// offsetBlockSize is the number of consecutive rows that share an offset as their origin.
	offsetBlockSize = 25
)

// originType says how the list that holds a located row is requested.
type originType int

const (
	// originNone selects the rows by {id.in}.
	originNone originType = iota
	// originTime selects the second of the row's time. Unlike a cursor it does not depend on the range that the scan was reading.
	originTime
	// originRowCursor is the cursor of the row before it.
	originRowCursor
	// originPageCursor is the cursor of the row's reply, or the offset of its block.
	originPageCursor
)

func (c *connector) getOriginType(order source.Order) originType {
	switch {
	case c.usesPlaceholder(placeholderIDList):
		return originNone
	case c.Paging.Type == pagingKeyset && order == source.OrderSource:
		return originRowCursor
	case c.selectTimeOrder(order) != "":
		return originTime
	default:
		return originPageCursor
	}
}

// selectTimeOrder returns an order in which a list can start at a time, or "". preferred is the order of the walk.
func (c *connector) selectTimeOrder(preferred source.Order) source.Order {
	hasBound := func(suffix string) bool { return c.usesPlaceholder(formatPlaceholderName(source.TimeField, suffix)) }
	field, _ := c.schema.Find(source.TimeField)
	switch {
	case c.capabilities.CursorType == source.CursorKeyset:
		return preferred
	case field.Pushdown == query.PushdownNone:
		return ""
	case c.OrderedBy == source.TimeField && hasBound(boundFrom), c.OrderedBy == "-"+source.TimeField && hasBound(boundTo):
		return source.OrderSource
	case c.isSortable() && hasBound(boundFrom):
		return source.OrderOldest
	case c.isSortable() && hasBound(boundTo):
		return source.OrderNewest
	default:
		return ""
	}
}

// formatOrigin returns the origin of d, which follows the entries preceding in the reply to request.
func (d *rowDraft) formatOrigin(request *source.PageRequest, preceding []entry) (origin string, hasOrigin bool) {
	c := d.owner
	switch kind := c.getOriginType(request.Order); {
	case kind == originNone:
		return "", plainPattern.MatchString(d.id)
	case kind == originTime:
		instant, hasTime := c.readTime(d.item)
		seconds := binary.BigEndian.AppendUint64(nil, uint64(instant.Unix()+secondsBias))
		return string(seconds[len(seconds)-locatorTimeBytes:]), hasTime
	case kind == originRowCursor && len(preceding) > 0:
		return string(preceding[len(preceding)-1].cursor), true
	case kind == originPageCursor && slices.ContainsFunc(listPredicates(request.Filter), isRangeBound):
		return "", false // The cursor is valid only with that bound.
	case c.Paging.Type == pagingOffset:
		offset, _ := strconv.Atoi(request.Cursor.Value) // The start has the offset 0.
		offset += len(preceding)
		return strconv.Itoa(offset - offset%c.getOffsetBlockSize()), true
	default:
		return request.Cursor.Value, true
	}
}

func isRangeBound(predicate *query.Predicate) bool { return predicate.IsRangeBound }

func (c *connector) getOffsetBlockSize() int {
	if c.capabilities.FixedPageSize {
		return c.maxPageSize
	}
	return min(c.maxPageSize, offsetBlockSize)
}

// appendLocator appends nothing if the row cannot be located.
func (d *rowDraft) appendLocator(buffer []byte, request *source.PageRequest, preceding []entry) []byte {
	c := d.owner
	needsID := c.usesPlaceholder(placeholderIDList)
	origin, hasOrigin := d.formatOrigin(request, preceding)
	packedID := keyset.AppendCursor(nil, source.OrderSource, keyset.Key{ID: d.id})
	hasID := len(packedID) <= maxLocatorIDBytes && (needsID || c.Record != nil || len(c.details) > 0)
	if !hasOrigin || needsID && !hasID {
		return buffer
	}
	if c.partition != nil {
		buffer = append(buffer, c.partition.encodeStart()[:locatorPartitionBytes]...)
	}
	buffer = append(buffer, origin...)
	if !hasID {
		return append(append(buffer, hashID(d.id)...), 0)
	}
	return append(append(buffer, packedID...), byte(d.detailMask<<locatorLengthWidth)|byte(len(packedID)))
}

func hashID(id string) string {
	return string(binary.BigEndian.AppendUint64(nil, xxh3.HashString(id))[:locatorHashBytes])
}

// lookup is a decoded locator, and then its row.
type lookup struct {
	locator, origin string
	// id is "" if the locator holds only idHash.
	id, idHash string
	detailMask uint
	// entry has an item once the row is found. Its owner is nil if the partition is gone.
	entry
	// isUnfiltered is true if the request for the item did not hold the filter.
	isUnfiltered bool
}

func (l *lookup) isFound() bool { return l.item.Exists() }

func (l *lookup) matchesID(id string) bool {
	return id != "" && (id == l.id || hashID(id) == l.idHash)
}

func (c *connector) decodeLocator(locator string, partitions []*partition) (*lookup, error) {
	originStart, idEnd := 0, len(locator)-1
	if c.isPartitioned() {
		originStart = locatorPartitionBytes
	}
	if idEnd < 0 {
		return nil, newForeignCursorError()
	}
	packedBytes := int(locator[idEnd] & maxLocatorIDBytes)
	idStart := idEnd - cmp.Or(packedBytes, locatorHashBytes)
	if idStart < originStart {
		return nil, newForeignCursorError()
	}
	decoded := &lookup{locator: locator, origin: locator[originStart:idStart], detailMask: uint(locator[idEnd] >> locatorLengthWidth)}
	decoded.owner = c.findLocatedOwner(locator[:originStart], partitions)
	if packedBytes == 0 {
		decoded.idHash = locator[idStart:idEnd]
		return decoded, nil
	}
	key, err := keyset.DecodeCursor(source.PageRequest{Order: source.OrderSource, Cursor: source.NewCursor(locator[idStart:idEnd])})
	if err != nil {
		return nil, err
	}
	decoded.id = key.ID
	return decoded, nil
}

// findLocatedOwner returns the connector of the partition whose hash starts with hashPrefix, or nil.
func (c *connector) findLocatedOwner(hashPrefix string, partitions []*partition) *connector {
	if hashPrefix == "" {
		return c
	}
	index, isFound := slices.BinarySearchFunc(partitions, hashPrefix, func(candidate *partition, target string) int {
		return strings.Compare(string(candidate.encodeStart()[:len(target)]), target)
	})
	if !isFound {
		return nil
	}
	return c.bindPartition(partitions[index])
}

// getOriginTime decodes an origin of type originTime.
func (l *lookup) getOriginTime() time.Time {
	var seconds [8]byte
	copy(seconds[len(seconds)-locatorTimeBytes:], l.origin)
	return time.Unix(int64(binary.BigEndian.Uint64(seconds[:]))-secondsBias, 0).UTC()
}
