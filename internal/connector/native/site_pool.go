package native

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/fedsearch/fedsearch/internal/base/latency"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

// GatewayReplicaCountHeader states the number of replicas in the entry, among which a gateway divides the limits of its sources.
const GatewayReplicaCountHeader = "Fedsearch-Replica-Count"

// GatewayStripePath is the endpoint that answers a site request in stripes.
const GatewayStripePath = "_stripe"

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
	link               *stripe.Link
	throttle           site.Throttle
	// replySizes is what the last reply has stated.
	replySizes atomic.Pointer[site.ReplySizes]
	// headerDurations holds the times to the headers of replies. It is empty with one replica.
	headerDurations latency.Estimator
	// probeContext ends when the client is released.
	probeContext   context.Context //nolint:containedctx // A probe outlives the request that it copies.
	cancelProbes   context.CancelFunc
	summaryFetches singleflight.Group
	warming        siteWarming

	digest [sha256.Size]byte
	// sitePool guards referenceCount.
	referenceCount int
}

// acquireSiteClient returns the client of the gateway at siteURLs, which the caller releases.
func acquireSiteClient(settings *config.Source, environment source.Environment, o *options, siteURLs []*url.URL) (*siteClient, error) {
	created := &siteClient{acceptsCompression: o.Compression != compressionOff, link: stripe.NewLink(site.HeartbeatInterval)}
	// The client may hold either content of a file that changes meanwhile, so its digest covers the content before and after the read.
	observed, fileContents := *settings, []string(nil)
	observed.BeforeFileRead = func(path string) {
		if settings.BeforeFileRead != nil {
			settings.BeforeFileRead(path)
		}
		fileContents = append(fileContents, readFileContent(path))
	}
	for _, address := range siteURLs { // This also reads the entry's files, which opens no connection.
		opened, err := openEndpoint(&observed, environment, o, address, address.JoinPath("healthz"))
		if err != nil {
			return nil, err
		}
		opened.isGateway, opened.extraHeader = true, http.Header{GatewayReplicaCountHeader: {strconv.Itoa(len(siteURLs))}}
		created.replicas = append(created.replicas, &replica{
			endpoint: opened, address: address, siteURL: address.JoinPath(site.Path), server: addStripeServer(created.link, opened, address),
		})
	}
	created.replySizes.Store(new(site.ReplySizes))
	created.digest = computeSiteDigest(settings, environment, siteURLs, fileContents)
	sitePool.Lock()
	defer sitePool.Unlock()
	if sitePool.clientByDigest[created.digest] == nil {
		created.probeContext, created.cancelProbes = context.WithCancel(context.Background())
		created.policy = scheduler.New(settings, environment, scheduler.NewMetrics(nil))
		sitePool.clientByDigest[created.digest] = created
	}
	shared := sitePool.clientByDigest[created.digest]
	shared.referenceCount++
	return shared, nil
}

// addStripeServer gives the stripes connections of their own, since those of HTTP/2 would share a congestion window and its losses.
func addStripeServer(link *stripe.Link, shared *endpoint, address *url.URL) *stripe.Server {
	exclusive, stripeURL := *shared, address.JoinPath(GatewayStripePath)
	exclusive.client = shared.client.NewHTTP1Client()
	return link.AddServer(exclusive.client, func(ctx context.Context, query string, header http.Header, body []byte) (*http.Response, error) {
		target := *stripeURL
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+query, "&")
		return exclusive.post(ctx, &target, header, body)
	})
}

func computeSiteDigest(settings *config.Source, environment source.Environment, siteURLs []*url.URL, fileContents []string) [sha256.Size]byte {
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
		lines = append(lines, readFileContent(path))
	}
	return sha256.Sum256(fmt.Appendf(description, " %q %q", lines, fileContents))
}

func readFileContent(path string) string {
	content, _ := os.ReadFile(path) // openEndpoint reports a file that cannot be read.
	return string(content)
}

func (c *siteClient) release() {
	sitePool.Lock()
	defer sitePool.Unlock()
	if c.referenceCount--; c.referenceCount > 0 {
		return
	}
	delete(sitePool.clientByDigest, c.digest)
	c.cancelProbes()
	c.link.Close()
	for _, current := range c.replicas {
		current.client.Close()
	}
}
