package s3

import (
	"context"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// A policy can deny the listings of one prefix. The remainder of such a directory becomes one withheld row, and the walk
// continues after it.

// directoryEnd follows a directory's name in the key of that row, which thereby sorts after its objects.
const directoryEnd = "\U0010FFFF"

// listDirectory is requireListing for a directory below rootPrefix. If the store denies that, the listing has one object
// that isRefusedDirectory, unless request starts after it.
func (c *connector) listDirectory(ctx context.Context, request listRequest, rootPrefix string, memory *extract.Memory) (*listing, error) {
	reply, refused, err := c.listObjects(ctx, request, memory)
	switch key := request.prefix + directoryEnd; {
	case refused == nil:
		return reply, err
	case refused.code != "AccessDenied" || request.prefix == rootPrefix:
		return nil, refused.failure
	case key == request.after:
		return &listing{IsDenied: true}, nil
	default:
		return &listing{IsDenied: true, Contents: []object{{Key: key, isRefusedDirectory: true}}}, nil
	}
}

func encodeRefusedDirectory(refused *object, row *record.Record) error {
	directory := strings.TrimSuffix(refused.Key, directoryEnd)
	return rowfit.Document{ID: directory, Members: []rowfit.Member{
		{Name: fieldKey, Values: []string{directory}, IsScalar: true},
		{Name: query.UnsearchablePartsField, Values: []string{extract.Reason("listing denied").FormatPart(directory)}},
		{Name: query.UnsearchedFieldsMember, Values: schema.ListNames(query.UnsearchablePartsField)},
	}}.Encode(row)
}
