package httppool

import "time"

// claimTimeout ends the claims whose requests were never sent.
const claimTimeout = 20 * time.Millisecond

// ClaimConnection returns false if all open connections to a distant server are busy or claimed, so that a request would wait for a
// handshake. After true, the caller sends one request at once. A claim keeps no request from a connection.
func (c *Client) ClaimConnection() bool {
	if c.isHTTP2.Load() {
		return true
	}
	p := c.http1
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.openCount == 0 || max(p.roundTrip.get(), p.handshakeRoundTrip) < minMeasuredRoundTrip {
		return true
	}
	now := time.Now()
	if now.Sub(p.claimTime) > claimTimeout {
		p.claimCount = 0
	}
	if p.claimCount >= len(p.idle)+len(p.fastIdle) {
		return false
	}
	p.claimCount++
	p.claimTime = now
	return true
}
