package s3

import (
	"context"
	"net/http"
	"path"
	"strings"

	"github.com/fedsearch/fedsearch/internal/source"
)

const maxKeyBytes = 1024

// findRecord asks the listing, so that an id is requested as a path only if it is the key of a row. A server that
// resolves "..", or an empty key, could otherwise lead out of the prefix.
func (c *connector) findRecord(ctx context.Context, id string) (*object, error) {
	if id == "" || len(id) > maxKeyBytes || !strings.HasPrefix(id, c.Prefix) {
		return nil, source.ErrRecordNotFound
	}
	found, err := c.findObject(ctx, id)
	if err == nil && (found == nil || found.isDirectory()) {
		return nil, source.ErrRecordNotFound
	}
	return found, err
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	found, err := c.findRecord(ctx, id)
	if err != nil {
		return err
	}
	var row source.Row
	if err := describeObject(found).Encode(&row.Record); err != nil {
		return err
	}
	return yield(&row)
}

func (c *connector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	if _, err := c.findRecord(ctx, id); err != nil {
		return nil, err
	}
	response, refused, err := c.sendGet(ctx, id, nil) //nolint:bodyclose // The caller closes it.
	switch {
	case err != nil:
		return nil, err
	case refused == nil:
		return &source.Content{
			Body: response.Body, FileName: path.Base(id), MediaType: response.Header.Get("Content-Type"), ByteCount: response.ContentLength,
			IsRequestInFlight: true,
			Resume:            c.admission.NewResumer(c.client, response, func(ctx context.Context) (*http.Request, error) { return c.buildGetRequest(ctx, id, nil) }),
		}, nil
	case refused.code == "NoSuchKey":
		if _, err := c.findRecord(ctx, id); err != nil {
			return nil, err
		}
	}
	if reason := refused.getReason(); reason != "" {
		refused.failure.Detail = "the store does not serve this object: " + string(reason)
	}
	return nil, refused.failure
}
