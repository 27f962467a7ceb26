package link

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const (
	// Path is where a node upgrades an HTTP connection to a link.
	Path = "/internal/peer"
	// SeedBytes is the size of a seed for NewCredentials.
	SeedBytes = ed25519.SeedSize

	// protocolName changes when a node could no longer read the other's refusal of a request. Nodes with different names
	// pass over each other.
	protocolName = "fedsearch-peer/2"
	// handshakeTimeout also bounds the time from the end of a partition to the first new connection.
	handshakeTimeout      = 2 * time.Second
	maxUpgradeHeaderBytes = 4 << 10
)

var (
	errUnknownKey = errors.New("the peer's first token key is not in this node's token_key_file")
	errRetiredKey = errors.New("the peer did not prove the first key of this node's token_key_file")
	errNoUpgrade  = errors.New("expected a fedsearch node of a compatible release with the setting peers")
)

// Credentials proves and checks the possession of a token key. Both ends of a link prove the first key of the node that accepts it,
// which the dialer may hold on any line. So links survive each step of a key rotation, and a retired key opens none.
type Credentials struct {
	// certificates and publicKeys have an element for each token key.
	certificates []tls.Certificate
	publicKeys   []ed25519.PublicKey
	// hasOuterTLS is true if the listen ports speak HTTPS.
	hasOuterTLS bool
}

// NewCredentials derives a key pair from each of seeds, of which there is at least one.
func NewCredentials(seeds [][]byte, hasOuterTLS bool) (*Credentials, error) {
	c := &Credentials{hasOuterTLS: hasOuterTLS}
	for _, seed := range seeds {
		privateKey := ed25519.NewKeyFromSeed(seed)
		publicKey := privateKey.Public().(ed25519.PublicKey)
		encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
		if err != nil {
			return nil, err
		}
		c.publicKeys = append(c.publicKeys, publicKey)
		c.certificates = append(c.certificates, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey})
	}
	return c, nil
}

// findPeerKey returns the index of the key that the other end has presented, or -1. TLS checks that it holds the private key.
func (c *Credentials) findPeerKey(state tls.ConnectionState) int {
	return slices.IndexFunc(c.publicKeys, func(key ed25519.PublicKey) bool {
		return len(state.PeerCertificates) > 0 && key.Equal(state.PeerCertificates[0].PublicKey)
	})
}

func (c *Credentials) verifyServer(state tls.ConnectionState) error {
	if c.findPeerKey(state) < 0 {
		return errUnknownKey
	}
	return nil
}

func (c *Credentials) verifyClient(state tls.ConnectionState) error {
	if c.findPeerKey(state) != 0 {
		return errRetiredKey
	}
	return nil
}

// newTLSConfig returns a configuration in which verify pins a key, in place of the check of a chain, a name and a validity period.
func newTLSConfig(verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            verify,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// buildClientConfig returns the configuration of one dial. TLS 1.3 verifies the server before it asks for the client's certificate.
func (c *Credentials) buildClientConfig() *tls.Config {
	var keyIndex int
	config := newTLSConfig(func(state tls.ConnectionState) error {
		keyIndex = c.findPeerKey(state)
		return c.verifyServer(state)
	})
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.certificates[keyIndex], nil }
	return config
}

func (c *Credentials) buildServerConfig() *tls.Config {
	config := newTLSConfig(c.verifyClient)
	config.Certificates = c.certificates[:1]
	return config
}

// instanceID identifies a process. A node finds its own address among the peers by receiving its own id.
type instanceID [16]byte

// dial returns an authenticated connection to the node at address, and that node's id.
func (c *Credentials) dial(ctx context.Context, address string) (*tls.Conn, instanceID, error) {
	var remoteID instanceID
	deadline := time.Now().Add(handshakeTimeout)
	socket, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, remoteID, err
	}
	_ = socket.SetDeadline(deadline) // The next read or write fails too.
	socket = rawconn.Wrap(socket)
	if c.hasOuterTLS {
		// The listener's certificate names the service and not this address. The inner handshake authenticates the node.
		socket = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	}
	secured := tls.Client(socket, c.buildClientConfig())
	err = requestUpgrade(socket, address)
	if err == nil {
		_, err = io.ReadFull(secured, remoteID[:])
	}
	if err != nil {
		_ = socket.Close()
		return nil, remoteID, err
	}
	return secured, remoteID, socket.SetDeadline(time.Time{})
}

func requestUpgrade(socket net.Conn, address string) error {
	if _, err := fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", Path, address, protocolName); err != nil {
		return err
	}
	// The server sends nothing after its header until the TLS handshake starts, so the reader cannot read too far.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxUpgradeHeaderBytes)), nil) //nolint:bodyclose // The caller closes socket.
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		return fmt.Errorf("HTTP status %d; %w", response.StatusCode, errNoUpgrade)
	}
	return err
}

// IsUpgrade reports whether request asks for a link.
func IsUpgrade(request *http.Request) bool {
	return request.URL.Path == Path && request.ProtoMajor == 1 && request.Header.Get("Upgrade") == protocolName
}

// accept takes over the connection of writer, authenticates the client, and sends it localID.
func (c *Credentials) accept(writer http.ResponseWriter, localID instanceID) (*tls.Conn, error) {
	socket, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The next read or write fails too.
	secured := tls.Server(socket, c.buildServerConfig())
	_, err = fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocolName)
	if err == nil {
		_, err = secured.Write(localID[:])
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return secured, socket.SetDeadline(time.Time{})
}
