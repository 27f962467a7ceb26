package stripe

import (
	"context"
	"math"
	"net"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const (
	// lossHeader is present while the server's packets to distant clients are being lost. One client of many has too few replies to see that soon.
	lossHeader = "Fedsearch-Loss"
	// lossMeter sums the losses of about lossWindowPacketCount packets, and reports from minLossCount on, which is 0.08%.
	lossWindowPacketCount, minLossCount = 5000, 4
)

// lossMeter counts the retransmissions on all sockets of a server. It is safe for concurrent use.
type lossMeter struct {
	mutex     sync.Mutex
	lossCount float64
}

// acceptedSocket holds the counters of a socket at its last request. lossMeter.mutex guards them.
type acceptedSocket struct {
	net.Conn
	counted rawconn.Path
}

type socketKey struct{}

// AttachSocket implements http.Server.ConnContext, for Table.StatePath.
func AttachSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, &acceptedSocket{Conn: socket})
}

// addPath counts what socket has sent since its last request, and reports whether a request on it needs parity.
func (m *lossMeter) addPath(socket *acceptedSocket, path rawconn.Path) (isLossy bool) {
	if path.MinRoundTrip < minRoundTrip {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sentCount := path.SentCount - socket.counted.SentCount; sentCount > 0 {
		// A burst of losses on one socket, as after a stall of its client, says little about the others.
		m.lossCount = m.lossCount*math.Exp(-float64(sentCount)/lossWindowPacketCount) + float64(min(max(path.LostCount-socket.counted.LostCount, 0), 1))
		socket.counted = path
	}
	return m.lossCount >= minLossCount
}
