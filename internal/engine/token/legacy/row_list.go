package legacy

import (
	"bytes"
	"math/bits"

	"github.com/fedsearch/fedsearch/internal/base/bitdiff"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

// The row lists of formats 3 to 5 have the layout of package bookmark. Only the payloads inside them differ.
const (
	minRowListVersion  = 3
	maxRowListCount    = 1<<31 - 1
	patchChecksumWidth = 48
)

// ConvertRowList returns the row list of a bookmark with convertPayload applied to its payloads. start is the result of that
// for the start of its page. It returns nil if payload has no list, or one that cannot be converted.
func ConvertRowList(version byte, payload, start []byte, sourceCount int, convertPayload func([]byte) []byte) []byte {
	sections, hasRowList := bytes.CutPrefix(payload, []byte{0, 0})
	if !hasRowList || version < minRowListVersion {
		return nil
	}
	storedStart, rowList := cutSection(sections)
	list := listConverter{reader: bitstream.NewReader(rowList), writer: bitstream.NewWriter(nil)}
	list.copyHeader(sourceCount)
	for _, isOptional := range []bool{true, false} { // The start of the streams, and the end of the page.
		if isOptional && list.copyBits(1) == 0 {
			continue
		}
		converted := convertPayload(bitdiff.Read(list.reader, storedStart))
		if converted == nil {
			return nil
		}
		bitdiff.Write(list.writer, start, converted)
	}
	list.copyBits(1)
	if !list.convertReversePatch() || list.reader.Err() != nil {
		return nil
	}
	for list.reader.Err() == nil {
		list.copyBits(1)
	}
	return list.writer.Finish()
}

type listConverter struct {
	reader *bitstream.Reader
	writer *bitstream.Writer
}

func (l *listConverter) copyBits(width int) uint64 {
	value := l.reader.ReadBits(width)
	l.writer.WriteBits(value, width)
	return value
}

func (l *listConverter) copyCount(maximum int) int64 {
	value := l.reader.ReadCount(int64(maximum))
	l.writer.WriteCount(value)
	return value
}

// copyHeader copies the layout version, the stop reason, the reason for no previous page, and the unverified sources.
func (l *listConverter) copyHeader(sourceCount int) {
	for range 3 {
		l.copyCount(maxRowListCount)
	}
	for range l.copyCount(sourceCount) {
		l.copyBits(bits.Len(uint(sourceCount - 1)))
	}
}

// convertReversePatch replaces a patch that changes nothing by bookmark.EmptyPatch. Any other holds a position inside a run of
// ties as a difference from a payload that only its own release can predict, so it reports false.
func (l *listConverter) convertReversePatch() bool {
	patch := make([]byte, l.reader.ReadCount(bitdiff.MaxSize))
	for index := range patch {
		patch[index] = byte(l.reader.ReadBits(8))
	}
	if len(patch) == 0 {
		l.writer.WriteCount(0)
		return true
	}
	if !isIdentityPatch(patch) {
		return false
	}
	l.writer.WriteCount(1)
	l.writer.WriteBits(0, 8)
	return true
}

// isIdentityPatch reports whether patch is the difference of a payload from itself, which depends only on the payload's
// length. A patch without literal bits can still change its payload, by copying bits from other offsets.
func isIdentityPatch(patch []byte) bool {
	reader, identity := bitstream.NewReader(patch), bitstream.NewWriter(nil)
	identity.WriteBits(reader.ReadBits(patchChecksumWidth), patchChecksumWidth)
	target := bitdiff.Read(reader, make([]byte, bitdiff.MaxSize))
	bitdiff.Write(identity, target, target)
	return reader.Err() == nil && bytes.Equal(patch, identity.Finish())
}
