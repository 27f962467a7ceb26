package native

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return c.client.GetCapacity() }

// ClaimConnection implements source.ConnectionClaimer.
func (c *connector) ClaimConnection() bool { return c.client.ClaimConnection() }
