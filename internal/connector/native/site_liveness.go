package native

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
)

// A download can wait at a gateway for any time before its header, so only a second request shows whether that process still runs.

// postWhileResponsive is post that fails with a timeout if r answers neither the request nor a probe within timeout.
func (r *replica) postWhileResponsive(ctx context.Context, timeout time.Duration, header http.Header, body []byte, pathElements []string) (*http.Response, error) {
	requestContext, cancelRequest := context.WithCancel(ctx)
	watchContext, stopWatch := context.WithCancel(ctx)
	isSilent := make(chan bool, 1)
	go func() {
		hasTimedOut := r.waitUntilSilent(watchContext, timeout)
		if isSilent <- hasTimedOut; hasTimedOut {
			cancelRequest()
		}
	}()
	response, err := r.post(requestContext, r.address.JoinPath(pathElements...), header, body)
	if stopWatch(); <-isSilent {
		if err == nil {
			_ = response.Body.Close() // Its context is cancelled.
		}
		return nil, &source.Error{Code: api.SourceTimeout, Detail: "the gateway was silent for " + timeout.String(), IsConnectionFailure: true}
	}
	if err != nil {
		cancelRequest()
		return nil, err
	}
	response.Body = cancellingBody{ReadCloser: response.Body, cancel: cancelRequest}
	return response, nil
}

// cancellingBody releases the context of its request.
type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// waitUntilSilent returns true once a probe of r has had no result for timeout, and false when ctx ends. A refused probe is no silence,
// since a gateway that drains still serves its requests.
func (r *replica) waitUntilSilent(ctx context.Context, timeout time.Duration) bool {
	for interval := timeout / 4; sleep.For(ctx, interval) == nil; {
		if r.getSilence() >= interval && r.isProbeTimedOut(ctx, timeout) && r.getSilence() >= timeout {
			return true
		}
	}
	return false
}

// isProbeTimedOut opens a connection of its own, because downloads may hold all those of the pool.
func (r *replica) isProbeTimedOut(ctx context.Context, timeout time.Duration) bool {
	options := r.poolOptions
	options.WarmConnections, options.MaxConnections, options.WaitsForCancelled, options.DialTimeout = 0, 1, false, 2*timeout
	client := httppool.New(options)
	defer client.Close()
	probeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := client.Send(probeContext, &httppool.Request{Method: http.MethodGet, URL: options.PrimingURL, Header: identityHeader})
	if err != nil {
		return ctx.Err() == nil && probeContext.Err() != nil
	}
	_ = response.Body.Close() // Any status shows that the process runs.
	r.responseTime.Store(time.Now().UnixNano())
	return false
}
