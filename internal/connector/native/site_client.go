package native

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

const (
	// SiteMediaType is the Content-Type of a site request and of its reply.
	SiteMediaType = "application/vnd.fedsearch.site"
	// minCompressedRequestBytes is about a packet. A list of addresses, bound to every field that names people, takes 100 KB.
	minCompressedRequestBytes = 1200
	// After minReplicaSilence without a frame or another response of its replica, another one is asked for the remainder of a reply. If
	// only that reply is silent, or no other replica responds, it gets stalledReplyFactor times as long, in which TCP can repeat a packet.
	minReplicaSilence  = 7 * site.HeartbeatInterval / 4
	stalledReplyFactor = 3
	// silenceCheckCount checks make up a timeout, so that a pause of this process counts as one of them.
	silenceCheckCount = 8
	// compressedRowBytes estimates the size of a row in a reply, to choose a connection whose window is open.
	compressedRowBytes = 200
)

var siteHeader = http.Header{"Content-Type": {SiteMediaType}, "Accept-Encoding": {"identity"}, "User-Agent": {"fedsearch"}}

// encodingSlots is a semaphore. Without it, every request in flight would hold its uncompressed body while it waits for a
// compressor.
var encodingSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func compressGatewayRequest(header http.Header, body []byte) (http.Header, []byte) {
	if len(body) < minCompressedRequestBytes {
		return header, body
	}
	header = header.Clone()
	header.Set("Content-Encoding", "zstd")
	return header, bytes.Clone(site.Compress(nil, body)) // The compressor's buffer has the capacity of body.
}

// siteReply is a reply whose header has arrived.
type siteReply struct {
	call     *siteCall
	replica  *replica
	sendTime time.Time
	response *http.Response
	frames   site.FrameReader
	cancel   context.CancelFunc
	// readCount counts the reads of the body that have returned. isReading is true during one.
	readCount atomic.Int64
	isReading atomic.Bool
}

// Release is also called by the scheduler, for a reply that has lost a hedge.
func (r *siteReply) Release() {
	_ = r.response.Body.Close() // A failure of the body is reported by its reads.
	r.cancel()
}

func (r *siteReply) Read(buffer []byte) (int, error) {
	r.isReading.Store(true)
	defer r.isReading.Store(false)
	defer r.readCount.Add(1)
	return r.response.Body.Read(buffer)
}

// Execute implements site.Client.
func (c *siteClient) Execute(ctx context.Context, request *site.Request, yield func(*site.Frame) error) error {
	c.reserveFailoverConnections()
	reply, err := c.openReply(ctx, request)
	if err != nil {
		return err
	}
	sizes := site.ParseReplySizes(reply.response.Header.Get(site.ReplySizesHeader))
	c.replySizes.Store(&sizes)
	c.link.ExpectPeakBytes(sizes.GetPeakBytes())
	if len(c.replicas) > 1 {
		return c.readFromAnyReplica(ctx, reply, yield)
	}
	return c.readReply(ctx, reply, yield)
}

// readReply is Execute for a reply that has begun. It leaves a stream open whose source another replica may reach.
func (c *siteClient) readReply(ctx context.Context, reply *siteReply, yield func(*site.Frame) error) error {
	defer reply.Release()
	defer context.AfterFunc(ctx, reply.cancel)()
	getSilenceError := c.watchSilence(reply)
	defer func() { _ = getSilenceError() }() // This ends the watch.
	request := reply.call.request
	reply.frames.Request, reply.frames.Body = request, bufio.NewReader(reply)
	var withheld error
	for {
		frame, err := reply.frames.ReadFrame()
		if errors.Is(err, io.EOF) {
			c.recordReply(reply)
			return withheld
		}
		if err != nil {
			return classifyFrameError(ctx, reply.replica, err, getSilenceError())
		}
		if frame.End != nil && len(c.replicas) > 1 && c.recordStreamEnd(reply.replica, request.Streams[frame.StreamIndex].SourceName, frame.End.Failure) {
			failure := frame.End.Failure.ToError()
			failure.Transient, frame.End, withheld = true, nil, failure
		}
		if frame.Batch == nil && frame.End == nil {
			continue
		}
		if err := yield(frame); err != nil {
			return err
		}
	}
}

// classifyFrameError returns the result of Execute for err, which has ended the reply of current.
func classifyFrameError(ctx context.Context, current *replica, err error, silenceError *source.Error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, site.ErrMalformed):
		return newInvalidError(err.Error())
	}
	current.markUnresponsive()
	cut := &source.Error{Code: api.SourceUnreachable, Detail: "the gateway's reply was cut", Transient: true}
	return cmp.Or(silenceError, cut)
}

// siteCall is a request with its encoding, and the replica that was asked last.
type siteCall struct {
	request *site.Request
	header  http.Header
	body    []byte
	// maxBytes is that of stripe.Request.
	maxBytes int
	// isPage is true if all streams have scheduler.ClassPage.
	isPage, isBulk bool
	lastReplica    atomic.Pointer[replica]
}

