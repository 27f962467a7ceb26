package httppool

import (
	"context"
	"io"
	"net/http"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// startWait records a wait for a connection in the profile. A wait for one that other requests hold is no silence of the source.
func startWait(ctx context.Context, isDialing bool) (endWait func()) {
	if isDialing {
		return profile.FromContext(ctx).StartConnect().End
	}
	span := profile.FromContext(ctx).StartQueue()
	resumeTimeout := source.GetMonitor(ctx).SuspendTimeout()
	return func() {
		resumeTimeout()
		span.End()
	}
}

// meteredBody reports one request and its reply to the profile and to the source.Monitor.
type meteredBody struct {
	io.ReadCloser
	monitor  source.Monitor
	recorder *profile.Source
	span     profile.Span
}

// meterResponse takes the result of the request that span covers.
func meterResponse(ctx context.Context, span profile.Span, response *http.Response, err error) (*http.Response, error) {
	if err != nil {
		span.End()
		return nil, err
	}
	response.Body = &meteredBody{ReadCloser: response.Body, monitor: source.GetMonitor(ctx), recorder: profile.FromContext(ctx), span: span}
	return response, nil
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.monitor.RecordBytes(byteCount)
	b.recorder.AddBytes(byteCount)
	if err != nil {
		b.endSpan()
	}
	return byteCount, err
}

func (b *meteredBody) Close() error {
	b.endSpan()
	return b.ReadCloser.Close()
}

func (b *meteredBody) endSpan() {
	b.span.End()
	b.span = profile.Span{}
}
