package postgres

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return c.pool.GetCapacity() }
