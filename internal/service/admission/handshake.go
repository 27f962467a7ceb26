package admission

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// handshakeRate is the TLS handshakes a second and core of one address while requests wait. With RSA they take up to half of the CPU.
	handshakeRate, handshakeBurst = 150, 32
	// While the gate sheds, further connections would only bring more refusals, so a handshake counts as shedHandshakeWeight.
	shedHandshakeWeight = 5
	// maxHandshakeWait leaves a handshake half of its timeout.
	maxHandshakeWait = 5 * time.Second
	maxAddressCount  = 1024
)

// PaceHandshakes makes the handshakes of config wait while the CPU is short. An HTTP/1.1 client opens a connection for each request
// that finds none free, and a handshake costs more than a page. So a late node would receive handshakes until it served nothing else.
// Each address has its own pace, so a health check does not wait behind them. config may be nil.
func (g *Gate) PaceHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	paced := config.Clone()
	paced.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		if err := g.waitForHandshake(hello.Context(), host); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return paced
}

// handshakeQueue paces the handshakes of one address. Only the holder of turn waits for limiter, so that the pace of those that already
// wait changes when the gate begins to shed.
type handshakeQueue struct {
	turn    *semaphore.Weighted
	limiter *rate.Limiter
}

// waitForHandshake fails only after maxHandshakeWait, because the client would dial again at once.
func (g *Gate) waitForHandshake(ctx context.Context, host string) error {
	if !g.IsBusy() {
		return nil
	}
	g.waitingHandshakeCount.Add(1)
	defer g.waitingHandshakeCount.Add(-1)
	waitContext, cancel := context.WithTimeout(ctx, maxHandshakeWait)
	defer cancel()
	waiting := g.getHandshakeQueue(host)
	if waiting.turn.Acquire(waitContext, 1) != nil {
		return ErrOverloaded
	}
	defer waiting.turn.Release(1)
	weight := 1
	if g.IsShedding() {
		weight = shedHandshakeWeight
	}
	return sleep.For(ctx, waiting.limiter.ReserveN(time.Now(), weight).Delay())
}

func (g *Gate) getHandshakeQueue(host string) *handshakeQueue {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	waiting, isKnown := g.handshakeQueues.Get(host)
	if !isKnown {
		coreCount := runtime.GOMAXPROCS(0)
		waiting = &handshakeQueue{semaphore.NewWeighted(1), rate.NewLimiter(rate.Limit(handshakeRate*coreCount), handshakeBurst*coreCount)}
		g.handshakeQueues.Add(host, waiting)
	}
	return waiting
}
