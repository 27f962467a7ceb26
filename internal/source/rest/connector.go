// Package rest reads any JSON API that a source entry or a preset describes: the templates of its requests, the
// paths into its replies, and how it pages.
package rest

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// timeFieldName is the member by which the time orders sort.
const timeFieldName = "time"

type connector struct {
	*options
	client *http.Client
	// endpoint is the address of every request. Replies contribute parameter values to later requests, never addresses.
	endpoint         *url.URL
	placeholderUses  map[string]placeholderUse
	members          []memberMapping
	capabilities     source.Capabilities
	credentialsCheck credentialsCheck
}

// Open validates the settings of a source of type rest and returns its connector.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	loaded, err := loadOptions(settings)
	if err != nil {
		return nil, err
	}
	c := &connector{options: loaded, placeholderUses: loaded.indexPlaceholders(), members: loaded.listMembers()}
	baseURL, err := c.ParseURL(c.URL)
	if err != nil {
		return nil, settings.Errorf("url", "%v", err)
	}
	if err := (validator{connector: c, settings: settings}).checkOptions(); err != nil {
		return nil, err
	}
	if c.client, err = c.BuildClient(settings, environment); err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c.endpoint = c.buildEndpoint(baseURL)
	if c.Request.CredentialsCheck != "" && c.Credentials != (httpsource.Credentials{}) {
		c.credentialsCheck.address = baseURL.JoinPath(c.Request.CredentialsCheck)
	}
	c.capabilities = c.buildCapabilities(settings)
	return c, nil
}

func (c *connector) usesPlaceholder(name string) bool {
	_, isUsed := c.placeholderUses[name]
	return isUsed
}

func (c *connector) buildCapabilities(settings *config.Source) source.Capabilities {
	capabilities := source.Capabilities{
		Schema: c.schema, ConjunctionsOnly: true, Sortable: c.isSortable(),
		MaxPageSize: c.maxPageSize, MaxRowBytes: settings.MaxRowBytes, FixedPageSize: !c.Paging.VariableLimit,
		MaxCursorBytes: c.maxCursorBytes, MaxTimeCursorBytes: c.maxCursorBytes,
	}
	switch c.Paging.Type {
	case pagingOffset:
		capabilities.CursorType, capabilities.FixedPageSize = source.CursorOffset, !c.usesPlaceholder(placeholderLimit)
	case pagingPage:
		capabilities.CursorType, capabilities.FixedPageSize = source.CursorPageNumber, true
	case pagingKeyset, pagingTime:
		capabilities.CursorType, capabilities.FixedPageSize = source.CursorKeyset, false
		capabilities.MaxCursorBytes, capabilities.MaxTimeCursorBytes = c.getMaxKeyCursorBytes(), maxTimeCursorBytes
		if c.Paging.Type == pagingTime {
			capabilities.MaxCursorBytes = maxTimeCursorBytes
		}
		if capabilities.Sortable {
			// A full page in a time order must fit in one reply together with the rows that are read again.
			capabilities.MaxPageSize -= min(seekOverhead, c.maxPageSize/4)
		}
	}
	capabilities.CursorFormat = fmt.Sprintf("rest %s %q %q %q %q", c.Paging.Type, c.Request.Path, c.Variables, c.Paging.Key, c.Orders[source.OrderSource])
	if capabilities.FixedPageSize {
		capabilities.CursorFormat += fmt.Sprintf(" %d", c.maxPageSize)
	}
	return capabilities
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	switch {
	case c.hasOpaqueCursor():
		return c.fetchByCursor(ctx, request, yield)
	case c.isAddressable():
		return c.fetchByAddress(ctx, request, yield)
	case request.Order != source.OrderSource:
		return c.fetchByTime(ctx, request, yield)
	case c.Paging.Type == pagingKeyset:
		return c.fetchByKey(ctx, request, yield)
	default:
		request.Order = source.OrderOldest
		return c.fetchByTime(ctx, request, yield)
	}
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	if c.Response.Total == "" {
		return api.HitCount{}, errors.ErrUnsupported
	}
	sent := c.newCall(source.PageRequest{Filter: filter, Order: source.OrderSource})
	sent.limit = 1
	sent.values[placeholderCount] = newTrustedValue("true")
	received, err := c.sendCall(ctx, sent)
	if err != nil {
		return api.HitCount{}, err
	}
	total, hasTotal := received.readTotal(c.Response.Total)
	if !hasTotal {
		return api.HitCount{}, newMissingTotalError()
	}
	isSuperset := slices.ContainsFunc(sent.predicates, func(predicate *query.Predicate) bool { return !c.isExact(predicate) })
	return api.HitCount{Count: total, Exact: c.hasExactTotal() && !isSuperset}, nil
}

func (c *connector) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

func newInvalidReplyError(format string, arguments ...any) *source.Error {
	return source.Errorf(api.SourceInvalidResponse, format, arguments...)
}

func newForeignCursorError() *source.Error {
	return source.Errorf(api.SourceReconfigured, "the cursor was not issued under this paging configuration")
}
