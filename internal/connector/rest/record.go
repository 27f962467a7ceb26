package rest

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// recordOptions describes the request for one row.
type recordOptions struct {
	resource `yaml:",inline"`
	// Row is the path of the row in the reply.
	Row string `yaml:"row"`
}

// contentOptions describes the request for the original of a row.
type contentOptions struct {
	resource  `yaml:",inline"`
	MediaType string   `yaml:"media_type"`
	FileName  template `yaml:"file_name"`
}

// recordConnector is a connector whose description can fetch one row or its original. Only such a source announces originals.
type recordConnector struct{ *connector }

func (c recordConnector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	item, err := c.findItem(ctx, c.convertListID(id))
	if err != nil {
		return c.confirmMissingRecord(ctx, err)
	}
	draft, err := c.mapRow(item)
	if err != nil {
		return err
	}
	if err := c.noteMigratedAuthors(ctx, nil, draft); err != nil {
		return err
	}
	if err := c.addSupplements(ctx, nil, draft); err != nil {
		return err
	}
	var row source.Row
	reader := c.newRowReader(source.PageRequest{})
	reader.listsAttachments = true
	reader.readsAttachments = true
	if err := reader.completeRow(ctx, draft); err != nil {
		return err
	}
	if err := c.checkCredentials(ctx); err != nil {
		return err
	}
	draft.id = id // The caller requires the id that it asked for.
	draft.fitTexts(nil, query.Filter{})
	if err := draft.buildRecord(new(record.Builder), &row.Record); err != nil {
		return err
	}
	return yield(&row)
}

// confirmMissingRecord returns err, unless that is ErrRecordNotFound and the credentials are invalid.
func (c *connector) confirmMissingRecord(ctx context.Context, err error) error {
	if errors.Is(err, source.ErrRecordNotFound) {
		return cmp.Or(c.checkCredentials(ctx), err)
	}
	return err
}

// findItem returns the row with this id. A list with the condition {id.eq} is preferred to record.path, because it
// keeps the restrictions of the source, such as its project.
func (c *connector) findItem(ctx context.Context, id string) (gjson.Result, error) {
	if err := c.checkScopeColumns(ctx); err != nil {
		return gjson.Result{}, err
	}
	var items []gjson.Result
	predicate := query.Predicate{Field: source.IDField, Type: query.Keyword, Operator: query.OpEqual, Value: id}
	switch {
	case c.usesPlaceholder(placeholderIDEqual):
		if c.ClassifyPredicate(&predicate) == query.PushdownNone {
			break
		}
		listed, err := c.readBatch(ctx, source.PageRequest{Filter: query.NewFilter(predicate), Order: source.OrderSource, Limit: 2})
		if err != nil {
			return gjson.Result{}, err
		}
		if len(listed.entries) > 1 {
			return gjson.Result{}, errors.ErrUnsupported // The API ignores the condition, so only a scan can find the row.
		}
		for _, listedRow := range listed.entries {
			items = append(items, listedRow.item)
		}
	case c.Record != nil:
		received, err := c.fetchResource(ctx, c.Record.resource, c.bindRow(id), nil)
		if err != nil {
			return gjson.Result{}, classifyMissingRecord(received, err)
		}
		items = append(items, received.body.Get(cmp.Or(c.Record.Row, "@this")))
	default:
		return gjson.Result{}, errors.ErrUnsupported
	}
	index := slices.IndexFunc(items, func(item gjson.Result) bool { return id != "" && c.readID(item) == id })
	if index < 0 {
		return gjson.Result{}, source.ErrRecordNotFound
	}
	return items[index], nil
}

// classifyMissingRecord returns ErrRecordNotFound if the API knows no such id or takes it for malformed, and else err.
func classifyMissingRecord(received *reply, err error) error {
	missingStatuses := []int{http.StatusBadRequest, http.StatusNotFound, http.StatusGone, http.StatusUnprocessableEntity}
	if received != nil && slices.Contains(missingStatuses, received.status) && httpsource.HasCode(err, api.SourceInvalidResponse) {
		return source.ErrRecordNotFound
	}
	return err
}

// OpenContent returns the resource of the option content or, without one, the row as the API gives it.
func (c recordConnector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	id = c.convertListID(id)
	// The credentials may reach rows that the source excludes.
	item, err := c.findItemForContent(ctx, id)
	if err != nil {
		return nil, c.confirmMissingRecord(ctx, err)
	}
	if err := c.checkCredentials(ctx); err != nil {
		return nil, err
	}
	if c.Content == nil {
		body := io.NopCloser(strings.NewReader(item.Raw))
		return &source.Content{Body: body, FileName: id + ".json", MediaType: "application/json", ByteCount: int64(len(item.Raw))}, nil
	}
	values := c.bindRow(id)
	response, refusal, err := c.openResource(ctx, c.Content.resource, values) //nolint:bodyclose // The caller closes Content.Body.
	if err != nil {
		return nil, classifyMissingRecord(refusal, err)
	}
	values[placeholderRowID] = newTrustedValue(id)
	fileName, _ := c.Content.FileName.expandEscaped(values)
	return &source.Content{
		Body: response.Body, FileName: fileName, ByteCount: response.ContentLength, IsRequestInFlight: true,
		MediaType: cmp.Or(c.Content.MediaType, response.Header.Get("Content-Type")),
		Resume: c.admission.NewResumer(c.client, response, func(ctx context.Context) (*http.Request, error) {
			request, err := c.buildResourceRequest(ctx, c.Content.resource, c.bindRow(id))
			if err == nil {
				request.Header.Set("Accept", "*/*")
			}
			return request, err
		}),
	}, nil
}
