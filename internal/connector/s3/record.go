package s3

import (
	"context"
	"net/http"
	"path"

	"github.com/fedsearch/fedsearch/internal/source"
)

const maxKeyBytes = 1024

func (c *connector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	listed, err := c.FindRecord(ctx, id)
	if err != nil {
		return nil, err
	}
	response, refused, err := c.sendGet(ctx, id, nil)
	switch {
	case err != nil:
		return nil, err
	case refused == nil && isSubstitute(response.Header, response.ContentLength, listed, source.RuleRevisionCurrent):
		_ = response.Body.Close() // The body is not the original.
		return nil, newSubstituteError()
	case refused == nil:
		return &source.Content{
			Body: response.Body, FileName: path.Base(id), MediaType: response.Header.Get("Content-Type"), ByteCount: response.ContentLength,
			IsRequestInFlight: true,
			Resume:            c.admission.NewResumer(c.client, response, func(ctx context.Context) (*http.Request, error) { return c.buildGetRequest(ctx, id, nil) }),
		}, nil
	case refused.code == "NoSuchKey":
		if _, err := c.FindRecord(ctx, id); err != nil {
			return nil, err
		}
	}
	if reason := refused.getReason(); reason != "" {
		refused.failure.Detail = "the store does not serve this object: " + string(reason)
	}
	return nil, refused.failure
}
