package imap

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bounds"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A hint follows the position in a cursor of a mailboxMerge. It holds a hash of the mailboxes and of the walk, the time
// at which its bounds were taken, and those bounds. They stay valid at any later position.

const (
	hintHashBytes   = 5
	hintHeaderBytes = hintHashBytes + timeBytes
	minHintBytes    = 2 * hintHeaderBytes
	// maxHintBytes is about what a token can spare.
	maxHintBytes = 2600
	// maxEncodedBoundCount bounds the work for the hints of one reply. Beyond it, consecutive rows share a hint.
	maxEncodedBoundCount = 100_000
)

func (c *connector) computeMaxHintBytes() int {
	switch {
	case c.options.MailboxesPrefix != "":
		return maxHintBytes
	case len(c.mailboxes.listed) <= maxUnboundedMailboxCount:
		return maxUpcomingHintBytes
	}
	boundsBytes := hintHeaderBytes + bounds.EstimateBytes(len(c.mailboxes.listed))
	return min(max(boundsBytes, maxUpcomingHintBytes), maxHintBytes)
}

// hashStreams returns the hash of what gives the bounds their meaning.
func (m *mailboxMerge) hashStreams() []byte {
	hashed := binary.AppendVarint(binary.AppendVarint(nil, m.direction), m.end)
	for _, listed := range m.mailboxes {
		hashed = appendLittleEndian(hashed, listed.key, mailboxKeyBytes)
	}
	return appendLittleEndian(nil, xxh3.Hash(hashed), hintHashBytes)
}

// decodeHint returns the bounds of the mailboxes after the cursor. They are Unknown unless the hint is of this list.
func (m *mailboxMerge) decodeHint() []bounds.Bound {
	unknown := slices.Repeat([]bounds.Bound{bounds.Unknown}, len(m.mailboxes))
	reader := bytes.NewBufferString(m.hint)
	if reader.Len() < hintHeaderBytes || !bytes.Equal(reader.Next(hintHashBytes), m.hashStreams()) {
		return unknown
	}
	frontier, position := m.direction*int64(readLittleEndian(reader, timeBytes)), m.direction*m.start
	decoded, err := bounds.Decode(reader.Bytes(), len(m.mailboxes), frontier)
	if err != nil || frontier > position {
		return unknown
	}
	for index, bound := range decoded {
		if bound.Low <= position {
			decoded[index] = bounds.Unknown // The walk may have passed that match.
		}
	}
	return decoded
}

// listBounds returns the bound of the first match of each mailbox from frontier on.
func (m *mailboxMerge) listBounds(frontier int64) []bounds.Bound {
	listed := slices.Clone(m.remainders)
	for index, searched := range m.searchByIndex {
		switch keys := searched.keys[m.countKeysUpTo(searched.keys, frontier-1):]; {
		case searched.isAlwaysSearched:
			listed[index] = bounds.Unknown
		case len(keys) > 0:
			listed[index] = bounds.NewExact(m.direction * keys[0].unixTime)
		}
	}
	return listed
}

// appendHints adds a hint to the cursors of reply. A scan stops at a match or at the end of a reply, so its other rows
// get none.
func (m *mailboxMerge) appendHints(reply *page) error {
	header, maxBytes := m.hashStreams(), min(m.MaxHintBytes, m.capabilities.MaxHintBytes)
	encodeHint := func(unixTime int64) []byte {
		frontier := m.direction * unixTime
		encoded := bounds.Encode(m.listBounds(frontier), frontier, maxBytes-hintHeaderBytes)
		return slices.Concat(header, appendLittleEndian(nil, uint64(unixTime), timeBytes), encoded)
	}
	hinted := slices.DeleteFunc(slices.Clone(reply.messages), func(current *message) bool {
		return current.row.Excluded && len(reply.messages) >= minScanCount
	})
	stride := 1 + len(hinted)*len(m.mailboxes)/maxEncodedBoundCount
	var hint []byte
	for index, current := range hinted {
		// A page asks for one row more than it delivers.
		if index%stride == 0 || index+2 >= len(hinted) {
			hint = encodeHint(current.keyTime.Unix())
		}
		current.cursor = slices.Concat(current.cursor, hint)
	}
	if reply.next.Valid {
		key, _, err := m.layout.decodeTimeCursor(reply.next.Value)
		if err != nil {
			return err
		}
		reply.next = source.NewCursor(reply.next.Value + string(encodeHint(key.unixTime)))
	}
	return m.memory.Reserve(len(hinted) * len(hint))
}
