package rest

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// credentialsCheckInterval bounds how long after their revocation credentials pass for valid.
const credentialsCheckInterval = 10 * time.Second

// credentialsCheck guards against an API that answers wrong credentials with the rows of an anonymous user.
type credentialsCheck struct {
	// address answers 200 only to an authenticated user.
	address     *url.URL
	lastSuccess atomic.Pointer[time.Time]
}

// startCredentialsCheck sends the check beside a page's request, unless one succeeded recently. The returned function
// waits for its result.
func (c *connector) startCredentialsCheck(ctx context.Context) (wait func() error) {
	check := &c.credentialsCheck
	if last := check.lastSuccess.Load(); check.address == nil || (last != nil && time.Since(*last) < credentialsCheckInterval) {
		return func() error { return nil }
	}
	result := make(chan error, 1)
	go func() { result <- c.checkCredentials(ctx) }()
	return func() error { return <-result }
}

func (c *connector) checkCredentials(ctx context.Context) error {
	startTime := time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.credentialsCheck.address.String(), http.NoBody)
	if err != nil {
		return httpsource.ClassifyTransportError(err)
	}
	request.Header = c.buildHeader()
	response, err := c.client.Do(request)
	if err != nil {
		return httpsource.ClassifyTransportError(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodyBytes) // This only keeps the connection open.
	if failure := httpsource.ClassifyStatus(response.StatusCode, response.Header); failure != nil {
		failure.Detail = "request.credentials_check: " + failure.Detail
		return failure
	}
	c.credentialsCheck.lastSuccess.Store(&startTime)
	return nil
}
