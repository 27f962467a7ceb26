package plan

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxFileMemoryBytes bounds Source.MaxFileMemoryBytes.
const MaxFileMemoryBytes = 1<<31 - 2

// fileMemoryConnector reads files within the bounds of the node that served the first page of a walk.
type fileMemoryConnector struct {
	source.Connector
	maxFileMemoryBytes int
	limits             ContentLimits
}

func pinFileMemory(planned *Source, connector source.Connector) source.Connector {
	if planned.MaxFileMemoryBytes == 0 && planned.ContentLimits == (ContentLimits{}) {
		return connector
	}
	return fileMemoryConnector{Connector: connector, maxFileMemoryBytes: planned.MaxFileMemoryBytes, limits: planned.ContentLimits}
}

func (c fileMemoryConnector) Unwrap() source.Connector { return c.Connector }

func (c fileMemoryConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.MaxFileMemoryBytes, request.MaxFileBytes, request.MaxTextBytes = c.maxFileMemoryBytes, c.limits.MaxFileBytes, c.limits.MaxTextBytes
	return c.Connector.FetchPage(ctx, request, yield)
}
