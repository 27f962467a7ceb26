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
	"strings"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// detailRowCost ends a page after about 1,200 rows that may each need a request (journal/decisions/rest-details.md).
const detailRowCost = 100

// minWarmConnectionCount serves the lists of one page, beside its details.
const minWarmConnectionCount = 4

type connector struct {
	*options
	settings    *config.Source
	client      *http.Client
	environment source.Environment
	// recognizer is nil without OCR.
	recognizer *ocr.Recognizer
	// baseURL starts the address of every request. Replies contribute values to later requests, never addresses.
	baseURL         *url.URL
	placeholderUses map[string]placeholderUse
	members         []memberMapping
	details         []*detailOptions
	capabilities    source.Capabilities
	// addedFields are those that the connector declares and fills itself.
	addedFields []string
	admission   *httpsource.Admission
	// countedUnits and hasValidScope are shared by the copies of the connector.
	countedUnits  *atomic.Pointer[unitSelection]
	hasValidScope *atomic.Bool
	// addressID is the result of pinning.GetScopeID.
	addressID string
	// discoveryHash is the result of pinning.HashPartitionDiscovery.
	discoveryHash uint64
	// partition is set in the copy of the connector that reads one partition.
	partition *partition
	// selectedIDs and prefetched are set in the copies that serve locators. Each of selectedIDs matches plainPattern.
	selectedIDs []string
	prefetched  *detailPrefetch
	// isLookup is true in a copy that seeks located rows or serves `fedsearch check`, and so does not test the end of a list.
	isLookup bool
}

// Open validates the settings of a source of type rest and returns its connector.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	loaded, err := loadOptions(settings)
	if err != nil {
		return nil, err
	}
	c := &connector{
		options: loaded, placeholderUses: loaded.indexPlaceholders(), members: loaded.listMembers(), details: loaded.listDetails(),
		admission: httpsource.NewAdmission(settings.Limits, loaded.Request.PipelineDepth, environment),
		settings:  settings, addressID: pinning.GetScopeID(settings),
	}
	c.environment = environment
	c.countedUnits, c.hasValidScope = new(atomic.Pointer[unitSelection]), new(atomic.Bool)
	if c.recognizer, err = ocr.Open(settings); err != nil {
		return nil, err
	}
	c.baseURL, err = c.ParseURL(c.URL)
	if err != nil {
		return nil, settings.Errorf("url", "%v", err)
	}
	if err := (validator{c}).checkOptions(); err != nil {
		return nil, err
	}
	c.capabilities = c.buildCapabilities(settings)
	c.capabilities.OrderedBy, err = source.ParseOrdering(c.OrderedBy, c.schema)
	if err != nil {
		return nil, settings.Errorf("ordered_by", "%v", err)
	}
	c.capabilities.Schema = c.extendSchema(settings)
	c.capabilities.Notices = append(source.ListMatchingNotices(c.schema), c.addressNotices...)
	c.Pool.WarmCount = minWarmConnectionCount
	if len(c.details) > 0 {
		c.Pool.WarmCount += c.admission.PipelineDepth
	}
	c.client, err = c.BuildClient(settings, environment)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c.capabilities.HasContent = c.Content != nil || c.Record != nil || c.usesPlaceholder(placeholderIDEqual)
	switch {
	case c.isPartitioned():
		c.discoveryHash = pinning.HashPartitionDiscovery(settings)
		return newPartitionedConnector(c), nil
	case c.capabilities.HasContent:
		return recordConnector{c}, nil
	default:
		return c, nil
	}
}

// extendSchema returns the declared fields and those that the connector fills. A name that the entry uses stays the entry's.
func (c *connector) extendSchema(settings *config.Source) query.Schema {
	schema := slices.Clone(c.schema)
	for index, field := range schema {
		// The engine must not reject a match that the API returns, such as an address inside Name <address>.
		if field.Pushdown == query.PushdownInexact && (field.Type == query.Text || field.Type == query.Keyword) && c.Preset == "" {
			schema[index].Traits |= query.TraitLenientFilter
		}
	}
	addField := func(field query.Field) {
		_, isDeclared := schema.Find(field.Name)
		_, isMapped := c.Response.Fields[field.Name]
		if !isDeclared && !isMapped && settings.Constants[field.Name] == "" && settings.Aliases[field.Name] == "" {
			schema = append(schema, field)
			c.addedFields = append(c.addedFields, field.Name)
		}
	}
	addField(query.Field{Name: query.UnsearchablePartsField, Type: query.Keyword})
	// A further text field would turn a search that the API performs into a scan.
	hasText := slices.ContainsFunc(schema, func(field query.Field) bool { return field.Type == query.Text })
	pushesText := slices.ContainsFunc(schema, func(field query.Field) bool { return field.Type == query.Text && field.Pushdown != query.PushdownNone })
	if hasText && !pushesText {
		addField(query.Field{Name: renderedTextField, Type: query.Text})
	}
	if c.hasAttachments() {
		addField(query.Field{Name: email.FieldAttachments, Type: query.Text})
		addField(query.Field{Name: email.FieldAttachmentText, Type: query.Text})
	}
	if c.isPartitioned() {
		addField(query.Field{Name: c.Partitions.Field, Type: query.Keyword, Pushdown: query.PushdownInexact})
	} else if c.usesPlaceholder(placeholderIDEqual) {
		addField(query.Field{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID})
	}
	for index := range schema {
		if slices.Contains(c.presetParticipants, schema[index].Name) {
			schema[index].Traits |= query.TraitParticipant
		}
	}
	slices.SortFunc(schema, func(left, right query.Field) int { return strings.Compare(left.Name, right.Name) })
	return schema
}

func (c *connector) usesPlaceholder(name string) bool {
	_, isUsed := c.placeholderUses[name]
	return isUsed
}

