// Package opensearch reads OpenSearch and Elasticsearch with search_after, in one search a page.
//
// It opens no scroll and no point in time: their ids do not fit in a token, and they hold state on the server.
package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// maxResultWindow is the default of index.max_result_window, which bounds the size of a search.
	maxResultWindow = 10_000
	// maxDocumentBytes bounds a reply that is not a page.
	maxDocumentBytes = 64 << 20
	// warmConnectionCount leaves a few pages a connection while the mapping is reloaded.
	warmConnectionCount = 4
)

// object is a JSON object of a request.
type object = map[string]any

type options struct {
	httpsource.Options `yaml:",inline"`
	Store              store.Options `yaml:",inline"`

	URL     string `yaml:"url"`
	Index   string `yaml:"index"`
	IDField string `yaml:"id_field"`
	// Paths maps a member of a row to its path in a document. A member that is not a field is returned but not searched.
	Paths map[string]string `yaml:"paths"`
	// RegexpQueries must be false for a cluster that sets search.allow_expensive_queries to false.
	RegexpQueries bool `yaml:"regexp_queries"`
	// SourceFiltering has the cluster send only the members of a row, which saves bytes where documents hold much else. See filteringMode.
	SourceFiltering bool        `yaml:"source_filtering"`
	AWS             *awsOptions `yaml:"aws"`
}

// member is one member of a row, other than its id.
type member struct {
	name, path string
	// fieldType is zero for a member that is not a field.
	fieldType query.FieldType
}

type connector struct {
	options      options
	members      []member
	capabilities source.Capabilities
	environment  source.Environment
	clusterURL   *url.URL
	indexURL     *url.URL
	client       *http.Client
	// signer is nil unless the entry has the key aws.
	signer *httpsource.AWSSigner

	mapping      atomic.Pointer[mapping]
	mappingLoads singleflight.Group
	// mappingWaiters has a *source.Monitor as the key for each call of reloadMapping.
	mappingWaiters sync.Map
	// verifiedMapping is the last result of loadVerifiedMapping.
	verifiedMapping           atomic.Pointer[mapping]
	isSettingsEndpointRefused atomic.Bool
	inlineCheckSupport        atomic.Int32
	replySizes                replySizes
	membership                membership
}

// Open returns the connector of a source of type opensearch.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	spelling.BuildTables()
	c := &connector{options: options{RegexpQueries: true}, environment: environment}
	if err := settings.DecodeOptions(&c.options); err != nil {
		return nil, err
	}
	clusterURL, err := c.options.ParseURL(c.options.URL)
	switch {
	case err != nil:
		return nil, settings.Errorf("url", "%v", err)
	case strings.Trim(c.options.Index, ".") == "" || strings.ContainsAny(c.options.Index, `/\?#% `):
		return nil, settings.Errorf("index", "expected the name of an index, alias or data stream, or a pattern")
	case c.options.IDField == "":
		return nil, settings.Errorf("id_field", "a value is required: a unique keyword or integer field, or _id")
	case settings.MaxPageSize >= maxResultWindow:
		return nil, settings.Errorf("max_page_size", "expected at most %d", maxResultWindow-1)
	}
	c.clusterURL, c.indexURL = clusterURL, clusterURL.JoinPath(c.options.Index)
	c.members = c.listMembers(settings.Fields)
	cursorFormat := fmt.Sprintf("opensearch %q %q %q", c.options.Index, c.options.IDField, c.findPath(keyset.TimeField))
	// What the cluster can match depends on the mapping, which the planner does not know. Every clause is
	// therefore a superset, down to match_all.
	c.capabilities, err = c.options.Store.BuildCapabilities(settings, query.PushdownInexact, cursorFormat)
	if err != nil {
		return nil, err
	}
	store.EnableWordSearch(c.capabilities.Schema, settings)
	c.capabilities.HasLocators = true
	c.capabilities.ReportsStreamFormat = true
	if c.signer, err = c.options.buildSigner(settings); err != nil {
		return nil, err
	}
	c.options.Pool.WarmCount = warmConnectionCount
	c.client, err = c.options.BuildClient(settings, environment)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	return c, nil
}

func (c *connector) findPath(name string) string {
	if name == "id" {
		return c.options.IDField
	}
	return cmp.Or(c.options.Paths[name], name)
}

