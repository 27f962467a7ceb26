package link

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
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

	// protocolName changes with the handshake, or when a node could no longer read the other's refusal of a request. Nodes with
	// different names pass over each other.
	protocolName = "fedsearch-peer/3"
	// keyHeader, in the upgrade's request and response, is the public key that the sender expects the other end to prove.
	keyHeader = "Fedsearch-Peer-Key"
	// handshakeTimeout also bounds the time from the end of a partition to the first new connection.
	handshakeTimeout      = 2 * time.Second
	maxUpgradeHeaderBytes = 4 << 10
)

var (
	errUnknownKey = errors.New("the peer's first token key is not in this node's token_key_file")
	errRetiredKey = errors.New("the peer did not prove the first key of this node's token_key_file")
	errNoUpgrade  = errors.New("expected a fedsearch node of a compatible release with the setting peers")
)

// Credentials proves and checks the possession of a token key. Each end of a link proves the other's first key, which it may hold
// on any line. So nodes connect at each step of a key rotation, and a retired key neither sends nor receives a request.
type Credentials struct {
	// certificates and publicKeys have an element for each token key. A public key is in hex.
	certificates []tls.Certificate
	publicKeys   []string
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
		c.publicKeys = append(c.publicKeys, hex.EncodeToString(publicKey))
		c.certificates = append(c.certificates, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey})
	}
	return c, nil
}

// verifyPeer checks that the other end has presented this node's first key. TLS checks that it holds the private key.
func (c *Credentials) verifyPeer(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errRetiredKey
	}
	if publicKey, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); hex.EncodeToString(publicKey) != c.publicKeys[0] {
		return errRetiredKey
	}
	return nil
}

// buildTLSConfig returns the configuration of either end, which proves the key that peerHeader asks for. verifyPeer pins a key, in
// place of the check of a chain, a name and a validity period.
func (c *Credentials) buildTLSConfig(peerHeader http.Header) (*tls.Config, error) {
	keyIndex := slices.Index(c.publicKeys, peerHeader.Get(keyHeader))
	if keyIndex < 0 {
		return nil, errUnknownKey
	}
	return &tls.Config{
		Certificates:                c.certificates[keyIndex : keyIndex+1],
		MinVersion:                  tls.VersionTLS13,
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection:            c.verifyPeer,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// instanceID identifies a process. A node finds its own address among the peers by receiving its own id.
type instanceID [16]byte

// dial returns an authenticated connection to the node at address, and that node's id.
func (e *Endpoint) dial(ctx context.Context, address string) (*tls.Conn, instanceID, error) {
	c := e.credentials.Load()
	var remoteID instanceID
	deadline := time.Now().Add(handshakeTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := e.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, remoteID, err
	}
	_ = socket.SetDeadline(deadline) // The next read or write fails too.
	socket = rawconn.Wrap(socket)
	if c.hasOuterTLS {
		// The listener's certificate names the service and not this address. The inner handshake authenticates the node.
		socket = tls.Client(socket, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	}
	secured, err := c.requestUpgrade(socket, address)
	if err == nil {
		_, err = io.ReadFull(secured, remoteID[:])
	}
	if err != nil {
		_ = socket.Close()
		return nil, remoteID, err
	}
	return secured, remoteID, socket.SetDeadline(time.Time{})
}

// requestUpgrade returns the client's end of the inner TLS connection, before its handshake.
func (c *Credentials) requestUpgrade(socket net.Conn, address string) (*tls.Conn, error) {
	if _, err := fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: %s\r\n%s", Path, address, c.formatUpgradeHeader()); err != nil {
		return nil, err
	}
	// The server sends nothing after its header until the TLS handshake starts, so the reader cannot read too far.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxUpgradeHeaderBytes)), nil) //nolint:bodyclose // The caller closes socket.
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusForbidden && response.Header.Get("Upgrade") == protocolName:
		return nil, errRetiredKey
	case response.StatusCode != http.StatusSwitchingProtocols:
		return nil, fmt.Errorf("HTTP status %d; %w", response.StatusCode, errNoUpgrade)
	}
	config, err := c.buildTLSConfig(response.Header)
	if err != nil {
		return nil, err
	}
	return tls.Client(socket, config), nil
}

func (c *Credentials) formatUpgradeHeader() string {
	return fmt.Sprintf("Connection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n", protocolName, keyHeader, c.publicKeys[0])
}

// IsUpgrade reports whether request asks for a link.
func IsUpgrade(request *http.Request) bool {
	return request.URL.Path == Path && request.ProtoMajor == 1 && request.Header.Get("Upgrade") == protocolName
}

// accept takes over the connection of writer, authenticates the client, and sends it localID.
func (c *Credentials) accept(writer http.ResponseWriter, requestHeader http.Header, localID instanceID) (*tls.Conn, error) {
	config, err := c.buildTLSConfig(requestHeader)
	if err != nil {
		writer.Header().Set("Upgrade", protocolName)
		writer.WriteHeader(http.StatusForbidden)
		return nil, err
	}
	socket, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The next read or write fails too.
	secured := tls.Server(socket, config)
	_, err = fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\n%s", c.formatUpgradeHeader())
	if err == nil {
		_, err = secured.Write(localID[:])
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return secured, socket.SetDeadline(time.Time{})
}