func newSiteCall(request *site.Request, sizes site.ReplySizes) *siteCall {
	call := &siteCall{request: request, isPage: true}
	encodingSlots <- struct{}{}
	call.header, call.body = compressGatewayRequest(siteHeader, site.AppendRequest(nil, request))
	<-encodingSlots
	var rowCount int64
	for index := range request.Streams {
		asked := &request.Streams[index]
		rowCount += min(asked.Demand.MinRowCount, GatewayPageSize) + int64(len(asked.Locators))
		call.isPage = call.isPage && asked.Class == scheduler.ClassPage
	}
	call.isBulk = rowCount*compressedRowBytes >= network.InitialWindowBytes
	if request.IsForPage() {
		call.maxBytes = sizes.EstimateMaxBytes(request)
	}
	return call
}

// openReply sends request until a replica begins its reply.
func (c *siteClient) openReply(ctx context.Context, request *site.Request) (*siteReply, error) {
	request.AcceptsCompression = c.acceptsCompression
	call := newSiteCall(request, *c.replySizes.Load())
	scheduled := scheduler.Call{AllowIncomplete: request.AllowIncomplete, HasTimedOut: true, ExpectedBytes: 1, IsSheddable: request.Rank > 0}
	for index := range request.Streams {
		scheduled.HasTimedOut = scheduled.HasTimedOut && request.Streams[index].HasTimedOut
	}
	openContext, timeout := ctx, site.GetOpenTimeout(ctx)
	if timeout > 0 {
		var cancel context.CancelFunc
		openContext, cancel = sleep.WithRunningTimeout(ctx, timeout)
		defer cancel()
	}
	reply, err := scheduler.Execute(openContext, c.policy, scheduled, func(ctx context.Context) (*siteReply, error) {
		selected := c.selectAttemptReplica(call)
		c.probeAvoidedReplicas(call, selected)
		return c.openAnyReply(ctx, call, selected)
	})
	if err != nil && openContext.Err() != nil && ctx.Err() == nil {
		return nil, &source.Error{Code: api.SourceTimeout, Detail: "the gateway was silent to two nodes", IsConnectionFailure: true}
	}
	return reply, err
}

// openReply returns a reply that outlives ctx, the context of an attempt. maxBytes is that of stripe.Request.
func (r *replica) openReply(ctx context.Context, call *siteCall, maxBytes int) (*siteReply, error) {
	replyContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	postWhole := func(ctx context.Context) (*http.Response, error) {
		if call.isBulk {
			ctx = network.MarkBulk(ctx)
		}
		return r.post(ctx, r.siteURL, call.header, call.body)
	}
	r.requestCount.Add(1)
	reply := &siteReply{call: call, replica: r, sendTime: time.Now(), cancel: sync.OnceFunc(func() {
		r.requestCount.Add(-1)
		cancel(nil)
	})}
	response, err := r.server.Send(replyContext, &stripe.Request{ //nolint:bodyclose // Release closes it.
		Header: call.header, Body: call.body, MaxBytes: maxBytes, PostWhole: postWhole, IsInsideWrite: reply.frames.IsInsideBlock,
	})
	if err != nil { // A stripe may be cut before enough others have begun.
		err = network.ClassifyError(err)
	}
	r.recordResponse(replyContext, err)
	if err != nil {
		reply.cancel()
		return nil, err
	}
	if reply.response = response; response.Header.Get("Content-Type") != SiteMediaType {
		reply.Release()
		return nil, newInvalidError("the reply is not that of a gateway; check url")
	}
	return reply, nil
}

// watchSilence cancels reply if its gateway falls silent. The result ends the watch, and returns that failure or nil.
func (c *siteClient) watchSilence(reply *siteReply) (stop func() *source.Error) {
	// Slow start interrupts a reply for a round trip.
	replicaSilence := max(minReplicaSilence, c.headerDurations.GetEstimate().Median+lateCheckInterval)
	timeout := max(c.policy.GetTimeout(), replicaSilence)
	interval := min(timeout/silenceCheckCount, lateCheckInterval)
	if len(c.replicas) == 1 {
		interval = timeout / silenceCheckCount
	}
	var failure atomic.Pointer[source.Error]
	var timer atomic.Pointer[time.Timer]
	var check func(seenCount int64, silence time.Duration)
	schedule := func(seenCount int64, silence time.Duration) *time.Timer {
		return time.AfterFunc(interval, func() { check(seenCount, silence+interval) })
	}
	var isStopped atomic.Bool
	check = func(seenCount int64, silence time.Duration) {
		readCount := reply.readCount.Load()
		if readCount != seenCount || !reply.isReading.Load() {
			silence = 0
		}
		isFrozen := silence >= replicaSilence && reply.replica.getSilence() >= replicaSilence && c.hasOtherReplica(reply.replica)
		switch shouldSwitch := isFrozen || len(c.replicas) > 1 && silence >= stalledReplyFactor*replicaSilence; {
		case isStopped.Load():
		case silence >= timeout || shouldSwitch:
			detail := "the gateway was silent for " + silence.String()
			failure.Store(&source.Error{Code: api.SourceTimeout, Detail: detail, Transient: shouldSwitch})
			reply.cancel()
		default:
			timer.Store(schedule(readCount, silence))
		}
	}
	timer.Store(schedule(0, 0))
	return func() *source.Error {
		isStopped.Store(true)
		timer.Load().Stop()
		return failure.Load()
	}
}
