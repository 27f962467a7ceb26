package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// smallBodyBytes is the size of a body that baseLeaseBytes covers.
	smallBodyBytes = 16 << 10
	// decodedBodyFactor is the memory for each byte of a body, or of the JSON of a bound filter: the filter, its parts and the matcher.
	decodedBodyFactor = 3
	// bodyBudgetPercent is the share of memory_limit for larger bodies, in addition to the limiter's shares.
	bodyBudgetPercent = 30
	// maxLongParsingCount requests with long queries may have parsed those and not yet reserved their filters.
	maxLongParsingCount = 4
)

// bodyBudget bounds the memory of request bodies, which are read and decoded before the limiter can admit their requests.
type bodyBudget struct {
	capacity     int64
	semaphore    *semaphore.Weighted
	longParsings *semaphore.Weighted
}

func newBodyBudget(memoryLimit int64) *bodyBudget {
	capacity := memoryLimit * bodyBudgetPercent / 100
	return &bodyBudget{capacity: capacity, semaphore: semaphore.NewWeighted(capacity), longParsings: semaphore.NewWeighted(maxLongParsingCount)}
}

// reserveBody waits for the memory that the body of request takes until release is called. It returns limiter.ErrOverloaded
// after limiter.MaxWait.
func (b *bodyBudget) reserveBody(request *http.Request) (release func(), err error) {
	release, err = b.reserveBytes(request.Context(), peekBodySize(request))
	if err != nil { // A client that is still sending would otherwise see a reset instead of the refusal.
		_, _ = io.CopyN(io.Discard, request.Body, maxRequestBytes)
	}
	return release, err
}

// reserveBytes is reserveBody for a body and filters that have encodedBytes together. release may be called repeatedly.
func (b *bodyBudget) reserveBytes(ctx context.Context, encodedBytes int64) (release func(), err error) {
	if encodedBytes < smallBodyBytes {
		return func() {}, nil
	}
	byteCount := min(decodedBodyFactor*encodedBytes, b.capacity)
	ctx, cancel := context.WithTimeout(ctx, limiter.MaxWait)
	defer cancel()
	if b.semaphore.Acquire(ctx, byteCount) != nil {
		return nil, limiter.ErrOverloaded
	}
	return sync.OnceFunc(func() { b.semaphore.Release(byteCount) }), nil
}

// beginParsing waits until queries may be parsed, which takes up to a hundred times their text. end may be called repeatedly.
func (b *bodyBudget) beginParsing(ctx context.Context, queries []query.Serialized) (end func(), err error) {
	if countTextBytes(queries) < smallBodyBytes/2 {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, limiter.MaxWait)
	defer cancel()
	if b.longParsings.Acquire(ctx, 1) != nil {
		return nil, limiter.ErrOverloaded
	}
	return sync.OnceFunc(func() { b.longParsings.Release(1) }), nil
}

func countTextBytes(queries []query.Serialized) (byteCount int) {
	for index := range queries {
		byteCount += len(queries[index].Text) + countTextBytes(queries[index].ListedTerms)
	}
	return byteCount
}

// peekBodySize returns the size of the body once it is decompressed, or maxRequestBytes if that is unknown or larger.
func peekBodySize(request *http.Request) int64 {
	prefix, _ := io.ReadAll(io.LimitReader(request.Body, smallBodyBytes)) // decodeRequest refuses a truncated body.
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), request.Body))
	byteCount := request.ContentLength
	if len(prefix) < smallBodyBytes {
		byteCount = int64(len(prefix))
	}
	var frame zstd.Header
	if byteCount < 0 || request.Header.Get("Content-Encoding") == "zstd" && (frame.Decode(prefix) != nil || !frame.HasFCS) {
		return maxRequestBytes
	}
	return int64(min(max(uint64(byteCount), frame.FrameContentSize), maxRequestBytes))
}