// listMembers returns the fields, then the other members of Paths.
func (c *connector) listMembers(fields query.Schema) []member {
	var members []member
	for _, field := range fields {
		members = append(members, member{name: field.Name, path: c.findPath(field.Name), fieldType: field.Type})
	}
	for _, name := range slices.Sorted(maps.Keys(c.options.Paths)) {
		if _, isField := fields.Find(name); !isField {
			members = append(members, member{name: name, path: c.findPath(name)})
		}
	}
	return members
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) Close() error {
	c.client.CloseIdleConnections()
	return nil
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (next source.Cursor, err error) {
	err = c.runWithMembershipCheck(ctx, func() (err error) {
		next, err = c.fetchUncheckedPage(ctx, request, yield)
		return err
	})
	return next, err
}

func (c *connector) fetchUncheckedPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if len(request.Locators) > 0 {
		return source.Cursor{}, c.fetchLocatedRows(ctx, request, yield)
	}
	mapping, err := c.getMappingForRequest(ctx, request)
	if err != nil {
		return source.Cursor{}, err
	}
	if err := c.reportStreamFormat(ctx, mapping, request); err != nil {
		return source.Cursor{}, err
	}
	if request.IsUnverified != nil && c.mayOmitOlderDocuments(mapping, request) {
		*request.IsUnverified = true
	}
	return c.fetchWithUnreadableRow(ctx, mapping, request, yield)
}

// fetchDocuments is FetchPage for the documents of the readable indexes.
func (c *connector) fetchDocuments(
	ctx context.Context, m *mapping, request source.PageRequest, yield func(*source.Row) error,
) (source.Cursor, error) {
	hasRows, next := false, source.Cursor{}
	err := c.runWithIndexCheck(ctx, m, request.Filter, func(check *indexCheck) (err error) {
		next, err = c.searchRows(ctx, m, request, c.buildQuery(m, request), check, func(row *source.Row) error {
			hasRows = true
			return yield(row)
		})
		return err
	})
	// Only the sort values of a hit show the type by which the cluster has compared the cursor.
	if errors.Is(err, errMalformedReply) || isUnreadableIndexError(err) || err == nil && !hasRows && request.Cursor.Valid {
		err = cmp.Or(c.verifyStreamFormat(ctx, m), err)
	}
	return next, err
}

