package imap

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// A server searches by whole days, which hold too many bodies for a guess if the matches are dense. The previous request
// has seen the keys of the next ones, so the hint of its cursors lists their UIDs, as ranges. A wrong hint costs a round trip.

const (
	maxUpcomingHintBytes = 160
	// upcomingHintTag starts such a hint.
	upcomingHintTag = 'u'
	// maxBridgedUIDCount unneeded UIDs between two needed ones do not end a range.
	maxBridgedUIDCount = 16
)

// folderHash identifies a folder among those of a few mailboxes.
type folderHash uint16

func hashFolder(target location) folderHash {
	return folderHash(xxh3.HashSeed(binary.BigEndian.AppendUint32(nil, target.folderKey), target.mailboxKey))
}

// coverUIDs returns ranges that hold uids and the margin UIDs on each side of each.
func coverUIDs(uids []uint32, margin uint32) (ranges wire.Set) {
	for _, uid := range slices.Sorted(slices.Values(uids)) {
		added := wire.Range{First: uid - min(margin, uid-1), Last: addUIDs(uid, uint64(margin))}
		if last := len(ranges) - 1; last >= 0 && added.First <= addUIDs(ranges[last].Last, maxBridgedUIDCount+1) {
			ranges[last].Last = added.Last
		} else {
			ranges = append(ranges, added)
		}
	}
	return ranges
}

// encodeUpcomingHint returns nil unless the ranges of keys fit into maxBytes.
func encodeUpcomingHint(keys []timeKey, maxBytes int) []byte {
	uidsByFolder := map[folderHash][]uint32{}
	for _, key := range keys {
		if key.uid != 0 {
			uidsByFolder[hashFolder(key.location)] = append(uidsByFolder[hashFolder(key.location)], key.uid)
		}
	}
	hint := []byte{upcomingHintTag}
	for _, hash := range slices.Sorted(maps.Keys(uidsByFolder)) {
		for _, uids := range coverUIDs(uidsByFolder[hash], 0) {
			hint = binary.LittleEndian.AppendUint16(hint, uint16(hash))
			hint = binary.AppendUvarint(binary.AppendUvarint(hint, uint64(uids.First)), uint64(uids.Last-uids.First))
		}
	}
	if len(uidsByFolder) == 0 || len(hint) > maxBytes {
		return nil
	}
	return hint
}

// decodeUpcomingHint returns nil if hint is not a result of encodeUpcomingHint.
func decodeUpcomingHint(hint string) map[folderHash]wire.Set {
	const hashBytes = 2
	if hint == "" || hint[0] != upcomingHintTag || len(hint) > maxUpcomingHintBytes {
		return nil
	}
	uidsByFolder := map[folderHash]wire.Set{}
	for reader := bytes.NewBufferString(hint[1:]); reader.Len() > 0; {
		hash := folderHash(readLittleEndian(reader, hashBytes))
		first, firstErr := binary.ReadUvarint(reader)
		length, lengthErr := binary.ReadUvarint(reader)
		if firstErr != nil || lengthErr != nil || first == 0 || first > math.MaxUint32 || length > math.MaxUint32-first {
			return nil
		}
		uidsByFolder[hash] = append(uidsByFolder[hash], wire.Range{First: uint32(first), Last: uint32(first + length)})
	}
	return uidsByFolder
}

// needsUpcomingHints reports whether the next request can guess its bodies only with a hint.
func (w *timeWalk) needsUpcomingHints(found keyRange) bool {
	matchSpacing := w.estimateSpacing(found)
	return w.MaxHintBytes > 0 && w.Limit < minScanCount && !found.isExhaustive && matchSpacing != 0 && w.isDense(matchSpacing)
}

// appendUpcomingHints adds a hint to each cursor of reply that has one. Its messages are about the first of keys.
func (w *timeWalk) appendUpcomingHints(reply *page, keys []timeKey) {
	for index, current := range reply.messages {
		following := keys[min(index+1, len(keys)):]
		following = following[:min(len(following), max(w.countGuessedMatches(), minSpacingCount*3/2))]
		isLastCursor := string(current.cursor) == reply.next.Value
		current.cursor = append(current.cursor, encodeUpcomingHint(following, min(w.MaxHintBytes, maxUpcomingHintBytes))...)
		if isLastCursor {
			reply.next.Value = string(current.cursor)
		}
	}
}
