package network

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRetryAfter keeps one wrong header from disabling a source for days.
const maxRetryAfter = time.Hour

// ClassifyStatus returns the failure that an HTTP status stands for, or nil for 200.
func ClassifyStatus(status int, header http.Header) *source.Error {
	if status == http.StatusOK {
		return nil
	}
	failure := source.Errorf(api.SourceInvalidResponse, "HTTP status %d", status)
	failure.RetryAfter = parseRetryAfter(header)
	// GitHub and GitLab also answer 403 when a quota is used up.
	isQuotaExhausted := failure.RetryAfter > 0 || header.Get("X-Ratelimit-Remaining") == "0"
	switch {
	case status == http.StatusTooManyRequests, status == http.StatusForbidden && isQuotaExhausted:
		failure.Code = api.SourceRateLimited
	case status == http.StatusGone:
		failure.Code = api.SourceCursorExpired
	case status == http.StatusRequestTimeout:
		failure.Code = api.SourceTimeout
	case status >= http.StatusInternalServerError:
		failure.Code = api.SourceUnreachable
		failure.IsInternalError = status == http.StatusInternalServerError
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		failure.Detail += ": access denied; check the source's credentials"
		failure.IsAuthenticationFailure = true
	case status >= http.StatusMultipleChoices && status < http.StatusBadRequest:
		failure.Detail += ": redirects are not followed; check the source's url and credentials"
	}
	return failure
}

// parseRetryAfter reads a count of seconds or a date. It returns 0 if the header is absent or malformed.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(uint32(seconds))*time.Second, maxRetryAfter)
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	// The Date header comes from the same clock as retryTime, so clock skew cancels out.
	replyTime, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		replyTime = time.Now()
	}
	return min(max(retryTime.Sub(replyTime), 0), maxRetryAfter)
}

// ParseHTTPURL validates an address. With requiresTLS it refuses http:// unless the host is loopback.
// Its errors do not repeat text, which may hold a secret.
func ParseHTTPURL(text string, requiresTLS bool) (*url.URL, error) {
	address, err := url.Parse(text)
	if err != nil || (address.Scheme != "http" && address.Scheme != "https") || address.Hostname() == "" {
		return nil, errors.New("expected an http:// or https:// URL with a host")
	}
	if address.User != nil {
		return nil, errors.New("the URL holds a user name; move it to credentials.basic")
	}
	isExposed := address.Scheme == "http" && !config.IsLoopbackHost(address.Hostname())
	if isExposed && requiresTLS {
		return nil, fmt.Errorf("credentials would be sent to %s without TLS; use https:// or set credentials.allow_plaintext",
			address.Host)
	}
	return address, nil
}

// NewHTTPClient returns a client that follows no redirect. A redirect could take credentials to another host,
// turn a POST into a GET without its filter, and costs a round trip on every page.
func NewHTTPClient(transport http.RoundTripper, timeout time.Duration) *http.Client {
	return &http.Client{
		Transport:     transport,
		Timeout:       timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
