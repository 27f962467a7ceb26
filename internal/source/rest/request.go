package rest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// call describes one HTTP request before its templates are expanded.
type call struct {
	predicates []*query.Predicate
	limit      int
	// offset counts the rows that match the request and precede its reply. An opaque cursor leaves it unknown.
	offset int64
	values bindings
	memory source.MemoryAccount
}

// newCall returns the call for the start of the stream of request.
func (c *connector) newCall(request source.PageRequest) *call {
	sent := &call{predicates: listPredicates(request.Filter), limit: request.Limit, values: bindings{}, memory: request.Memory}
	if c.capabilities.FixedPageSize || !c.usesPlaceholder(placeholderLimit) {
		sent.limit = c.maxPageSize
	}
	for name, text := range c.Variables {
		if text != "" {
			sent.values[name] = newTrustedValue(text)
		}
	}
	if order := c.Orders[request.Order]; order != "" {
		sent.values[placeholderOrder] = newTrustedValue(order)
	}
	return sent
}

// buildEndpoint appends request.path to baseURL. Each variable stays within its path segment.
func (c *connector) buildEndpoint(baseURL *url.URL) *url.URL {
	if c.Request.Path == "" {
		return baseURL
	}
	segments := bindings{}
	for name, text := range c.Variables {
		segments[name] = newTrustedValue(url.PathEscape(text))
	}
	path, _ := c.Request.Path.expandEscaped(segments)
	return baseURL.JoinPath(path)
}

func (c *connector) bindPlaceholders(sent *call) bindings {
	values := maps.Clone(sent.values)
	values[placeholderLimit] = newNumberValue(strconv.Itoa(sent.limit))
	values[placeholderOffset] = newNumberValue(strconv.FormatInt(sent.offset, 10))
	values[placeholderPage] = newNumberValue(strconv.FormatInt(sent.offset/int64(sent.limit)+c.Paging.FirstPage, 10))
	c.bindFilter(values, sent.predicates)
	return values
}

func (c *connector) buildHeader() http.Header {
	header := http.Header{"Accept": {"application/json"}, "User-Agent": {"fedsearch"}}
	for name, text := range c.Request.Headers {
		header.Set(name, text)
	}
	return header
}

func (c *connector) buildRequest(ctx context.Context, sent *call) (*http.Request, error) {
	values := c.bindPlaceholders(sent)
	address := *c.endpoint
	parameters := address.Query()
	for name, candidates := range c.Request.Query {
		if text, isBound := candidates.expandFirst(values); isBound {
			parameters.Set(name, text)
		}
	}
	address.RawQuery = parameters.Encode()

	header := c.buildHeader()
	var body []byte
	if c.Request.Method == http.MethodPost {
		var err error
		if body, err = expandBody(c.Request.Body, values); err != nil {
			return nil, fmt.Errorf("encode request.body: %w", err)
		}
		header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), "application/json"))
		// A nil value is not sent. It lets net/http repeat the request if the server had closed the idle connection.
		header["Idempotency-Key"] = header.Values("Idempotency-Key")
	}
	request, err := http.NewRequestWithContext(ctx, c.Request.Method, address.String(), bytes.NewReader(body))
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	request.Header = header
	return request, nil
}

// sendCall returns the validated reply to sent. If legitimate rows add up to more than response.max_bytes, it lowers
// sent.limit and asks again, since the same request would fail for ever.
func (c *connector) sendCall(ctx context.Context, sent *call) (*reply, error) {
	canLowerLimit := !c.capabilities.FixedPageSize && c.usesPlaceholder(placeholderLimit)
	for {
		waitForCheck := c.startCredentialsCheck(ctx)
		received, err := c.exchangeOnce(ctx, sent)
		err = cmp.Or(err, waitForCheck())
		failure, isFailure := errors.AsType[*source.Error](err)
		if !isFailure || failure.Code != api.SourceOverlongPage {
			return received, err
		}
		if !canLowerLimit || sent.limit == 1 {
			return nil, source.Errorf(api.SourceOverlongPage, "the reply exceeds response.max_bytes %d", c.Response.MaxBytes)
		}
		sent.limit = max(sent.limit/8, 1)
	}
}

func (c *connector) exchangeOnce(ctx context.Context, sent *call) (*reply, error) {
	request, err := c.buildRequest(ctx, sent)
	if err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	defer response.Body.Close()
	_, hasCursor := sent.values[placeholderCursor]
	return c.readReply(response, hasCursor, sent.memory)
}
