// Package httpsource holds what all HTTP connectors share: credentials, TLS, a bounded client and the
// classification of failures.
package httpsource

import (
	"crypto/tls"
	"net/url"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// Options holds the keys credentials, tls and proxy of a source entry. Connectors inline it in their own options.
type Options struct {
	Credentials Credentials        `yaml:"credentials"`
	TLS         network.TLSOptions `yaml:"tls"`
	Proxy       network.Proxy      `yaml:"proxy"`
	// Pool is set by the connector, not by the configuration.
	Pool PoolSize `yaml:"-"`
}

// PoolSize sizes the connection pool of a client. limits.max_concurrency bounds both counts.
type PoolSize struct {
	// WarmCount is the number of connections that KeepWarm holds open.
	WarmCount int
	// BurstCount, if set, is the number of requests that one reply sends at once. The pool allows them beside WarmCount.
	BurstCount int
}

// TLSOptions is the type of the key tls.
type TLSOptions = network.TLSOptions

// ParseURL validates the address of a source. It refuses an address that would expose the credentials.
// Its errors do not repeat text, which may hold a secret.
func (o *Options) ParseURL(text string) (*url.URL, error) {
	return network.ParseHTTPURL(text, o.Credentials.countSchemes() > 0 && !o.Credentials.AllowPlaintext)
}

// BuildTLSConfig reads the files that the key tls names. The result is never nil, and the caller may modify it.
func (o *Options) BuildTLSConfig(settings *config.Source) (*tls.Config, error) {
	return o.TLS.BuildConfig(settings)
}
