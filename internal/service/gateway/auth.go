package gateway

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/linefile"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/service/auth"
)

const (
	minTokenLength = 16
	byteOrderMark  = "\uFEFF"
)

// commentPattern leaves a "#" inside a token alone.
var commentPattern = regexp.MustCompile(`(^|\s)#.*`)

// access decides which requests are served.
type access struct {
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	// tokenDigests holds hashes, so that the time of a lookup says nothing about a token.
	tokenDigests map[[sha256.Size]byte]bool
	clientNames  []string
	// anonymous is set if no credential is required. It keeps web pages from reading the loopback port.
	anonymous *auth.Anonymous
}

// loadAccess reads the tokens and certificates. It refuses settings that would expose the rows to a network.
func loadAccess(settings *config.Gateway) (*access, error) {
	a := &access{clientNames: settings.Auth.ClientNames}
	if err := errors.Join(a.loadTokens(&settings.Auth), a.loadCertificates(settings)); err != nil {
		return nil, err
	}
	if len(a.tokenDigests) == 0 && !a.requiresCertificate() {
		a.anonymous = auth.NewAnonymous(nil)
	}
	switch host, _, _ := net.SplitHostPort(settings.Listen); {
	case config.IsLoopbackHost(host):
	case a.anonymous != nil:
		return nil, fmt.Errorf("every host that reaches %s could read every source; set auth.tokens, auth.token_file "+
			"or auth.client_ca_file, or listen on a loopback address", settings.Listen)
	case a.tlsConfig == nil && !settings.Auth.AllowPlaintext:
		return nil, fmt.Errorf("tokens and rows would cross the network to %s unencrypted; set tls.cert_file and "+
			"tls.key_file, or auth.allow_plaintext behind a proxy that encrypts", settings.Listen)
	}
	return a, nil
}

func (a *access) loadTokens(settings *config.GatewayAuth) error {
	tokens := settings.Tokens
	if settings.TokenFile != "" {
		content, err := os.ReadFile(settings.TokenFile)
		if err != nil {
			return fmt.Errorf("auth.token_file: %w", err)
		}
		lines, err := linefile.SplitLines(content)
		if err != nil {
			return fmt.Errorf("auth.token_file: %w", err)
		}
		for index, line := range lines {
			lines[index] = strings.TrimSpace(commentPattern.ReplaceAllString(line, ""))
		}
		lines = slices.DeleteFunc(lines, func(line string) bool { return line == "" })
		if len(lines) == 0 {
			return fmt.Errorf("auth.token_file: %s holds no token", settings.TokenFile)
		}
		tokens = slices.Concat(tokens, lines)
	}
	a.tokenDigests = map[[sha256.Size]byte]bool{}
	for index, token := range tokens {
		token = strings.TrimSpace(token)
		if len(token) < minTokenLength {
			return fmt.Errorf("auth: token %d has %d characters, expected at least %d; `fedsearch keygen` prints one",
				index+1, len(token), minTokenLength)
		}
		a.tokenDigests[sha256.Sum256([]byte(token))] = true
	}
	return nil
}

func (a *access) loadCertificates(settings *config.Gateway) error {
	if settings.TLS.CertFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(settings.TLS.CertFile, settings.TLS.KeyFile)
	if err != nil {
		return fmt.Errorf("load tls.cert_file and tls.key_file: %w", err)
	}
	a.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	if settings.Auth.ClientCAFile == "" {
		return nil
	}
	content, err := os.ReadFile(settings.Auth.ClientCAFile)
	if err != nil {
		return fmt.Errorf("auth.client_ca_file: %w", err)
	}
	// The handshake admits a client without a certificate, so that a balancer can reach the health endpoints.
	a.tlsConfig.ClientAuth, a.tlsConfig.ClientCAs = tls.VerifyClientCertIfGiven, x509.NewCertPool()
	if !a.tlsConfig.ClientCAs.AppendCertsFromPEM([]byte(strings.TrimPrefix(string(content), byteOrderMark))) {
		return fmt.Errorf("auth.client_ca_file: %s holds no PEM certificate", settings.Auth.ClientCAFile)
	}
	return nil
}

func (a *access) requiresCertificate() bool {
	return a.tlsConfig != nil && a.tlsConfig.ClientCAs != nil
}

// hasTrustedRoot is false for the chain of a connection whose authority a reload has removed.
func (a *access) hasTrustedRoot(chain []*x509.Certificate) bool {
	options := x509.VerifyOptions{Roots: a.tlsConfig.ClientCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	_, err := chain[len(chain)-1].Verify(options)
	return err == nil
}

// checkRequest returns nil if request has every credential that is configured.
func (a *access) checkRequest(request *http.Request) *api.Problem {
	if a.anonymous != nil {
		return a.anonymous.CheckOrigin(request)
	}
	if a.requiresCertificate() {
		if request.TLS == nil || !slices.ContainsFunc(request.TLS.VerifiedChains, a.hasTrustedRoot) {
			return api.NewProblem(api.CodeUnauthenticated, "a client certificate is required")
		}
		isValidFor := func(name string) bool { return request.TLS.VerifiedChains[0][0].VerifyHostname(name) == nil }
		if len(a.clientNames) > 0 && !slices.ContainsFunc(a.clientNames, isValidFor) {
			return api.NewProblem(api.CodeForbidden, "the client certificate is valid for none of auth.client_names")
		}
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	hasToken := strings.EqualFold(scheme, "Bearer") && a.tokenDigests[sha256.Sum256([]byte(strings.TrimSpace(token)))]
	if len(a.tokenDigests) > 0 && !hasToken {
		return api.NewProblem(api.CodeUnauthenticated, "the bearer token is missing or unknown")
	}
	return nil
}
