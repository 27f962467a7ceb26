package opensearch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// computeAuthorization signs request as a server receives it, without the library of the connector.
func computeAuthorization(request *http.Request, body []byte) string {
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date;x-amz-security-token"
	date, payloadHash := request.Header.Get("X-Amz-Date"), fmt.Sprintf("%x", sha256.Sum256(body))
	canonicalRequest := strings.Join([]string{
		request.Method, strings.ReplaceAll(url.QueryEscape(request.URL.EscapedPath()), "%2F", "/"), request.URL.Query().Encode(),
		"host:" + request.Host, "x-amz-content-sha256:" + payloadHash, "x-amz-date:" + date, "x-amz-security-token:session", "",
		signedHeaders, payloadHash,
	}, "\n")
	scope := date[:min(len(date), len("20060102"))] + "/eu-central-1/es/aws4_request"
	key := []byte("AWS4secret")
	for _, part := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", date, scope, sha256.Sum256([]byte(canonicalRequest)))) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	return "AWS4-HMAC-SHA256 Credential=id/" + scope + ", SignedHeaders=" + signedHeaders + ", Signature=" + hex.EncodeToString(key)
}

func TestRequestsAreSignedForAmazon(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch body, _ := io.ReadAll(request.Body); {
		case request.Header.Get("Authorization") != computeAuthorization(request, body):
			writer.WriteHeader(http.StatusForbidden)
		case request.Method == http.MethodGet:
			_, _ = io.WriteString(writer, `{"cases": {"mappings": {"properties": {"id": {"type": "long"}}}}}`)
		default:
			_, _ = io.WriteString(writer, `{`+completeShards+`, "hits": {"hits": [{"sort": [1]}]}}`)
		}
	}))
	t.Cleanup(server.Close)
	open := func(secret string) source.Connector {
		return conformance.NewSubject(t, Open, "{name: test, type: opensearch, index: 'cases*,-a', id_field: id, url: '"+server.URL+"', "+
			"aws: {region: eu-central-1, access_key_id: id, session_token: session, secret_access_key: "+secret+"}}").OpenConnector(t)
	}
	assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, open("secret"), "*"))
	conformance.RequireFailure(t, open("other"), source.PageRequest{}, api.SourceInvalidResponse, "403")
}

func TestFaultySignatureSettingsAreRejected(t *testing.T) {
	const entry = "index: a, id_field: id, aws: {access_key_id: id, secret_access_key: test"
	conformance.CheckRejections(t, Open, map[string]string{
		entry + "}, url: 'https://search.example'":                                               "aws.region",
		entry + ", region: a}, url: 'http://search.example'":                                     "allow_plaintext",
		entry + ", region: a}, url: 'https://search.example', credentials: {bearer: {token: a}}": "only one of",
	})
}
