package e2e

import (
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/auth/authtest"
	"github.com/fedsearch/fedsearch/internal/sim/balancer"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// signedInUserCount users share the load of the first caller.
const signedInUserCount = 50

// bearerTransport sends each request as the next of several users.
type bearerTransport struct {
	*http.Transport
	authorizations []string
	requestCount   atomic.Int64
}

func (t *bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", t.authorizations[t.requestCount.Add(1)%int64(len(t.authorizations))])
	return t.Transport.RoundTrip(request)
}

// startSecureNode starts a node with TLS and sign-in for the sources of r.target, and directs the load to it. Its user_limits are off,
// so that the admission refuses the excess. The cluster cannot start it, because it probes its nodes without TLS.
func (r *overloadRun) startSecureNode(usesHTTP2 bool) {
	directory, provider := r.TempDir(), authtest.StartProvider(r)
	writeFile := func(name string, content []byte) string {
		require.NoError(r, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		return filepath.Join(directory, name)
	}
	holder := httptest.NewTLSServer(nil)
	holder.Close()
	key, err := x509.MarshalPKCS8PrivateKey(holder.TLS.Certificates[0].PrivateKey)
	require.NoError(r, err)
	writeFile(federation.TokenKeyFileName, []byte(token.GenerateKey()))
	secured := *r.target.Federation
	secured.Engine = map[string]any{
		"tls": map[string]string{
			"cert_file": writeFile("certificate.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: holder.Certificate().Raw})),
			"key_file":  writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
		},
		"auth":        map[string]any{"mode": "oidc", "issuer": provider.URL, "client_id": authtest.ClientID, "grants": map[string][]string{"all": {"*"}}},
		"user_limits": map[string]int{"max_concurrency": 0, "requests_per_second": 0},
	}
	configuration, err := secured.BuildEngineConfig(r.target.SourceAddresses)
	require.NoError(r, err)
	address, err := r.target.Cluster.ReserveAddress(r.Context())
	require.NoError(r, err)
	node := exec.CommandContext(r.Context(), cmp.Or(*overloadBinary, binaryPath), "serve", "--config", writeFile("node.yaml", configuration), "--listen", address)
	node.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(*overloadCoreCount))
	require.NoError(r, node.Start())
	r.Cleanup(func() { _ = node.Wait() }) // The end of the context has killed it.

	newTransport := func(name string, userCount int, dialer *net.Dialer) http.RoundTripper {
		created := &bearerTransport{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: overloadWalkCount, DisableCompression: true}}
		created.TLSClientConfig = holder.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		created.ForceAttemptHTTP2 = usesHTTP2
		for index := range userCount {
			claims := authtest.Claims{"sub": fmt.Sprint(name, index), "groups": []string{"all"}}
			created.authorizations = append(created.authorizations, "Bearer "+provider.SignToken(claims))
		}
		return created
	}
	r.transport, r.lightTransport = newTransport("user", signedInUserCount, new(net.Dialer)), newTransport("light", 1, lightDialer)
	require.Eventually(r, func() bool { return balancer.IsReady(r.Context(), r.transport, "https://"+address+"/readyz") }, time.Minute, 50*time.Millisecond)
	target := *r.target
	target.Cluster, target.EngineURLs, target.BalancerURLs = nil, nil, []string{"https://" + address}
	r.target = &target
}
