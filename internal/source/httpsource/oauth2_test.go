package httpsource

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// tokenEndpoint issues the tokens "1", "2" and so on, each valid for an hour.
type tokenEndpoint struct {
	latency    time.Duration
	tokenCount atomic.Int32
}

func (e *tokenEndpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	time.Sleep(e.latency)
	writer.Header().Set("Content-Type", "application/json")
	if _, secret, _ := request.BasicAuth(); secret != "secret" || request.PostFormValue("scope") != "read" { //nolint:gosec // The body comes from the test.
		writer.WriteHeader(http.StatusUnauthorized)
		_, _ = fmt.Fprint(writer, `{"error": "invalid_client", "error_description": "marker"}`)
		return
	}
	_, _ = fmt.Fprintf(writer, `{"access_token": "%d", "token_type": "bearer", "expires_in": 3600}`, e.tokenCount.Add(1))
}

// RoundTrip serves a request without a socket, so that a test can use a fake clock.
func (e *tokenEndpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	e.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func formatOAuth2Options(tokenURL, secret string) string {
	return fmt.Sprintf("credentials: {oauth2: {token_url: %q, client_id: engine, client_secret: %s, scopes: [read]}}", tokenURL, secret)
}

func TestOAuth2TokenLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := &tokenEndpoint{latency: time.Second}
		authorizer, err := parseOptions(t, formatOAuth2Options("https://login.example", "secret")).BuildAuthorizer(&config.Source{})
		require.NoError(t, err)
		authorizer.(*oauth2Authorizer).client.Transport = endpoint
		assertToken := func(expected string, expectedWait time.Duration) {
			header, startTime := http.Header{}, time.Now()
			if assert.NoError(t, authorizer.Authorize(t.Context(), header)) {
				assert.Equal(t, "Bearer "+expected, header.Get("Authorization"))
			}
			assert.Equal(t, expectedWait, time.Since(startTime))
		}

		// A caller that times out does not cancel the token request that the other callers share.
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var failure *source.Error
		require.ErrorAs(t, authorizer.Authorize(ctx, http.Header{}), &failure)
		assert.Equal(t, api.SourceTimeout, failure.Code)
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() { assertToken("1", 900*time.Millisecond) })
		}
		callers.Wait()

		time.Sleep(50 * time.Minute)
		assertToken("1", 0)
		time.Sleep(2 * time.Second)
		assertToken("2", 0)
		time.Sleep(time.Hour)
		assertToken("3", time.Second)
	})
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
