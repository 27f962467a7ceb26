// Package fleet gives each source an owner among the nodes, and routes each read by a fixed rule (route.go): either this node's
// policy schedules it, or the owner's does (hop.go, owner.go). A node whose connection to a source fails sends its attempts
// through one other node (path.go), and a node that stands in for an owner draws on that owner's limits (permit.go).
// Nodes that disagree about the owner divide the limits by leased votes (share.go). A node that keeps answering late is ejected (ejection.go).
//
// Ownership is soft state, computed by each node from the list of peers. Any node can serve any source, and yields the
// same rows, so a disagreement or a failure costs connections and time but never changes a page.
package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

const (
	lookupInterval = 5 * time.Second
	lookupTimeout  = 2 * time.Second
	// memoryPercent is the share of memory_limit for the requests that a node serves as an owner. They cannot queue
	// in the limiter, because the pages that fill it are waiting for them.
	memoryPercent     = 20
	drainPollInterval = 5 * time.Millisecond
)

// Options holds the settings of a Fleet that last for the life of the process.
type Options struct {
	MemoryLimit int64
	// Version is part of each digest, because another release may read a source differently.
	Version    string
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// LookUpHost resolves the name of `peers: dns:NAME:PORT`.
	LookUpHost func(ctx context.Context, name string) ([]string, error)
}

// Settings holds what a reload can change.
type Settings struct {
	Peers       config.Peers
	Credentials *link.Credentials
	Sources     []*Source
}

// Fleet is one node's view of its peers. It is safe for concurrent use.
type Fleet struct {
	options     Options
	endpoint    *link.Endpoint
	metrics     *metrics
	memory      memoryBudget
	longFilters longFilters
	latency     latencyMonitor
	view        atomic.Pointer[view]
	// exchangeCount counts the requests of other nodes in flight, but for votes.
	exchangeCount atomic.Int64
	// New reads are declined once isDraining is true, and new requests for permits once isClosing is.
	isDraining, isClosing atomic.Bool

	// mutex orders the updates of view.
	mutex    sync.Mutex
	settings Settings
	// readLoad is that of this node's own reads, in units of a busy node.
	readLoad forwardedLoad
}

// view is immutable.
type view struct {
	addresses       []string
	peerByAddress   map[string]*link.Peer
	candidatesByKey map[string][]*link.Peer
	// reservesByKey holds, for a source with limits, the nodes that follow its candidates.
	reservesByKey  map[string][]*link.Peer
	sourceByDigest map[settingsDigest]*Source
	ejected        []*link.Peer
}

// settingsDigest identifies a source's settings together with the layout of the messages.
type settingsDigest [sha256.Size / 2]byte

// New returns a fleet without peers.
func New(options Options) *Fleet {
	f := &Fleet{options: options}
	f.memory.setCapacity(options.MemoryLimit * memoryPercent / 100)
	f.longFilters.setCapacity(f.memory.capacity / 4)
	f.metrics = newMetrics(options.Registerer, &f.memory)
	f.endpoint = link.NewEndpoint(f.serveExchange, options.Logger)
	f.view.Store(&view{})
	return f
}

// DeriveCredentials returns what nodes authenticate each other with. hasTLS is true if the listen ports speak HTTPS.
func DeriveCredentials(keys *token.KeyRing, hasTLS bool) (*link.Credentials, error) {
	return link.NewCredentials(keys.DeriveKeys("peer link", link.SeedBytes), hasTLS)
}

// Configure applies settings. It waits up to lookupTimeout for DNS.
func (f *Fleet) Configure(settings Settings) {
	f.endpoint.SetCredentials(settings.Credentials)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.settings = settings
	for _, served := range settings.Sources {
		served.share.setSource(served)
	}
	f.updateView(f.listAddresses(context.Background()))
}

// FollowDNS looks up the peers periodically, until ctx is done.
func (f *Fleet) FollowDNS(ctx context.Context) {
	for sleep.For(ctx, lookupInterval) == nil {
		f.mutex.Lock()
		if addresses := f.listAddresses(ctx); !slices.Equal(addresses, f.view.Load().addresses) {
			f.updateView(addresses)
		}
		f.mutex.Unlock()
	}
}

