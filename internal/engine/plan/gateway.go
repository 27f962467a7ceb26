package plan

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// pinnedGateway is a gateway as it was on the first page of a walk, although its entry has been printed again since.
type pinnedGateway struct {
	source.Connector
	hashesMarkerIDs bool
	maxCursorBytes  int
}

// pinGateway returns connector with cursors that fit the space that planned reserves, and with the marker ids that its positions
// refer to: a walk that began before the entry described the gateway's source may hold the hashed id of a marker as an anchor.
func pinGateway(planned *Source, connector source.Connector) source.Connector {
	if planned.Method.Class == position.Seekable || !connector.Capabilities().AppliesWholeFilter {
		return connector
	}
	return pinnedGateway{
		Connector: connector, maxCursorBytes: planned.MaxCursorBytes,
		hashesMarkerIDs: planned.Method.Class != position.Keyset && !planned.PushesWholeFilter,
	}
}

func (g pinnedGateway) Unwrap() source.Connector { return g.Connector }

func (g pinnedGateway) Capabilities() source.Capabilities {
	capabilities := g.Connector.Capabilities()
	capabilities.OrdersTiesByID = capabilities.OrdersTiesByID && !g.hashesMarkerIDs
	return capabilities
}

func (g pinnedGateway) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.HashesMarkerIDs = g.hashesMarkerIDs
	request.MaxCursorBytes = g.maxCursorBytes
	return g.Connector.FetchPage(ctx, request, yield)
}
