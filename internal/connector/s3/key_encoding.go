package s3

import (
	"context"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Stores answer encoding-type=url with form encoding, with path encoding, in which "+" is literal, or with no encoding. The element
// EncodingType does not tell which: some omit it, and some only echo the request. So where the encodings give different keys, a
// listing whose prefix is a decoded key shows whether the store has that key.

const (
	// encodingLifetime bounds how long a store that was replaced is decoded as its predecessor.
	encodingLifetime = time.Minute
	// maxUnconfirmedKeyCount bounds the keys of one listing that are probed in vain, as deleted ones are.
	maxUnconfirmedKeyCount = 4
)

type keyDecoder func(encoded string) (string, error)

func decodeLiteralKey(encoded string) (string, error) { return encoded, nil }

// keyEncoding holds the decoders that agree with all probes so far, in order of preference.
type keyEncoding struct {
	declaredType string
	decoders     []keyDecoder
	expiryTime   time.Time
}

// loadKeyEncoding returns the decoders that are possible for reply, whose keys must start with prefix.
func (c *connector) loadKeyEncoding(reply *listing, prefix string) keyEncoding {
	isImpossible := func(decode keyDecoder) bool {
		return slices.ContainsFunc(reply.Contents, func(listed object) bool {
			key, err := decode(listed.Key)
			return err != nil || !strings.HasPrefix(key, prefix)
		})
	}
	if cached := c.keyEncoding.Load(); cached != nil && cached.declaredType == reply.EncodingType && time.Now().Before(cached.expiryTime) {
		if decoders := slices.DeleteFunc(slices.Clone(cached.decoders), isImpossible); len(decoders) > 0 {
			return keyEncoding{cached.declaredType, decoders, cached.expiryTime}
		}
	}
	decoders := []keyDecoder{url.QueryUnescape, url.PathUnescape, decodeLiteralKey}
	if reply.EncodingType == "" {
		slices.Reverse(decoders)
	}
	return keyEncoding{reply.EncodingType, slices.DeleteFunc(decoders, isImpossible), time.Now().Add(encodingLifetime)}
}

// decodeKeys replaces the keys of reply, which answers a request for prefix, by those of the objects.
func (c *connector) decodeKeys(ctx context.Context, reply *listing, prefix string) error {
	encoding := c.loadKeyEncoding(reply, prefix)
	if len(encoding.decoders) == 0 {
		return source.Errorf(api.SourceInvalidResponse, "a key of a listing lacks the requested prefix")
	}
	unconfirmedCount := 0
	for index := 0; index < len(reply.Contents) && unconfirmedCount < maxUnconfirmedKeyCount; index++ {
		encoded := reply.Contents[index].Key
		candidates := encoding.listCandidates(encoded)
		if len(candidates) == 1 {
			continue
		}
		confirmed, err := c.probeKey(ctx, encoded, candidates)
		if err != nil {
			return err
		}
		if confirmed == "" {
			unconfirmedCount++
			continue
		}
		encoding.decoders = slices.DeleteFunc(slices.Clone(encoding.decoders), func(decode keyDecoder) bool {
			key, _ := decode(encoded)
			return key != confirmed
		})
		c.keyEncoding.Store(new(encoding))
	}
	for index := range reply.Contents {
		candidates := encoding.listCandidates(reply.Contents[index].Key)
		if len(candidates) > 1 {
			failure := source.Errorf(api.SourceInvalidResponse, "key %d of a listing has an unknown encoding: the store lists none of its decoded forms", index+1)
			failure.Transient = true // The object may have been deleted since.
			return failure
		}
		if !utf8.ValidString(candidates[0]) {
			return source.Errorf(api.SourceInvalidResponse, "key %d of a listing is not UTF-8", index+1)
		}
		reply.Contents[index].Key = candidates[0]
	}
	return nil
}

// listCandidates returns the distinct keys that encoded may stand for. None is a prefix of a later one.
func (e keyEncoding) listCandidates(encoded string) (keys []string) {
	for _, decode := range e.decoders {
		key, _ := decode(encoded) // loadKeyEncoding has removed the decoders that fail.
		index := slices.IndexFunc(keys, func(earlier string) bool { return strings.HasPrefix(key, earlier) })
		if index < 0 {
			keys = append(keys, key)
		} else if !slices.Contains(keys, key) {
			keys = slices.Insert(keys, index, key)
		}
	}
	return keys
}

// probeKey returns the first of candidates that the store lists as encoded, or "".
func (c *connector) probeKey(ctx context.Context, encoded string, candidates []string) (string, error) {
	for _, key := range candidates {
		reply, refused, err := c.fetchEncodedListing(ctx, listRequest{prefix: key, maxCount: 1})
		switch {
		case err != nil:
			return "", err
		case refused != nil && !refused.isAboutName():
			return "", refused.failure
		case refused == nil && len(reply.Contents) > 0 && reply.Contents[0].Key == encoded:
			return key, nil
		}
	}
	return "", nil
}
