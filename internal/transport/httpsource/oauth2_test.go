package httpsource

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tokenEndpoint issues the tokens "1", "2" and so on, each valid for an hour.
type tokenEndpoint struct {
	tokenCount atomic.Int32
}

func (e *tokenEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	if _, secret, _ := request.BasicAuth(); secret != "secret" || request.PostFormValue("scope") != "read" { //nolint:gosec // The body comes from the test.
		writer.WriteHeader(http.StatusUnauthorized)
		_, _ = fmt.Fprint(writer, `{"error": "invalid_client", "error_description": "marker"}`)
		return
	}
	_, _ = fmt.Fprintf(writer, `{"access_token": "%d", "token_type": "bearer", "expires_in": 3600}`, e.tokenCount.Add(1))
}

func formatOAuth2Options(tokenURL, secret string) string {
	return fmt.Sprintf("credentials: {oauth2: {token_url: %q, client_id: engine, client_secret: %s, scopes: [read]}}", tokenURL, secret)
}

func TestOAuth2ReplacesRejectedToken(t *testing.T) {
	tokenServer := startServer(t, (&tokenEndpoint{}).ServeHTTP)
	server := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer 2" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	})
	client := buildClient(t, formatOAuth2Options(tokenServer.URL, "secret"))
	_, failure := fetchBody(t, client, server.URL)
	require.NotNil(t, failure)
	_, failure = fetchBody(t, client, server.URL)
	assert.Nil(t, failure)
}

func TestOAuth2WrongSecret(t *testing.T) {
	server := startServer(t, (&tokenEndpoint{}).ServeHTTP)
	_, failure := fetchBody(t, buildClient(t, formatOAuth2Options(server.URL, "wrong")), server.URL)
	require.NotNil(t, failure)
	assert.Equal(t, "OAuth 2 token request: refused with HTTP status 401; check credentials.oauth2", failure.Detail)
}
