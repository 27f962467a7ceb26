package gateway

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A page that takes minDistantLatency crosses a WAN. A hedge on the local network costs it far less than a slow request, and
	// follows after localHedgeDelay unless the page waits for a more distant site anyway.
	minDistantLatency, localHedgeDelay = 150 * time.Millisecond, 15 * time.Millisecond
)

// siteReply is the reply to one site.Request.
type siteReply struct {
	gateway         *Gateway
	generation      *generation
	request         *site.Request
	ctx             context.Context //nolint:containedctx // A reply lives for one request.
	cancel          context.CancelFunc
	streams         []siteStream
	filters         []requestFilter
	startTime       time.Time
	maxScanRequests int
	// relay sends the streams whose source is another gateway.
	relay  *site.Dispatcher
	frames *frameSender
	share  *requestShare
	// runningCount counts the streams that have not served their demands.
	runningCount atomic.Int64
}

// serveSite serves POST /_site.
func (g *Gateway) serveSite(writer http.ResponseWriter, httpRequest *http.Request, current *generation) {
	err := g.replyToSite(writer, new(*httpRequest), current) // The body is replaced, and net/http inspects the original.
	switch {
	case err == nil:
	case httpRequest.Context().Err() != nil:
		panic(http.ErrAbortHandler) // net/http also cancels a request whose body has timed out, and its client is still waiting.
	default:
		problem, _ := g.convertError("", err)
		writeGatewayProblem(writer, problem)
	}
}

// replyToSite writes a reply, or returns an error before it has written anything.
func (g *Gateway) replyToSite(writer http.ResponseWriter, httpRequest *http.Request, current *generation) error {
	releaseBody, err := g.bodyBudget.reserveBody(httpRequest)
	if err != nil {
		return err
	}
	defer releaseBody()
	body, err := readBody(writer, httpRequest)
	if err != nil {
		return err
	}
	request, err := site.DecodeRequest(body)
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "%v", err)
	}
	reply := g.newSiteReply(request, current)
	filterBytes, releaseFilters, err := reply.reserveFilters(httpRequest.Context(), len(body), releaseBody)
	if err != nil {
		return err
	}
	defer releaseFilters()
	if err := reply.admit(httpRequest.Context()); err != nil {
		return err
	}
	defer reply.recordCosts()
	g.metrics.siteRequests.Inc()
	host, _, _ := net.SplitHostPort(httpRequest.RemoteAddr)
	callerID := host + " " + strconv.FormatUint(request.CallerHash, 36)
	expected := reply.estimateLease()
	if filterBytes >= limiter.MinQueryBytes { // Otherwise the leases could fill their share beside the filters that bodyBudget has admitted.
		expected.overheadBytes += filterBytes
	}
	lease, err := expected.acquire(httpRequest.Context(), g.limiter, callerID)
	if err != nil {
		return err
	}
	defer lease.Release()
	reply.startTime = time.Now()
	reply.ctx, reply.cancel = context.WithCancel(httpRequest.Context())
	defer reply.cancel()
	reply.frames = &frameSender{
		writer: writer, mayCompress: request.AcceptsCompression, cancel: reply.cancel, withholder: site.NewWithholder(request),
		savesCPU:    g.gate != nil && g.gate.IsShedding() || reply.hasParserBacklog(),
		streamBytes: make([]int, len(request.Streams)), budget: g.encodingBudget,
	}
	defer g.replySizes.AddReply(request, reply.frames.streamBytes)
	writer.Header().Set(site.ReplySizesHeader, g.replySizes.FormatHeader())
	writer.Header().Set("Content-Type", native.SiteMediaType)
	writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the frames back.
	reply.serveStreams(callerID, limiter.NewUsage(lease, min(expected.overheadBytes, lease.GetSize())))
	reply.recordMemory()
	return nil
}

// reserveFilters sets r.filters and returns their memory. If that is large, its part of the bodyBudget replaces that of the body.
func (r *siteReply) reserveFilters(ctx context.Context, bodyBytes int, releaseBody func()) (filterBytes int64, release func(), err error) {
	budget, memory := r.gateway.bodyBudget, r.gateway.limiter
	endParsing, err := budget.beginParsing(ctx, r.request.Queries)
	if err != nil {
		return 0, nil, err
	}
	defer endParsing()
	switch r.filters, filterBytes = parseFilters(r.request); {
	case filterBytes > memory.GetMaxRequestBytes() && slices.ContainsFunc(r.request.Queries, isBoundedQuery):
		return 0, nil, api.NewProblem(api.CodeRequestTooLarge, "%s: use fewer terms or sources, or raise that of the gateway", memory.DescribeExcess("the query", filterBytes))
	case filterBytes/decodedBodyFactor < smallBodyBytes:
		return filterBytes, func() {}, nil
	}
	releaseBody() // A request that held a part of the budget while it waited for more could block the others.
	release, err = budget.reserveBytes(ctx, int64(bodyBytes)+filterBytes/decodedBodyFactor)
	return filterBytes, release, err
}

