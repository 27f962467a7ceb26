package rest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// call describes one request for a list of rows before its templates are expanded.
type call struct {
	predicates []*query.Predicate
	limit      int
	// offset counts the rows that match the request and precede its reply. An opaque cursor leaves it unknown.
	offset int64
	values bindings
	memory source.MemoryAccount
	// isUnverified is that of the source.PageRequest, or nil.
	isUnverified *bool
}

// newCall returns the call for the start of the stream of request.
func (c *connector) newCall(request source.PageRequest) call {
	sent := call{predicates: listPredicates(request.Filter), limit: request.Limit, values: c.bindVariables(), memory: request.Memory}
	sent.isUnverified = request.IsUnverified
	if c.capabilities.FixedPageSize || !c.usesPlaceholder(placeholderLimit) {
		sent.limit = c.maxPageSize
	}
	if order := c.Orders[request.Order]; order != "" {
		sent.values[placeholderOrder] = newTrustedValue(order)
	}
	if c.selectedIDs != nil {
		sent.values[placeholderIDList] = newTrustedValue(strings.Join(c.selectedIDs, ","))
	}
	return sent
}

func (c *connector) bindPlaceholders(sent *call) bindings {
	values := maps.Clone(sent.values)
	values[placeholderLimit] = newNumberValue(strconv.Itoa(sent.limit))
	values.bindPosition(sent.offset, sent.offset/int64(sent.limit)+c.Paging.FirstPage)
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

func (c *connector) buildRequest(ctx context.Context, values bindings) (*http.Request, error) {
	if c.Request.Method != http.MethodPost {
		return c.buildResourceRequest(ctx, c.Request.resource, values)
	}
	body, err := expandBody(c.Request.Body, values)
	if err != nil {
		return nil, fmt.Errorf("encode request.body: %w", err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.buildAddress(c.Request.resource, values), bytes.NewReader(body))
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	request.Header = c.buildHeader()
	request.Header.Set("Content-Type", cmp.Or(request.Header.Get("Content-Type"), "application/json"))
	// A nil value is not sent. It lets net/http repeat the request if the server had closed the idle connection.
	request.Header["Idempotency-Key"] = request.Header.Values("Idempotency-Key")
	return request, nil
}

// sendCall returns the validated reply to sent. If legitimate rows add up to more than response.max_bytes, it lowers
// sent.limit and asks again, since the same request would fail for ever.
func (c *connector) sendCall(ctx context.Context, sent *call) (*reply, error) {
	canLowerLimit := !c.capabilities.FixedPageSize && c.usesPlaceholder(placeholderLimit)
	for {
		values := c.bindPlaceholders(sent)
		request, err := c.buildRequest(ctx, values)
		if err != nil {
			return nil, err
		}
		received, err := c.exchangeJSON(request, values, sent.memory)
		if !httpsource.HasCode(err, api.SourceOverlongPage) {
			return received, c.convertPartitionRefusal(received, err)
		}
		if !canLowerLimit || sent.limit == 1 {
			return nil, source.Errorf(api.SourceOverlongPage, "the reply exceeds response.max_bytes %d", c.Response.MaxBytes)
		}
		sent.limit = max(sent.limit/8, 1)
	}
}

func (c *connector) exchangeJSON(request *http.Request, values bindings, memory source.MemoryAccount) (*reply, error) {
	response, recordFailure, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	received, err := c.readReply(response, values, memory)
	recordFailure(err)
	return received, err
}
