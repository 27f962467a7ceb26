package site

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// Version is the first byte of a request. It changes with the fields of Request and of Frame.
const Version = 1

// MaxFrameBytes bounds an encoded frame. It holds a row of the greatest max_row_bytes, and the rest of its batch.
const MaxFrameBytes = 272 << 20

// ErrVersion means that a node and a gateway belong to releases with different protocols.
var ErrVersion = errors.New("the node and the gateway must run releases with the same site protocol")

// AppendRequest appends the body of a request.
func AppendRequest(buffer []byte, request *Request) []byte {
	return structcodec.Append(append(buffer, Version), request)
}

// DecodeRequest is the inverse of AppendRequest. Its error quotes nothing of body.
func DecodeRequest(body []byte) (*Request, error) {
	if len(body) == 0 {
		return nil, errors.New("the site request is empty")
	}
	if body[0] != Version {
		return nil, fmt.Errorf("the request has version %d, expected %d: %w", body[0], Version, ErrVersion)
	}
	request := &Request{}
	if remainder, err := structcodec.Decode(body[1:], request); err != nil || len(remainder) > 0 {
		return nil, errors.New("the site request is malformed")
	}
	for index := range request.Streams {
		if filterIndex := request.Streams[index].FilterIndex; filterIndex < 0 || filterIndex >= len(request.Filters) {
			return nil, fmt.Errorf("stream %d has filter index %d, expected below %d", index, filterIndex, len(request.Filters))
		}
	}
	return request, nil
}

// AppendFrame appends the length of frame in 4 bytes, and its encoding.
func AppendFrame(buffer []byte, frame *Frame) []byte {
	start := len(buffer)
	buffer = structcodec.Append(append(buffer, 0, 0, 0, 0), frame)
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

// ReadFrame returns the next frame of the reply to a request of streamCount streams, or io.EOF after the last. A frame
// above maxBytes is an error. The Batch of the result has a Resumer, and indexes that are within its rows.
func ReadFrame(reader *bufio.Reader, streamCount, maxBytes int) (*Frame, error) {
	var length uint32
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if int64(length) > int64(maxBytes) {
		return nil, fmt.Errorf("a frame has %d bytes, expected at most %d", length, maxBytes)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, fmt.Errorf("the reply ends inside a frame: %v", err) //nolint:errorlint // io.EOF must not pass for its end.
	}
	frame := &Frame{}
	remainder, err := structcodec.Decode(encoded, frame)
	if err != nil || len(remainder) > 0 || frame.StreamIndex < 0 || frame.StreamIndex >= streamCount {
		return nil, errors.New("a frame is malformed")
	}
	if frame.Batch == nil {
		return frame, nil
	}
	frame.Batch.Resumer = frame.Checkpoints
	return frame, validateBatch(frame.Batch, frame.Checkpoints)
}

// validateBatch checks what the merge relies on: indexes that ascend, keys in order, and a checkpoint after each match.
func validateBatch(batch *iterator.Batch, checkpoints iterator.Checkpoints) error {
	rowCount := batch.RowCount
	isValid := rowCount >= 0 &&
		hasAscendingIndexes(batch.Matches, rowCount, func(match *iterator.Match) int { return match.Index }) &&
		hasAscendingIndexes(batch.UnreadRows, rowCount, func(row *iterator.UnreadRow) int { return row.Index }) &&
		hasAscendingIndexes(checkpoints, rowCount+1, func(checkpoint *iterator.Checkpoint) int { return checkpoint.RowCount })
	if !isValid {
		return errors.New("the row indexes of a batch are out of order or out of range")
	}
	var lastKey iterator.Key
	for index := range batch.Matches {
		match := &batch.Matches[index]
		if checkpoint, _ := checkpoints.GetContinuation(match.Index + 1); checkpoint.RowCount != match.Index+1 {
			return fmt.Errorf("match %d of a batch has no checkpoint", index+1)
		}
		if match.Key.Compare(lastKey) < 0 || match.Key.Compare(batch.LowerBound) > 0 {
			return fmt.Errorf("the key of match %d of a batch is out of order", index+1)
		}
		lastKey = match.Key
	}
	return nil
}

func hasAscendingIndexes[T any](elements []T, end int, getIndex func(*T) int) bool {
	previous := -1
	for index := range elements {
		current := getIndex(&elements[index])
		if current <= previous || current >= end {
			return false
		}
		previous = current
	}
	return true
}
