package node_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
)

func formatOIDC(provider *authtest.Provider, further string) string {
	return fmt.Sprintf("auth: {mode: oidc, issuer: '%s', client_id: %s, client_secret: %s, %s}\n",
		provider.URL, authtest.ClientID, authtest.ClientSecret, further)
}

func TestEveryPageIsAuthorizedAgain(t *testing.T) {
	t.Parallel()
	provider, source := authtest.StartProvider(t), startMockSource(t, 1000)
	sources := "sources:\n" + source.formatEntry("mail") + source.formatEntry("tickets")
	node := newProcess(t, formatOIDC(provider, "grants: {legal: ['*'], support: [tickets]}")+sources).start()
	signIn := func(subject string, groups ...string) {
		node.bearerToken = provider.SignToken(authtest.Claims{"sub": subject, "groups": groups})
	}
	node.assertRefusal(firstPage, api.CodeUnauthenticated)
	signIn("owner", "legal")
	bookmark := api.SearchRequest{PageToken: node.mustFetchPage(firstPage).NextPageToken}
	expected := node.mustFetchPage(bookmark)

	signIn("owner", "support")
	node.assertRefusal(bookmark, api.CodeForbidden)
	assert.NotContains(t, string(node.mustSend("/v1/sources", nil).body), "mail")
	health := string(node.mustSend("/v1/sources/health", nil).body)
	assert.Contains(t, health, "tickets")
	assert.NotContains(t, health, "mail")
	signIn("outsider")
	node.assertRefusal(firstPage, api.CodeForbidden)

	signIn("colleague", "legal")
	assert.Equal(t, expected, node.mustFetchPage(bookmark))
	node.reloadAfter(func() { node.writeConfig(formatOIDC(provider, "grants: {legal: [tickets]}") + sources) })
	node.assertRefusal(bookmark, api.CodeForbidden)
}

func TestBrowserSignsInAndOut(t *testing.T) {
	t.Parallel()
	provider := authtest.StartProvider(t)
	provider.SignInClaims = authtest.Claims{"sub": "u1", "preferred_username": "alice", "groups": "legal"}
	sources := "sources:\n" + startMockSource(t, 10).formatEntry("mail")
	node := newProcess(t, formatOIDC(provider, "")+sources).start()
	node.reloadAfter(func() {
		node.writeConfig(formatOIDC(provider, "grants: {legal: [mail]}, public_url: '"+node.url+"'") + sources)
	})
	node.client.Jar, _ = cookiejar.New(nil)

	assert.Contains(t, node.mustSend("/auth/login", nil).header.Get("Content-Type"), "text/html")
	assert.JSONEq(t, `{"auth_mode": "oidc", "user": "alice", "user_id": "u1"}`, string(node.mustSend("/v1/session", nil).body))
	assert.Len(t, node.mustFetchPage(firstPage).Rows, 10)
	assert.Equal(t, http.StatusOK, node.mustSend("/auth/logout", "").status)
	node.assertRefusal(firstPage, api.CodeUnauthenticated)
}

// installCertificate writes a new self-signed certificate, and makes the client trust only that one.
func installCertificate(t *testing.T, node *process) {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	node.writeFile("tls.pem", string(certificatePEM)+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))

	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificatePEM))
	node.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
}

func TestTLSCertificateIsReloaded(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"tls: {cert_file: tls.pem, key_file: tls.pem}\nsources:\n"+startMockSource(t, 10).formatEntry("mail"))
	installCertificate(t, node)
	node.start().reloadAfter(func() { installCertificate(t, node) })
	result := node.mustSend("/v1/search", firstPage)
	assert.Equal(t, http.StatusOK, result.status)
	assert.Equal(t, "HTTP/2.0", result.protocol)
}

func TestHTTP2WithoutTLS(t *testing.T) {
	t.Parallel()
	node := newProcess(t, authNone+"sources:\n"+startMockSource(t, 10).formatEntry("mail"))
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	node.client.Transport = &http.Transport{Protocols: &protocols}
	result := node.start().mustSend("/v1/export", firstPage)
	assert.Equal(t, "HTTP/2.0", result.protocol)
	assert.Contains(t, string(result.body), `{"end":true,"summary":{"skipped_sources":[],"unverified_sources":["mail"],"source_count":1,"rows_scanned":10}}`)
}
