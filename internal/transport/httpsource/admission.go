package httpsource

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Admission keeps the HTTP requests within this node's share of the source's limits. The scheduler counts calls of
// FetchPage, and one call can send many requests.
type Admission struct {
	slots *semaphore.Weighted
	// PipelineDepth is the number of requests that one page may have in flight.
	PipelineDepth int
}

// NewAdmission returns the admission of one source. pipelineDepth is the most that its configuration allows.
func NewAdmission(limits config.Limits, pipelineDepth int, environment source.Environment) *Admission {
	fleetSize := max(environment.FleetSize, 1)
	slotCount := math.MaxInt
	if limits.MaxConcurrency > 0 {
		slotCount = max(limits.MaxConcurrency/fleetSize, 1)
	}
	created := &Admission{slots: semaphore.NewWeighted(int64(slotCount)), PipelineDepth: min(slotCount, pipelineDepth)}
	if share := limits.RequestsPerSecond / float64(fleetSize); share > 0 {
		// One page reserves at most a second of the quota ahead of the others.
		created.PipelineDepth = min(created.PipelineDepth, max(int(share), 1))
	}
	return created
}

// acquire waits until a request may be sent. After a nil error the caller must call release.
func (a *Admission) acquire(ctx context.Context) (release func(), err error) {
	monitor := source.GetMonitor(ctx)
	releaseSlot, err := monitor.AcquireSlot(ctx)
	if err != nil {
		return nil, NewTimeoutError()
	}
	// slots also counts the requests that belong to no call of the scheduler.
	if err := source.AcquireLocally(ctx, a.slots, 1); err != nil {
		releaseSlot()
		return nil, err
	}
	release = func() {
		a.slots.Release(1)
		releaseSlot()
	}
	if monitor.AdmitRequest(ctx) != nil {
		release()
		return nil, NewTimeoutError()
	}
	return release, nil
}

// NewTimeoutError returns the failure of a call whose context has ended.
func NewTimeoutError() *source.Error { return source.Errorf(api.SourceTimeout, "no reply in time") }

// admittedBody releases the admission of its request when it is closed.
type admittedBody struct {
	io.ReadCloser
	release func()
	// recordOutcome reports the answer to the request to its source.Monitor.
	recordOutcome func(*source.Error)
}

func (b admittedBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

type requestTimeoutKey struct{}

// WithRequestTimeout returns a context whose requests Send ends timeout after their admission, if timeout is positive.
func WithRequestTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, requestTimeoutKey{}, timeout)
}

// Send sends request within the source's limits. The caller closes the body of the response.
func (a *Admission) Send(client *http.Client, request *http.Request) (*http.Response, error) {
	release, err := a.acquire(request.Context())
	if err != nil {
		return nil, err
	}
	if timeout, _ := request.Context().Value(requestTimeoutKey{}).(time.Duration); timeout > 0 {
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		releaseSlot := release
		request, release = request.WithContext(ctx), func() {
			cancel()
			releaseSlot()
		}
	}
	sendTime := time.Now()
	response, err := client.Do(request)
	if err != nil {
		release()
		return nil, ClassifyTransportError(err)
	}
	recordOutcome := func(failure *source.Error) { source.GetMonitor(request.Context()).RecordOutcome(sendTime, failure) }
	if response.StatusCode == http.StatusOK {
		recordOutcome(nil)
	}
	response.Body = admittedBody{ReadCloser: response.Body, release: sync.OnceFunc(release), recordOutcome: recordOutcome}
	return response, nil
}

// RecordFailure tells the scheduler what a response of Send stands for, so that a rate limit slows the other requests of the reply.
func RecordFailure(response *http.Response, err error) {
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure {
		response.Body.(admittedBody).recordOutcome(failure)
	}
}
