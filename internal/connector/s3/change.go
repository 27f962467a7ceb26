package s3

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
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
func (o *operation) isDeleted(ctx context.Context, listed *object) (bool, error) {
	if found, err := o.findObject(ctx, listed.Key); found != nil || err != nil {
		return false, err
	}
	origin := listed.origin
	origin.mutex.Lock()
	defer origin.mutex.Unlock()
	if origin.repeated != nil && origin.repeated.excludesKey(listed.Key) {
		return true, nil
	}
	request := origin.request
	// Keys may have been added before this one.
	request.maxCount = min(2*request.maxCount, maxListedCount)
	repeated, err := o.requireListing(ctx, request, o.extractor.Memory)
	if err != nil {
		return false, err
	}
	if origin.repeated != nil {
		o.extractor.Memory.Release(request.maxCount * entryBytes)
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

func (o *object) isSameVersion(other object) bool {
	return o.Size == other.Size && o.ETag == other.ETag && o.LastModified.Equal(other.LastModified)
}

// findDownloadedVersion returns the size and the time of the version of listed whose download has header.
func (c *connector) findDownloadedVersion(ctx context.Context, listed object, header http.Header) (object, error) {
	downloaded := applyHeader(listed, header)
	if listed.isSameVersion(downloaded) {
		return listed, nil
	}
	switch found, err := c.findObject(ctx, listed.Key); {
	case err != nil:
		return listed, err
	case found == nil:
		return downloaded, nil
	case found.isSameVersion(listed):
		// The store describes one version in two ways, as when it decompresses the object.
		return listed, nil
	default:
		return applyHeader(*found, header), nil
	}
}
