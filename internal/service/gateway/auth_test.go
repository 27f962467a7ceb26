package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestTokenFileAsEditorsSaveIt(t *testing.T) {
	const first, second = "first-token-0123456789", "second#token-0123456789"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(second)
	require.NoError(t, err)
	for _, content := range []string{utf16, "\ufeff" + first + "\r\n\ufeff" + second, second + "  # since March\n", first + "\r" + second + "\r"} {
		opened, err := loadGateway(t, "auth: {token_file: "+writeFile(t, "tokens", content)+"}", "name: a\ntype: native\nurl: http://127.0.0.1:1", io.Discard)
		require.NoError(t, err)
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+second)
		opened.ServeHTTP(recorder, request)
		assert.Equal(t, http.StatusOK, recorder.Code, "%q", content)
	}
}
