package directory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Diagnose inspects the first listing.
func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) (findings []source.Finding) {
	completed, err := c.runWalk(ctx, objectstore.ListRequest{MaxCount: objectstore.MaxListedCount})
	if err != nil {
		return []source.Finding{{IsFault: true, Message: err.Error()}}
	}
	if len(completed.Contents) == 1 && completed.Contents[0].RefusalReason == reasonEmptyRoot {
		return []source.Finding{{Message: "the directory is empty, so every search lists it as unsearchable; mount its share, or else add any entry to it"}}
	}
	if len(completed.Contents) == 0 {
		findings = append(findings, source.Finding{Message: "the directory holds no file; if it is a share, mount it"})
	}
	var largeCount, deniedCount int
	for _, listed := range completed.Contents {
		if c.GetUnreadReason(&listed, c.environment) == extract.ReasonTooLarge {
			largeCount++
		}
		if file, err := c.openFile(ctx, listed.Key); err == nil {
			file.discard()
		} else if listed.IsRefusedDirectory || errors.As(err, new(*fs.PathError)) {
			deniedCount++
		}
	}
	warn := func(count int, problem string) {
		if count > 0 {
			message := fmt.Sprintf("%d of the first %d entries %s", count, len(completed.Contents)+completed.linkCount, problem)
			findings = append(findings, source.Finding{Message: message})
		}
	}
	warn(deniedCount, "cannot be read by this user, so they are results of every search that they could match")
	warn(largeCount, fmt.Sprintf("exceed max_file_bytes %d, so their text is not searched", c.GetMaxFileBytes(c.environment)))
	warn(completed.linkCount, "are symbolic links, which are not followed; a target outside path needs a source of its own")
	return findings
}