// isBoundedQuery is false for the query of a token of 0.7.0 or earlier, which had no bound on its memory and must keep working.
func isBoundedQuery(serialized query.Serialized) bool { return serialized.Grammar >= query.Grammar7 }

func (g *Gateway) newSiteReply(request *site.Request, current *generation) *siteReply {
	reply := &siteReply{gateway: g, generation: current, request: request, streams: make([]siteStream, len(request.Streams))}
	for index := range reply.streams {
		asked := &request.Streams[index]
		reply.streams[index] = siteStream{
			reply: reply, index: index, asked: asked, upstream: current.upstreamByName[asked.SourceName],
		}
	}
	return reply
}

// serveStreams runs the streams side by side, and returns once all have ended.
func (r *siteReply) serveStreams(callerID string, usage *limiter.Usage) {
	settings, request := r.generation.settings, r.request
	r.maxScanRequests = settings.MaxScanRequests
	r.share = newRequestShare(r.gateway.limiter, len(r.streams))
	filterGate := limiter.NewFilterGate(usage)
	r.relay = site.NewDispatcher(r.ctx, site.Options{
		CallerID: callerID, Rank: request.Rank, AllowIncomplete: request.AllowIncomplete, Linger: relayLinger,
	})
	// A request that waits for this process would be hedged as if its source were slow.
	hedgesEarly := request.PageLatency >= minDistantLatency && (r.gateway.gate == nil || !r.gateway.gate.IsBusy())
	for index := range r.streams {
		asked, current := &request.Streams[index], &r.streams[index]
		current.transport = transport{usage: usage, filterGate: filterGate, maxRetainedBytes: asked.MaxRetainedBytes, call: scheduler.Call{
			Caller: callerID, Class: asked.Class, AllowIncomplete: request.AllowIncomplete, HasTimedOut: asked.HasTimedOut,
		}}
		if hedgesEarly && asked.Class == scheduler.ClassPage {
			current.call.MinHedgeDelay, current.call.Slack = localHedgeDelay, request.PageLatency-request.Latency
		}
		if current.upstream != nil {
			current.policy, current.rowCost = current.upstream.policy, current.upstream.capabilities.RowCost
		}
		if current.upstream != nil && asked.Class == scheduler.ClassPage {
			current.pageReads = &current.upstream.pageReads
			current.isSheddable.Store(request.Rank > 0 && !request.AllowIncomplete)
		}
		current.ctx, current.demand = profile.NewContext(r.ctx, &current.work), asked.Demand
		if request.Timeout > 0 && request.Timeout < settings.SourceTimeout {
			current.progress = &progress{}
			current.ctx, current.cancel = context.WithCancelCause(current.ctx)
		}
	}
	r.frames.start(r.failSilentStreams)
	defer r.frames.close()
	r.serveRounds()
}

// sendFrame sends frame. isLast is true if its stream has no further batch in this round.
func (r *siteReply) sendFrame(frame *site.Frame, isLast bool) error {
	return r.frames.sendFrame(frame, isLast && r.runningCount.Load() <= 1)
}

// failSilentStreams is called in each interval, and fails the streams whose sources have been silent for the node's timeout.
func (r *siteReply) failSilentStreams(interval time.Duration) {
	for index := range r.streams {
		current := &r.streams[index]
		if current.progress == nil {
			return
		}
		if current.silence += interval; !current.progress.checkSilence() {
			current.silence = 0
		} else if current.silence > r.request.Timeout {
			current.cancel(source.Errorf(api.SourceTimeout, "the source was silent for %v, the engine's source_timeout", r.request.Timeout))
		}
	}
}

// refuseEarlierProtocol answers the searches and counts of earlier releases.
func refuseEarlierProtocol(writer http.ResponseWriter, _ *http.Request, _ *generation) {
	writeProblem(writer, api.NewProblem(api.CodeInvalidRequest,
		"the request has a protocol version before %d: %v; upgrade the node", site.Version, site.ErrVersion))
}
