package site

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

// SharedLinger is the Options.Linger of counts and probes.
const SharedLinger = 20 * time.Millisecond

// Options configures a Dispatcher.
type Options struct {
	CallerID        string
	AllowIncomplete bool
	// Rank is the Request.Rank of the first flush. The later ones have zero, since a refusal would waste the first.
	Rank uint64
	// Linger, if positive, makes the dispatcher flush by itself, that long after a demand. It suits readers that advance
	// independently of each other, and whose throughput matters more than one round trip.
	Linger time.Duration
}

// Dispatcher gathers the demands of one page, export or count into one request for each site. It is safe for concurrent use.
type Dispatcher struct {
	options Options
	ctx     context.Context //nolint:containedctx // A Dispatcher lives for one request, and its flushes have no context.

	mutex   sync.Mutex
	pending []*Reader
	// polled lists the readers with a Waker.
	polled     []*Reader
	hasFlushed bool
}

// NewDispatcher returns a Dispatcher whose requests end with ctx.
func NewDispatcher(ctx context.Context, options Options) *Dispatcher {
	return &Dispatcher{options: options, ctx: ctx}
}

// wakeAtEnd signals reader once the context is done, since it may then wait for a flush that never comes.
func (d *Dispatcher) wakeAtEnd(reader *Reader) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.polled = append(d.polled, reader); len(d.polled) > 1 {
		return
	}
	context.AfterFunc(d.ctx, func() {
		d.mutex.Lock()
		readers := d.polled
		d.mutex.Unlock()
		for _, each := range readers {
			each.signal()
		}
	})
}

// addPending requires the mutex.
func (d *Dispatcher) addPending(reader *Reader) {
	d.pending = append(d.pending, reader)
	if len(d.pending) == 1 && d.options.Linger > 0 {
		time.AfterFunc(d.options.Linger, d.Flush)
	}
}

// estimateLatency returns the least known latency of readers, which share a site, or zero.
func estimateLatency(readers []*Reader) (least time.Duration) {
	for _, reader := range readers {
		if policy := reader.options.Policy; policy != nil {
			if latency := policy.GetLatency(); latency > 0 && (least == 0 || latency < least) {
				least = latency
			}
		}
	}
	return least
}

// Flush sends the prepared demands, and does not wait for their replies.
func (d *Dispatcher) Flush() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.pending) == 0 {
		return
	}
	readersByClient := map[Client][]*Reader{}
	for _, reader := range d.pending {
		reader.state = stateOpen
		readersByClient[reader.member.Client] = append(readersByClient[reader.member.Client], reader)
	}
	d.pending = nil
	// A site does not learn who searches it.
	template := Request{CallerHash: xxh3.HashString(d.options.CallerID), AllowIncomplete: d.options.AllowIncomplete}
	if !d.hasFlushed {
		template.Rank, d.hasFlushed = d.options.Rank, true
	}
	isAllowedByAll := true
	for _, siteReaders := range readersByClient {
		template.PageLatency = max(template.PageLatency, estimateLatency(siteReaders))
		isAllowedByAll = isAllowedByAll && siteReaders[0].member.Throttle.allowsRank(template.Rank)
	}
	for _, siteReaders := range readersByClient {
		if !isAllowedByAll && (!template.AllowIncomplete || !siteReaders[0].member.Throttle.allowsRank(template.Rank)) {
			go refuseReaders(siteReaders)
			continue
		}
		template.Latency = estimateLatency(siteReaders)
		for readers := range slices.Chunk(siteReaders, MaxStreamCount) {
			go serveReaders(d.ctx, template, readers)
		}
	}
}
