package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
)

func TestTimeoutOfABodyClosesTheConnection(t *testing.T) {
	remote, response := startGateway(t, "", serveCases(t)), httptest.NewRecorder()
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // net/http cancels a request when a read fails.
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, remote.url+"/_site", iotest.ErrReader(os.ErrDeadlineExceeded))
	assert.PanicsWithValue(t, http.ErrAbortHandler, func() { remote.ServeHTTP(response, request) })
}
