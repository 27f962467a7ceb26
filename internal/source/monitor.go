package source

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// Monitor is the scheduler's view of one call of a connector. The context of such a call has no deadline: the scheduler
// cancels it when the source has been silent for the timeout. A Monitor is safe for concurrent use, also after the call.
type Monitor interface {
	// RecordBytes reports that byteCount bytes of a reply have arrived. A connector calls it as it reads, not at the end,
	// because a reply that reports nothing is cancelled after the timeout.
	RecordBytes(byteCount int)
	// RecordProgress restarts the timeout. A connector calls it when the source has completed one of a bounded number of
	// commands, whose replies may be too short for RecordBytes to show progress.
	RecordProgress()
	// AdmitRequest waits until the source's request rate allows one more request, and restarts the timeout. A connector
	// that can send several requests in one call calls it before each of them. The first returns at once. The only
	// error is that of ctx.
	AdmitRequest(ctx context.Context) error
	// AcquireSlot waits until max_concurrency allows one more request in flight. A connector that can have several in flight in one
	// call holds a slot for each. The call owns one slot, so its requests can always proceed in sequence. The only error is that of ctx.
	AcquireSlot(ctx context.Context) (release func(), err error)
	// RecordOutcome reports how the source answered a request that AdmitRequest admitted at sendTime. failure is nil if the source
	// served it. A rate limit then slows the remaining requests of the call.
	RecordOutcome(sendTime time.Time, failure *Error)
	// SuspendTimeout stops the timeout until resume is called. A connector calls it while it waits in a queue of this
	// process, such as for a pooled connection that another call holds, but not while it dials.
	SuspendTimeout() (resume func())
}

type monitorKey struct{}

// WithMonitor returns a context for which GetMonitor returns monitor.
func WithMonitor(ctx context.Context, monitor Monitor) context.Context {
	return context.WithValue(ctx, monitorKey{}, monitor)
}

// GetMonitor returns the Monitor of the call that ctx belongs to, or one that does nothing.
func GetMonitor(ctx context.Context) Monitor {
	if monitor, isSet := ctx.Value(monitorKey{}).(Monitor); isSet {
		return monitor
	}
	return nopMonitor{}
}

// AcquireLocally takes weight units of a resource of this process. The wait does not count as the source's silence.
func AcquireLocally(ctx context.Context, resource *semaphore.Weighted, weight int64) error {
	isAcquired := ctx.Err() == nil && resource.TryAcquire(weight)
	if isAcquired {
		return nil
	}
	defer GetMonitor(ctx).SuspendTimeout()()
	if err := resource.Acquire(ctx, weight); err != nil {
		return Errorf(api.SourceTimeout, "no reply in time")
	}
	return nil
}

// NewGuard is match.NewGuard for a call of a connector. The matching of a long text does not count as the source's silence.
func NewGuard(ctx context.Context, memory match.Memory) *match.Guard {
	guard := match.NewGuard(ctx, memory)
	monitor := GetMonitor(ctx)
	guard.RecordProgress, guard.BeginLongMatch = monitor.RecordProgress, monitor.SuspendTimeout
	return guard
}

type nopMonitor struct{}

func (nopMonitor) RecordBytes(int) {}

func (nopMonitor) RecordProgress() {}

func (nopMonitor) AdmitRequest(ctx context.Context) error { return ctx.Err() }

func (nopMonitor) AcquireSlot(context.Context) (func(), error) { return func() {}, nil }

func (nopMonitor) RecordOutcome(time.Time, *Error) {}

func (nopMonitor) SuspendTimeout() func() { return func() {} }

// MonitorBody returns a body that reports the bytes that are read from it to the Monitor of ctx.
func MonitorBody(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	return &monitoredBody{ReadCloser: body, monitor: GetMonitor(ctx)}
}

type monitoredBody struct {
	io.ReadCloser
	monitor Monitor
}

func (b *monitoredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.monitor.RecordBytes(byteCount)
	return byteCount, err
}
