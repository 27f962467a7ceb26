package network

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// tokenTransport takes a second to issue the tokens "1", "2" and so on. It has no socket, so a test can use a fake clock.
type tokenTransport struct{ tokenCount int }

func (e *tokenTransport) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Second)
	e.tokenCount++
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	_, _ = fmt.Fprintf(recorder, `{"access_token": "%d", "token_type": "bearer", "expires_in": 3600}`, e.tokenCount)
	return recorder.Result(), nil
}

func TestOAuth2TokenLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := &OAuth2Credentials{TokenURL: "https://login.example", ClientID: "engine", ClientSecret: "secret"}
		tokens, err := credentials.BuildTokenSource(&config.Source{}, TLSOptions{}, ProxyNone, false)
		require.NoError(t, err)
		tokens.client.Transport = new(tokenTransport)
		assertToken := func(expected string, expectedWait time.Duration) {
			startTime := time.Now()
			if token, err := tokens.GetToken(t.Context()); assert.NoError(t, err) {
				assert.Equal(t, "Bearer "+expected, token.Type+" "+token.Value)
			}
			assert.Equal(t, expectedWait, time.Since(startTime))
		}

		// A caller that times out does not cancel the token request that the other callers share.
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var failure *source.Error
		_, err = tokens.GetToken(ctx)
		require.ErrorAs(t, err, &failure)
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