// listAddresses returns the previous addresses if a lookup fails. The mutex is held.
func (f *Fleet) listAddresses(ctx context.Context) []string {
	peers := f.settings.Peers
	if peers.DNSName == "" {
		return peers.Addresses
	}
	lookupContext, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, err := f.options.LookUpHost(lookupContext, peers.DNSName)
	if err != nil {
		if ctx.Err() == nil {
			f.options.Logger.Warn("the lookup of peers failed; the previous list stays in effect", "name", peers.DNSName, "error", err)
		}
		return f.view.Load().addresses
	}
	addresses := make([]string, len(hosts))
	for index, host := range hosts {
		addresses[index] = net.JoinHostPort(host, peers.DNSPort)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// updateView keeps the links to the nodes that remain. The mutex is held.
func (f *Fleet) updateView(addresses []string) {
	previous := f.view.Load()
	next := &view{
		addresses: addresses, peerByAddress: map[string]*link.Peer{},
		candidatesByKey: map[string][]*link.Peer{}, reservesByKey: map[string][]*link.Peer{}, sourceByDigest: map[settingsDigest]*Source{},
	}
	for _, address := range addresses {
		next.peerByAddress[address] = previous.peerByAddress[address]
		if next.peerByAddress[address] == nil {
			next.peerByAddress[address] = f.endpoint.NewPeer(address)
		}
	}
	var keys []string
	for _, served := range f.settings.Sources {
		next.sourceByDigest[served.digest] = served
		next.sourceByDigest[served.nameDigest] = served
		keys = append(keys, served.placementKey)
	}
	if len(addresses) > 0 {
		for key, candidates := range assignOwners(keys, addresses) {
			next.candidatesByKey[key] = next.listPeers(candidates)
		}
		// The owner of a source with limits must not depend on the other sources, which differ between nodes during a reload.
		for _, served := range f.settings.Sources {
			if served.hasLimits {
				next.setRanking(served.placementKey, rankAddresses(served.placementKey, addresses))
			}
		}
	}
	f.applyEjections(previous, next)
	f.view.Store(next)
	f.metrics.peerCount.Set(float64(len(addresses)))
	for address, peer := range previous.peerByAddress {
		if next.peerByAddress[address] == nil {
			peer.Retire()
		}
	}
}

func (v *view) setRanking(key string, addresses []string) {
	v.candidatesByKey[key] = v.listPeers(addresses)
	var reserves []*link.Peer
	for _, address := range addresses[len(v.candidatesByKey[key]):] {
		reserves = append(reserves, v.peerByAddress[address])
	}
	v.reservesByKey[key] = reserves
}

func (v *view) listsSelf() bool {
	return slices.ContainsFunc(v.addresses, func(address string) bool { return v.peerByAddress[address].IsSelf() })
}

func (v *view) listPeers(addresses []string) []*link.Peer {
	peers := make([]*link.Peer, min(len(addresses), maxCandidateCount))
	for index := range peers {
		peers[index] = v.peerByAddress[addresses[index]]
	}
	return peers
}

// getCandidates returns the owner of key and its successors. A key is missing from the view only during a reload.
func (f *Fleet) getCandidates(key string) []*link.Peer {
	current := f.view.Load()
	if candidates, isFound := current.candidatesByKey[key]; isFound {
		return candidates
	}
	return current.listPeers(rankAddresses(key, current.addresses))
}

// CountNodeSourcePairs returns the number of nodes times the number of sources.
func (f *Fleet) CountNodeSourcePairs() int {
	current := f.view.Load()
	return len(current.addresses) * len(current.sourceByDigest) / 2 // Each source has two digests.
}

// WrapHandler returns a handler that accepts links while the node has sources to serve, and passes every other
// request to next.
func (f *Fleet) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if link.IsUpgrade(request) && len(f.view.Load().sourceByDigest) > 0 {
			f.endpoint.ServeHTTP(writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// StartDrain makes the other nodes send new requests to the next owners.
func (f *Fleet) StartDrain() { f.isDraining.Store(true) }

// Close waits up to timeout for the requests and permits of other nodes, and ends all links.
func (f *Fleet) Close(timeout time.Duration) {
	f.StartDrain()
	f.isClosing.Store(true)
	for deadline := time.Now().Add(timeout); f.exchangeCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
	f.endpoint.Close()
}

// serveExchange answers a request of another node, which starts with the digest of that node's settings.
func (f *Fleet) serveExchange(ctx context.Context, exchange *link.Exchange) {
	var digest settingsDigest
	copy(digest[:], exchange.Request)
	served := f.view.Load().sourceByDigest[digest]
	if served != nil && digest == served.digest {
		f.exchangeCount.Add(1)
		defer f.exchangeCount.Add(-1)
	}
	// A draining node still has reads queued, so it goes on granting permits. TryRLock fails only after Close was called.
	isAccepted := served != nil && (!f.isDraining.Load() || digest == served.nameDigest) && served.usage.TryRLock()
	err := errDeclined
	if isAccepted {
		defer served.usage.RUnlock()
		err = served.serveExchange(ctx, exchange)
	}
	if errors.Is(err, errDeclined) {
		exchange.Send(nil, true)
	} else if err != nil && ctx.Err() == nil {
		sendResult(exchange, nil, newErrorResult(err))
	}
}
