package imap

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// newRefusingServer returns a server of 5 messages, which answers status to each FETCH that asks for the body of one of refusedUIDs.
func newRefusingServer(status string, refusedUIDs ...uint32) scriptedServer {
	all := scriptedServer{uids: []uint32{1, 2, 3, 4, 5}}
	isRefused := func(words []string) bool {
		if words[0] == "UID" {
			words = words[1:]
		}
		return words[0] == "FETCH" && (strings.Contains(strings.Join(words, " "), "BODY.PEEK[TEXT]") || strings.Contains(words[2], "BODY.PEEK[]")) &&
			slices.ContainsFunc(all.selectUIDs(strings.Replace(words[1], "*", "5", 1)), func(uid uint32) bool { return slices.Contains(refusedUIDs, uid) })
	}
	server := all
	server.getStatus = func(command string) string { return map[bool]string{true: status}[isRefused(strings.Fields(command))] }
	server.getReply = func(words []string) string { return map[bool]string{true: "* OK nothing\r\n"}[isRefused(words)] }
	return server
}

func TestMessageThatIsUnavailableIsWithheld(t *testing.T) {
	for _, status := range []string{"NO failed", "NO [UNAVAILABLE] UID FETCH Server error - Please try again later", "NO [INUSE] the message is locked"} {
		connector := newRefusingServer(status, 2).openConnector(t)
		rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra"))
		require.Equal(t, []string{"1", "2", "3", "4", "5"}, conformance.ListIDs(rows), status)
		for index, row := range rows {
			assert.Equal(t, index == 1, strings.Contains(string(row.JSON), "refused by the server"), "%s: %s", status, row.JSON)
		}
	}
}

func TestServerWhoseMessagesAreAllUnavailableIsRateLimited(t *testing.T) {
	connector := newRefusingServer("NO [UNAVAILABLE] try again later", 1, 2, 3, 4, 5).openConnector(t)
	conformance.RequireFailure(t, connector, conformance.NewRequest(t, connector, "zebra"), api.SourceRateLimited, "FETCH")
}

func TestUserWithoutAnAccessTokenIsWithheld(t *testing.T) {
	var refusalStatus atomic.Int64
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, _ := base64.RawURLEncoding.DecodeString(strings.Split(request.FormValue("assertion")+".", ".")[1])
		writer.Header().Set("Content-Type", "application/json")
		if !strings.Contains(string(claims), `"sub":"ann"`) {
			writer.WriteHeader(int(refusalStatus.Load()))
			fmt.Fprint(writer, `{"error": "invalid_grant"}`)
			return
		}
		fmt.Fprint(writer, `{"access_token": "a", "token_type": "Bearer", "expires_in": 3600}`)
	}))
	defer provider.Close()
	privateKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	account, err := json.Marshal(map[string]string{
		"client_email": "search@project.example", "token_uri": provider.URL,
		"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(privateKey)})),
	})
	require.NoError(t, err)
	accountPath := filepath.Join(t.TempDir(), "account.json")
	require.NoError(t, os.WriteFile(accountPath, account, 0o600))
	openMailboxes := func(names string) source.Connector {
		entry := scriptedServer{uids: []uint32{5}}.startListening(t, "*", "mailboxes: "+names)
		return openConnector(t, strings.Replace(entry, "username: a, password: b", fmt.Sprintf("oauth2: {service_account_file: %q}", accountPath), 1))
	}
	for _, status := range []int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden} {
		refusalStatus.Store(int64(status))
		assert.ElementsMatch(t, []string{"ann.7.5", "gone.0.0"}, conformance.ListIDs(conformance.ReadRows(t, openMailboxes("[ann, gone]"), source.PageRequest{})))
	}
	conformance.RequireFailure(t, openMailboxes("[gone, left]"), source.PageRequest{}, api.SourceUnreachable, "no token was issued")
	refusalStatus.Store(http.StatusServiceUnavailable)
	conformance.RequireFailure(t, openMailboxes("[ann, gone]"), source.PageRequest{}, api.SourceUnreachable, "no token was issued")
}
