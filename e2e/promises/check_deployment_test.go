package promises

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// tokenPattern matches a page token, which is the only long run of URL-safe base64.
var tokenPattern = regexp.MustCompile(`[\w-]{90}`)

// checkOutput searches a log or the metrics of a process.
func (c *checker) checkOutput(kind string, output []byte) {
	for line := range bytes.Lines(output) {
		c.addEvidence(promiseNoStoredRow, kind+" lines searched", 1)
		if contentPattern.Match(line) || tokenPattern.Match(line) {
			c.addViolation(promiseNoStoredRow, "a %s line has a row, a cursor or a token: %.400s", kind, line)
		}
		if (bytes.Contains(line, []byte("goroutine ")) || bytes.Contains(line, []byte(`"level":"ERROR"`))) && kind == "log" {
			c.addViolation(promiseKeptPosition, "a process panicked or had an internal error: %.400s", line)
		}
	}
}

func fetchMetrics(ctx context.Context, processURL string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, processURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// checkSourceRequests checks the requests that a source has received.
func (c *checker) checkSourceRequests(s *source) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	for _, message := range s.protocolErrors {
		c.addViolation(promiseKeptPosition, "%s: %s", s.name, message)
	}
	slices.SortFunc(s.requests, func(a, b sourceRequest) int { return a.start.Compare(b.start) })
	c.addEvidence(promiseLimits, "requests", len(s.requests))
	if s.limits.RequestsPerSecond > 0 {
		c.checkRate(s)
	}
	if s.limits.MaxConcurrency > 0 {
		c.checkConcurrency(s)
	}
}

// checkRate applies the limit as a source would: with a token bucket that holds the requests of one second.
func (c *checker) checkRate(s *source) {
	rate := float64(s.limits.RequestsPerSecond)
	var burst float64
	var previous time.Time
	for _, request := range s.requests {
		burst = max(burst-rate*request.start.Sub(previous).Seconds(), 0) + 1
		previous = request.start
		c.recordMaximum(promiseLimits, "largest burst, in percent of requests_per_second", int(100*burst/rate))
		if burst > rate {
			c.addViolation(promiseLimits, "%s: %s: the requests exceed requests_per_second %v", s.name, request.start.Format("15:04:05.000"), rate)
			burst = 0
		}
	}
}

// checkConcurrency applies max_concurrency during every fault. A request counts for the source's latency, or until it is
// canceled. The source can read a request long after its process has died, and can notice the reset of an HTTP/2 stream after
// the next request, so requests that were canceled in these ways do not count.
func (c *checker) checkConcurrency(s *source) {
	var inFlight []sourceRequest
	for _, request := range s.requests {
		isDuringFault := slices.ContainsFunc(c.nodeFaults, request.overlaps) ||
			s.isBehindGateway && (s.hasOutage(request.interval, api.SourceUnreachable) || slices.ContainsFunc(c.replicaFaults, request.overlaps))
		if request.isCanceled && (isDuringFault || s.usesHTTP2) {
			continue
		}
		inFlight = slices.DeleteFunc(inFlight, func(earlier sourceRequest) bool {
			return request.start.Sub(earlier.start) >= min(s.latency, earlier.end.Sub(earlier.start))
		})
		inFlight = append(inFlight, request)
		limit := s.limits.MaxConcurrency
		c.recordMaximum(promiseLimits, "most requests in flight", len(inFlight))
		if len(inFlight) > limit {
			c.addViolation(promiseLimits, "%s: %s: %d requests are in flight, expected at most %d: %v", s.name, request.start.Format("15:04:05.000"), len(inFlight), limit, inFlight)
		}
	}
}
