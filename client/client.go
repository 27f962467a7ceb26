// Package client calls the fedsearch HTTP API.
//
// Every request is stateless and safe to repeat, so the client retries transient failures, on whichever node the
// balancer picks. A refusal by the server is an [*api.Problem], which errors.As extracts.
//
// The iterators drop the rows that a walk repeats. A [Ledger] extends that to several iterations, and lets
// [Client.CatchUp] find the rows that a walk has missed or that have arrived since.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
)

// The defaults of Options.
const (
	DefaultMaxAttempts = 4
	DefaultIdleTimeout = 2 * time.Minute
)

// Options configures a Client. The zero value is ready to use.
type Options struct {
	// HTTPClient defaults to one that follows no redirect. Leave its Timeout zero, since an export is one long
	// response.
	HTTPClient *http.Client
	// BearerToken is sent with every request. It requires https unless the host is loopback.
	BearerToken string
	// GetBearerToken, if set, supplies the token of each attempt instead of BearerToken.
	GetBearerToken func(ctx context.Context) (string, error)
	// InvalidateBearerToken, if set, is called with a token that got the status 401. The request is then sent once more,
	// with the next result of GetBearerToken.
	InvalidateBearerToken func(bearerToken string)
	// MaxAttempts bounds the consecutive attempts that make no progress. 1 disables retries.
	MaxAttempts int
	// IdleTimeout fails an attempt that receives no byte for this long.
	IdleTimeout time.Duration
	// OnRetry, if set, is called before each wait for a retry.
	OnRetry func(err error, delay time.Duration)
	// OnRepeat, if set, is called with the first row of each source that a walk repeats without MayRepeat. The row is
	// dropped. Either the row has changed its position, or the source has led the walk back.
	OnRepeat func(row api.RecordReference)
}

// Client is safe for concurrent use.
type Client struct {
	serverURL *url.URL
	options   Options
	// retryBudget is shared with the copies of the client.
	retryBudget *rate.Limiter
	// shouldRetry is nil unless WithRetryFilter has set it.
	shouldRetry func(error) bool
	// ledger and keepsRepeats are zero unless WithLedger has set them.
	ledger       *Ledger
	keepsRepeats bool
}

// New returns a client of the node or balancer at serverURL, such as "https://search.example".
func New(serverURL string, options Options) (*Client, error) {
	parsed, err := url.Parse(serverURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, errors.New("server URL must have the form http://HOST:PORT or https://HOST")
	}
	isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
	if (options.BearerToken != "" || options.GetBearerToken != nil) && parsed.Scheme == "http" && !isLoopback {
		return nil, fmt.Errorf("a bearer token requires https, because host %q is not loopback", parsed.Hostname())
	}
	if options.HTTPClient == nil {
		options.HTTPClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	}
	options.MaxAttempts = cmp.Or(options.MaxAttempts, DefaultMaxAttempts)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, DefaultIdleTimeout)
	return &Client{serverURL: parsed, options: options, retryBudget: newRetryBudget()}, nil
}

// Search returns one page.
func (c *Client) Search(ctx context.Context, request api.SearchRequest) (*api.Page, error) {
	if err := validateEncoding(request); err != nil {
		return nil, err
	}
	page, err := call[api.Page](ctx, c, http.MethodPost, "v1/search?heartbeat=true", request)
	if err == nil && page.StopReason == "" {
		// Without this check, any JSON object would read as the end of the results.
		return nil, errors.New("response is not a fedsearch page: it has no stop_reason")
	}
	return page, err
}

// Explain says how each source takes part in a query or in the walk of a token.
func (c *Client) Explain(ctx context.Context, request api.ExplainRequest) (*api.Explanation, error) {
	if err := validateEncoding(request.SearchRequest); err != nil {
		return nil, err
	}
	return call[api.Explanation](ctx, c, http.MethodPost, "v1/explain", request)
}

// ListSources returns the sources that the caller may read.
func (c *Client) ListSources(ctx context.Context) (*api.SourceList, error) {
	return call[api.SourceList](ctx, c, http.MethodGet, "v1/sources", nil)
}

