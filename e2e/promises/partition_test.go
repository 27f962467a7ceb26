package promises

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// partitionDuration exceeds the 3 s after which a node closes a silent link.
	partitionDuration = 3500 * time.Millisecond
	// redialInterval is the time until a node dials a silent peer again. For the nodes, the partition lasts that much longer.
	redialInterval = time.Second
)

// peerProxy forwards the links that nodes open to one node or gateway. Clients and sources do not use it.
type peerProxy struct {
	listener net.Listener
	// forwarding is locked for writing during a partition.
	forwarding sync.RWMutex
}

func listenForPeers(t *testing.T) *peerProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return &peerProxy{listener: listener}
}

func listAddresses(proxies []*peerProxy) (addresses []string) {
	for _, proxy := range proxies {
		addresses = append(addresses, proxy.listener.Addr().String())
	}
	return addresses
}

func (p *peerProxy) acceptConnections(ctx context.Context, nodeAddress string) {
	for {
		peer, err := p.listener.Accept()
		if err != nil {
			return
		}
		node, err := new(net.Dialer).DialContext(ctx, "tcp", nodeAddress)
		if err != nil {
			_ = peer.Close()
			continue
		}
		go p.copyBytes(node, peer)
		go p.copyBytes(peer, node)
	}
}

// copyBytes delivers the bytes that were sent during a partition after its end, as TCP retransmission does.
func (p *peerProxy) copyBytes(receiver, sender net.Conn) {
	defer receiver.Close()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := sender.Read(buffer)
		p.waitUntilForwarding()
		_, writeErr := receiver.Write(buffer[:byteCount])
		if readErr != nil || writeErr != nil {
			return
		}
	}
}

func (p *peerProxy) waitUntilForwarding() {
	p.forwarding.RLock()
	defer p.forwarding.RUnlock()
}

// partitionNodes silences the links to the nodes behind proxies. Those nodes still serve clients and reach every source.
func (d *deployment) partitionNodes(ctx context.Context, proxies ...*peerProxy) error {
	start := time.Now()
	for _, proxy := range proxies {
		proxy.forwarding.Lock()
		time.AfterFunc(partitionDuration, proxy.forwarding.Unlock)
	}
	err := sleep.For(ctx, partitionDuration+redialInterval)
	d.partitions = append(d.partitions, interval{start, time.Now()})
	return err
}
