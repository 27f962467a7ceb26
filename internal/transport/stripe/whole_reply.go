package stripe

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// wholeReply measures a reply without stripes.
type wholeReply struct {
	wholeOutcome
	server  *Server
	content io.ReadCloser
	request *Request
	hasEOF  bool
}

func (s *Server) sendWhole(ctx context.Context, request *Request) (*http.Response, error) {
	var connection usedConnection
	response, err := request.PostWhole(connection.trace(ctx))
	reply := &wholeReply{server: s, request: request}
	reply.wholeOutcome = wholeOutcome{
		socket: connection.socket, isReused: connection.isReused, headerDelay: time.Since(connection.sendTime), isAnswered: err == nil,
	}
	if err != nil { // The request may have lost to its hedge, after a loss.
		reply.recordOutcome()
		return nil, err
	}
	s.link.recordHeader(response.Header, connection)
	reply.content, response.Body = response.Body, reply
	return response, nil
}

func (r *wholeReply) Read(buffer []byte) (length int, err error) {
	startTime := time.Now()
	length, err = r.content.Read(buffer)
	wait := time.Since(startTime)
	// The header leaves with the first write. HTTP/2 and TLS can hold back the start of a later one, which then shows only if it is overdue.
	if r.byteCount > 0 && !r.request.IsInsideWrite() {
		wait -= r.server.link.maxWriteInterval
	}
	r.longestDelay = max(r.longestDelay, wait)
	r.byteCount += length
	r.hasEOF = errors.Is(err, io.EOF)
	return length, err
}

func (r *wholeReply) Close() error {
	r.recordOutcome()
	return r.content.Close()
}

func (r *wholeReply) recordOutcome() {
	l := r.server.link
	r.path = l.inspectPath(r.socket)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.path.MinRoundTrip > 0 {
		l.path.isDistant = r.path.MinRoundTrip >= minRoundTrip
	}
	if r.request.MaxBytes == 0 {
		return
	}
	if r.hasEOF {
		l.size.addSample(r.request.MaxBytes, r.byteCount, 1)
	}
	if r.socket != nil {
		l.path.recordWholeReply(r.wholeOutcome, &r.server.isolation, time.Now())
	}
}
