package s3

import (
	"context"
	"encoding/xml"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minListedCount is 2 because MinIO answers a request for one key with the object whose key is the prefix, as the last.
	minListedCount = 2
	// maxEntryBytes bounds the XML of one object, whose key may triple by its escapes. entryBytes is its usual memory.
	maxEntryBytes, entryBytes = 8 << 10, 1 << 10
	// maxParallelLevelCount bounds the enclosing directories that are listed at once.
	maxParallelLevelCount = 8
	// maxEmptyReplyCount bounds the consecutive replies that are truncated and hold no key. S3 sends them for long runs of delete markers.
	maxEmptyReplyCount = 10_000
)

// object is one entry of a listing.
type object struct {
	Key, StorageClass, ETag string
	LastModified            time.Time
	Size                    int64
	// origin is nil if no listing has returned the object.
	origin *listingOrigin
	// isRefusedDirectory is true if the object stands for a directory that the store does not list.
	isRefusedDirectory bool
}

// isDirectory is true of the empty object that stands for a directory in a console.
func (o *object) isDirectory() bool { return o.Size == 0 && strings.HasSuffix(o.Key, "/") }

type listing struct {
	XMLName  xml.Name `xml:"ListBucketResult"`
	Contents []object
	// TruncationFlag is nil if the store omits it. The continuation token then decides IsTruncated.
	TruncationFlag                      *bool `xml:"IsTruncated"`
	IsTruncated                         bool  `xml:"-"`
	EncodingType, NextContinuationToken string
	// IsDenied is true if listDirectory has made this listing up.
	IsDenied bool `xml:"-"`
}

// listRequest asks for up to maxCount keys that start with prefix and follow after.
type listRequest struct {
	prefix, after string
	maxCount      int
}

// listObjects returns at least one object, unless none is left. It leaves their memory reserved.
func (c *connector) listObjects(ctx context.Context, request listRequest, memory *extract.Memory) (*listing, *refusal, error) {
	if err := memory.Reserve(request.maxCount * entryBytes); err != nil {
		return nil, nil, err
	}
	reply, refused, err := c.fetchEncodedListing(ctx, request)
	if reply == nil {
		return nil, refused, err
	}
	if len(reply.Contents) > request.maxCount {
		return nil, nil, source.Errorf(api.SourceOverlongPage, "a listing has %d keys, but max-keys is %d", len(reply.Contents), request.maxCount)
	}
	if err := c.decodeKeys(ctx, reply, request.prefix); err != nil {
		return nil, nil, err
	}
	origin, previous := &listingOrigin{request: request}, request.after
	for index := range reply.Contents {
		listed := &reply.Contents[index]
		if listed.Key <= previous {
			return nil, nil, source.Errorf(api.SourceCursorLoop, "the keys of a listing do not ascend; the store must sort them and support start-after")
		}
		listed.origin, previous = origin, listed.Key
	}
	return reply, nil, nil
}

// fetchEncodedListing returns a listing whose keys are as the store wrote them. Exactly one of its results is not nil.
func (c *connector) fetchEncodedListing(ctx context.Context, request listRequest) (*listing, *refusal, error) {
	parameters := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {request.prefix}, "max-keys": {strconv.Itoa(request.maxCount)}}
	if request.after != "" {
		parameters.Set("start-after", request.after)
	}
	for range maxEmptyReplyCount {
		var reply listing
		if refused, err := c.fetchXML(ctx, parameters, int64(maxErrorBytes+request.maxCount*maxEntryBytes), &reply); refused != nil || err != nil {
			return nil, refused, err
		}
		reply.IsTruncated = reply.NextContinuationToken != ""
		if reply.TruncationFlag != nil {
			reply.IsTruncated = *reply.TruncationFlag
		}
		if len(reply.Contents) > 0 || !reply.IsTruncated {
			return &reply, nil, nil
		}
		if reply.NextContinuationToken == parameters.Get("continuation-token") {
			break
		}
		parameters.Set("continuation-token", reply.NextContinuationToken)
	}
	return nil, nil, source.Errorf(api.SourceCursorLoop, "consecutive listings were truncated and held no key, without an end")
}

// requireListing is listObjects for a caller that treats any refusal as a failure.
func (c *connector) requireListing(ctx context.Context, request listRequest, memory *extract.Memory) (*listing, error) {
	reply, refused, err := c.listObjects(ctx, request, memory)
	if refused != nil {
		return nil, refused.failure
	}
	return reply, err
}

// continueListing is requireListing for a request that may start inside a directory below its prefix.
//
// It never sends one. When MinIO starts after a key in "a/", it counts the objects of siblings such as "a-old/" toward
// max-keys, and then leaves keys out or reports a false end (journal/decisions/s3-positions.md). So the rest of the key's own
// directory is listed first, and then, if that is short, the rest of each enclosing one.
func (c *connector) continueListing(ctx context.Context, request listRequest, memory *extract.Memory) (*listing, error) {
	request.maxCount = max(request.maxCount, minListedCount)
	directory := getDirectory(max(request.after, request.prefix), request.prefix)
	reply, err := c.listDirectory(ctx, listRequest{directory, request.after, request.maxCount}, request.prefix, memory)
	for err == nil && !reply.IsTruncated && directory != request.prefix {
		missingCount := request.maxCount - len(reply.Contents)
		if missingCount <= 0 {
			reply.IsTruncated = true
			break
		}
		var parts []*directoryRest
		group, ctx := errgroup.WithContext(ctx)
		for directory != request.prefix && len(parts) < maxParallelLevelCount {
			// "0" follows "/", so this is the least key after the directory.
			part := &directoryRest{firstKey: strings.TrimSuffix(directory, "/") + "0"}
			parts, directory = append(parts, part), getDirectory(part.firstKey, request.prefix)
			following := listRequest{directory, part.firstKey, max(missingCount, minListedCount)}
			group.Go(func() error {
				part.first, part.firstErr = c.findObject(ctx, part.firstKey)
				return nil
			})
			group.Go(func() (err error) {
				part.following, err = c.listDirectory(ctx, following, request.prefix, memory)
				return err
			})
		}
		err = group.Wait()
		for index := 0; err == nil && index < len(parts) && !reply.IsTruncated; index++ {
			if parts[index].firstErr != nil && !parts[index].following.IsDenied {
				return nil, parts[index].firstErr
			}
			if first := parts[index].first; first != nil {
				reply.Contents = append(reply.Contents, *first)
			}
			reply.Contents = append(reply.Contents, parts[index].following.Contents...)
			reply.IsTruncated = parts[index].following.IsTruncated
		}
	}
	return reply, err
}

// getDirectory returns key up to its last slash, and at least prefix.
func getDirectory(key, prefix string) string {
	return key[:max(len(prefix), strings.LastIndexByte(key, '/')+1)]
}

// directoryRest is the part of a directory from firstKey on. It takes two requests, since start-after is exclusive.
type directoryRest struct {
	firstKey  string
	first     *object
	firstErr  error
	following *listing
}

// findObject returns nil if no object has this key.
func (c *connector) findObject(ctx context.Context, key string) (*object, error) {
	reply, refused, err := c.listObjects(ctx, listRequest{prefix: key, maxCount: 1}, extract.New(nil).Memory)
	switch {
	case err != nil:
		return nil, err
	case refused == nil && len(reply.Contents) > 0 && reply.Contents[0].Key == key:
		return &reply.Contents[0], nil
	case refused == nil || refused.isAboutName():
		// A store may refuse a name that it could not hold.
		return nil, nil
	default:
		return nil, refused.failure
	}
}
