package opensearch

import "github.com/fedsearch/fedsearch/internal/transport/httpsource"

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return httpsource.GetCapacity(c.client, c.indexURL) }

// ClaimConnection implements source.ConnectionClaimer.
func (c *connector) ClaimConnection() bool { return httpsource.ClaimConnection(c.client, c.indexURL) }
