package s3

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
)

// listDirectory is requireListing for a directory below rootPrefix. If the store denies that, the listing has one object
// that IsRefusedDirectory, unless request starts after it.
func (c *connector) listDirectory(ctx context.Context, request listRequest, rootPrefix string, memory *extract.Memory) (*listing, error) {
	reply, refused, err := c.listObjects(ctx, request, memory)
	switch key := request.prefix + objectstore.DirectoryEnd; {
	case refused == nil:
		return reply, err
	case refused.code != "AccessDenied" || request.prefix == rootPrefix:
		return nil, refused.failure
	case key == request.after:
		return &listing{IsDenied: true}, nil
	default:
		return &listing{IsDenied: true, Contents: []object{{Key: key, IsRefusedDirectory: true}}}, nil
	}
}
