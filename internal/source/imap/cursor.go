package imap

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/emersion/go-imap/v2"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minCursorBytes holds the UIDVALIDITY and the UID.
	minCursorBytes = 8
	// timeCursorBytes adds the time, of which five bytes reach beyond the year 9999.
	timeCursorBytes = minCursorBytes + 5
	// maxUpcomingCount bounds the UIDs that one cursor expands to.
	maxUpcomingCount = 1000
)

// position is a decoded cursor. The zero value is the start of the stream.
type position struct {
	uidValidity uint32
	uid         imap.UID
	// unixTime is the time of the message uid, in the time orders.
	unixTime int64
	// upcoming lists the next messages that satisfy the search, in OrderSource, as far as they are known and fit.
	//
	// It lets a page FETCH without waiting for a SEARCH. It stays true because a message never changes and a new one
	// gets a higher UID. A message that has been deleted since is missing from the reply to FETCH.
	upcoming []imap.UID
}

func (p position) isStart() bool { return p.uidValidity == 0 }

func (p position) appendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, p.uidValidity), uint32(p.uid))
}

// encodeTimeCursor requires a time that is not before 1970.
func (p position) encodeTimeCursor() []byte {
	return binary.LittleEndian.AppendUint64(p.appendKey(nil), uint64(p.unixTime))[:timeCursorBytes]
}

// encodeUIDCursor writes as many upcoming UIDs as fit in maxBytes. Each run of consecutive UIDs is a varint of the
// UIDs skipped before it, shifted left. Its low bit says that a varint with the run's remaining length follows.
func (p position) encodeUIDCursor(maxBytes int) []byte {
	cursor := p.appendKey(make([]byte, 0, maxBytes))
	previous, upcoming := p.uid, p.upcoming[:min(len(p.upcoming), maxUpcomingCount)]
	for len(upcoming) > 0 {
		length := 1
		for length < len(upcoming) && upcoming[length] == upcoming[length-1]+1 {
			length++
		}
		gap := uint64(upcoming[0]-previous-1) << 1
		extended := binary.AppendUvarint(cursor, gap)
		if length > 1 {
			extended = binary.AppendUvarint(binary.AppendUvarint(cursor, gap|1), uint64(length-1))
		}
		if len(extended) > maxBytes {
			break
		}
		cursor, previous, upcoming = extended, upcoming[length-1], upcoming[length:]
	}
	return cursor
}

var errMalformedCursor = source.Errorf(api.SourceReconfigured, "the cursor is not of this source's format")

func decodeCursor(request source.PageRequest) (position, error) {
	if !request.Cursor.Valid {
		return position{}, nil
	}
	data := []byte(request.Cursor.Value)
	if len(data) < minCursorBytes || (request.Order != source.OrderSource && len(data) != timeCursorBytes) {
		return position{}, errMalformedCursor
	}
	p := position{uidValidity: binary.BigEndian.Uint32(data), uid: imap.UID(binary.BigEndian.Uint32(data[4:]))}
	data = data[minCursorBytes:]
	if request.Order != source.OrderSource {
		p.unixTime = int64(binary.LittleEndian.Uint64(append(data, 0, 0, 0)))
		return p, nil
	}
	reader := bytes.NewReader(data)
	for previous := uint64(p.uid); reader.Len() > 0; {
		var remainingLength uint64
		gap, err := binary.ReadUvarint(reader)
		if err == nil && gap&1 == 1 {
			remainingLength, err = binary.ReadUvarint(reader)
		}
		first := previous + gap>>1 + 1
		if err != nil || remainingLength >= uint64(maxUpcomingCount-len(p.upcoming)) || first+remainingLength > math.MaxUint32 {
			return position{}, errMalformedCursor
		}
		for previous = first - 1; previous < first+remainingLength; previous++ {
			p.upcoming = append(p.upcoming, imap.UID(previous+1))
		}
	}
	return p, nil
}
