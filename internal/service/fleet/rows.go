package fleet

import (
	"encoding/binary"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A row starts with a byte of flags and its cursor. A match continues with its locator, its JSON and its member count.
// An excluded row continues with the length of its JSON, its id, the value of each position field, and its unread reason
// if flagUnread is set.
// A number is a varint, and a string is its length and its bytes.
const (
	flagExcluded = 1 << iota
	flagHasCursor
	flagMayRepeat
	flagUnread
	flagPrecedesCopy
	flagHasReversibleCursor
)

// rowEncoder applies the residual filter on the owner. The client neither parses nor matches a row that fails it, and
// receives a twentieth of its bytes.
type rowEncoder struct {
	// matcher is nil if every row matches.
	matcher        *source.RowMatcher
	positionFields []string
}

func (e *rowEncoder) appendRow(chunk []byte, row *source.Row) []byte {
	isMatch := e.matcher.Match(row)
	var flags byte
	if !isMatch {
		flags |= flagExcluded
	}
	if row.Cursor != nil {
		flags |= flagHasCursor
	}
	if row.MayRepeat {
		flags |= flagMayRepeat
	}
	if row.PrecedesCopy {
		flags |= flagPrecedesCopy
	}
	if row.HasReversibleCursor {
		flags |= flagHasReversibleCursor
	}
	var reason source.UnreadReason
	if !isMatch && row.MayBeUnread() {
		reason, flags = row.FindUnreadReason(e.matcher.GetMatcher()), flags|flagUnread
	}
	chunk = appendString(append(chunk, flags), row.Cursor)
	if isMatch {
		return binary.AppendUvarint(appendString(appendString(chunk, row.Locator), row.JSON), uint64(len(row.Members)))
	}
	chunk = appendString(binary.AppendUvarint(chunk, uint64(row.GetByteCount())), row.ID)
	for _, name := range e.positionFields {
		chunk = appendString(chunk, row.GetValue(name))
	}
	if flags&flagUnread != 0 {
		chunk = appendString(chunk, reason.AppendJSON(nil))
	}
	return chunk
}

func appendString(chunk, text []byte) []byte {
	return append(binary.AppendUvarint(chunk, uint64(len(text))), text...)
}

// rowDecoder is the inverse of rowEncoder.
type rowDecoder struct {
	positionFields [][]byte
	row            source.Row
	unread         []byte
	isMalformed    bool
}

func newRowDecoder(positionFields []string) *rowDecoder {
	d := &rowDecoder{}
	for _, name := range positionFields {
		d.positionFields = append(d.positionFields, []byte(name))
	}
	return d
}

func (d *rowDecoder) yieldRows(chunk []byte, yield func(*source.Row) error) error {
	for d.unread = chunk; len(d.unread) > 0; {
		d.readRow()
		if d.isMalformed {
			return structcodec.ErrMalformed
		}
		if err := yield(&d.row); err != nil {
			return err
		}
	}
	return nil
}

func (d *rowDecoder) readRow() {
	row := &d.row
	flags := d.readNumber()
	row.Excluded = flags&flagExcluded != 0
	row.IsMatch = !row.Excluded
	row.MayRepeat, row.PrecedesCopy = flags&flagMayRepeat != 0, flags&flagPrecedesCopy != 0
	row.HasReversibleCursor = flags&flagHasReversibleCursor != 0
	row.Cursor = d.readString()
	if flags&flagHasCursor == 0 {
		row.Cursor = nil
	}
	if row.IsMatch {
		row.OmittedBytes = 0
		row.Locator = d.readString()
		_, err := row.Parse(d.readString())
		d.isMalformed = d.isMalformed || err != nil
		row.DropReplacedMembers(int(d.readNumber()))
		return
	}
	row.Locator = nil
	row.JSON = nil
	row.OmittedBytes = int(d.readNumber())
	row.ID = d.readString()
	row.Members = row.Members[:0]
	for _, name := range d.positionFields {
		value := d.readString()
		if len(value) > 0 {
			row.Members = append(row.Members, record.Member{Name: name, Value: value})
		}
	}
	if flags&flagUnread != 0 {
		row.Members = append(row.Members, record.Member{Name: []byte(source.UnreadReasonMember), Value: d.readString()})
	}
}

func (d *rowDecoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.unread)
	if length <= 0 {
		d.isMalformed = true
		return 0
	}
	d.unread = d.unread[length:]
	return number
}

func (d *rowDecoder) readString() []byte {
	length := d.readNumber()
	if length > uint64(len(d.unread)) {
		d.isMalformed = true
		return nil
	}
	text := d.unread[:length:length]
	d.unread = d.unread[length:]
	return text
}
