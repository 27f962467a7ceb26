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
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// SiteMediaType is the Content-Type of a site request and of its reply.
	SiteMediaType = "application/vnd.fedsearch.site"
	// minCompressedRequestBytes is about a packet. A list of addresses, bound to every field that names people, takes 100 KB.
	minCompressedRequestBytes = 1200
	// replicaSilence is the time without a frame after which another replica is asked for the remainder of a reply.
	replicaSilence = 5 * site.HeartbeatInterval / 2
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
	replica  *replica
	response *http.Response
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
	reply, err := c.openReply(ctx, request)
	if err != nil {
		return err
	}
	defer reply.Release()
	defer context.AfterFunc(ctx, reply.cancel)()
	getSilenceError := c.watchSilence(reply)
	frames := site.FrameReader{Request: request, Body: bufio.NewReader(reply)}
	for {
		frame, err := frames.ReadFrame()
		if err != nil {
			return classifyFrameError(ctx, reply.replica, err, getSilenceError())
		}
		if frame.Batch == nil && frame.End == nil {
			continue
		}
		if err := yield(frame); err != nil {
			_ = getSilenceError() // This ends the watch.
			return err
		}
	}
}

// classifyFrameError returns the result of Execute for err, which has ended the reply of current.
func classifyFrameError(ctx context.Context, current *replica, err error, silenceError *source.Error) error {
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, site.ErrMalformed):
		return newInvalidError(err.Error())
	}
	current.recordFailure()
	cut := &source.Error{Code: api.SourceUnreachable, Detail: "the gateway's reply was cut", Transient: true}
	return cmp.Or(silenceError, cut)
}

// openReply sends request until a replica begins its reply.
func (c *siteClient) openReply(ctx context.Context, request *site.Request) (*siteReply, error) {
	request.AcceptsCompression = c.acceptsCompression
	encodingSlots <- struct{}{}
	header, body := compressGatewayRequest(siteHeader, site.AppendRequest(nil, request))
	<-encodingSlots
	call := scheduler.Call{AllowIncomplete: request.AllowIncomplete, HasTimedOut: true, ExpectedBytes: 1}
	rowCount := int64(0)
	for index := range request.Streams {
		call.HasTimedOut = call.HasTimedOut && request.Streams[index].HasTimedOut
		rowCount += min(request.Streams[index].Demand.MinRowCount, GatewayPageSize)
	}
	if rowCount*compressedRowBytes >= network.InitialWindowBytes {
		ctx = network.MarkBulk(ctx)
	}
	var last atomic.Pointer[replica]
	return scheduler.Execute(ctx, c.policy, call, func(ctx context.Context) (*siteReply, error) {
		selected := c.selectReplica(last.Load()) // A hedge or a retry goes to another replica.
		last.Store(selected)
		return c.openAnyReply(ctx, selected, header, body)
	})
}

// openReply returns a reply that outlives ctx, the context of an attempt.
func (r *replica) openReply(ctx context.Context, header http.Header, body []byte) (*siteReply, error) {
	replyContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	response, err := r.post(replyContext, r.siteURL, header, body) //nolint:bodyclose // Release closes it.
	if err != nil {
		cancel(nil)
		return nil, err
	}
	reply := &siteReply{replica: r, response: response, cancel: func() { cancel(nil) }}
	if response.Header.Get("Content-Type") != SiteMediaType {
		reply.Release()
		return nil, newInvalidError("the reply is not that of a gateway; check url")
	}
	return reply, nil
}

// watchSilence cancels reply if its gateway falls silent. The result ends the watch, and returns that failure or nil.
func (c *siteClient) watchSilence(reply *siteReply) (stop func() *source.Error) {
	timeout := max(c.policy.GetTimeout(), replicaSilence)
	interval := min(timeout/silenceCheckCount, replicaSilence/4)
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
		switch canSwitch := c.hasOtherReplica(reply.replica); {
		case isStopped.Load():
		case silence >= timeout || canSwitch && silence >= replicaSilence:
			detail := "the gateway was silent for " + silence.String()
			failure.Store(&source.Error{Code: api.SourceTimeout, Detail: detail, Transient: canSwitch})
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
