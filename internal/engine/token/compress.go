package token

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// maxDecompressedSize is above the size of any query that the parser accepts, together with its plan.
const maxDecompressedSize = 1 << 20

// maxCompressorCount bounds the memory of the compressors, of which each takes 1.5 MiB. A sync.Pool would keep one for each core, and
// build them again after every other garbage collection.
const maxCompressorCount = 4

var (
	// compressorSlots is a semaphore. A compressor is built only if none is idle, so a node without concurrent first pages has one.
	compressorSlots = make(chan struct{}, maxCompressorCount)
	idleCompressors = make(chan *flate.Writer, maxCompressorCount)
)

type decompressor struct {
	input  bytes.Reader
	reader io.Reader
	output bytes.Buffer
}

var decompressors = sync.Pool{New: func() any { return &decompressor{reader: flate.NewReader(nil)} }}

func compress(data []byte) []byte {
	compressorSlots <- struct{}{}
	var writer *flate.Writer
	select {
	case writer = <-idleCompressors:
	default:
		writer, _ = flate.NewWriter(nil, flate.BestCompression) // It fails only for an invalid level.
	}
	defer func() {
		idleCompressors <- writer
		<-compressorSlots
	}()
	var output bytes.Buffer
	writer.Reset(&output)
	_, _ = writer.Write(data) // Writes to a bytes.Buffer do not fail.
	_ = writer.Close()
	return output.Bytes()
}

func decompress(data []byte) (string, error) {
	state, _ := decompressors.Get().(*decompressor)
	defer decompressors.Put(state)
	state.input.Reset(data)
	state.output.Reset()
	resetter, _ := state.reader.(flate.Resetter)
	if err := resetter.Reset(&state.input, nil); err != nil {
		return "", fmt.Errorf("reset decompressor: %w", err)
	}
	if _, err := state.output.ReadFrom(io.LimitReader(state.reader, maxDecompressedSize)); err != nil {
		return "", fmt.Errorf("decompress: %w", err)
	}
	return state.output.String(), nil
}
