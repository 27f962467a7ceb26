package s3

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
)

// This file detects objects that were deleted or overwritten between their listing and their download.

// listingOrigin is shared by the objects of one listing.
type listingOrigin struct {
	request listRequest

	mutex sync.Mutex
	// repeated is the reply to the last repetition of request, or nil.
	repeated *listing
}

// isDeleted reports whether the request that returned listed no longer does. A listing by the key itself is no proof, since it
// is also empty if the store cannot represent the key in a reply or in a request.
func (d *downloader) isDeleted(ctx context.Context, listed *object) (bool, error) {
	if found, err := d.FindObject(ctx, listed.Key); found != nil || err != nil {
		return false, err
	}
	origin := listed.Origin.(*listingOrigin)
	origin.mutex.Lock()
	defer origin.mutex.Unlock()
	if origin.repeated != nil && origin.repeated.excludesKey(listed.Key) {
		return true, nil
	}
	request := origin.request
	// Keys may have been added before this one.
	request.maxCount = min(2*request.maxCount, objectstore.MaxListedCount)
	repeated, err := d.requireListing(ctx, request, d.limits.Memory)
	if err != nil {
		return false, err
	}
	if origin.repeated != nil {
		d.limits.Memory.Release(request.maxCount * objectstore.ListedObjectBytes)
	}
	origin.repeated = repeated
	return repeated.excludesKey(listed.Key), nil
}

// excludesKey reports whether l extends beyond key and lacks it.
func (l *listing) excludesKey(key string) bool {
	isCovered := !l.IsTruncated || l.Contents[len(l.Contents)-1].Key > key
	return isCovered && !slices.ContainsFunc(l.Contents, func(listed object) bool { return listed.Key == key })
}

// applyHeader returns listed with those values that the header of its download contradicts replaced.
func applyHeader(listed object, header http.Header) object {
	// A store may round the header down or to the nearest second.
	if headerTime, err := http.ParseTime(header.Get("Last-Modified")); err == nil && headerTime.Sub(listed.LastModified).Abs() >= time.Second {
		listed.LastModified = headerTime
	}
	if size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64); err == nil {
		listed.Size = size
	}
	if tag := header.Get("ETag"); tag != "" && listed.ETag != "" && strings.Trim(tag, `"`) != strings.Trim(listed.ETag, `"`) {
		listed.ETag = tag
	}
	return listed
}

func isSameVersion(left, right object) bool {
	return left.Size == right.Size && left.ETag == right.ETag && left.LastModified.Equal(right.LastModified)
}

// findDownloadedVersion returns the size and the time of the version of listed whose download has header.
func (c *connector) findDownloadedVersion(ctx context.Context, listed object, header http.Header) (object, error) {
	downloaded := applyHeader(listed, header)
	if isSameVersion(listed, downloaded) {
		return listed, nil
	}
	switch found, err := c.FindObject(ctx, listed.Key); {
	case err != nil:
		return listed, err
	case found == nil:
		return downloaded, nil
	case isSameVersion(*found, listed):
		// The store describes one version in two ways, as when it decompresses the object.
		return listed, nil
	default:
		return applyHeader(*found, header), nil
	}
}
