package rest

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor with a coverage is no longer than one without, because tokens and the entries of gateways reserve that size. It has:
//
//  1. the hash of its partition, whose last bits are the unservedDigest in a time order;
//  2. the listingDigest;
//  3. the timeCursor, if any, without the bytes from fractionStart to fractionEnd, which a time in whole seconds determines.
const (
	unservedDigestMask         = 1<<24 - 1
	coverageEnd                = partitionHashBytes + 2
	fractionStart, fractionEnd = 5, 8
)

// coverage describes the partitions from which a walk has read up to a cursor.
type coverage struct {
	// listingDigest identifies a listing that is no older than the walk.
	listingDigest uint16
	// unservedDigest is the XOR of the hashes of the unserved partitions, within unservedDigestMask. It is 0 in the order source.
	unservedDigest uint64
}

// inferFraction returns the omitted bytes of the encoded timeCursor that starts with prefix. newCursorAfter moves a time by 1 ns.
func inferFraction(prefix []byte) []byte {
	// The last bit before the omitted bytes is the highest of the nanoseconds.
	nanoseconds := -int64(prefix[fractionStart-1] & 1)
	return timeCursor{time: time.Unix(0, nanoseconds)}.encode()[fractionStart:fractionEnd]
}

// addToCursor returns cursor with v, or cursor itself if its time has a fraction of a second.
func (v coverage) addToCursor(cursor []byte, order source.Order) []byte {
	hash, inner := binary.BigEndian.Uint64(cursor), cursor[partitionHashBytes:]
	if len(inner) > 0 {
		if !slices.Equal(inner[fractionStart:fractionEnd], inferFraction(inner)) {
			return cursor
		}
		inner = slices.Concat(inner[:fractionStart], inner[fractionEnd:])
	}
	if order != source.OrderSource {
		hash = hash&^unservedDigestMask | v.unservedDigest
	}
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, hash), v.listingDigest), inner...)
}

// addToBatch adds v to each cursor of listed.
func (v coverage) addToBatch(listed *batch, order source.Order) {
	for index := range listed.entries {
		listed.entries[index].cursor = v.addToCursor(listed.entries[index].cursor, order)
	}
	if listed.next.Valid {
		listed.next.Value = string(v.addToCursor([]byte(listed.next.Value), order))
	}
}

// cutCoverage reverses addToCursor, except for the last bits of the hash in a time order. The coverage is nil if cursor has none.
func cutCoverage(cursor source.Cursor, order source.Order) (source.Cursor, *coverage) {
	encoded := []byte(cursor.Value)
	innerBytes := len(encoded) - coverageEnd
	if innerBytes != 0 && !isTimeCursorLength(innerBytes+fractionEnd-fractionStart) {
		return cursor, nil
	}
	decoded, inner := &coverage{listingDigest: binary.BigEndian.Uint16(encoded[partitionHashBytes:])}, encoded[coverageEnd:]
	if order != source.OrderSource {
		decoded.unservedDigest = binary.BigEndian.Uint64(encoded) & unservedDigestMask
	}
	if len(inner) > 0 {
		inner = slices.Concat(inner[:fractionStart], inferFraction(inner), inner[fractionStart:])
	}
	return source.NewCursor(string(slices.Concat(encoded[:partitionHashBytes], inner))), decoded
}

func hasSameHashPrefix(left, right *partition) bool {
	return (left.hash^right.hash)&^unservedDigestMask == 0
}

// restoreHash returns cursor, a result of cutCoverage in a time order, with the whole hash of its partition if that is listed.
func (l *partitionListing) restoreHash(cursor source.Cursor) source.Cursor {
	sought := &partition{hash: binary.BigEndian.Uint64([]byte(cursor.Value))}
	for _, listed := range l.partitions {
		if hasSameHashPrefix(listed, sought) {
			return source.NewCursor(string(listed.encodeStart()) + cursor.Value[partitionHashBytes:])
		}
	}
	return cursor
}

// hasDistinctHashPrefixes reports whether restoreHash can tell all partitions apart.
func (l *partitionListing) hasDistinctHashPrefixes() bool {
	return len(slices.CompactFunc(slices.Clone(l.partitions), hasSameHashPrefix)) == len(l.partitions)
}
