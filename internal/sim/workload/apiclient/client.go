// Package apiclient sends timed requests to random engine nodes, and reduces each row to what the oracle compares.
package apiclient

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// retryDelay separates two rounds of attempts when no node answers.
const retryDelay = 50 * time.Millisecond

// Timeouts bounds the wait for a page.
type Timeouts struct {
	// Attempt is the time after which a silent node is abandoned for another.
	Attempt time.Duration
	// Page is the time after which no further attempt starts.
	Page time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	nodeURLs   []string
	timeouts   Timeouts
	httpClient *http.Client
}

// New returns a client for the engine nodes, or the balancers, at nodeURLs.
func New(nodeURLs []string, timeouts Timeouts, transport http.RoundTripper) *Client {
	client := &Client{timeouts: timeouts, httpClient: &http.Client{Transport: transport}}
	for _, nodeURL := range nodeURLs {
		client.nodeURLs = append(client.nodeURLs, strings.TrimRight(nodeURL, "/"))
	}
	return client
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Reply is the result of one request. Exactly one of Page, Problem, Malformed and Failure is set.
type Reply struct {
	// Node is the URL of the last attempt.
	Node      string    `json:"node"`
	StartTime time.Time `json:"start_time"`
	// Latency runs from the first attempt to the last byte of the last attempt.
	Latency    time.Duration `json:"latency_ns"`
	RetryCount int           `json:"retry_count,omitempty"`
	// The caller sets FirstVersion to the number of changes that the sources had applied before the request, and
	// LastVersion to the number that they may have applied by the end of the reply.
	FirstVersion int          `json:"first_version,omitempty"`
	LastVersion  int          `json:"last_version,omitempty"`
	Page         *Page        `json:"page,omitempty"`
	Problem      *api.Problem `json:"problem,omitempty"`
	// ServerTiming is the header of that name.
	ServerTiming string `json:"server_timing,omitempty"`
	// Malformed says why the body of a 200 is not a page.
	Malformed string `json:"malformed,omitempty"`
	// Failure is the error of the last attempt when no node answered.
	Failure string `json:"failure,omitempty"`
}

// ListFailures returns the sources that a refused or incomplete page names.
func (r *Reply) ListFailures() []api.SourceFailure {
	switch {
	case r.Problem != nil:
		return r.Problem.Sources
	case r.Page != nil:
		return r.Page.UnavailableSources
	}
	return nil
}

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Search requests one page from a random node. When a node does not answer, it tries the others in a random order.
func (c *Client) Search(ctx context.Context, request *api.SearchRequest) *Reply {
	nodeIndexes := rand.Perm(len(c.nodeURLs))
	reply := &Reply{StartTime: time.Now()}
	for ; ; reply.RetryCount++ {
		reply.Node = c.nodeURLs[nodeIndexes[reply.RetryCount%len(nodeIndexes)]]
		err := c.attemptSearch(ctx, request, reply)
		if err == nil {
			return reply
		}
		reply.Latency = time.Since(reply.StartTime)
		if ctx.Err() != nil || reply.Latency >= c.timeouts.Page {
			reply.Failure = err.Error()
			return reply
		}
		if (reply.RetryCount+1)%max(len(c.nodeURLs), 2) == 0 {
			time.Sleep(retryDelay)
		}
	}
}

// attemptSearch fills in reply, or returns an error if reply.Node gave no answer of the API.
func (c *Client) attemptSearch(ctx context.Context, request *api.SearchRequest, reply *Reply) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeouts.Attempt)
	defer cancel()
	response, err := PostJSON(ctx, c.httpClient, reply.Node+"/v1/search", request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply.ServerTiming = response.Header.Get("Server-Timing")
	if response.StatusCode != http.StatusOK {
		reply.Problem, err = readProblem(response)
		reply.Latency = time.Since(reply.StartTime)
		return err
	}
	body, _ := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(response.Body); err != nil {
		return err
	}
	reply.Latency = time.Since(reply.StartTime)
	if reply.Page, err = parsePage(body.Bytes()); err != nil {
		reply.Malformed = err.Error()
	}
	return nil
}

// PostJSON sends value as the JSON body of a POST request.
func PostJSON(ctx context.Context, client *http.Client, url string, value any) (*http.Response, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	return client.Do(request)
}

// readProblem returns an error if the body is not an engine's problem, as with a balancer's own error page.
func readProblem(response *http.Response) (*api.Problem, error) {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	problem := &api.Problem{}
	if json.Unmarshal(body, problem) != nil || problem.Code == "" {
		return nil, fmt.Errorf("status %d without a problem body", response.StatusCode)
	}
	if retryAfter, err := time.ParseDuration(response.Header.Get("Retry-After") + "s"); err == nil {
		problem.RetryAfterSeconds = int(retryAfter / time.Second)
	}
	return problem, nil
}
