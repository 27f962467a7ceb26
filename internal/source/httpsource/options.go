// Package httpsource holds what all HTTP connectors share: credentials, TLS, a bounded client and the
// classification of failures.
package httpsource

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
)

// Options holds the keys credentials and tls of a source entry. Connectors inline it in their own options.
type Options struct {
	Credentials Credentials `yaml:"credentials"`
	TLS         TLSOptions  `yaml:"tls"`
}

// TLSOptions configures TLS. No option turns off the verification of the server's certificate.
type TLSOptions struct {
	// CAFile holds PEM certificates that replace the system's roots.
	CAFile string `yaml:"ca_file"`
	// CertificateFile and KeyFile hold the PEM client certificate and its key, for mutual TLS.
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	// ServerName replaces the URL's host in the verification of the server's certificate.
	ServerName string `yaml:"server_name"`
}

// ParseURL validates the address of a source. It refuses an address that would expose the credentials.
// Its errors do not repeat text, which may hold a secret.
func (o *Options) ParseURL(text string) (*url.URL, error) {
	address, err := url.Parse(text)
	if err != nil || (address.Scheme != "http" && address.Scheme != "https") || address.Hostname() == "" {
		return nil, errors.New("expected an http:// or https:// URL with a host")
	}
	if address.User != nil {
		return nil, errors.New("the URL holds a user name; move it to credentials.basic")
	}
	isExposed := address.Scheme == "http" && !isLoopback(address.Hostname())
	if isExposed && o.Credentials.countSchemes() > 0 && !o.Credentials.AllowPlaintext {
		return nil, fmt.Errorf("credentials would be sent to %s without TLS; use https:// or set credentials.allow_plaintext",
			address.Host)
	}
	return address, nil
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && address.IsLoopback())
}

// BuildTLSConfig reads the files that the key tls names. The result is never nil, and the caller may modify it.
func (o *Options) BuildTLSConfig(settings *config.Source) (*tls.Config, error) {
	tlsConfig := &tls.Config{
		MinVersion:         tls.VersionTLS12,
		ServerName:         o.TLS.ServerName,
		ClientSessionCache: tls.NewLRUClientSessionCache(0),
	}
	if o.TLS.CAFile != "" {
		certificates, err := os.ReadFile(settings.ResolvePath(o.TLS.CAFile))
		if err != nil {
			return nil, fmt.Errorf("tls.ca_file: %w", err)
		}
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(trimFileText(certificates))) {
			return nil, fmt.Errorf("tls.ca_file: %s holds no PEM certificate", o.TLS.CAFile)
		}
	}
	if (o.TLS.CertificateFile == "") != (o.TLS.KeyFile == "") {
		return nil, errors.New("tls.certificate_file and tls.key_file must be set together")
	}
	if o.TLS.CertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(settings.ResolvePath(o.TLS.CertificateFile), settings.ResolvePath(o.TLS.KeyFile))
		if err != nil {
			return nil, fmt.Errorf("tls.certificate_file and tls.key_file: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	return tlsConfig, nil
}

// trimFileText removes the byte order mark and the surrounding white space that editors add.
func trimFileText(content []byte) string {
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
}