// searchRows yields the documents that match clause, which stands for the filter of request.
func (c *connector) searchRows(
	ctx context.Context, m *mapping, request source.PageRequest, clause object, check *indexCheck,
	yield func(*source.Row) error,
) (source.Cursor, error) {
	after, err := keyset.DecodeCursor(request)
	if err != nil {
		return source.Cursor{}, err
	}
	request.Limit = min(request.Limit, max(m.maxResultWindow-1, 1))
	reader := hitReader{
		connector: c, members: c.selectMembers(request), mapping: m, order: request.Order, yield: yield, body: hitBody{memory: request.Memory},
		page: keyset.NewPage(request, after, c.capabilities, m.compareIDs), residual: request.Residual, lastKey: after,
		suppliesSortKey: request.UsesContract && request.Order != source.OrderSource, check: *check,
	}
	err = reader.readPage(ctx, request, clause)
	if err == nil && reader.isFirstReply {
		err = reader.page.CheckMatchCount(reader.totalHits.Value)
	}
	// The count of requireIDs follows the inline check.
	check.isPassed = reader.check.isPassed && !reader.hasExtremeID
	if err == nil && reader.hasExtremeID {
		err = c.requireIDs(ctx, m, clause)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	if !reader.isFirstReply {
		return reader.page.GetUncountedNextCursor(), nil
	}
	return reader.page.GetNextCursor(), nil
}

// requireIDs fails if a document that matches clause has no id.
func (c *connector) requireIDs(ctx context.Context, m *mapping, clause object) error {
	count, err := c.countDocuments(ctx, m, object{"bool": object{"filter": clause, "must_not": object{"exists": object{"field": m.sortPath}}}})
	if err == nil && count > 0 {
		return errMissingID
	}
	return err
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	err := store.FetchRecord(ctx, c, id, yield)
	if m := c.mapping.Load(); errors.Is(err, source.ErrRecordNotFound) && m != nil && !m.unreadable.isEmpty() {
		name := m.unreadable.listNames()[0]
		return source.Errorf(api.SourceInvalidResponse, "no readable index has the record, and the index %s is %s", name, m.unreadable.causeByName[name])
	}
	return err
}

// OpenContent is unsupported: the whole document would show members that the configuration does not name.
func (*connector) OpenContent(context.Context, string) (*source.Content, error) {
	return nil, errors.ErrUnsupported
}

func (c *connector) DescribeScope() string {
	return fmt.Sprintf("the indexes %s, hidden ones included, on %s", c.options.Index, c.indexURL.Host) + source.FormatIDRemark(c.options.IDField)
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	request := source.PageRequest{Filter: filter}
	mapping, err := c.getMappingForRequest(ctx, request)
	if err != nil {
		return api.HitCount{}, err
	}
	var count int64
	err = c.runWithMembershipCheck(ctx, func() (err error) {
		count, err = c.countDocuments(ctx, mapping, c.buildQuery(mapping, request))
		return err
	})
	if !mapping.unreadable.isEmpty() {
		return api.HitCount{Count: count + 1}, err // The row of the unreadable indexes counts too.
	}
	return api.HitCount{Count: count, Exact: filter.Kind == query.KindTrue}, err
}

func (c *connector) countDocuments(ctx context.Context, m *mapping, clause object) (int64, error) {
	var reply struct {
		Hits        struct{ Total struct{ Value int64 } }
		HasTimedOut bool         `json:"timed_out"`
		Shards      *shardCounts `json:"_shards"`
	}
	// _count would not report a timeout, could not disable a pipeline, and would continue after its client has left.
	body := m.replacePipeline(object{"query": m.unreadable.addAliasFilters(clause), "size": 0, "track_total_hits": true})
	if err := c.fetchDocument(ctx, c.getSearchURL(m, "_search", searchParameters), &reply, body); err != nil {
		return 0, err
	}
	if reply.HasTimedOut {
		return 0, errSearchTimeout
	}
	return reply.Hits.Total.Value, c.checkShards(m, reply.Shards)
}

func (c *connector) getIndexURL(endpoint, parameters string) *url.URL {
	address := c.indexURL.JoinPath(endpoint)
	address.RawQuery = parameters
	return address
}

// sendLines returns a reply with status 200. The body has one line for each of lines, and a request without any is a GET.
func (c *connector) sendLines(ctx context.Context, address *url.URL, lines ...object) (*http.Response, error) {
	method, encoded := http.MethodGet, new(bytes.Buffer)
	for _, line := range lines {
		method = http.MethodPost
		if err := json.NewEncoder(encoded).Encode(line); err != nil {
			return nil, source.Errorf(api.SourceReconfigured, "the cursor does not fit the type of id_field")
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, address.String(), encoded)
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	request.Header.Set("Content-Type", "application/json")
	if isUncompressed(ctx) {
		request.Header.Set("Accept-Encoding", "identity")
	}
	if len(lines) > 1 {
		request.Header.Set("Content-Type", "application/x-ndjson")
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return nil, err
	}
	if failure := httpsource.ClassifyStatus(response.StatusCode, response.Header); failure != nil {
		defer response.Body.Close()
		const maxErrorBytes = 4 << 10
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status alone is enough.
		return nil, c.refineFailure(failure, response.StatusCode, body)
	}
	return response, nil
}

// refineFailure adds what the body of an error reply says to failure, and discards the mapping, which may have changed.
func (c *connector) refineFailure(failure *source.Error, status int, body []byte) error {
	failure.Detail += describeErrorType(body)
	// A shard that closes between the query and the fetch phase gives status 404. A retry has a new search context.
	if status == http.StatusNotFound && strings.Contains(failure.Detail, "search_context_missing_exception") {
		failure.Code = api.SourceUnreachable
	}
	c.mapping.Store(nil)
	return failure
}

var (
	errorTypePattern  = regexp.MustCompile(`"type" ?: ?"([a-z_]{1,60}_exception)"`)
	errorIndexPattern = regexp.MustCompile(`[{,] ?"index" ?: ?"([\w.+-]{1,255})"`)
)

// describeErrorType names the exception of an error reply, and its index. Its reason is left out, because it may quote a value.
func describeErrorType(body []byte) string {
	exception, index := errorTypePattern.FindSubmatch(body), errorIndexPattern.FindSubmatch(body)
	switch {
	case exception == nil:
		return ""
	case index == nil:
		return fmt.Sprintf(" (%s)", exception[1])
	default:
		return fmt.Sprintf(" (%s in the index %s)", exception[1], index[1])
	}
}

func (c *connector) fetchDocument(ctx context.Context, address *url.URL, target any, lines ...object) error {
	response, err := c.sendLines(ctx, address, lines...)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	document, err := httpsource.BufferBody(response, maxDocumentBytes, nil)
	if err != nil {
		return err
	}
	if json.Unmarshal(document, target) != nil {
		return errMalformedReply
	}
	return nil
}