// ListPeople returns up to 20 entries of the node's people file in whose name or identifiers a word starts with prefix.
func (c *Client) ListPeople(ctx context.Context, prefix string) (*api.PersonList, error) {
	return call[api.PersonList](ctx, c, http.MethodGet, "v1/people?prefix="+url.QueryEscape(prefix), nil)
}

// ListSourceHealth tells whether each source that the caller may read answers.
func (c *Client) ListSourceHealth(ctx context.Context) (*api.SourceHealthList, error) {
	return call[api.SourceHealthList](ctx, c, http.MethodGet, "v1/sources/health", nil)
}

// GetSession returns the caller as the server knows it.
func (c *Client) GetSession(ctx context.Context) (*api.Session, error) {
	return call[api.Session](ctx, c, http.MethodGet, "v1/session", nil)
}

// GetServerURL returns the URL of the server without any credentials in it.
func (c *Client) GetServerURL() string {
	return (&url.URL{Scheme: c.serverURL.Scheme, Host: c.serverURL.Host, Path: strings.TrimSuffix(c.serverURL.Path, "/")}).String()
}

// validateEncoding refuses what the server would. json.Marshal would replace each invalid byte, and so search for other text.
func validateEncoding(request api.SearchRequest) error {
	for _, text := range slices.Concat([]string{request.Query}, request.Sources, request.Terms) {
		if !utf8.ValidString(text) {
			return api.NewProblem(api.CodeInvalidRequest, "query, sources and terms must be valid UTF-8, and %.200q is not; convert it, for example with iconv", text)
		}
	}
	return nil
}

func call[Response any](ctx context.Context, c *Client, method, target string, request any) (*Response, error) {
	for attemptCount := 1; ; attemptCount++ {
		content, err := c.fetchBody(ctx, method, target, request)
		if err == nil {
			response := new(Response)
			if err := json.Unmarshal(content, response); err != nil {
				return nil, fmt.Errorf("decode response of /%s: %w", target, err)
			}
			return response, nil
		}
		if err := c.waitForRetry(ctx, err, attemptCount); err != nil {
			return nil, err
		}
	}
}

func (c *Client) fetchBody(ctx context.Context, method, target string, request any) ([]byte, error) {
	response, err := c.sendRequest(ctx, method, target, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || !bytes.HasPrefix(content, []byte{' '}) {
		return content, err
	}
	// After a heartbeat, neither the status nor a Content-Length shows that the response is a whole page.
	var refusal api.DelayedRefusal
	if err := json.Unmarshal(content, &refusal); err != nil {
		return nil, fmt.Errorf("the response of /%s is cut or malformed: %w", target, err)
	}
	if refusal.Error != nil {
		return nil, refusal.Error
	}
	return content, nil
}

// sendRequest makes one attempt and returns a response with status 200. target is a relative path with optional
// parameters.
func (c *Client) sendRequest(ctx context.Context, method, target string, request any) (*http.Response, error) {
	return c.sendWithBearerToken(ctx, method, target, request, c.options.InvalidateBearerToken != nil)
}

func (c *Client) sendWithBearerToken(ctx context.Context, method, target string, request any, canRenewToken bool) (*http.Response, error) {
	var content []byte
	if request != nil {
		var err error
		content, err = json.Marshal(request)
		if err != nil {
			return nil, err
		}
	}
	path, parameters, _ := strings.Cut(target, "?")
	requestURL := c.serverURL.JoinPath(path)
	requestURL.RawQuery = cmp.Or(parameters, requestURL.RawQuery)
	httpRequest, err := http.NewRequestWithContext(ctx, method, requestURL.String(), bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	bearerToken := c.options.BearerToken
	if c.options.GetBearerToken != nil {
		bearerToken, err = c.options.GetBearerToken(ctx)
		if err != nil {
			return nil, err
		}
	}
	if bearerToken != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+bearerToken)
	}
	response, err := doWithIdleTimeout(c.options.HTTPClient, httpRequest, c.options.IdleTimeout)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusUnauthorized && canRenewToken {
		_ = response.Body.Close() // The second response is the one to report.
		c.options.InvalidateBearerToken(bearerToken)
		return c.sendWithBearerToken(ctx, method, target, request, false)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, decodeProblem(response)
	}
	return response, nil
}
