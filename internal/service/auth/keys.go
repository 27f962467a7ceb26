package auth

import (
	"context"
	"crypto"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// maxKeyLifetime bounds how long a key that the provider has withdrawn stays trusted.
	maxKeyLifetime = time.Minute
	// minKeyFetchInterval bounds the load that tokens with unknown keys put on the provider.
	minKeyFetchInterval = time.Second
	// staleKeyTimeout bounds the wait for a provider that is known to be down. The previous keys then serve.
	staleKeyTimeout = 2 * time.Second
)

// signingAlgorithms holds no symmetric algorithm, with which a public key could sign.
var signingAlgorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.EdDSA}

var maxAgePattern = regexp.MustCompile(`(?i)\bmax-age=(\d{1,9})\b`)

// keySet is one version of the provider's signing keys. oidc.RemoteKeySet is not used, because it keeps a key until
// a token names another, and does not tell when the keys have changed.
type keySet struct {
	oidc.StaticKeySet
	// digest identifies the keys.
	digest [sha256.Size]byte
	// checkedAt is the time of the last fetch, even if that failed.
	checkedAt time.Time
	lifetime  time.Duration
	// hasFetchFailed is true if the last fetch failed.
	hasFetchFailed bool
}

// getKeys returns keys that were checked within their lifetime. From half of that on it fetches them in the
// background, so that only the first request after a pause waits. Older keys serve only if a fetch has failed
// within maxKeyLifetime: a provider that is merely slow may have withdrawn one.
func (p *Provider) getKeys(ctx context.Context) (*keySet, *api.Problem) {
	keys := p.keys.Load()
	if keys == nil {
		return p.waitForKeys(ctx)
	}
	switch age := p.getTime().Sub(keys.checkedAt); {
	case age >= keys.lifetime:
		isDown := p.isOutageRecent(keys)
		if isDown {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, staleKeyTimeout)
			defer cancel()
		}
		_, problem := p.waitForKeys(ctx)
		keys = p.keys.Load()
		if problem != nil && !isDown && !p.isOutageRecent(keys) {
			return nil, problem
		}
	case age >= keys.lifetime/2:
		p.keyFetches.DoChan("", p.refreshKeys)
	}
	return keys, nil
}

func (p *Provider) isOutageRecent(keys *keySet) bool {
	return keys.hasFetchFailed && p.getTime().Sub(keys.checkedAt) < maxKeyLifetime
}

func (p *Provider) waitForKeys(ctx context.Context) (*keySet, *api.Problem) {
	if _, problem := p.discover(); problem != nil {
		return nil, problem
	}
	var err error
	select {
	case result := <-p.keyFetches.DoChan("", p.refreshKeys):
		err = result.Err
		if err == nil {
			return p.keys.Load(), nil
		}
	case <-ctx.Done():
		err = ctx.Err()
	}
	return nil, newProviderProblem(fmt.Errorf("fetching keys: %w", err))
}

// refreshKeys runs alone. While the provider is down the previous keys stay, so that signed-in users can work.
func (p *Provider) refreshKeys() (any, error) {
	time.Sleep(p.lastKeyFetch.Add(minKeyFetchInterval).Sub(p.getTime()))
	p.lastKeyFetch = p.getTime()
	keys, err := p.fetchKeys()
	if previous := p.keys.Load(); err != nil && previous != nil {
		keys = new(*previous)
	}
	if keys != nil {
		keys.checkedAt, keys.hasFetchFailed = p.getTime(), err != nil
		p.keys.Store(keys)
	}
	return nil, err
}

func (p *Provider) fetchKeys() (*keySet, error) {
	var metadata struct {
		KeysURL string `json:"jwks_uri"`
	}
	if err := p.discovered.Load().Claims(&metadata); err != nil {
		return nil, err
	}
	request, err := http.NewRequest(http.MethodGet, metadata.KeysURL, nil)
	if err != nil {
		return nil, err
	}
	var document struct{ Keys []json.RawMessage }
	header, err := fetchJSON(request, &document)
	if err != nil {
		return nil, err
	}
	if document.Keys == nil {
		return nil, errors.New(`the key set has no member "keys"`)
	}
	keys, digest := &keySet{lifetime: maxKeyLifetime}, sha256.New()
	for _, text := range document.Keys {
		// A set may also hold encryption keys, and keys of types that are not supported.
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" {
			thumbprint, _ := key.Thumbprint(crypto.SHA256) // It fails only for a key that cannot verify either.
			digest.Write(thumbprint)
			keys.PublicKeys = append(keys.PublicKeys, key.Key)
		}
	}
	digest.Sum(keys.digest[:0])
	if match := maxAgePattern.FindStringSubmatch(header.Get("Cache-Control")); match != nil {
		seconds, _ := strconv.Atoi(match[1])
		keys.lifetime = min(max(time.Duration(seconds)*time.Second, 2*minKeyFetchInterval), maxKeyLifetime)
	}
	return keys, nil
}

// verifiedToken is a JWT of the provider.
type verifiedToken struct {
	*oidc.IDToken
	claims map[string]any
	// keyDigest identifies the key set that verified it.
	keyDigest [sha256.Size]byte
}

// verify checks the signature, the issuer and the expiry of a JWT, and its audience as settings says.
func (p *Provider) verify(ctx context.Context, rawToken string, settings oidc.Config) (*verifiedToken, *api.Problem) {
	keys, problem := p.getKeys(ctx)
	if problem != nil {
		return nil, problem
	}
	settings.SupportedSigningAlgs = signingAlgorithms
	token, err := oidc.NewVerifier(p.issuer, &keys.StaticKeySet, &settings).Verify(ctx, rawToken)
	// The provider may have added a key. go-oidc has no error type for this case.
	if err != nil && strings.HasPrefix(err.Error(), "failed to verify signature") {
		keys, problem = p.waitForKeys(ctx)
		if problem != nil {
			return nil, problem
		}
		token, err = oidc.NewVerifier(p.issuer, &keys.StaticKeySet, &settings).Verify(ctx, rawToken)
	}
	verified := &verifiedToken{IDToken: token, keyDigest: keys.digest}
	if err == nil {
		err = token.Claims(&verified.claims)
	}
	if err != nil {
		return nil, api.NewProblem(api.CodeUnauthenticated, "the token is not valid: %.300v", err)
	}
	return verified, nil
}
