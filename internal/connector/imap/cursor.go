package imap

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxUpcomingCount bounds the UIDs that one cursor expands to.
	maxUpcomingCount = 1000
	// mailboxKeyBytes makes a collision among 100,000 mailboxes a chance of 1 in 50,000.
	mailboxKeyBytes = 6
	// trailerBytes end a cursor whose progress has hasTrailer.
	trailerBytes = 2
	// uniqueStartFlag holds progress.hasUniqueStart in the last byte of a trailer, above 6 bits of spacing.
	uniqueStartFlag spacing = 1 << 6
	// rereadsFoldersFlag takes that bit in the byte that holds a rereadScope.
	rereadsFoldersFlag = uniqueStartFlag
	// timeBytes reaches beyond the year 9999.
	timeBytes = 5
	// spacingFlag marks a stored time that has 32 bits, with a spacing in the 7 above them. No time reaches this bit.
	spacingFlag = 1 << (8*timeBytes - 1)
)

// location identifies a message.
type location struct {
	mailboxKey     uint64
	folderKey, uid uint32
}

// spacing is the mean distance between the matches near a cursor, in UIDs or seconds, on a logarithmic scale of 7 bits.
// Zero means unknown. It tells a request how far to search, and has no effect on the rows.
type spacing uint8

const (
	spacingStepsPerDoubling         = 4
	maxSpacing              spacing = 1<<7 - 1
)

func newSpacing(distance, matchCount int64) spacing {
	mean := max(1, float64(distance)/float64(max(1, matchCount)))
	return spacing(min(float64(maxSpacing), 1+math.Round(spacingStepsPerDoubling*math.Log2(mean))))
}

// encodeUndatedDigest returns what the cursor of an exhaustive search, which needs no spacing, holds in its place. Only the digest 0 gives 1.
func encodeUndatedDigest(digest uint64) spacing {
	return spacing(1 + min(1, digest) + digest%uint64(maxSpacing-1))
}

// getDistance returns the distance that is expected to hold matchCount matches. An unknown spacing counts as 1.
func (s spacing) getDistance(matchCount int) int64 {
	return int64(float64(matchCount) * math.Exp2(float64(max(s, 1)-1)/spacingStepsPerDoubling))
}

// uidPosition is a cursor of OrderSource, which is by mailbox, folder and UID. A folderKey of 0 is the start of the mailbox.
type uidPosition struct {
	location
	progress progress
	spacing  spacing
	// upcoming lists the next messages of the folder that satisfy the search, as far as they are known and fit. It lets a
	// request FETCH them without waiting for its SEARCH.
	upcoming []uint32
}

// timeKey is a cursor of the time orders, and the key of a message in them.
type timeKey struct {
	unixTime int64
	// identity is a hash of the Message-ID, or else of the header, in a source of several folders. It precedes the location, so that a
	// message keeps its rank when it is moved.
	identity uint32
	location
	// isDateWithheld is true if unixTime stands in for a Date header that the server has not sent. A cursor does not hold it.
	isDateWithheld bool
}

func (k timeKey) compare(other timeKey) int {
	return cmp.Or(cmp.Compare(k.unixTime, other.unixTime), cmp.Compare(k.identity, other.identity),
		cmp.Compare(k.mailboxKey, other.mailboxKey), cmp.Compare(k.folderKey, other.folderKey), cmp.Compare(k.uid, other.uid))
}

// hasRank reports whether only their locations order k and other.
func (k timeKey) hasRank(other timeKey) bool {
	return k.unixTime == other.unixTime && k.identity == other.identity
}

// cursorLayout says which parts the cursors and the ids of a source have.
type cursorLayout struct {
	hasFolders, hasMailboxes bool
	// maxBytes bounds a cursor of OrderSource.
	maxBytes int
}

func appendLittleEndian(buffer []byte, value uint64, byteCount int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+byteCount]
}

// readLittleEndian requires that reader holds byteCount bytes.
func readLittleEndian(reader *bytes.Buffer, byteCount int) uint64 {
	var padded [8]byte
	copy(padded[:], reader.Next(byteCount))
	return binary.LittleEndian.Uint64(padded[:])
}

func (l cursorLayout) encodeLocation(target location) []byte {
	cursor := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, target.folderKey), target.uid)
	if l.hasMailboxes {
		return appendLittleEndian(cursor, target.mailboxKey, mailboxKeyBytes)
	}
	return cursor
}

func (l cursorLayout) readLocation(reader *bytes.Buffer) location {
	target := location{folderKey: binary.BigEndian.Uint32(reader.Next(4)), uid: binary.BigEndian.Uint32(reader.Next(4))}
	if l.hasMailboxes {
		target.mailboxKey = readLittleEndian(reader, mailboxKeyBytes)
	}
	return target
}

// encodeTimeCursor requires a time that is not before 1970.
func (l cursorLayout) encodeTimeCursor(key timeKey, matchSpacing spacing) []byte {
	stored := uint64(key.unixTime)
	if matchSpacing != 0 && stored <= math.MaxUint32 {
		stored |= spacingFlag | uint64(matchSpacing)<<32
	}
	cursor := appendLittleEndian(l.encodeLocation(key.location), stored, timeBytes)
	if l.hasFolders {
		return appendLittleEndian(cursor, uint64(key.identity), 4)
	}
	return cursor
}

var errMalformedCursor = source.Errorf(api.SourceReconfigured, "the cursor is not of this source's format")

