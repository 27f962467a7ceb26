// Package admin defines the admin endpoint of a simulated source or a proxy, which bypasses its link, and a client for it.
package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// The paths of the endpoint.
const (
	CountersPath = "/counters"
	ChangesPath  = "/changes"
	FaultsPath   = "/faults"
	LinkPath     = "/link"
)

const requestTimeout = 10 * time.Second

// Counters holds the totals of a source since its process started.
type Counters struct {
	// Requests counts the requests to /search and /count, and RateLimitedRequests those that got 429.
	Requests            int64 `json:"requests"`
	RateLimitedRequests int64 `json:"rate_limited_requests"`
	Rows                int64 `json:"rows"`
	// RoundTrips is the length of the longest chain of searches in which each arrived after the previous one was
	// answered. Requests count as parallel only if they overlap, so it needs a service time or the fault slow.
	RoundTrips int64 `json:"round_trips"`
	// Bytes counts what the source wrote to its connections: HTTP headers and bodies after compression.
	Bytes               int64 `json:"bytes"`
	AcceptedConnections int64 `json:"accepted_connections"`
	// OpenConnections is a gauge.
	OpenConnections int64         `json:"open_connections"`
	CPUTime         time.Duration `json:"cpu_nanoseconds"`
}

// Add adds other to c, and keeps the higher RoundTrips.
func (c *Counters) Add(other Counters) {
	c.Requests += other.Requests
	c.RateLimitedRequests += other.RateLimitedRequests
	c.Rows += other.Rows
	c.RoundTrips = max(c.RoundTrips, other.RoundTrips)
	c.Bytes += other.Bytes
	c.AcceptedConnections += other.AcceptedConnections
	c.OpenConnections += other.OpenConnections
	c.CPUTime += other.CPUTime
}

// Client controls one source. It is safe for concurrent use.
type Client struct {
	// Address is the HOST:PORT of the admin endpoint.
	Address string
}

// NewClient returns a client of the admin endpoint at address, a HOST:PORT.
func NewClient(address string) *Client { return &Client{Address: address} }

// GetCounters returns the source's counters.
func (c *Client) GetCounters(ctx context.Context) (counters Counters, err error) {
	err = c.sendRequest(ctx, http.MethodGet, CountersPath, nil, &counters)
	return counters, err
}

// SetFaults replaces the active faults. With no argument it clears them.
func (c *Client) SetFaults(ctx context.Context, faults ...Fault) error {
	return c.sendRequest(ctx, http.MethodPut, FaultsPath, faults, nil)
}

// ApplyChanges changes the source's rows until its process ends.
func (c *Client) ApplyChanges(ctx context.Context, changes ...live.Change) error {
	return c.sendRequest(ctx, http.MethodPost, ChangesPath, changes, nil)
}

// GetLink returns the settings of the source's link.
func (c *Client) GetLink(ctx context.Context) (settings link.Settings, err error) {
	err = c.sendRequest(ctx, http.MethodGet, LinkPath, nil, &settings)
	return settings, err
}

// SetLink replaces the settings of the source's link, on open connections too.
func (c *Client) SetLink(ctx context.Context, settings link.Settings) error {
	return c.sendRequest(ctx, http.MethodPatch, LinkPath, settings, nil)
}

// SetLinkEnabled switches the source's link on or off, and keeps its other settings.
func (c *Client) SetLinkEnabled(ctx context.Context, enabled bool) error {
	return c.sendRequest(ctx, http.MethodPatch, LinkPath, map[string]bool{"off": !enabled}, nil)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body, result any) error {
	text, err := json.Marshal(body)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Close = true // A pooled connection would be stale after a restart of the source.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(text))
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(text, result)
}

// Clients controls several sources in parallel.
type Clients []*Client

// SumCounters returns the sum of the counters of all sources.
func (clients Clients) SumCounters(ctx context.Context) (Counters, error) {
	var (
		mutex sync.Mutex
		sum   Counters
	)
	err := clients.CallEach(func(client *Client) error {
		counters, err := client.GetCounters(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		sum.Add(counters)
		return err
	})
	return sum, err
}

// SetLinksEnabled switches every link on or off.
func (clients Clients) SetLinksEnabled(ctx context.Context, enabled bool) error {
	return clients.CallEach(func(client *Client) error { return client.SetLinkEnabled(ctx, enabled) })
}

// CallEach calls function for all clients in parallel, and returns the first error.
func (clients Clients) CallEach(function func(*Client) error) error {
	var group errgroup.Group
	for _, client := range clients {
		group.Go(func() error { return function(client) })
	}
	return group.Wait()
}
