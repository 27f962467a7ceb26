package site

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Version is the first byte of a request. It changes with the fields of Request and of Frame.
const Version = 5

const (
	// MaxBlockBytes bounds a block. It holds a row of the greatest max_row_bytes, and the rest of its batch.
	MaxBlockBytes = 272 << 20
	// MaxPooledBlockBytes bounds the buffers that are kept for later blocks.
	MaxPooledBlockBytes = 512 << 10
	// MaxStreamCount bounds the streams of a request, and maxOverlayCount the gateways that are nested.
	MaxStreamCount  = 2048
	maxOverlayCount = 16

	blockHeaderBytes = 4
	// These bits of a block's header mark its compression.
	zstdFlag, s2Flag = 1 << 31, 1 << 30
	// A block of up to smallBlockBytes fits in an initial congestion window with S2, which takes a quarter of zstd's CPU time.
	smallBlockBytes, maxS2BlockBytes = 24 << 10, 1 << 20
	// minCompressedBlockBytes is the size below which compression saves less than its header.
	minCompressedBlockBytes = 400
	// readStepBytes is the memory that a block's header can claim before any of its bytes have arrived.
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
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBlockBytes), zstd.WithDecoderConcurrency(0))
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
	if len(request.Queries) > len(request.Filters) || len(request.Filters) > len(request.Streams) {
		return nil, fmt.Errorf("the request has %d queries and %d filters, expected at most one for each stream", len(request.Queries), len(request.Filters))
	}
	for index := range request.Filters {
		if err := request.Filters[index].validate(len(request.Queries)); err != nil {
			return nil, fmt.Errorf("filter %d: %w", index, err)
		}
	}
	for index := range request.Streams {
		if err := request.Streams[index].validate(len(request.Filters)); err != nil {
			return nil, fmt.Errorf("stream %d: %w", index, err)
		}
	}
	return request, nil
}

func (f *Filter) validate(queryCount int) error {
	isInvalid := func(field query.Field) bool {
		return field.Type < query.Keyword || field.Type > query.Time || field.Pushdown > query.PushdownExact
	}
	switch {
	case f.QueryNumber < 0 || f.QueryNumber > queryCount:
		return fmt.Errorf("the query number is %d, expected at most %d", f.QueryNumber, queryCount)
	case slices.ContainsFunc(f.PinnedSchema, isInvalid):
		return errors.New("the type or the pushdown of a field is unknown")
	}
	return nil
}

func (s *Stream) validate(filterCount int) error {
	orders := []source.Order{source.OrderSource, source.OrderNewest, source.OrderOldest}
	limit := &s.Demand.PageLimit
	numbers := []int64{
		int64(s.Window), int64(s.MaxRetainedBytes), int64(s.MaxContinuationBytes), int64(s.MaxFileMemoryBytes), s.Start.RowCount,
		int64(limit.MatchCount), int64(limit.TurnRank), int64(limit.FirstTurnRows), int64(limit.TurnRows),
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
	case slices.Min(numbers) < 0:
		return errors.New("a size or a count is negative")
	case !s.Start.Continuation.Key.IsValid() || !isValidSpacing(s.Start.Spacing):
		return errors.New("the key or the spacing of its start is out of range")
	}
	return s.Conditions.Validate()
}

// A reply is a sequence of blocks. A block is a header of 4 bytes, which holds its length, and the encodings of one or more
// frames. The frames of a block are compressed together, so that they share a write and a dictionary.

// BlockWriter gathers the frames of one block.
type BlockWriter struct {
	// SavesCPU selects S2 for a block of up to maxS2BlockBytes, which then takes a third more bytes.
	SavesCPU bool
	// buffer is empty, or starts with the space of the header. compressed is apart from it, so that a large block does not keep both alive.
	buffer, compressed []byte
}

// Grow allocates the space for frames of byteCount bytes at once. The block must have no frame yet.
func (w *BlockWriter) Grow(byteCount int) { w.buffer = resetBlock(w.buffer, byteCount) }

// resetBlock returns buffer with only the space of a header, and the capacity for byteCount further bytes.
func resetBlock(buffer []byte, byteCount int) []byte {
	if cap(buffer) < blockHeaderBytes+byteCount {
		return make([]byte, blockHeaderBytes, blockHeaderBytes+byteCount)
	}
	return buffer[:blockHeaderBytes]
}

// AddFrame appends frame to the block.
func (w *BlockWriter) AddFrame(frame *Frame) {
	if len(w.buffer) == 0 {
		w.buffer = append(w.buffer, 0, 0, 0, 0)
	}
	w.buffer = structcodec.Append(w.buffer, frame)
}

// GetCapacity returns the memory that w holds.
func (w *BlockWriter) GetCapacity() int { return cap(w.buffer) + cap(w.compressed) }

