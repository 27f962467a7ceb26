package httpsource

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// NewResumer returns the source.Content.Resume of first, the response to a request that buildRequest repeats. It is nil unless the
// source offers byte ranges and a strong ETag.
func (a *Admission) NewResumer(
	client *http.Client, first *http.Response, buildRequest func(context.Context) (*http.Request, error),
) func(context.Context, int64) (io.ReadCloser, error) {
	entityTag, byteCount := first.Header.Get("ETag"), first.ContentLength
	if first.Request.Method != http.MethodGet || first.Header.Get("Accept-Ranges") != "bytes" || !strings.HasPrefix(entityTag, `"`) || byteCount < 0 {
		return nil
	}
	return func(ctx context.Context, offset int64) (io.ReadCloser, error) {
		request, err := buildRequest(ctx)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		request.Header.Set("If-Match", entityTag)
		response, err := a.Send(client, request)
		if err != nil {
			return nil, err
		}
		expectedRange := fmt.Sprintf("bytes %d-%d/%d", offset, byteCount-1, byteCount)
		if response.StatusCode == http.StatusPartialContent && response.Header.Get("Content-Range") == expectedRange && response.Header.Get("ETag") == entityTag {
			return response.Body, nil
		}
		defer response.Body.Close()
		switch response.StatusCode {
		case http.StatusOK, http.StatusPartialContent, http.StatusNotFound, http.StatusPreconditionFailed:
			return nil, source.Errorf(api.SourceChanged, "the source did not continue the same version of the original at byte %d", offset)
		default:
			return nil, ClassifyStatus(response.StatusCode, response.Header)
		}
	}
}
