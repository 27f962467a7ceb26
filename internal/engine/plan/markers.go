package plan

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxMarkerPageSize bounds Source.MarkerPageSize.
const MaxMarkerPageSize = 1 << 20

// markerConnector asks a gateway for the progress markers that it sent on the first page of a walk. A turn counts them.
type markerConnector struct {
	source.Connector
	markerPageSize int
}

// PinRequestSettings returns connector with the MarkerPageSize, MaxFileMemoryBytes and MaxFileBytes of s in each request.
func (s *Source) PinRequestSettings(connector source.Connector) source.Connector {
	return pinMarkers(s, pinFileMemory(s, connector))
}

func pinMarkers(planned *Source, connector source.Connector) source.Connector {
	if planned.MarkerPageSize == 0 {
		return connector
	}
	return markerConnector{Connector: connector, markerPageSize: planned.MarkerPageSize}
}

func (c markerConnector) Unwrap() source.Connector { return c.Connector }

func (c markerConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.MarkerPageSize = c.markerPageSize
	return c.Connector.FetchPage(ctx, request, yield)
}

// ComputeMarkerWindow returns the window that definition would have if its source had maxPageSize.
func ComputeMarkerWindow(definition *scan.Definition, maxPageSize int) int {
	capabilities := definition.Capabilities
	capabilities.MaxPageSize = maxPageSize
	return selectWindow(&capabilities, definition.Method)
}
