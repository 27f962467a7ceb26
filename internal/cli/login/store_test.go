package login

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// startServer issues tokens that consist of the user id, a colon and one character for each renewal. A code is such a token.
func startServer(t *testing.T) (serverURL string) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token := request.FormValue("code") + request.FormValue("refresh_token")
		var reply any = map[string]string{"access_token": token, "refresh_token": token + "+"}
		if request.URL.Path == "/v1/session" {
			userID, _, _ := strings.Cut(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "), ":")
			reply = api.Session{UserID: userID}
		}
		writer.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(writer).Encode(reply))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func signIn(t *testing.T, serverURL, code string) {
	_, err := NewStore(serverURL).SignIn(t.Context(), strings.NewReader(""), func(signInURL string) {
		parsed, err := url.Parse(signInURL)
		require.NoError(t, err)
		callbackURL := parsed.Query().Get("redirect_uri") + "?" + url.Values{"state": parsed.Query()["state"], "code": {code}}.Encode()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, callbackURL, nil)
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	})
	require.NoError(t, err)
}

func TestRunningCommandAdoptsOnlyASessionOfItsOwnUser(t *testing.T) {
	serverURL := startServer(t)
	store, token := NewStore(serverURL), ""
	getNextToken := func() (err error) {
		store.InvalidateBearerToken(token)
		next, err := store.GetBearerToken(t.Context())
		if err == nil {
			token = next
		}
		return err
	}
	for _, code := range []string{"alice:1", "alice:2"} {
		signIn(t, serverURL, code)
		for _, expected := range []string{code, code + "+", code + "++"} {
			require.NoError(t, getNextToken())
			assert.Equal(t, expected, token)
		}
	}
	signIn(t, serverURL, "bob:1")
	for range 2 {
		require.ErrorContains(t, getNextToken(), "replaced the session")
	}
	store = NewStore(serverURL)
	require.NoError(t, getNextToken())
	assert.Equal(t, "bob:1", token)
}

func TestSessionWithoutAUserIDIsRenewed(t *testing.T) {
	store := NewStore(startServer(t))
	path, err := store.getPath()
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(`{"access_token":"alice:1","refresh_token":"alice:2","expiry":"2020-01-01T00:00:00Z"}`), 0o600))
	for _, expected := range []string{"alice:2", "alice:2+"} {
		token, err := store.GetBearerToken(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expected, token)
		store.InvalidateBearerToken(token)
	}
}
