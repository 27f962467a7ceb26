package httpsource

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestResumerContinuesOnlyTheSameVersion(t *testing.T) {
	for name, test := range map[string]struct{ firstTag, laterTag, ignoredHeader, expectedRest string }{
		"unchanged":           {`"1"`, `"1"`, "", "456789"},
		"overwritten":         {`"1"`, `"2"`, "", ""},
		"If-Match is ignored": {`"1"`, `"2"`, "If-Match", ""},
		"Range is ignored":    {`"1"`, `"1"`, "Range", ""},
		"weak ETag":           {firstTag: `W/"1"`},
		"no ETag":             {},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("ETag", []string{test.firstTag, test.laterTag}[requestCount.Add(1)-1])
				request.Header.Del(test.ignoredHeader)
				http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("0123456789"))
			}))
			defer server.Close()
			first, err := server.Client().Get(server.URL)
			require.NoError(t, err)
			defer first.Body.Close()
			resume := NewAdmission(config.Limits{}, 1, source.Environment{}).NewResumer(server.Client(), first, func(ctx context.Context) (*http.Request, error) {
				return http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			})
			if test.laterTag == "" {
				assert.Nil(t, resume)
				return
			}
			body, err := resume(t.Context(), 4)
			if test.expectedRest == "" {
				assert.True(t, HasCode(err, api.SourceChanged), "%v", err)
				return
			}
			require.NoError(t, err)
			defer body.Close()
			rest, err := io.ReadAll(body)
			require.NoError(t, err)
			assert.Equal(t, test.expectedRest, string(rest))
		})
	}
}
