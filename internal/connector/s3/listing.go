package s3

import (
	"context"
	"encoding/xml"
	"net/url"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxEntryBytes bounds the XML of one object, whose key may triple by its escapes.
	maxEntryBytes = 8 << 10
	// maxEmptyReplyCount bounds the consecutive replies that are truncated and hold no key. S3 sends them for long runs of delete markers.
	maxEmptyReplyCount = 10_000
)

type object = objectstore.Object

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
	if err := memory.Reserve(request.maxCount * objectstore.ListedObjectBytes); err != nil {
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
		listed.Origin, previous = origin, listed.Key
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

func (c *connector) FindObject(ctx context.Context, key string) (*object, error) {
	if len(key) > maxKeyBytes {
		return nil, nil
	}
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
