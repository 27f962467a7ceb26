package site

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Version is the first byte of a request. It changes with the fields of Request and of Frame.
const Version = 3

const (
	// MaxFrameBytes bounds an encoded frame. It holds a row of the greatest max_row_bytes, and the rest of its batch.
	MaxFrameBytes = 272 << 20
	// MaxStreamCount bounds the streams of a request, and maxOverlayCount the gateways that are nested.
	MaxStreamCount  = 2048
	maxOverlayCount = 16
	maxDetailBytes  = 4 << 10

	frameHeaderBytes = 4
	// compressedFlag is the bit of a frame's header that marks a zstd frame.
	compressedFlag = 1 << 31
	// minCompressedFrameBytes is the size below which compression saves less than its header.
	minCompressedFrameBytes = 400
	// readStepBytes is the memory that a frame's header can claim before any of its bytes have arrived.
	readStepBytes = 256 << 10
)

// ErrVersion means that a node and a gateway belong to releases with different protocols.
var ErrVersion = errors.New("the node and the gateway must run releases with the same site protocol")

// ErrMalformed is part of the error for a reply that breaks the protocol.
var ErrMalformed = errors.New("the gateway's reply is malformed")

// The options of these constructors are valid.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxFrameBytes), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// Compress appends data as one zstd frame.
func Compress(buffer, data []byte) []byte { return getEncoder().EncodeAll(data, buffer) }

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
		return nil, fmt.Errorf("the request has protocol version %d, expected %d: %w", body[0], Version, ErrVersion)
	}
	request := &Request{}
	if remainder, err := structcodec.Decode(body[1:], request); err != nil || len(remainder) > 0 {
		return nil, errors.New("the site request is malformed")
	}
	if len(request.Streams) == 0 || len(request.Streams) > MaxStreamCount {
		return nil, fmt.Errorf("the request has %d streams, expected 1 to %d", len(request.Streams), MaxStreamCount)
	}
	for index := range request.Streams {
		if err := request.Streams[index].validate(len(request.Filters)); err != nil {
			return nil, fmt.Errorf("stream %d: %w", index, err)
		}
	}
	return request, nil
}

func (s *Stream) validate(filterCount int) error {
	orders := []source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest}
	numbers := []int64{
		int64(s.Window), int64(s.MaxRetainedBytes), int64(s.MaxContinuationBytes), int64(s.MaxFileMemoryBytes), s.Start.RowCount,
	}
	switch {
	case s.FilterIndex < 0 || s.FilterIndex >= filterCount:
		return fmt.Errorf("the filter index is %d, expected below %d", s.FilterIndex, filterCount)
	case !slices.Contains(orders, s.Method.Order):
		return errors.New(`the order is not "source", "newest" or "oldest"`)
	case s.Method.Class > iterator.ClassKeyset || s.Class > scheduler.ClassBackground:
		return errors.New("the class is unknown")
	case len(s.Locators) > api.MaxPageSize:
		return fmt.Errorf("it has %d locators, expected at most %d", len(s.Locators), api.MaxPageSize)
	case len(s.Overlays) > maxOverlayCount:
		return fmt.Errorf("it has %d overlays, expected at most %d", len(s.Overlays), maxOverlayCount)
	case slices.Min(numbers) < 0 || !(s.Start.Spacing >= 0):
		return errors.New("a size or a count is negative")
	}
	return nil
}

// AppendFrame appends a header of 4 bytes, which holds the length of the encoding of frame, and that encoding.
func AppendFrame(buffer []byte, frame *Frame, mayCompress bool) []byte {
	start := len(buffer) + frameHeaderBytes
	buffer = structcodec.Append(append(buffer, 0, 0, 0, 0), frame)
	header := uint32(len(buffer) - start)
	if end := len(buffer); mayCompress && header >= minCompressedFrameBytes {
		buffer = Compress(buffer, buffer[start:end])
		buffer = append(buffer[:start], buffer[end:]...)
		header = uint32(len(buffer)-start) | compressedFlag
	}
	binary.BigEndian.PutUint32(buffer[start-frameHeaderBytes:], header)
	return buffer
}

// FrameReader decodes the reply to Request.
type FrameReader struct {
	Request *Request
	Body    io.Reader
	// The buffers are reused for the next frame.
	encoded, decompressed []byte
}

