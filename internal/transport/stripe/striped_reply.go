package stripe

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// stripedReply is the requests for the stripes of one reply.
type stripedReply struct {
	*assembler
	server  *Server
	request *Request
	// lateCount counts the stripes that show a loss.
	lateCount, remainingCount atomic.Int64
	// hasNewConnection is true if the time of the reply may include the handshake of a proxy.
	hasNewConnection atomic.Bool
}

// sendStripes returns errNotJoined if the request must be sent whole.
func (s *Server) sendStripes(ctx context.Context, request *Request, first reference) (*http.Response, error) {
	stripeContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	r := &stripedReply{assembler: newAssembler(first.shape, cancel), server: s, request: request}
	stopAbort := context.AfterFunc(ctx, func() { r.abort(context.Cause(ctx)) })
	startTime := time.Now()
	r.remainingCount.Store(int64(first.shape.countStripes()))
	for index := range first.shape.countStripes() {
		go func() {
			asked := first
			asked.index = index
			time.Sleep(time.Duration(index) * first.spacing)
			r.receiveStripe(stripeContext, asked)
			if r.remainingCount.Add(-1) == 0 {
				stopAbort()
				r.recordOutcome()
			}
		}()
	}
	header, err := r.waitForHeader()
	l, delay := s.link, time.Since(startTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !r.hasNewConnection.Load() {
		l.path.recordStripedHeader(delay, err == nil, time.Now())
	}
	if errors.Is(err, errNotJoined) || err != nil && delay > l.path.roundTrip+l.path.getLossDelay() {
		s.distrust()
	}
	if err != nil {
		return nil, err
	}
	if s.maxStripeCount > 0 { // The share shrinks as further clients arrive.
		s.maxStripeCount = parseMaxStripeCount(header)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: r.assembler}, nil
}

// receiveStripe replaces a connection whose stripe is late, because a loss has shrunk its congestion window.
func (r *stripedReply) receiveStripe(ctx context.Context, asked reference) {
	l := r.server.link
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		r.server.stripeCount--
	}()
	header, body := http.Header{}, []byte(nil)
	if asked.index < asked.shape.countRequestBodies() {
		header, body = r.request.Header, r.request.Body
	}
	var connection usedConnection
	response, err := r.server.post(connection.trace(ctx), asked.formatQuery(), header, body)
	if err != nil {
		r.failStripe(err)
		return
	}
	defer response.Body.Close()
	if !connection.isReused {
		r.hasNewConnection.Store(true)
	}
	if asked.index == 0 { // The others may wait behind it.
		l.recordHeader(response.Header, connection)
	}
	lateness, err := r.measureLateness(false), errNotJoined
	if r.acceptHeader(response.Header) {
		lateness, err = r.readStripe(asked.index, response.Body)
	}
	if err != nil {
		r.failStripe(err)
	}
	l.mutex.Lock()
	isLate := lateness > l.path.getLossDelay() && connection.isReused
	shouldReplace := isLate && l.path.withdrawReplacement()
	l.mutex.Unlock()
	if isLate && mayHaveLoss(l.inspectPath(connection.socket)) {
		r.lateCount.Add(1)
	}
	if shouldReplace {
		_ = connection.socket.Close() // The pool discards a closed connection.
	}
}

// recordOutcome is called when all stripes have ended.
func (r *stripedReply) recordOutcome() {
	r.abort(io.ErrUnexpectedEOF) // The stripes may have disagreed about the last block.
	r.cancel(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	l := r.server.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.isSplit {
		r.server.distrust()
	}
	if !r.isComplete {
		return
	}
	r.lateTimer.Stop()
	l.size.addSample(r.request.MaxBytes, r.byteCount, r.blockCount)
	if r.lateCount.Load() > 0 && r.shape.getShardBytes(r.byteCount) <= maxStripeBytes { // A larger stripe can wait for slow start.
		l.path.recordLateStripe()
	}
}
