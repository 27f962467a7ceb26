package native

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// A reply needs no slot of parseGate until more than ungatedBytes, about 50 microseconds of parsing, have arrived.
	ungatedBytes = 32 << 10
	// maxBufferedEncodedBytes of a compressed reply are received before a decoder is taken. A decoder holds up to
	// maxZstdWindowBytes, so only replies larger than this keep one while they wait on the network.
	maxBufferedEncodedBytes = 256 << 10
	// maxZstdWindowBytes is the limit that RFC 9659 sets for the content coding.
	maxZstdWindowBytes = 8 << 20
)

// parseGate bounds the goroutines that parse large replies, so that one processor is left for cheap pages. The Go
// scheduler has no priorities: without the gate a cheap page queues behind every runnable scan.
var parseGate = make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))

// bodyReader returns the decoded body of a response. Between two reads from the network it holds a slot of
// parseGate, once the reply has proved to be large.
type bodyReader struct {
	network      gatedReader
	decoded      io.Reader
	decodedBytes int
	decoder      *decoder
	encoded      *bytes.Buffer
}

// gatedReader gives up its slot of parseGate for the duration of each read.
type gatedReader struct {
	done         <-chan struct{}
	monitor      source.Monitor
	waitingCount *atomic.Int64
	body         io.Reader
	byteCount    int64
	maxByteCount int64
	isLarge      bool
	hasSlot      bool
	// err is the failure of the transport, as opposed to one of a decoder.
	err error
}

// decoder holds the reusable state of both content codings. Each is created on first use.
type decoder struct {
	input *bufio.Reader
	gzip  gzip.Reader
	zstd  *zstd.Decoder
}

var (
	decoderPool = sync.Pool{New: func() any { return &decoder{input: bufio.NewReaderSize(nil, 16<<10)} }}
	encodedPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}
)

var errBodyTooLarge = errors.New("body exceeds its limit")

// open prepares to read response, of which at most maxBytes may cross the network. close must follow.
func (b *bodyReader) open(ctx context.Context, response *http.Response, maxBytes int64, limits *replyLimits) error {
	*b = bodyReader{network: gatedReader{
		done: ctx.Done(), monitor: source.GetMonitor(ctx), waitingCount: limits.waitingCount, body: response.Body, maxByteCount: maxBytes,
	}}
	b.decoded = &b.network
	if response.ContentLength > maxBytes {
		return b.classifyError(errBodyTooLarge)
	}
	switch encoding := strings.ToLower(response.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		return nil
	case "gzip", "x-gzip", "zstd":
		return b.openDecoder(encoding == "zstd", limits.memory)
	default:
		return source.Errorf(api.SourceInvalidResponse, "the reply's Content-Encoding is neither gzip nor zstd")
	}
}

func (b *bodyReader) openDecoder(isZstd bool, memory source.MemoryAccount) error {
	b.encoded = encodedPool.Get().(*bytes.Buffer)
	length, err := b.encoded.ReadFrom(io.LimitReader(&b.network, maxBufferedEncodedBytes))
	if err != nil {
		return b.classifyError(err)
	}
	input, heldBytes := io.Reader(b.encoded), int(length)
	if length == maxBufferedEncodedBytes {
		input = io.MultiReader(b.encoded, &b.network)
		if isZstd {
			heldBytes += maxZstdWindowBytes
		}
	}
	// Text compresses about four times.
	if isLarge := length > ungatedBytes/4; isLarge {
		if err := reserveMemory(memory, heldBytes); err != nil {
			return err
		}
		if err := b.network.acquireSlotIf(isLarge); err != nil {
			return b.classifyError(err)
		}
	}
	return b.classifyError(b.resetDecoder(input, isZstd))
}

func (b *bodyReader) resetDecoder(input io.Reader, isZstd bool) (err error) {
	d := decoderPool.Get().(*decoder)
	b.decoder = d
	d.input.Reset(input)
	if !isZstd {
		b.decoded = &d.gzip
		return d.gzip.Reset(d.input)
	}
	if d.zstd == nil {
		d.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes),
			zstd.WithDecoderMaxMemory(maxZstdWindowBytes))
		if err != nil {
			return err
		}
	}
	b.decoded = d.zstd
	return d.zstd.Reset(d.input)
}

// Read returns io.EOF or a *source.Error.
func (b *bodyReader) Read(buffer []byte) (int, error) {
	length, err := b.decoded.Read(buffer)
	b.decodedBytes += length
	if err != nil && err != io.EOF {
		return length, b.classifyError(err)
	}
	if gateErr := b.network.acquireSlotIf(b.decodedBytes > ungatedBytes); gateErr != nil {
		return length, b.classifyError(gateErr)
	}
	return length, err
}

func (b *bodyReader) classifyError(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, errBodyTooLarge) {
		return source.Errorf(api.SourceOverlongPage, "the reply exceeds %d bytes", b.network.maxByteCount)
	}
	failure := httpsource.ClassifyBodyError(err)
	failure.Transient = b.network.err != nil
	return failure
}

func (b *bodyReader) close() {
	b.network.releaseSlot()
	if b.decoder != nil {
		b.decoder.input.Reset(nil)
		decoderPool.Put(b.decoder)
	}
	if b.encoded != nil {
		b.encoded.Reset()
		encodedPool.Put(b.encoded)
	}
	*b = bodyReader{}
}

func (g *gatedReader) Read(buffer []byte) (int, error) {
	g.releaseSlot()
	length, err := g.body.Read(buffer)
	if err != nil && err != io.EOF {
		g.err = err
		return length, err
	}
	g.byteCount += int64(length)
	if g.byteCount > g.maxByteCount {
		return 0, errBodyTooLarge
	}
	if gateErr := g.acquireSlotIf(g.isLarge); gateErr != nil {
		return 0, gateErr
	}
	return length, err
}

func (g *gatedReader) acquireSlotIf(isLarge bool) error {
	if !isLarge || g.hasSlot {
		return nil
	}
	g.isLarge = true
	select {
	case parseGate <- struct{}{}:
	default:
		if err := g.waitForSlot(); err != nil {
			return err
		}
	}
	g.hasSlot = true
	return nil
}

// waitForSlot suspends the timeout, because a wait for a processor is no silence of the source.
func (g *gatedReader) waitForSlot() error {
	resumeTimeout := g.monitor.SuspendTimeout()
	defer resumeTimeout()
	if g.waitingCount != nil {
		g.waitingCount.Add(1)
		defer g.waitingCount.Add(-1)
	}
	select {
	case parseGate <- struct{}{}:
		return nil
	case <-g.done:
		return context.Canceled
	}
}

func (g *gatedReader) releaseSlot() {
	if g.hasSlot {
		g.hasSlot = false
		<-parseGate
	}
}
