// Package prefetch serves the merge's demands on all sources at once, within a lease of the node's memory.
//
// It decides when a request is sent, never which: each source's stream runs the same steps as it would if the
// merge called it directly. Under pressure a stream pauses until the merge waits for it.
package prefetch

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// exportLinger is how long the demand of an export waits for those of the site's other sources, unless the merge needs it.
const exportLinger = 10 * time.Millisecond

// Source is one source of a page.
type Source struct {
	Definition *stream.Definition
	Start      iterator.Start
	Policy     *scheduler.Policy
	Footprint
	HasTimedOut bool
}

// Options configures a Prefetcher.
type Options struct {
	Limiter     *limiter.Limiter
	CallerID    string
	SourceCount int
	// Rank is that of site.Options. An export has none.
	Rank uint64
	// SourceNames names the sources of the walk.
	SourceNames []string
	// OpenSource describes a source that has a demand. Its error is the source's failure.
	OpenSource      func(index int) (Source, *source.Error)
	AllowIncomplete bool
	// IsExport puts the walk in the export class and lets it read further ahead.
	IsExport bool
	// PlanObserver may be nil. It is not called for an export.
	PlanObserver PlanObserver
}

// PlanObserver learns how many requests and rows the first demands of a page are expected to take, before they are sent.
type PlanObserver interface {
	ObservePlan(requestCount int, rowCount int64)
}

// Prefetcher implements iterator.BatchReader. Its methods are called from one goroutine.
type Prefetcher struct {
	options Options
	ctx     context.Context //nolint:containedctx // The Prefetcher lives for one request, and iterator.BatchReader has no context.
	cancel  context.CancelFunc
	// dispatcher sends the demands of the sources behind gateways.
	dispatcher *site.Dispatcher
	// siteClients lists the sites of the sources with a demand.
	siteClients []site.Client
	// workers is indexed by source. demanded lists the workers in the order of their first demands.
	workers, demanded []*worker
	// slowestLatency is the greatest typical latency of the sources that the first forecast asked.
	slowestLatency time.Duration

	// lease, usage and filterGate are nil until Admit.
	lease      *limiter.Lease
	usage      *limiter.Usage
	filterGate *limiter.FilterGate

	// mutex guards the fields below and the queues of the workers.
	mutex sync.Mutex
	// updated signals the end of a step of the worker that the merge waits for.
	updated      sync.Cond
	requestCount int
	// consumedBytes is the memory of batches that the merge has replaced.
	consumedBytes int64
	delivery      deliveryRate
	// hasPausedWorker is true if a worker was refused memory since the last call of resumeWorkers.
	hasPausedWorker bool
	// isPastScanLimit is true once the merge has needed a batch beyond merge.MaxMatchlessReplies. No stream pauses there afterwards.
	isPastScanLimit bool
}

// New returns a Prefetcher whose requests end with ctx or with Stop.
func New(ctx context.Context, options Options) *Prefetcher {
	ctx, cancel := context.WithCancel(ctx)
	siteOptions := site.Options{CallerID: options.CallerID, Rank: options.Rank, AllowIncomplete: options.AllowIncomplete}
	if options.IsExport {
		siteOptions.Linger, siteOptions.Rank = exportLinger, 0
	}
	created := &Prefetcher{
		options: options, ctx: ctx, cancel: cancel, dispatcher: site.NewDispatcher(ctx, siteOptions),
		workers: make([]*worker, options.SourceCount),
	}
	created.updated.L = &created.mutex
	return created
}

// AddDemand implements iterator.BatchReader. The first demands are held back until ReadBatch, and then admitted together.
func (p *Prefetcher) AddDemand(index int, demand iterator.Demand) {
	current := p.workers[index]
	isNew := current == nil
	if isNew {
		current = newWorker(p, index)
		p.workers[index] = current
		p.demanded = append(p.demanded, current)
	}
	p.mutex.Lock()
	current.demands = append(current.demands, demand)
	p.mutex.Unlock()
	if p.lease == nil {
		return
	}
	if isNew {
		current.openStream()
	}
	current.startDirectly()
}

// FlushDemands implements iterator.BatchReader.
func (p *Prefetcher) FlushDemands() { p.dispatcher.Flush() }

// GetDispatcher returns the dispatcher that FlushDemands flushes.
func (p *Prefetcher) GetDispatcher() *site.Dispatcher { return p.dispatcher }

// ReadBatch implements iterator.BatchReader. It returns limiter.ErrOverloaded if the node has no memory for the page.
func (p *Prefetcher) ReadBatch(index int) (*iterator.Batch, error) {
	if p.lease == nil {
		if _, err := p.Admit(0); err != nil {
			return nil, err
		}
		p.FlushDemands()
	}
	if p.workers[index] == nil {
		return nil, nil //nolint:nilnil // iterator.BatchReader defines this result.
	}
	// Otherwise the merge would wait for the paused streams one after another, a round trip each.
	p.mutex.Lock()
	p.resumeWorkers()
	p.mutex.Unlock()
	return p.workers[index].waitForBatch()
}

// resumeWorkers starts the paused streams for which there is now memory. The caller holds the mutex.
func (p *Prefetcher) resumeWorkers() {
	if p.options.IsExport {
		leaseBytes := p.divideExportShare()
		defer p.usage.ShrinkLease(leaseBytes) // The paused streams take the freed memory before any other export can.
	}
	if p.hasPausedWorker {
		p.hasPausedWorker = false
		for _, current := range p.demanded {
			current.start()
		}
	}
}

