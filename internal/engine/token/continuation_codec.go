package token

import (
	"encoding/binary"
	"math"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// The forms of a key: a multiple of one of keyUnits, a key with a Minor, or one without a value.
var keyUnits = [...]int64{1_000_000, 1000, 1}

const (
	keyFormMinor = iota + len(keyUnits)
	keyFormFirst
	keyFormLast

	keyFormWidth, minorWidth = 3, 10
)

// continuationShape is the part of a continuation that sources of one class usually share.
type continuationShape struct {
	hasKey, hasPosition, hasCount bool
	kindByte                      byte
	restLength                    int
}

// continuationCodec writes or reads the continuations of one token. It restores any bytes. It is shortest for a Position
// that consists of a kind, a varint that counts the consumed ties or rows, and as many further bytes as in the previous
// source of its class.
type continuationCodec struct {
	*bitstream.Codec
	// previousValue is that of the last key.
	previousValue int64
	// shapes and hintLengths hold those of the last source of each class.
	shapes      [iterator.ClassKeyset + 1]continuationShape
	hintLengths [iterator.ClassKeyset + 1]int
}

// splitContinuation returns the shape of continuation, and the count and the further bytes of its Position.
func splitContinuation(continuation *iterator.Continuation) (shape continuationShape, count int64, rest string) {
	shape.hasKey = continuation.Key != iterator.FirstKey
	if shape.hasPosition = continuation.Position != ""; !shape.hasPosition {
		return shape, 0, ""
	}
	shape.kindByte, rest = continuation.Position[0], continuation.Position[1:]
	value, length := binary.Uvarint([]byte(rest[:min(len(rest), binary.MaxVarintLen64)]))
	isCanonical := length == 1 || length > 1 && rest[length-1] != 0
	if shape.hasCount = isCanonical && value <= math.MaxInt64; shape.hasCount {
		count, rest = int64(value), rest[length:]
	}
	shape.restLength = len(rest)
	return shape, count, rest
}

// codeContinuation writes or reads the continuation of a source with method that has consumed rowCount rows.
func (c *continuationCodec) codeContinuation(method *iterator.Method, rowCount int64, target *iterator.Continuation) {
	actual, count, rest := splitContinuation(target)
	shape := &c.shapes[method.Class]
	if c.CodeFlag(actual != *shape) {
		c.codeShape(shape, actual)
	}
	if shape.hasKey {
		c.codeKey(&target.Key)
	}
	if shape.hasCount {
		usualCount := rowCount
		if method.HasKey {
			usualCount = 1
		}
		if c.CodeFlag(count == usualCount) {
			count = usualCount
		} else {
			c.CodeSized(&count)
		}
	}
	if c.Reader != nil && shape.hasPosition {
		var buffer [64]byte
		position := append(buffer[:0], shape.kindByte)
		if shape.hasCount {
			position = binary.AppendUvarint(position, uint64(count))
		}
		target.Position = string(c.readBytes(position, shape.restLength))
	} else {
		c.writeBytes(rest)
	}
	c.codeHint(&target.Hint, &c.hintLengths[method.Class])
}

// codeShape replaces shape by actual, which a reader ignores.
func (c *continuationCodec) codeShape(shape *continuationShape, actual continuationShape) {
	c.CodeBool(&actual.hasKey)
	if c.CodeBool(&actual.hasPosition); actual.hasPosition {
		c.CodeBool(&actual.hasCount)
		if c.CodeFlag(actual.kindByte == shape.kindByte) {
			actual.kindByte = shape.kindByte
		} else {
			bitstream.CodeBits(c.Codec, &actual.kindByte, 8)
		}
		c.codeInteger(&actual.restLength, maxPayloadSize)
	}
	*shape = actual
}

func (c *continuationCodec) codeHint(hint *string, previousLength *int) {
	if !c.CodeFlag(*hint != "") {
		return
	}
	if length := len(*hint); c.CodeFlag(length != *previousLength) {
		c.codeInteger(&length, maxPayloadSize)
		*previousLength = length
	}
	if c.Reader != nil {
		var buffer [64]byte
		*hint = string(c.readBytes(buffer[:0], *previousLength))
	} else {
		c.writeBytes(*hint)
	}
}

func (c *continuationCodec) codeInteger(value *int, maximum int) {
	count := int64(*value)
	c.CodeCount(&count, int64(maximum))
	*value = int(count)
}

func (c *continuationCodec) writeBytes(data string) {
	for ; len(data) >= 4; data = data[4:] {
		c.Writer.WriteBits(uint64(binary.BigEndian.Uint32([]byte(data[:4]))), 32)
	}
	for index := range len(data) {
		c.Writer.WriteBits(uint64(data[index]), 8)
	}
}

// readBytes appends length bytes to buffer.
func (c *continuationCodec) readBytes(buffer []byte, length int) []byte {
	for ; length >= 4; length -= 4 {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(c.Reader.ReadBits(32)))
	}
	for range length {
		buffer = append(buffer, byte(c.Reader.ReadBits(8)))
	}
	return buffer
}

func selectKeyForm(key iterator.Key) (form int) {
	switch {
	case key == iterator.FirstKey:
		return keyFormFirst
	case key == iterator.LastKey:
		return keyFormLast
	case key.Minor > 0:
		return keyFormMinor
	}
	for key.GetValue()%keyUnits[form] != 0 {
		form++
	}
	return form
}

// codeKey writes or reads key as its difference from the previous one, in the coarsest unit that is exact.
func (c *continuationCodec) codeKey(key *iterator.Key) {
	form := selectKeyForm(*key)
	bitstream.CodeBits(c.Codec, &form, keyFormWidth)
	if form > keyFormMinor {
		*key = iterator.FirstKey
		if form == keyFormLast {
			*key = iterator.LastKey
		}
		return
	}
	unit := keyUnits[min(form, len(keyUnits)-1)]
	difference := key.GetValue()/unit - c.previousValue/unit
	zigzag := difference<<1 ^ difference>>63
	c.CodeSized(&zigzag)
	c.previousValue = (c.previousValue/unit + (int64(uint64(zigzag)>>1) ^ -(zigzag & 1))) * unit
	key.Major = iterator.NewKey(c.previousValue).Major
	if form == keyFormMinor {
		bitstream.CodeBits(c.Codec, &key.Minor, minorWidth)
	}
}
