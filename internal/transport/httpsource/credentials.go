package httpsource

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// Credentials selects at most one authentication scheme. Each secret is given either as a value, usually
// ${NAME}, or as the path of a file, which is read when the configuration is loaded.
type Credentials struct {
	Basic  *BasicCredentials          `yaml:"basic"`
	Bearer *BearerCredentials         `yaml:"bearer"`
	APIKey *APIKeyCredentials         `yaml:"api_key"`
	OAuth2 *network.OAuth2Credentials `yaml:"oauth2"`
	// AllowPlaintext permits credentials in http:// requests to a host that is not loopback. It is off because
	// anyone on the path can read them. Turn it on where a service mesh or a tunnel encrypts the link.
	AllowPlaintext bool `yaml:"allow_plaintext"`
}

// BasicCredentials configures HTTP Basic authentication (RFC 7617).
type BasicCredentials struct {
	Username     string `yaml:"username"`
	Password     string `yaml:"password"`
	PasswordFile string `yaml:"password_file"`
}

// BearerCredentials configures a constant bearer token (RFC 6750).
type BearerCredentials struct {
	Token     string `yaml:"token"`
	TokenFile string `yaml:"token_file"`
}

// APIKeyCredentials configures a key that is sent in a header, after Prefix.
type APIKeyCredentials struct {
	Header  string `yaml:"header"`
	Prefix  string `yaml:"prefix"`
	Key     string `yaml:"key"`
	KeyFile string `yaml:"key_file"`
}

// Authorizer adds credentials to requests. It is safe for concurrent use.
type Authorizer interface {
	// Authorize sets the credentials in header. Its errors are of type *source.Error.
	Authorize(ctx context.Context, header http.Header) error
}

// BuildAuthorizer reads the secrets that the key credentials names. It returns nil if there are none.
func (o *Options) BuildAuthorizer(settings *config.Source) (Authorizer, error) {
	switch credentials := &o.Credentials; {
	case credentials.countSchemes() > 1:
		return nil, errors.New("credentials: set only one of basic, bearer, api_key and oauth2")
	case credentials.Basic != nil:
		return credentials.Basic.buildAuthorizer(settings)
	case credentials.Bearer != nil:
		return credentials.Bearer.buildAuthorizer(settings)
	case credentials.APIKey != nil:
		return credentials.APIKey.buildAuthorizer(settings)
	case credentials.OAuth2 != nil:
		tokens, err := credentials.OAuth2.BuildTokenSource(settings, o.TLS, o.Proxy, credentials.AllowPlaintext)
		return oauth2Authorizer{tokens}, err
	default:
		return nil, nil //nolint:nilnil // A nil Authorizer means no credentials.
	}
}

func (c *Credentials) countSchemes() int {
	count := 0
	for _, isSet := range []bool{c.Basic != nil, c.Bearer != nil, c.APIKey != nil, c.OAuth2 != nil} {
		if isSet {
			count++
		}
	}
	return count
}

func (c *BasicCredentials) buildAuthorizer(settings *config.Source) (Authorizer, error) {
	if c.Username == "" || strings.Contains(c.Username, ":") {
		return nil, errors.New("credentials.basic.username is required and must not contain a colon")
	}
	password, err := network.ReadSecret(settings, "credentials.basic.password", c.Password, c.PasswordFile)
	if err != nil {
		return nil, err
	}
	return newHeaderAuthorizer("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(c.Username+":"+password)))
}

func (c *BearerCredentials) buildAuthorizer(settings *config.Source) (Authorizer, error) {
	token, err := network.ReadSecret(settings, "credentials.bearer.token", c.Token, c.TokenFile)
	if err != nil {
		return nil, err
	}
	return newHeaderAuthorizer("Authorization", "Bearer "+token)
}

func (c *APIKeyCredentials) buildAuthorizer(settings *config.Source) (Authorizer, error) {
	if !httpguts.ValidHeaderFieldName(c.Header) {
		return nil, fmt.Errorf("credentials.api_key.header: %q is not a header name", c.Header)
	}
	key, err := network.ReadSecret(settings, "credentials.api_key.key", c.Key, c.KeyFile)
	if err != nil {
		return nil, err
	}
	return newHeaderAuthorizer(c.Header, c.Prefix+key)
}

type oauth2Authorizer struct{ *network.TokenSource }

func (a oauth2Authorizer) Authorize(ctx context.Context, header http.Header) error {
	token, err := a.GetToken(ctx)
	if err == nil {
		header.Set("Authorization", token.Type+" "+token.Value)
	}
	return err
}

// headerAuthorizer sets one constant header.
type headerAuthorizer struct{ name, value string }

func newHeaderAuthorizer(name, value string) (Authorizer, error) {
	if !httpguts.ValidHeaderFieldValue(value) {
		return nil, fmt.Errorf("credentials: the secret for header %s holds a line break or a control character", name)
	}
	return &headerAuthorizer{name: name, value: value}, nil
}

func (a *headerAuthorizer) Authorize(_ context.Context, header http.Header) error {
	header.Set(a.name, a.value)
	return nil
}