// Admit leases the memory that the demands so far are expected to take, and starts to serve them. The lease has extraBytes more,
// which the caller reserves in the result. The first call of ReadBatch calls Admit unless that was done.
func (p *Prefetcher) Admit(extraBytes int64) (*limiter.Usage, error) {
	total, filterBytes, unmeasured := p.estimateFirstDemands()
	accountID := limiter.FormatAccountID(p.options.CallerID, p.options.SourceNames)
	if len(unmeasured) > 0 {
		// Without a lease, a node that has just started would let any number of pages wait.
		waitingLease, err := p.options.Limiter.Admit(p.ctx, accountID, limiter.Cheap, limiter.EstimatePlanBytes(p.options.SourceCount))
		if err != nil {
			return nil, err
		}
		waitUntilMeasured(p.ctx, unmeasured)
		waitingLease.Release()
		total, filterBytes, _ = p.estimateFirstDemands()
	}
	filterBytes = min(filterBytes, p.options.Limiter.GetMaxFilterBytes())
	pageClass := limiter.Cheap
	heldBytes := min(total.heldBytes, maxPageSpeculationBytes)
	if p.options.IsExport {
		// An export holds its lease for minutes, so it is admitted with little and reads ahead with what is spare.
		pageClass = limiter.Export
		heldBytes = exportPageBytes + int64(p.options.SourceCount)*minExportSourceBytes
	} else if total.isScan() {
		pageClass = limiter.Bulk
	}
	lease, err := p.options.Limiter.Admit(p.ctx, accountID, pageClass, limiter.PageOverheadBytes+heldBytes+filterBytes+extraBytes)
	if err != nil {
		return nil, err
	}
	if p.options.PlanObserver != nil && !p.options.IsExport {
		p.options.PlanObserver.ObservePlan(int(total.requestCount), total.rowCount)
	}
	p.lease = lease
	p.usage = limiter.NewUsage(lease, limiter.PageOverheadBytes)
	p.filterGate = limiter.NewFilterGate(p.usage)
	for _, current := range p.demanded {
		current.openStream()
		current.startDirectly()
	}
	return p.usage, nil
}

// estimateFirstDemands also returns the memory of long filters and the row sizes that are still a guess, and sets slowestLatency.
func (p *Prefetcher) estimateFirstDemands() (total cost, filterBytes int64, unmeasured []*RowSize) {
	for _, current := range p.demanded {
		if current.failure != nil {
			continue
		}
		if !current.RowSize.isMeasured() {
			unmeasured = append(unmeasured, current.RowSize)
		}
		for _, demand := range current.demands {
			rowCount := current.Definition.EstimateRows(demand.MinRowCount)
			demanded := current.estimateCost(rowCount)
			demanded.heldBytes = current.estimateCost(max(rowCount, current.estimateExtendedRows(demand))).heldBytes
			total = total.add(demanded)
			total.requestCount += 1 + (rowCount-1)/int64(max(current.Definition.Capabilities.MaxPageSize, 1))
		}
		filterBytes += current.Definition.EstimateFilterBytes()
		p.slowestLatency = max(p.slowestLatency, current.Policy.GetLatency())
	}
	return total, filterBytes, unmeasured
}

// reserve accounts for byteCount bytes, and reports whether the lease has them. The caller holds the mutex.
func (p *Prefetcher) reserve(byteCount int64, isNeeded bool) bool {
	if isNeeded {
		return p.usage.Reserve(byteCount) == nil
	}
	isReserved := p.usage.ReserveSpeculation(byteCount, p.getMaxSpeculativeBytes())
	p.hasPausedWorker = p.hasPausedWorker || !isReserved
	return isReserved
}

// ReleaseRows returns the memory of the rows of a page, which the caller no longer holds, and of the batches that the merge has
// left behind. It resumes the streams that had paused.
func (p *Prefetcher) ReleaseRows(page *merge.Page) {
	if p.lease == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, row := range page.Rows {
		p.workers[row.SourceIndex].undeliveredCount--
	}
	for _, current := range p.demanded {
		current.dropDeliveredFields()
		current.recordConsumption(page.Next.Sources[current.index].RowCount)
		current.isInactive = page.Next.Sources[current.index].Status != merge.Active
		if current.isInactive {
			p.consumedBytes += int64(current.currentBytes)
			current.currentBytes = 0
		}
	}
	p.delivery.addBytes(p.consumedBytes)
	p.usage.Free(p.consumedBytes)
	p.consumedBytes = 0
	p.hasPausedWorker = true // The bound on queued batches also pauses a worker.
	p.resumeWorkers()
}

// GetDefinition returns the stream of the source at index if it has had a demand, and otherwise nil.
func (p *Prefetcher) GetDefinition(index int) *stream.Definition {
	if p.workers[index] == nil {
		return nil
	}
	return p.workers[index].Definition
}

// GetRequestCount returns the number of source requests so far, without retries and hedges.
func (p *Prefetcher) GetRequestCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestCount
}

// GetRefusedSize is limiter.Lease.GetRefusedSize, or zero before the admission.
func (p *Prefetcher) GetRefusedSize() int64 {
	if p.lease == nil {
		return 0
	}
	return p.lease.GetRefusedSize()
}

// GetFailure returns the failure of the source at index, if one has occurred by now.
func (p *Prefetcher) GetFailure(index int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.workers[index] == nil {
		return nil
	}
	return p.workers[index].failure
}

// Stop cancels the requests in flight.
func (p *Prefetcher) Stop() { p.cancel() }

// Close stops the Prefetcher and returns its memory. The caller no longer holds any batch.
func (p *Prefetcher) Close() {
	p.Stop()
	if p.lease != nil {
		p.lease.Release()
	}
}
