package s3

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Diagnose inspects the first listing.
func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) (findings []source.Finding) {
	reply, err := c.requireListing(ctx, listRequest{prefix: c.Prefix, maxCount: objectstore.MaxListedCount}, extract.New(nil).Memory)
	if err != nil {
		return []source.Finding{{IsFault: true, Message: err.Error()}}
	}
	warn := func(format string, arguments ...any) {
		findings = append(findings, source.Finding{Message: fmt.Sprintf(format, arguments...)})
	}
	objects := slices.DeleteFunc(reply.Contents, func(listed object) bool { return listed.IsDirectory() })
	if len(objects) == 0 && !reply.IsTruncated {
		warn("no object has a key that starts with prefix %q, in which letter case matters", c.Prefix)
	}
	var largeCount, archivedCount, longCount int
	var readable *object
	for index, listed := range objects {
		switch {
		case c.GetUnreadReason(&listed, c.environment) == extract.ReasonTooLarge:
			largeCount++
		case slices.Contains([]string{"GLACIER", "DEEP_ARCHIVE"}, listed.StorageClass):
			archivedCount++
		case readable == nil:
			readable = &objects[index]
		}
		if len(listed.Key)-len(c.Prefix) > c.Capabilities().MaxCursorBytes {
			longCount++
		}
	}
	if readable != nil {
		findings = append(findings, c.diagnoseDownload(ctx, readable.Key)...)
	}
	if largeCount > 0 {
		warn("%d of the first %d objects exceed max_file_bytes %d, so their text is not searched", largeCount, len(objects), c.GetMaxFileBytes(c.environment))
	}
	if archivedCount > 0 {
		warn("%d of the first %d objects are archived, so their text is searched only while they are restored", archivedCount, len(objects))
	}
	if longCount > len(objects)/2 {
		warn("%d of the first %d keys exceed max_cursor_bytes %d, so a resume takes further requests; raise it, or lengthen prefix",
			longCount, len(objects), c.Capabilities().MaxCursorBytes)
	}
	if c.Prefix != "" && !strings.HasSuffix(c.Prefix, "/") {
		warn("prefix %q does not end in a slash, so it also selects the directories whose names start with it", c.Prefix)
	}
	// The credentials need not allow this request, so its failure is no finding.
	var versioning struct{ Status string }
	_, _ = c.fetchXML(ctx, url.Values{"versioning": {""}}, maxErrorBytes, &versioning)
	if versioning.Status != "" {
		warn("the bucket keeps versions, but earlier versions and deleted objects are not searched")
	}
	return findings
}

func (c *connector) diagnoseDownload(ctx context.Context, key string) []source.Finding {
	content, err := c.OpenContent(ctx, key)
	if err != nil {
		return []source.Finding{{IsFault: true, Message: "the first object is listed but cannot be read, which needs s3:GetObject: " + err.Error()}}
	}
	_ = content.Body.Close() // Nothing was read.
	return nil
}
