package rest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// burstDivisor divides partitionLimits.MaxRequests into the part that may be sent at once, and the rest, which is spread over the period.
const burstDivisor = 4

// partitionLimits are the limits that an API applies to each value of partitions.variable. Zero means no limit.
type partitionLimits struct {
	MaxConcurrency int `yaml:"max_concurrency"`
	// MaxRequests bounds the requests in any interval of length Period.
	MaxRequests int           `yaml:"max_requests"`
	Period      time.Duration `yaml:"period"`
}

// partitionLimiter holds this process's share of the limits of one partition. A field is nil if there is no such limit.
type partitionLimiter struct {
	slots *semaphore.Weighted
	quota *rate.Limiter
}

type partitionLimiterKey struct {
	account, partitionName string
	limits                 partitionLimits
	fleetSize              int
}

// partitionLimiters maps a partitionLimiterKey to its *partitionLimiter. It is global, so that the sources that read one partition
// share a limiter, also across a reload.
var partitionLimiters sync.Map

func newPartitionLimiter(limits partitionLimits, fleetSize int) *partitionLimiter {
	limiter := &partitionLimiter{}
	if limits.MaxConcurrency > 0 {
		limiter.slots = semaphore.NewWeighted(int64(max(limits.MaxConcurrency/fleetSize, 1)))
	}
	if limits.MaxRequests > 0 {
		requestCount := float64(limits.MaxRequests) / float64(fleetSize)
		burstCount := requestCount / burstDivisor
		limiter.quota = rate.NewLimiter(rate.Limit((requestCount-burstCount)/limits.Period.Seconds()), max(int(burstCount)-1, 1))
	}
	return limiter
}

// acquire waits until a request may be sent. After a nil error the caller must call release.
func (l *partitionLimiter) acquire(ctx context.Context) (release func(), err error) {
	release = func() {}
	if l.slots != nil {
		if err := source.AcquireLocally(ctx, l.slots, 1); err != nil {
			return nil, err
		}
		release = sync.OnceFunc(func() { l.slots.Release(1) })
	}
	if l.quota == nil || l.quota.Allow() {
		return release, nil
	}
	defer source.GetMonitor(ctx).SuspendTimeout()()
	if l.quota.Wait(ctx) != nil {
		release()
		return nil, httpsource.NewTimeoutError()
	}
	return release, nil
}

// getPartitionName returns the name of the only partition that c reads, or "" if it reads several.
func (c *connector) getPartitionName() string {
	switch {
	case c.partition != nil:
		return strings.ToLower(cmp.Or(cmp.Or(c.partition.names...), c.partition.id))
	case c.isPartitioned():
		return ""
	}
	return strings.ToLower(c.Variables[c.Partitions.Variable])
}

// getAccount identifies the application that the API counts the requests of.
func (c *connector) getAccount() string {
	if c.Credentials.OAuth2 == nil {
		return c.baseURL.Host
	}
	return c.baseURL.Host + " " + c.Credentials.OAuth2.ClientID
}

// GetAccountKey gives a source with partitions.limits one owner in a fleet, so that one process applies them.
func (c *connector) GetAccountKey() string {
	if c.Partitions.Limits == (partitionLimits{}) {
		return ""
	}
	return fmt.Sprintf("rest %q %q", c.getAccount(), c.getPartitionName())
}

// GetAccountKey is equal for all lists of partitions, because they may overlap.
func (p *partitionedConnector) GetAccountKey() string { return p.base.GetAccountKey() }

// findPartitionLimiter returns nil if no limit applies to the requests of c.
func (c *connector) findPartitionLimiter() *partitionLimiter {
	if c.Partitions.Limits == (partitionLimits{}) || c.getPartitionName() == "" {
		return nil
	}
	key := partitionLimiterKey{c.getAccount(), c.getPartitionName(), c.Partitions.Limits, max(c.environment.FleetSize, 1)}
	limiter, exists := partitionLimiters.Load(key)
	if !exists {
		limiter, _ = partitionLimiters.LoadOrStore(key, newPartitionLimiter(key.limits, key.fleetSize))
	}
	return limiter.(*partitionLimiter)
}

// releasingBody holds a slot of its partition until it is closed.
type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// sendRequest sends request within the limits of the source and of its partition. The caller closes the body of the response.
// recordFailure is httpsource.RecordFailure for that response.
func (c *connector) sendRequest(request *http.Request) (_ *http.Response, recordFailure func(error), err error) {
	release := func() {}
	if limiter := c.findPartitionLimiter(); limiter != nil {
		if release, err = limiter.acquire(request.Context()); err != nil {
			return nil, nil, err
		}
	}
	admitted, err := c.admission.Send(c.client, request)
	if err != nil {
		release()
		return nil, nil, err
	}
	response := *admitted
	response.Body = releasingBody{admitted.Body, release}
	return &response, func(err error) { httpsource.RecordFailure(admitted, err) }, nil
}
