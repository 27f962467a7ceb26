package source

// ConnectionLimiter is implemented by a connector whose pool of connections bounds its requests in flight.
type ConnectionLimiter interface {
	// GetConnectionLimit returns the most requests that the connections of this node can now carry, which is at least 1. It is
	// called for each request, and must not block.
	GetConnectionLimit() int
}

// ConnectionClaimer is implemented by a connector that knows whether a request would have to wait for a distant handshake.
type ConnectionClaimer interface {
	// ClaimConnection returns false if it would. After true the caller sends one request at once. It must not block.
	ClaimConnection() bool
}
