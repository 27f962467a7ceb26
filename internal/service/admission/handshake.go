package admission

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
)

const (
	// handshakeRate is the TLS handshakes a second and core of one address while requests wait. With RSA they take about a quarter of the CPU.
	handshakeRate, handshakeBurst = 150, 32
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

// waitForHandshake delays a refusal too, because the client would dial again at once.
func (g *Gate) waitForHandshake(ctx context.Context, host string) error {
	limiter := g.getHandshakeLimiter(host)
	if limiter == nil {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, maxHandshakeWait)
	defer cancel()
	if limiter.Wait(waitContext) != nil {
		_ = sleep.For(waitContext, maxHandshakeWait) // The handshake fails either way.
		return ErrOverloaded
	}
	return nil
}

// getHandshakeLimiter returns nil while the node has CPU to spare.
func (g *Gate) getHandshakeLimiter(host string) *rate.Limiter {
	if !g.IsBusy() {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	limiter, isKnown := g.handshakeLimiters.Get(host)
	if !isKnown {
		coreCount := runtime.GOMAXPROCS(0)
		limiter = rate.NewLimiter(rate.Limit(handshakeRate*coreCount), handshakeBurst*coreCount)
		g.handshakeLimiters.Add(host, limiter)
	}
	return limiter
}
