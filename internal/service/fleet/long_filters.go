package fleet

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// longFilterBytes is the encoded size from which a copy of the filters for each source is too much for a large search.
	longFilterBytes = 64 << 10
	// A decoded filter takes decodedFilterFactor times its encoding, and compiledFilterFactor times with its matcher.
	decodedFilterFactor, compiledFilterFactor = 4, 12
	// maxLongDecodingCount bounds the requests that hold a decoded copy of a long filter before they share one.
	maxLongDecodingCount = 2
)

// longFilters bounds the copies of long filters on both ends of a hop.
type longFilters struct {
	// sentBytes bounds the encoded requests that this node has sent to owners.
	sentBytes    *semaphore.Weighted
	maxSentBytes int64
	decodings    *semaphore.Weighted

	// mutex guards residualByEncoding and each referenceCount.
	mutex              sync.Mutex
	residualByEncoding map[string]*sharedResidual
}

// sharedResidual is the residual filter of the reads of one search that an owner serves at once.
type sharedResidual struct {
	encoding       string
	filter         query.Filter
	getMatcher     func() *match.Matcher
	memory         memoryAccount
	referenceCount int
}

func (l *longFilters) setCapacity(maxSentBytes int64) {
	l.sentBytes, l.maxSentBytes = semaphore.NewWeighted(maxSentBytes), maxSentBytes
	l.decodings, l.residualByEncoding = semaphore.NewWeighted(maxLongDecodingCount), map[string]*sharedResidual{}
}

// estimateFilterBytes returns about the encoded size of the filters of request.
func estimateFilterBytes(request *source.PageRequest) int64 {
	return int64(request.Filter.EstimateJSONBytes() + request.Residual.EstimateJSONBytes())
}

// reserveSentBytes waits until a request with filters of byteCount bytes may be encoded.
func (l *longFilters) reserveSentBytes(ctx context.Context, byteCount int64) (release func(), err error) {
	byteCount = min(2*byteCount, l.maxSentBytes) // A buffer that has grown has unused capacity.
	if err := source.AcquireLocally(ctx, l.sentBytes, byteCount); err != nil {
		return nil, ctx.Err()
	}
	return func() { l.sentBytes.Release(byteCount) }, nil
}

// decodeRequest decodes encoded into received. If the residual filter is long, it replaces that by a shared one, which the caller releases.
func (l *longFilters) decodeRequest(ctx context.Context, encoded []byte, received *request, budget *memoryBudget) (*sharedResidual, error) {
	if len(encoded) < longFilterBytes/2 {
		_, err := structcodec.Decode(encoded, received)
		return nil, err
	}
	if err := l.decodings.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.decodings.Release(1)
	limiter.WaitForCollector(decodedFilterFactor * len(encoded))
	if _, err := structcodec.Decode(encoded, received); err != nil {
		return nil, err
	}
	residual := &received.Operation.Page.Residual
	shared, err := l.retainResidual(*residual, budget)
	if err == nil {
		*residual = shared.filter
	}
	return shared, err
}

func (l *longFilters) retainResidual(residual query.Filter, budget *memoryBudget) (*sharedResidual, error) {
	encoding := structcodec.Append(nil, &residual)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shared := l.residualByEncoding[string(encoding)]
	if shared == nil {
		shared = &sharedResidual{encoding: string(encoding), filter: residual, getMatcher: plan.CompileOnce(residual), memory: memoryAccount{budget: budget}}
		// The node that sent it has accepted its size, so it must fit an idle owner.
		if err := shared.memory.Reserve(int(min(int64(compiledFilterFactor*len(encoding)), budget.capacity/2))); err != nil {
			return nil, err
		}
		l.residualByEncoding[shared.encoding] = shared
	}
	shared.referenceCount++
	return shared, nil
}

func (l *longFilters) releaseResidual(shared *sharedResidual) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if shared.referenceCount--; shared.referenceCount == 0 {
		delete(l.residualByEncoding, shared.encoding)
		shared.memory.releaseAll()
	}
}
