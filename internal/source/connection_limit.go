package source

// ConnectionLimiter is implemented by a connector whose connections each serve one request at a time.
type ConnectionLimiter interface {
	// GetConnectionLimit returns the most connections that this node opens for the source.
	GetConnectionLimit() int
}
