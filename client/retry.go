package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	initialBackoff = 250 * time.Millisecond
	maxBackoff     = 30 * time.Second
	overloadJitter = time.Second
	// maxRetryAfterSeconds is the longest Retry-After that the client waits for. A longer one is returned as the error.
	maxRetryAfterSeconds = 300
	// All calls of a client together repeat at most retryBudgetRate requests a second that were refused as overloaded,
	// after the first retryBudgetBurst. Otherwise their retries would multiply the load that caused the refusals.
	retryBudgetRate, retryBudgetBurst = 5, 20
)

// CodeHTTPError is the code of a Problem made from a response that has no problem body, such as a balancer's.
const CodeHTTPError api.ErrorCode = "http_error"

func decodeProblem(response *http.Response) *api.Problem {
	var problem api.Problem
	if err := json.NewDecoder(io.LimitReader(response.Body, api.MaxRequestBytes)).Decode(&problem); err != nil || problem.Code == "" {
		problem = api.Problem{Title: http.StatusText(response.StatusCode), Code: CodeHTTPError, Detail: "server answered " + response.Status}
	}
	problem.Status = response.StatusCode
	retryAfter := response.Header.Get("Retry-After")
	if seconds, err := strconv.Atoi(retryAfter); err == nil {
		problem.RetryAfterSeconds = seconds
	} else if date, err := http.ParseTime(retryAfter); err == nil {
		problem.RetryAfterSeconds = int((time.Until(date) + time.Second - 1) / time.Second)
	}
	return &problem
}

// WithRetryFilter returns a copy of c that retries a transient failure only if shouldRetry returns true. shouldRetry must be safe for concurrent use.
func (c *Client) WithRetryFilter(shouldRetry func(error) bool) *Client {
	filtered := *c
	filtered.shouldRetry = shouldRetry
	return &filtered
}

// waitForRetry returns nil after the delay if a failed attempt is to be repeated, else the error to report.
func (c *Client) waitForRetry(ctx context.Context, err error, attemptCount int) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if attemptCount >= c.options.MaxAttempts || !isTransient(err) || c.shouldRetry != nil && !c.shouldRetry(err) {
		return err
	}
	// The jitter keeps the clients of a failed node from returning at the same time.
	backoff := min(initialBackoff<<min(attemptCount-1, 10), maxBackoff)
	delay := backoff/2 + rand.N(backoff/2)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if isProblem && problem.RetryAfterSeconds > 0 {
		delay += time.Duration(problem.RetryAfterSeconds) * time.Second
	}
	if isProblem && problem.Code == api.CodeOverloaded {
		// A node refuses many clients in the same instant, and the first backoff spreads them over only 125 ms.
		budgetDelay, isReserved := c.reserveRetry()
		if !isReserved {
			return err
		}
		delay = max(delay, budgetDelay) + rand.N(overloadJitter)
	}
	if c.options.OnRetry != nil {
		c.options.OnRetry(err, delay)
	}
	return sleep.For(ctx, delay)
}

func newRetryBudget() *rate.Limiter { return rate.NewLimiter(retryBudgetRate, retryBudgetBurst) }

// reserveRetry returns the delay until the budget allows a retry, or false if that would exceed maxBackoff.
func (c *Client) reserveRetry() (delay time.Duration, isReserved bool) {
	reservation := c.retryBudget.Reserve()
	if delay = reservation.Delay(); delay > maxBackoff {
		reservation.Cancel()
		return 0, false
	}
	return delay, true
}

func isTransient(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	if !ok {
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
	}
	hasLastingFault := slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool {
		return !slices.Contains(transientSourceCodes, failure.Code)
	})
	return slices.Contains(transientStatuses, problem.Status) && !hasLastingFault && problem.RetryAfterSeconds <= maxRetryAfterSeconds
}

var (
	transientStatuses = []int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	// A body that the network cut is an invalid response. A source has also changed if its rows moved only during the request.
	transientSourceCodes = []api.SourceCode{api.SourceTimeout, api.SourceUnreachable, api.SourceRateLimited, api.SourceInvalidResponse, api.SourceChanged}
)
