package node

import "crypto/tls"

// buildTLSConfig returns nil for plain HTTP.
func (n *node) buildTLSConfig() *tls.Config {
	if n.initialConfig.TLS.CertFile == "" {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return n.current.Load().certificate, nil
	}}
}