// TakeBlock returns the block, which must have a frame, and starts the next. The result is valid until AddFrame is called.
func (w *BlockWriter) TakeBlock(mayCompress bool) []byte {
	block, flags := w.buffer, uint32(0)
	switch frames := w.buffer[blockHeaderBytes:]; {
	case !mayCompress || len(frames) < minCompressedBlockBytes:
	case len(frames) <= smallBlockBytes || w.SavesCPU && len(frames) <= maxS2BlockBytes:
		block = resetBlock(w.compressed, s2.MaxEncodedLen(len(frames)))
		block = block[:blockHeaderBytes+len(s2.Encode(block[blockHeaderBytes:cap(block)], frames))]
		w.compressed, flags = block, s2Flag
	default: // Text shrinks to less than half.
		block = Compress(resetBlock(w.compressed, len(frames)/2), frames)
		w.compressed, flags = block, zstdFlag
	}
	binary.BigEndian.PutUint32(block, uint32(len(block)-blockHeaderBytes)|flags)
	w.buffer = w.buffer[:0]
	return block
}

// AppendFrame appends a block that holds only frame.
func AppendFrame(buffer []byte, frame *Frame, mayCompress bool) []byte {
	var writer BlockWriter
	writer.AddFrame(frame)
	return append(buffer, writer.TakeBlock(mayCompress)...)
}

// blockBuffers holds a block as it has arrived, and decompressed.
type blockBuffers struct{ encoded, decompressed []byte }

var blockBufferPool = sync.Pool{New: func() any { return &blockBuffers{} }}

// FrameReader decodes the reply to Request.
type FrameReader struct {
	Request *Request
	Body    io.Reader
	header  [blockHeaderBytes]byte
	// buffers is nil between two blocks, so that a reply that waits holds none. remainder is the part that is not decoded.
	buffers   *blockBuffers
	remainder []byte
	// streams is parallel to Request.Streams.
	streams       []streamChecker
	isInsideBlock bool
}

// IsInsideBlock reports whether a read of Body is for bytes that the gateway has written together with earlier ones.
func (r *FrameReader) IsInsideBlock() bool { return r.isInsideBlock }

// ReadFrame returns the next frame, or io.EOF after the last. Its Batch has a Resumer, and has passed streamChecker.
func (r *FrameReader) ReadFrame() (_ *Frame, err error) {
	if r.buffers == nil {
		if r.remainder, err = r.readBlock(); err != nil {
			return nil, err
		}
	}
	frame := &Frame{}
	r.remainder, err = structcodec.Decode(r.remainder, frame)
	if len(r.remainder) == 0 {
		if cap(r.buffers.encoded)+cap(r.buffers.decompressed) <= MaxPooledBlockBytes {
			blockBufferPool.Put(r.buffers)
		}
		r.buffers, r.remainder = nil, nil
	}
	if err != nil || frame.StreamIndex < 0 || frame.StreamIndex >= len(r.Request.Streams) {
		return nil, fmt.Errorf("%w: a frame cannot be decoded", ErrMalformed)
	}
	if r.streams == nil {
		r.streams = make([]streamChecker, len(r.Request.Streams))
	}
	if err := r.streams[frame.StreamIndex].checkFrame(frame, &r.Request.Streams[frame.StreamIndex]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if frame.Batch != nil {
		frame.Batch.Resumer = frame.Checkpoints
	}
	return frame, nil
}

// readBlock sets r.buffers, and returns the frames of the next block.
func (r *FrameReader) readBlock() (_ []byte, err error) {
	if _, err := io.ReadFull(r.Body, r.header[:]); err != nil {
		return nil, err
	}
	header := binary.BigEndian.Uint32(r.header[:])
	length := int(header &^ (zstdFlag | s2Flag))
	if length > MaxBlockBytes {
		return nil, fmt.Errorf("%w: a block has %d bytes, expected at most %d", ErrMalformed, length, MaxBlockBytes)
	}
	r.isInsideBlock = true
	defer func() { r.isInsideBlock = false }()
	buffers := blockBufferPool.Get().(*blockBuffers)
	for buffers.encoded = buffers.encoded[:0]; len(buffers.encoded) < length; {
		start := len(buffers.encoded)
		stepBytes := min(length-start, max(start, readStepBytes))
		buffers.encoded = slices.Grow(buffers.encoded, stepBytes)[:start+stepBytes]
		if _, err := io.ReadFull(r.Body, buffers.encoded[start:]); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
	}
	block, err := buffers.decompress(header)
	if err != nil {
		return nil, fmt.Errorf("%w: a block cannot be decompressed", ErrMalformed)
	}
	r.buffers = buffers
	return block, nil
}

// decompress returns the frames of b.encoded.
func (b *blockBuffers) decompress(header uint32) (_ []byte, err error) {
	switch {
	case header&zstdFlag != 0:
		b.decompressed, err = getDecoder().DecodeAll(b.encoded, b.decompressed[:0])
	case header&s2Flag == 0:
		return b.encoded, nil
	default:
		if length, _ := s2.DecodedLen(b.encoded); length > maxS2BlockBytes { // Decode reports a malformed length.
			return nil, s2.ErrTooLarge
		}
		b.decompressed, err = s2.Decode(b.decompressed[:cap(b.decompressed)], b.encoded)
	}
	return b.decompressed, err
}
