// Package network holds what connectors of every protocol share: TLS settings, secrets, proxies and the
// classification of connection failures.
package network

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"github.com/fedsearch/fedsearch/internal/config"
)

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

// BuildConfig reads the files that the key tls names. The result is never nil, and the caller may modify it.
func (o *TLSOptions) BuildConfig(settings *config.Source) (*tls.Config, error) {
	tlsConfig := &tls.Config{
		MinVersion:         tls.VersionTLS12,
		ServerName:         o.ServerName,
		ClientSessionCache: tls.NewLRUClientSessionCache(0),
	}
	if o.CAFile != "" {
		certificates, err := os.ReadFile(settings.ResolvePath(o.CAFile))
		if err != nil {
			return nil, fmt.Errorf("tls.ca_file: %w", err)
		}
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(trimFileText(certificates))) {
			return nil, fmt.Errorf("tls.ca_file: %s holds no PEM certificate", o.CAFile)
		}
	}
	if (o.CertificateFile == "") != (o.KeyFile == "") {
		return nil, errors.New("tls.certificate_file and tls.key_file must be set together")
	}
	if o.CertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(settings.ResolvePath(o.CertificateFile), settings.ResolvePath(o.KeyFile))
		if err != nil {
			return nil, fmt.Errorf("tls.certificate_file and tls.key_file: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	return tlsConfig, nil
}
