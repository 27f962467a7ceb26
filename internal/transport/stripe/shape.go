// Package stripe hides packet loss and TCP's slow start from the replies of a distant HTTP server.
//
// A client asks for one reply on several connections. The server executes the request once, and answers each connection with a stripe:
// one Reed-Solomon shard of each block of the reply. A stripe fits an initial congestion window, and any Shape.DataCount stripes give
// the reply, so a connection that waits for a retransmission delays nothing. A Link divides the large replies of a distant server, and adds
// parity once it has seen a loss. journal/decisions/slow-start.md and packet-loss.md have the measurements.
package stripe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	maxDataCount, maxParityCount = 16, 4
	// MaxRequestBytes bounds the body of a request for a stripe. A larger one waits for slow start itself.
	MaxRequestBytes = 16<<10 - 1
	// maxShardBytes bounds a stripe's part of one block.
	maxShardBytes = 8 << 10
	// executionHeader identifies the execution that a stripe belongs to, or for a probe the server. A response without it has no stripe.
	executionHeader = "Fedsearch-Execution"
	// maxStripeCountHeader, in the response to a probe and in a stripe, bounds the stripes that the client may have in flight.
	maxStripeCountHeader   = "Fedsearch-Max-Stripes"
	minIDBytes, maxIDBytes = 16, 64
	// These bound the fields of a reference.
	maxFlushDelay, maxSpacing = 50 * time.Millisecond, 4 * time.Millisecond
)

// Shape says into how many stripes a reply is divided, and how many are added.
type Shape struct{ DataCount, ParityCount int }

func (s Shape) countStripes() int { return s.DataCount + s.ParityCount }

// countRequestBodies returns how many of the requests carry the body. One of those arrives whenever enough stripes do.
func (s Shape) countRequestBodies() int { return s.ParityCount + 1 }

// limitStripes returns s with at most maxCount stripes. It reduces the parity first, but keeps one stripe of it.
func (s Shape) limitStripes(maxCount int) Shape {
	if s.countStripes() <= maxCount {
		return s
	}
	parityCount := min(s.ParityCount, max(maxCount-s.DataCount, 1))
	return Shape{DataCount: maxCount - parityCount, ParityCount: parityCount}
}

func (s Shape) getShardBytes(blockBytes int) int { return (blockBytes + s.DataCount - 1) / s.DataCount }

// encoderByShape maps a Shape to its reedsolomon.Encoder, which is safe for concurrent use.
var encoderByShape sync.Map

func (s Shape) getEncoder() reedsolomon.Encoder {
	encoder, isFound := encoderByShape.Load(s)
	if !isFound {
		created, _ := reedsolomon.New(s.DataCount, s.ParityCount, reedsolomon.WithMaxGoroutines(1)) // The counts are in range.
		encoder, _ = encoderByShape.LoadOrStore(s, created)
	}
	return encoder.(reedsolomon.Encoder)
}

// reference names one stripe of one reply.
type reference struct {
	// id is secret and random, and equal for the stripes of a reply. A balancer can hash it.
	id    string
	shape Shape
	index int
	// flushDelay is how long the server may gather writes into a block, which takes a packet on every connection.
	flushDelay time.Duration
	// spacing separates the packets of consecutive stripes, in both directions, so that a brief outage hits few.
	spacing time.Duration
	// isProbe asks only for the headers of the server. id then identifies the client, and the other fields are zero.
	isProbe bool
}

func (r reference) formatQuery() string {
	if r.isProbe {
		return "id=" + r.id + "&probe"
	}
	return fmt.Sprintf("id=%s&k=%d&m=%d&i=%d&d=%d&s=%d",
		r.id, r.shape.DataCount, r.shape.ParityCount, r.index, r.flushDelay.Milliseconds(), r.spacing.Milliseconds())
}

// parseReference is the inverse of formatQuery.
func parseReference(query string) (parsed reference, err error) {
	values, err := url.ParseQuery(query)
	if parsed.id = values.Get("id"); err != nil || len(parsed.id) < minIDBytes || len(parsed.id) > maxIDBytes {
		return parsed, fmt.Errorf("expected a query with an id of %d to %d bytes", minIDBytes, maxIDBytes)
	}
	if parsed.isProbe = values.Has("probe"); parsed.isProbe {
		return parsed, nil
	}
	parseNumber := func(name string, least, greatest int) int {
		number, parseErr := strconv.Atoi(values.Get(name))
		if err == nil && (parseErr != nil || number < least || number > greatest) {
			err = fmt.Errorf("the query parameter %s must be a number from %d to %d", name, least, greatest)
		}
		return number
	}
	parsed.shape = Shape{DataCount: parseNumber("k", 1, maxDataCount), ParityCount: parseNumber("m", 0, maxParityCount)}
	parsed.index = parseNumber("i", 0, parsed.shape.countStripes()-1)
	parsed.flushDelay = time.Duration(parseNumber("d", 0, int(maxFlushDelay.Milliseconds()))) * time.Millisecond
	parsed.spacing = time.Duration(parseNumber("s", 0, int(maxSpacing.Milliseconds()))) * time.Millisecond
	return parsed, err
}

// blockHeader precedes each shard of a stripe, as a uvarint.
type blockHeader struct {
	// byteCount is the size of the block, without the padding of its shards.
	byteCount int
	isLast    bool
}

var errMalformedBlock = errors.New("stripe: the header of a block is out of range, or differs between stripes")

func (h blockHeader) appendTo(buffer []byte) []byte {
	number := uint64(h.byteCount) << 1
	if h.isLast {
		number |= 1
	}
	return binary.AppendUvarint(buffer, number)
}

func (s Shape) decodeBlockHeader(number uint64) (blockHeader, error) {
	if number>>1 > uint64(s.DataCount*maxShardBytes) {
		return blockHeader{}, errMalformedBlock
	}
	return blockHeader{byteCount: int(number >> 1), isLast: number&1 == 1}, nil
}

// encodeBlock returns the shards of block, one for each stripe.
func (s Shape) encodeBlock(block []byte) [][]byte {
	shards, shardBytes := make([][]byte, s.countStripes()), s.getShardBytes(len(block))
	if shardBytes == 0 {
		return shards
	}
	padded := make([]byte, len(shards)*shardBytes)
	copy(padded, block)
	for index := range shards {
		shards[index] = padded[index*shardBytes : (index+1)*shardBytes]
	}
	_ = s.getEncoder().Encode(shards) // They have equal, positive sizes.
	return shards
}

// decodeBlock is the inverse of encodeBlock. At least DataCount of shards are not nil, and those have the size that byteCount implies.
func (s Shape) decodeBlock(shards [][]byte, byteCount int) []byte {
	if byteCount == 0 {
		return nil
	}
	_ = s.getEncoder().ReconstructData(shards) // The precondition excludes its errors.
	block := make([]byte, 0, s.DataCount*s.getShardBytes(byteCount))
	for _, shard := range shards[:s.DataCount] {
		block = append(block, shard...)
	}
	return block[:byteCount]
}
