package stripe

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// windowBlockCount bounds the blocks that are held ahead of the reader.
	windowBlockCount = 4
	// lateStripeTimeout is how long a stripe may continue once the reply is complete.
	lateStripeTimeout = 3 * time.Second
)

// errNotJoined means that the requests for the stripes of a reply did not reach one execution.
var errNotJoined = errors.New("stripe: the requests were not joined")

// assembler is the body of a reply in stripes. One goroutine for each stripe adds its shards.
type assembler struct {
	shape Shape
	// cancel ends the requests for the stripes.
	cancel context.CancelCauseFunc
	// unread belongs to the reader, and is the rest of the previous block.
	unread []byte

	// mutex guards the remaining fields, whose changes are broadcast on changed.
	mutex   sync.Mutex
	changed sync.Cond
	// header is that of the first stripe. acceptedCount stripes have come from its execution.
	header                     http.Header
	acceptedCount, failedCount int
	// isSplit is true once a stripe has come from another execution.
	isSplit bool
	// firstEndTime is when the first stripe ended, or zero.
	firstEndTime time.Time
	// stripeErr is the first failure of a stripe. err is set once the reply has failed, or the reader has left.
	stripeErr, err error
	// window holds the block with each sequence number from nextSequence on, at that number modulo its length.
	window       [windowBlockCount]partialBlock
	nextSequence int
	isAtEnd      bool
	// isComplete is true once the last block can be decoded.
	isComplete bool
	lateTimer  *time.Timer
	// byteCount and blockCount sum the blocks that can be decoded.
	byteCount, blockCount int
}

type partialBlock struct {
	blockHeader
	shards     [][]byte
	shardCount int
}

func newAssembler(shape Shape, cancel context.CancelCauseFunc) *assembler {
	a := &assembler{shape: shape, cancel: cancel}
	a.changed.L = &a.mutex
	return a
}

// waitForHeader returns the header of the reply once enough stripes have begun.
func (a *assembler) waitForHeader() (http.Header, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.acceptedCount < a.shape.DataCount {
		if a.err != nil {
			return nil, a.err
		}
		a.changed.Wait()
	}
	return a.header, nil
}

// acceptHeader reports whether a stripe with header belongs to the reply.
func (a *assembler) acceptHeader(header http.Header) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	execution := header.Get(executionHeader)
	if execution == "" {
		return false
	}
	if a.header == nil {
		a.header = header
	}
	if execution != a.header.Get(executionHeader) {
		a.isSplit = true
		return false
	}
	a.acceptedCount++
	a.changed.Broadcast()
	return true
}

// readStripe adds the shards of body, and reads it to its end. lateness is how long after the first stripe it has ended.
func (a *assembler) readStripe(index int, body io.Reader) (lateness time.Duration, _ error) {
	reader := bufio.NewReaderSize(body, binary.MaxVarintLen64)
	for sequence := 0; ; sequence++ {
		number, err := binary.ReadUvarint(reader)
		if err != nil {
			return 0, convertEOF(err)
		}
		header, err := a.shape.decodeBlockHeader(number)
		if err != nil {
			return 0, err
		}
		shard := make([]byte, a.shape.getShardBytes(header.byteCount))
		if _, err := io.ReadFull(reader, shard); err != nil {
			return 0, convertEOF(err)
		}
		if err := a.addShard(sequence, index, header, shard); err != nil {
			return 0, err
		}
		if header.isLast {
			lateness = a.measureLateness(true)
			_, _ = reader.ReadByte() // The connection is reused only after the end of the body.
			return lateness, nil
		}
	}
}

// measureLateness returns the time since the first stripe ended, or 0 if none has. hasEnded is true if the caller's stripe has.
func (a *assembler) measureLateness(hasEnded bool) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.firstEndTime.IsZero() {
		return time.Since(a.firstEndTime)
	}
	if hasEnded {
		a.firstEndTime = time.Now()
	}
	return 0
}

// convertEOF keeps the end of a stripe that was cut from passing for the end of the reply.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (a *assembler) addShard(sequence, index int, header blockHeader, shard []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for sequence >= a.nextSequence+windowBlockCount && a.err == nil && !a.isComplete {
		a.changed.Wait()
	}
	block := &a.window[sequence%windowBlockCount]
	switch {
	case a.isComplete || sequence < a.nextSequence:
		return nil
	case a.err != nil:
		return a.err
	case block.shardCount == 0:
		*block = partialBlock{blockHeader: header, shards: make([][]byte, a.shape.countStripes())}
	case block.blockHeader != header:
		return errMalformedBlock
	}
	block.shards[index] = shard
	if block.shardCount++; block.shardCount != a.shape.DataCount {
		return nil
	}
	a.byteCount, a.blockCount = a.byteCount+header.byteCount, a.blockCount+1
	if header.isLast { // The stripes that hold this block have delivered all others.
		a.isComplete = true
		a.lateTimer = time.AfterFunc(lateStripeTimeout, func() { a.cancel(context.DeadlineExceeded) })
	}
	a.changed.Broadcast()
	return nil
}

// failStripe records that a stripe delivers no further shard.
func (a *assembler) failStripe(err error) {
	a.mutex.Lock()
	// The server cuts the stripes that have begun if the requests for the others miss joinTimeout.
	if errors.Is(err, io.ErrUnexpectedEOF) && a.acceptedCount < a.shape.DataCount {
		err = errNotJoined
	}
	if a.stripeErr == nil || errors.Is(a.stripeErr, errNotJoined) {
		a.stripeErr = err
	}
	a.failedCount++
	hasFailed, cause := a.failedCount > a.shape.ParityCount, a.stripeErr
	a.mutex.Unlock()
	if hasFailed {
		a.abort(cause)
	}
}

// abort makes cause the error of the reply. The stripes of a complete one continue, since they show whether the link loses packets.
func (a *assembler) abort(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isComplete {
		a.err = cmp.Or(a.err, cause)
		a.cancel(cause)
		a.changed.Broadcast()
	}
}

func (a *assembler) Read(buffer []byte) (int, error) {
	for len(a.unread) == 0 {
		block, err := a.takeBlock()
		if err != nil {
			return 0, err
		}
		a.unread = a.shape.decodeBlock(block.shards, block.byteCount)
	}
	length := copy(buffer, a.unread)
	a.unread = a.unread[length:]
	return length, nil
}

func (a *assembler) takeBlock() (partialBlock, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isAtEnd {
		return partialBlock{}, io.EOF
	}
	slot := &a.window[a.nextSequence%windowBlockCount]
	for slot.shardCount < a.shape.DataCount {
		if a.err != nil {
			return partialBlock{}, a.err
		}
		a.changed.Wait()
	}
	block := *slot
	*slot, a.isAtEnd = partialBlock{}, block.isLast
	a.nextSequence++
	a.changed.Broadcast()
	return block, nil
}

// Close frees the blocks that were not read.
func (a *assembler) Close() error {
	a.abort(http.ErrBodyReadAfterClose)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.window, a.unread, a.err = [windowBlockCount]partialBlock{}, nil, cmp.Or(a.err, http.ErrBodyReadAfterClose)
	return nil
}
