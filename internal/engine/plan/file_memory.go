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
	maxFileMemoryBytes, maxFileBytes int
}

func pinFileMemory(planned *Source, connector source.Connector) source.Connector {
	if planned.MaxFileMemoryBytes == 0 && planned.MaxFileBytes == 0 {
		return connector
	}
	return fileMemoryConnector{Connector: connector, maxFileMemoryBytes: planned.MaxFileMemoryBytes, maxFileBytes: planned.MaxFileBytes}
}

func (c fileMemoryConnector) Unwrap() source.Connector { return c.Connector }

func (c fileMemoryConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.MaxFileMemoryBytes, request.MaxFileBytes = c.maxFileMemoryBytes, c.maxFileBytes
	return c.Connector.FetchPage(ctx, request, yield)
}