// ReadFrame returns the next frame, or io.EOF after the last. Its Batch has a Resumer, and indexes that are within its rows.
func (r *FrameReader) ReadFrame() (*Frame, error) {
	encoded, err := r.readEncoding()
	if err != nil {
		return nil, err
	}
	frame := &Frame{}
	remainder, err := structcodec.Decode(encoded, frame)
	if err != nil || len(remainder) > 0 || frame.StreamIndex < 0 || frame.StreamIndex >= len(r.Request.Streams) {
		return nil, fmt.Errorf("%w: a frame cannot be decoded", ErrMalformed)
	}
	if err := frame.validate(&r.Request.Streams[frame.StreamIndex]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if frame.Batch != nil {
		frame.Batch.Resumer = frame.Checkpoints
	}
	return frame, nil
}

func (r *FrameReader) readEncoding() (_ []byte, err error) {
	r.encoded = slices.Grow(r.encoded[:0], frameHeaderBytes)[:frameHeaderBytes]
	if _, err := io.ReadFull(r.Body, r.encoded); err != nil {
		return nil, err
	}
	header := binary.BigEndian.Uint32(r.encoded)
	length := int(header &^ compressedFlag)
	if length > MaxFrameBytes {
		return nil, fmt.Errorf("%w: a frame has %d bytes, expected at most %d", ErrMalformed, length, MaxFrameBytes)
	}
	for r.encoded = r.encoded[:0]; len(r.encoded) < length; {
		start := len(r.encoded)
		stepBytes := min(length-start, max(start, readStepBytes))
		r.encoded = slices.Grow(r.encoded, stepBytes)[:start+stepBytes]
		if _, err := io.ReadFull(r.Body, r.encoded[start:]); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	if header&compressedFlag == 0 {
		return r.encoded, nil
	}
	if r.decompressed, err = getDecoder().DecodeAll(r.encoded, r.decompressed[:0]); err != nil {
		return nil, fmt.Errorf("%w: a frame cannot be decompressed", ErrMalformed)
	}
	return r.decompressed, nil
}

// ForwardedCodes lists the failures that a gateway reports on behalf of its source.
var ForwardedCodes = []api.SourceCode{
	api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited, api.SourceOverlongPage, api.SourceCursorLoop,
	api.SourceInvalidResponse, api.SourceCursorExpired, api.SourceChanged, api.SourceReconfigured,
}

func (f *Frame) validate(asked *Stream) error {
	if f.End != nil && f.End.Failure != nil {
		if failure := f.End.Failure; !slices.Contains(ForwardedCodes, failure.Code) || len(failure.Detail) > maxDetailBytes {
			return errors.New("a failure has an unknown code, or too long a detail")
		}
	}
	if f.Batch == nil {
		return nil
	}
	if f.StreamFormat>>source.StreamFormatWidth != 0 || len(f.Batch.Rows) > 0 {
		return errors.New("a batch has an invalid stream format, or rows that do not match")
	}
	if !hasValidIndexes(f.Batch, f.Checkpoints) {
		return errors.New("the row indexes of a batch are out of order or out of range")
	}
	return validateMatches(f.Batch, f.Checkpoints, asked)
}

func hasValidIndexes(batch *iterator.Batch, checkpoints iterator.Checkpoints) bool {
	rowCount := batch.RowCount
	hasUnknownReason := func(row iterator.UnreadRow) bool { return int(row.Reason) >= len(source.UnreadCounts{}) }
	return rowCount >= 0 && !slices.ContainsFunc(batch.UnreadRows, hasUnknownReason) &&
		hasAscendingIndexes(batch.Matches, rowCount, func(match *iterator.Match) int { return match.Index }) &&
		hasAscendingIndexes(batch.UnreadRows, rowCount, func(row *iterator.UnreadRow) int { return row.Index }) &&
		hasAscendingIndexes(checkpoints, rowCount+1, func(checkpoint *iterator.Checkpoint) int { return checkpoint.RowCount })
}

// validateMatches checks what the merge and a response rely on: a checkpoint after each match, and fields that are an object.
func validateMatches(batch *iterator.Batch, checkpoints iterator.Checkpoints, asked *Stream) error {
	for index := range batch.Matches {
		match := &batch.Matches[index]
		checkpoint, _ := checkpoints.GetContinuation(match.Index + 1)
		if asked.hasMatchCheckpoints() && checkpoint.RowCount != match.Index+1 {
			return fmt.Errorf("match %d of a batch has no checkpoint", index+1)
		}
		if match.Read != nil || !asked.OmitsContent && !isObject(match.Fields) {
			return fmt.Errorf("the fields of match %d of a batch are not a JSON object", index+1)
		}
	}
	return nil
}

func isObject(text []byte) bool {
	if len(text) == 0 || text[0] != '{' {
		return false
	}
	length, err := record.SkipValue(text)
	return err == nil && length == len(text)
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
