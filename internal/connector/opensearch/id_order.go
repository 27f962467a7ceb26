package opensearch

import (
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// verifyIDType fails if the ids no longer have the type of used, as after an alias has moved. The retry then has the new mapping.
func (c *connector) verifyIDType(ctx context.Context, used *mapping) error {
	current, err := c.reloadMapping(ctx)
	if err == nil && current.getIDType() != used.getIDType() {
		return source.Errorf(api.SourceUnreachable, "the type of id_field has changed, and the mapping was read again")
	}
	return err
}