func (c *connector) buildCapabilities(settings *config.Source) source.Capabilities {
	capabilities := source.Capabilities{
		ConjunctionsOnly: true, HasLocators: true, Sortable: c.isSortable(), OrdersTiesByID: c.OrdersTiesByID, MaxIDBytes: c.MaxIDBytes,
		MaxPageSize: c.maxPageSize, MaxRowBytes: settings.MaxRowBytes, FixedPageSize: !c.Paging.VariableLimit,
		MaxCursorBytes: c.maxCursorBytes, MaxTimeCursorBytes: c.maxCursorBytes,
		NullKeys: c.getNullKeys(), IsUnverified: !c.isContractDeclared(),
		MaySortNullsLast: c.Preset == "", HasTimeInEveryRow: c.Preset != "", // The presets sort by a time that every record has.
	}
	if len(c.details) > 0 || c.hasAttachments() {
		capabilities.RowCost = detailRowCost
	}
	if c.hasAttachments() {
		capabilities.MaxFileMemoryBytes = c.environment.MaxFileMemoryBytes
	}
	switch c.Paging.Type {
	case pagingCursor, pagingLink:
		if c.hasExactTotal() || c.Response.MaxResults > 0 {
			capabilities.MaxCursorBytes = getMaxCountedCursorBytes(c.maxCursorBytes)
			capabilities.MaxTimeCursorBytes = capabilities.MaxCursorBytes
		}
	case pagingOffset:
		capabilities.CursorType, capabilities.FixedPageSize = source.CursorOffset, !c.usesPlaceholder(placeholderLimit)
	case pagingPage:
		capabilities.CursorType = source.CursorPageNumber
		capabilities.FixedPageSize = true
	case pagingKeyset, pagingTime:
		capabilities.CursorType = source.CursorKeyset
		capabilities.FixedPageSize = false
		capabilities.MaxCursorBytes, capabilities.MaxTimeCursorBytes = c.getMaxKeyCursorBytes(), maxTimeCursorBytes
		if c.Paging.Type == pagingTime {
			capabilities.MaxCursorBytes = maxTimeCursorBytes
		}
		if capabilities.Sortable {
			// A full page in a time order must fit in one reply together with the rows that are read again.
			capabilities.MaxPageSize -= min(seekOverhead, c.maxPageSize/4)
			capabilities.RangeCursors = c.describeRangeCursors()
		}
	}
	capabilities.CursorFormat = c.formatCursorSettings(c.Variables)
	if capabilities.FixedPageSize {
		capabilities.CursorFormat += fmt.Sprintf(" %d", c.maxPageSize)
	}
	return capabilities
}

func (c *connector) formatCursorSettings(variables map[string]string) string {
	return fmt.Sprintf("rest %s %q %q %q %q", c.Paging.Type, c.Request.Path, variables, c.Paging.Key, c.Orders[source.OrderSource])
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if c.Preset == "jira" && request.RuleRevision == source.RuleRevisionFormat6 {
		c = c.cloneWithoutJiraAddresses()
	}
	if len(request.Locators) > 0 {
		return c.fetchLocatedRows(ctx, request, nil, yield)
	}
	listed, err := c.readBatch(ctx, request)
	if err != nil {
		return source.Cursor{}, err
	}
	return c.emitBatch(ctx, request, listed, yield)
}

func (c *connector) readBatch(ctx context.Context, request source.PageRequest) (*batch, error) {
	switch {
	case c.hasOpaqueCursor():
		return c.readByCursor(ctx, request)
	case c.isAddressable():
		return c.readByAddress(ctx, request)
	case request.UsesRangeCursors:
		return c.readRange(ctx, request)
	case request.Order != source.OrderSource:
		return c.readByTime(ctx, request)
	case c.Paging.Type == pagingKeyset:
		return c.readByKey(ctx, request)
	default:
		request.Order = source.OrderOldest
		return c.readByTime(ctx, request)
	}
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	if c.Response.Total == "" {
		return api.HitCount{}, errors.ErrUnsupported
	}
	if err := c.checkScopeColumns(ctx); err != nil {
		return api.HitCount{}, err
	}
	sent := c.newCall(source.PageRequest{Filter: filter, Order: source.OrderSource})
	sent.limit = 1
	sent.values[placeholderCount] = newTrustedValue("true")
	received, err := c.sendCall(ctx, &sent)
	if err == nil {
		err = c.checkCredentials(ctx)
	}
	if err != nil {
		return api.HitCount{}, err
	}
	total := received.readTotal(c.Response.Total)
	if rows := received.body.Get(c.Response.Rows); total < 0 && !c.isEmptyList(received, rows, false) {
		return api.HitCount{}, newMissingTotalError()
	}
	isSuperset := slices.ContainsFunc(sent.predicates, func(predicate *query.Predicate) bool { return !c.isExact(predicate) })
	return api.HitCount{Count: max(total, 0), Exact: c.hasExactTotal() && !isSuperset}, nil
}

func (c *connector) KeepWarm(ctx context.Context) { httpsource.KeepWarm(ctx, c.client, c.baseURL) }

func (c *connector) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

// prefixDetail names the request to which a failure of the source belongs.
func prefixDetail(keyPath string, err error) error {
	failure, isFailure := errors.AsType[*source.Error](err)
	if !isFailure {
		return err
	}
	described := *failure
	described.Detail = keyPath + ": " + failure.Detail
	return &described
}

func newInvalidReplyError(format string, arguments ...any) *source.Error {
	return source.Errorf(api.SourceInvalidResponse, format, arguments...)
}

func newForeignCursorError() *source.Error {
	return source.Errorf(api.SourceReconfigured, "the cursor was not issued under this paging configuration")
}
