package native

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// GatewayReplicaCountHeader states the number of replicas in the entry, among which a gateway divides the limits of its sources.
const GatewayReplicaCountHeader = "Fedsearch-Replica-Count"

// suspicionDuration is how long a replica that has failed gets no request, unless the others have failed too.
const suspicionDuration = 2 * time.Second

// siteKeys lists the keys of an entry that decide how its gateway is reached, besides its URLs.
var siteKeys = []string{"tls", "proxy", "credentials", "http2", "compression", "hedging", "warm_connections", "max_connections"}

// sitePool lets the entries that reach a gateway in the same way share its connections, its queue and its requests.
var sitePool = struct {
	sync.Mutex
	clientByDigest map[[sha256.Size]byte]*siteClient
}{clientByDigest: map[[sha256.Size]byte]*siteClient{}}

// siteClient implements site.Client.
type siteClient struct {
	replicas []*replica
	// policy times out, hedges and repeats a request until its reply begins.
	policy             *scheduler.Policy
	acceptsCompression bool
	// headerDuration is the usual time to the header of a reply, in nanoseconds. It is zero with one replica.
	headerDuration atomic.Int64
	summaryFetches singleflight.Group

	digest [sha256.Size]byte
	// sitePool guards referenceCount.
	referenceCount int
}

// replica is one process of a site, or a balancer in front of several.
type replica struct {
	*endpoint
	address, siteURL *url.URL
	// failureTime is in Unix nanoseconds. A request that succeeds resets it to zero.
	failureTime atomic.Int64
}

// acquireSiteClient returns the client of the gateway at siteURLs, which the caller releases.
func acquireSiteClient(settings *config.Source, environment source.Environment, o *options, siteURLs []*url.URL) (*siteClient, error) {
	created := &siteClient{acceptsCompression: o.Compression != compressionOff}
	for _, address := range siteURLs { // This also reads the entry's files, which opens no connection.
		opened, err := openEndpoint(settings, environment, o, address)
		if err != nil {
			return nil, err
		}
		opened.isGateway, opened.extraHeader = true, http.Header{GatewayReplicaCountHeader: {strconv.Itoa(len(siteURLs))}}
		created.replicas = append(created.replicas, &replica{endpoint: opened, address: address, siteURL: address.JoinPath(site.Path)})
	}
	created.digest = computeSiteDigest(settings, environment, siteURLs)
	sitePool.Lock()
	defer sitePool.Unlock()
	if sitePool.clientByDigest[created.digest] == nil {
		created.policy = scheduler.New(settings, environment, scheduler.NewMetrics(nil))
		sitePool.clientByDigest[created.digest] = created
	}
	shared := sitePool.clientByDigest[created.digest]
	shared.referenceCount++
	return shared, nil
}

func computeSiteDigest(settings *config.Source, environment source.Environment, siteURLs []*url.URL) [sha256.Size]byte {
	description := fmt.Appendf(nil, "%q %+v", siteURLs, environment)
	if settings.Limits != (config.Limits{}) { // The limits of an entry apply to its own requests.
		description = fmt.Appendf(description, " %q %+v", settings.Name, settings.Limits)
	}
	var lines []string
	for _, value := range settings.ListValues() {
		if slices.Contains(siteKeys, value.Keys[0]) {
			lines = append(lines, fmt.Sprintf("%q %d %q", value.Keys, value.Index, value.Text))
		}
	}
	slices.Sort(lines)
	for _, path := range settings.ListResolvedPaths() {
		content, _ := os.ReadFile(path) // openEndpoint has reported a file that cannot be read.
		lines = append(lines, string(content))
	}
	return sha256.Sum256(fmt.Appendf(description, " %q", lines))
}

func (c *siteClient) release() {
	sitePool.Lock()
	defer sitePool.Unlock()
	if c.referenceCount--; c.referenceCount > 0 {
		return
	}
	delete(sitePool.clientByDigest, c.digest)
	for _, current := range c.replicas {
		current.client.Close()
	}
}

func (c *siteClient) keepWarm(ctx context.Context) {
	for _, current := range c.replicas[1:] {
		go current.client.KeepWarm(ctx)
	}
	c.replicas[0].client.KeepWarm(ctx)
}

// selectReplica returns a random replica that has not failed lately, or else the one that failed first. It returns avoided,
// which may be nil, only if there is no other.
func (c *siteClient) selectReplica(avoided *replica) *replica {
	if len(c.replicas) == 1 {
		return c.replicas[0]
	}
	var selected *replica
	for offset, start := 0, rand.N(len(c.replicas)); offset < len(c.replicas); offset++ {
		switch candidate := c.replicas[(start+offset)%len(c.replicas)]; {
		case candidate == avoided:
		case candidate.tryAdmit():
			return candidate
		case selected == nil || candidate.failureTime.Load() < selected.failureTime.Load():
			selected = candidate
		}
	}
	return selected
}

// hasOtherReplica reports whether a replica besides current has not failed lately.
func (c *siteClient) hasOtherReplica(current *replica) bool {
	return slices.ContainsFunc(c.replicas, func(other *replica) bool { return other != current && !other.isSuspect() })
}

func (r *replica) isSuspect() bool {
	return time.Since(time.Unix(0, r.failureTime.Load())) < suspicionDuration
}

// tryAdmit reports whether r may get a request. After a failure, it gets one in each suspicionDuration until one succeeds.
func (r *replica) tryAdmit() bool {
	failureTime := r.failureTime.Load()
	return failureTime == 0 || !r.isSuspect() && r.failureTime.CompareAndSwap(failureTime, time.Now().UnixNano())
}

func (r *replica) recordFailure() { r.failureTime.Store(time.Now().UnixNano()) }

// post is endpoint.post, and remembers a failure that another replica may not have.
func (r *replica) post(ctx context.Context, address *url.URL, header http.Header, body []byte) (*http.Response, error) {
	response, err := r.endpoint.post(ctx, address, header, body)
	if err == nil {
		r.failureTime.Store(0)
	}
	failure, isFailure := errors.AsType[*source.Error](err)
	if isFailure && (failure.IsConnectionFailure || failure.IsRetryable() && address == r.siteURL) && !scheduler.IsAbandoned(ctx) {
		r.recordFailure()
	}
	return response, err
}
