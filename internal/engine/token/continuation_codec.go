package token

import (
	"encoding/binary"
	"math"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// continuationShape is the part of a continuation that sources of one class usually share.
type continuationShape struct {
	hasKey, hasPosition, hasCount bool
	kindByte                      byte
	restLength                    int
}

// continuationCodec writes or reads the continuations of one token. It restores any bytes. It is shortest for a
// Position that consists of a kind, a varint that counts the consumed ties or rows, and as many further bytes as in the
// previous source of its class.
type continuationCodec struct {
	KeyCodec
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
		c.CodeKey(&target.Key)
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
	switch {
	case !c.CodeFlag(target.Hint != ""):
	case method.Class == iterator.ClassKeyset && c.CodeFlag(len(target.Hint) <= cursorpack.MaxLength):
		c.codeTextHint(&target.Hint)
	default:
		c.codeHint(&target.Hint, &c.hintLengths[method.Class])
	}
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

// codeTextHint writes or reads a hint that consists of one byte and the text of a cursor.
func (c *continuationCodec) codeTextHint(hint *string) {
	if c.Reader != nil {
		*hint = string(c.readBytes(nil, 1)) + cursorpack.Read(c.Reader)
		return
	}
	c.writeBytes((*hint)[:1])
	cursorpack.Write(c.Writer, (*hint)[1:])
}

func (c *continuationCodec) codeHint(hint *string, previousLength *int) {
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
