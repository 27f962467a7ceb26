package opensearch

import "github.com/fedsearch/fedsearch/internal/transport/httpsource"

// GetConnectionLimit implements source.ConnectionLimiter.
func (c *connector) GetConnectionLimit() int { return httpsource.GetCapacity(c.client, c.indexURL) }
