package imap

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return c.maxConnectionCount }
