package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// doWithIdleTimeout cancels request when its headers, or one read of its body, take longer than timeout. Time that
// the caller spends between reads does not count.
func doWithIdleTimeout(httpClient *http.Client, request *http.Request, timeout time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("server sent nothing for %s", timeout)) })
	defer timer.Stop()
	response, err := httpClient.Do(request.WithContext(ctx))
	if err != nil {
		cancel(err)
		return nil, err
	}
	response.Body = &idleTimeoutBody{body: response.Body, timer: timer, timeout: timeout, cancel: cancel}
	return response, nil
}

type idleTimeoutBody struct {
	body    io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b *idleTimeoutBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.body.Read(buffer)
}

func (b *idleTimeoutBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