func (l cursorLayout) decodeTimeCursor(cursor string) (key timeKey, matchSpacing spacing, err error) {
	if len(cursor) != len(l.encodeTimeCursor(timeKey{}, 0)) {
		return timeKey{}, 0, errMalformedCursor
	}
	reader := bytes.NewBufferString(cursor)
	key = timeKey{location: l.readLocation(reader), unixTime: int64(readLittleEndian(reader, timeBytes))}
	if key.unixTime&spacingFlag != 0 {
		matchSpacing = spacing(key.unixTime>>32) & maxSpacing
		key.unixTime &= math.MaxUint32
	}
	if l.hasFolders {
		key.identity = uint32(readLittleEndian(reader, 4))
	}
	return key, matchSpacing, nil
}

// encodeUIDCursor writes as many upcoming UIDs as fit in maxBytes. Each run of consecutive UIDs is a varint of the
// UIDs skipped before it, shifted left. Its low bit says that a varint with the run's remaining length follows.
// A spacing precedes the runs as a varint with a redundant second byte, which no run has. With progress.hasTrailer it
// instead ends the cursor, after the high bits of removals, as an incomplete varint. With a rereadScope that varint is the only
// byte after the progress.
func (l cursorLayout) encodeUIDCursor(position uidPosition) []byte {
	const maxOneByteLength = 128
	cursor := l.encodeLocation(position.location)
	if l.hasFolders {
		cursor = position.progress.appendTo(cursor)
	}
	if scope := position.progress.reread; scope != rereadsNothing {
		last := ^maxSpacing | min(position.spacing, rereadsFoldersFlag-1)
		if scope == rereadsFolders {
			last |= rereadsFoldersFlag
		}
		return append(cursor, byte(last))
	}
	var trailer []byte
	if position.progress.hasTrailer && l.fitsTrailer() {
		trailer = []byte{byte(position.progress.removals >> shortRemovalBits), byte(^maxSpacing | min(position.spacing, uniqueStartFlag-1))}
		if position.progress.hasUniqueStart {
			trailer[1] |= byte(uniqueStartFlag)
		}
		l.maxBytes -= trailerBytes
	} else if position.spacing != 0 && len(cursor)+2 <= l.maxBytes {
		cursor = append(cursor, byte(^maxSpacing|position.spacing), 0)
	}
	previous, upcoming := position.uid, position.upcoming[:min(len(position.upcoming), maxUpcomingCount)]
	for len(upcoming) > 0 {
		length := 1
		for length < len(upcoming) && upcoming[length] == upcoming[length-1]+1 {
			length++
		}
		gap := uint64(upcoming[0]-previous-1) << 1
		extended := binary.AppendUvarint(cursor, gap)
		if len(extended)+1 == l.maxBytes {
			length = min(length, maxOneByteLength)
		}
		if length > 1 {
			extended = binary.AppendUvarint(binary.AppendUvarint(cursor, gap|1), uint64(length-1))
		}
		if len(extended) > l.maxBytes {
			break
		}
		cursor = extended
		previous = upcoming[length-1]
		upcoming = upcoming[length:]
	}
	return append(cursor, trailer...)
}

func (l cursorLayout) fitsTrailer() bool {
	return l.hasFolders && len(l.encodeUIDCursor(uidPosition{}))+trailerBytes <= l.maxBytes
}

func (l cursorLayout) decodeUIDCursor(cursor string) (uidPosition, error) {
	if len(cursor) < len(l.encodeUIDCursor(uidPosition{})) {
		return uidPosition{}, errMalformedCursor
	}
	reader := bytes.NewBufferString(cursor)
	position := uidPosition{location: l.readLocation(reader)}
	if l.hasFolders {
		position.progress = readProgress(reader)
	}
	switch rest := reader.Bytes(); {
	case l.hasFolders && len(rest) == 1 && spacing(rest[0]) > maxSpacing:
		position.spacing, position.progress.reread = spacing(rest[0])%rereadsFoldersFlag, rereadsMailbox
		if spacing(rest[0])&rereadsFoldersFlag != 0 {
			position.progress.reread = rereadsFolders
		}
		return position, nil
	case l.hasFolders && len(rest) >= trailerBytes && spacing(rest[len(rest)-1]) > maxSpacing:
		position.spacing = spacing(rest[len(rest)-1]) % uniqueStartFlag
		position.progress.hasUniqueStart = spacing(rest[len(rest)-1])&uniqueStartFlag != 0
		position.progress.removals |= uint32(rest[len(rest)-trailerBytes]) << shortRemovalBits
		position.progress.hasTrailer = true
		reader.Truncate(len(rest) - trailerBytes)
	case len(rest) >= 2 && spacing(rest[0]) > maxSpacing && rest[1] == 0:
		position.spacing = spacing(reader.Next(2)[0]) & maxSpacing
	}
	for previous := uint64(position.uid); reader.Len() > 0; {
		var remainingLength uint64
		gap, err := binary.ReadUvarint(reader)
		if err == nil && gap&1 == 1 {
			remainingLength, err = binary.ReadUvarint(reader)
		}
		first := previous + gap>>1 + 1
		if err != nil || remainingLength >= uint64(maxUpcomingCount-len(position.upcoming)) || first+remainingLength > math.MaxUint32 {
			return uidPosition{}, errMalformedCursor
		}
		for previous = first - 1; previous < first+remainingLength; previous++ {
			position.upcoming = append(position.upcoming, uint32(previous+1))
		}
	}
	return position, nil
}
