package microsoft

import (
	"bytes"
	"encoding/binary"
	"time"
)

// getRange returns the part of data[offset:offset+byteCount] that exists.
func getRange(data []byte, offset, byteCount int) []byte {
	if offset < 0 || offset > len(data) || byteCount < 0 {
		return nil
	}
	return data[offset : offset+min(byteCount, len(data)-offset)]
}

// getSuffix returns data[offset:], or nil if offset is out of range.
func getSuffix(data []byte, offset int) []byte { return getRange(data, offset, len(data)) }

// getUint8 returns the integer at offset, or 0 if data ends before it does. So do the functions for the other widths,
// which are little-endian.
func getUint8(data []byte, offset int) int {
	if offset < 0 || offset >= len(data) {
		return 0
	}
	return int(data[offset])
}

func getUint16(data []byte, offset int) int {
	if offset < 0 || offset > len(data)-2 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(data[offset:]))
}

func getUint32(data []byte, offset int) int {
	if offset < 0 || offset > len(data)-4 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(data[offset:]))
}

func getUint64(data []byte, offset int) uint64 {
	if offset < 0 || offset > len(data)-8 {
		return 0
	}
	return binary.LittleEndian.Uint64(data[offset:])
}

// A FILETIME counts ticks since 1601.
const ticksPerSecond, secondsBeforeUnixEpoch = 10_000_000, 11_644_473_600

// parseFileTime reads a FILETIME. isSet is false for the values that stand for no time.
func parseFileTime(data []byte) (date time.Time, isSet bool) {
	const outlookNullYear = 4500
	seconds := int64(getUint64(data, 0)/ticksPerSecond) - secondsBeforeUnixEpoch
	date = time.Unix(seconds, 0).UTC()
	return date, seconds > 0 && date.Year() < outlookNullYear
}

// cursor reads consecutive values. Beyond the end of data it returns zero values and sets isTruncated.
type cursor struct {
	data        []byte
	isTruncated bool
}

func (c *cursor) hasMore() bool { return len(c.data) > 0 }

// readBytes returns up to byteCount bytes.
func (c *cursor) readBytes(byteCount int) []byte {
	value := getRange(c.data, 0, byteCount)
	c.data = c.data[len(value):]
	c.isTruncated = c.isTruncated || len(value) != byteCount
	return value
}

func (c *cursor) skipBytes(byteCount int) { c.readBytes(byteCount) }
func (c *cursor) readUint8() int          { return getUint8(c.readBytes(1), 0) }
func (c *cursor) readUint16() int         { return getUint16(c.readBytes(2), 0) }
func (c *cursor) readUint32() int         { return getUint32(c.readBytes(4), 0) }

// readTerminated returns the bytes before the next zero byte, and skips that.
func (c *cursor) readTerminated() []byte {
	value, rest, isFound := bytes.Cut(c.data, []byte{0})
	c.data, c.isTruncated = rest, c.isTruncated || !isFound
	return value
}

// readTerminatedUTF16 is readTerminated for code units of two bytes.
func (c *cursor) readTerminatedUTF16() []byte {
	byteCount := 0
	for getUint16(c.data, byteCount) != 0 {
		byteCount += 2
	}
	value := c.readBytes(byteCount)
	c.skipBytes(2)
	return value
}

// readCountedUTF16 reads a string whose length in code units precedes it in 16 bits.
func (c *cursor) readCountedUTF16() string { return decodeUTF16(c.readBytes(2 * c.readUint16())) }
