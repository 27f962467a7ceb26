package native

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return c.client.GetCapacity() }
