package profile

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// Page records the work of one search request.
type Page struct {
	startTime time.Time

	mutex         sync.Mutex
	queueTime     time.Duration
	sourcesByName map[string]*Source
}

type pageKey struct{}

// StartPage returns a recorder for a page that starts now, and a context that carries it.
func StartPage(ctx context.Context) (context.Context, *Page) {
	page := &Page{startTime: time.Now(), sourcesByName: map[string]*Source{}}
	return context.WithValue(ctx, pageKey{}, page), page
}

// GetPage returns the recorder of the page that ctx belongs to, or nil.
func GetPage(ctx context.Context) *Page {
	page, _ := ctx.Value(pageKey{}).(*Page)
	return page
}

// WithSource returns a context whose work is recorded under sourceName in the page of ctx, if it has one.
func WithSource(ctx context.Context, sourceName string) context.Context {
	page := GetPage(ctx)
	if page == nil {
		return ctx
	}
	page.mutex.Lock()
	defer page.mutex.Unlock()
	source := page.sourcesByName[sourceName]
	if source == nil {
		source = &Source{}
		page.sourcesByName[sourceName] = source
	}
	return NewContext(ctx, source)
}

// RecordBlocked calls wait, which returns when the page can continue with sourceName, and records its duration. Queue time
// that is added meanwhile does not count for the source.
func (p *Page) RecordBlocked(sourceName string, wait func()) {
	if p == nil {
		wait()
		return
	}
	start := p.measureUnqueuedTime()
	wait()
	duration := p.measureUnqueuedTime() - start
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.sourcesByName[sourceName]; source != nil {
		source.blockedTime += max(duration, 0)
	}
}

// RecordRoundTripCause says why the page has waited for sourceName once more, unless an earlier call has.
func (p *Page) RecordRoundTripCause(sourceName string, cause api.RoundTripCause) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.sourcesByName[sourceName]; source != nil && source.roundTripCause == "" {
		source.roundTripCause = cause
	}
}

func (p *Page) measureUnqueuedTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.startTime) - p.queueTime
}

// AddQueueTime records a wait for the node's memory, during which no source is read.
func (p *Page) AddQueueTime(duration time.Duration) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queueTime += duration
}

// CountRequests returns the number of requests that have gone over the wire to all sources.
func (p *Page) CountRequests() (requestCount int) {
	if p == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, source := range p.sourcesByName {
		requestCount += int(source.GetTotals().RequestCount)
	}
	return requestCount
}

// BuildProfile returns the profile of the page up to now, with its sources sorted by name.
func (p *Page) BuildProfile() *api.Profile {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sources := make([]api.SourceProfile, 0, len(p.sourcesByName))
	for _, name := range slices.Sorted(maps.Keys(p.sourcesByName)) {
		sources = append(sources, p.describeSource(name))
	}
	described := &api.Profile{DurationMS: convertToMilliseconds(time.Since(p.startTime)), QueueMS: convertToMilliseconds(p.queueTime), Sources: sources}
	classifyDelay(described)
	return described
}

func (p *Page) describeSource(name string) api.SourceProfile {
	source := p.sourcesByName[name]
	totals := source.GetTotals()
	described := api.SourceProfile{
		Source: name, Route: api.RouteDirect,
		Requests: totals.RequestCount, RoundTrips: totals.RoundTripCount, Rows: source.rowCount.Load(), Bytes: totals.ByteCount,
		QueueMS:   convertToMilliseconds(totals.QueueTime),
		ConnectMS: convertToMilliseconds(totals.ConnectTime),
		WaitMS:    convertToMilliseconds(totals.WaitTime),
		BlockedMS: convertToMilliseconds(source.blockedTime),
	}
	if described.RoundTripCause = source.roundTripCause; described.RoundTripCause == "" && described.RoundTrips > 1 {
		described.RoundTripCause = api.RoundTripOther
	}
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if source.usesOwner {
		described.Route = api.RouteOwner
	}
	if !source.startTime.IsZero() {
		described.StartMS = convertToMilliseconds(source.startTime.Sub(p.startTime))
		described.EndMS = convertToMilliseconds(source.updateTime.Sub(p.startTime))
	}
	return described
}

// convertToMilliseconds rounds duration to a tenth of a millisecond.
func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond).Microseconds()) / 1000
}
