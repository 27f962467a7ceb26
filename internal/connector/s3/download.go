package s3

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// A refusal may end at any time, so its object is a row of every search that its content could match. The repeats and verifyAccess
// only keep a short refusal, or one of all objects, from filling the results with such rows.

const (
	// reasonArchived is the one refusal that describes the stored object: it lasts until someone restores the object.
	reasonArchived extract.Reason = "archived"
	reasonRefused  extract.Reason = "refused by the server"
)

// confirmationDelays precede the repeats of a request that was refused.
var confirmationDelays = []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}

var reasonByCode = map[string]extract.Reason{
	"InvalidObjectState":    reasonArchived,
	"KMS.DisabledException": extract.ReasonEncrypted,
	"KMS.NotFoundException": extract.ReasonEncrypted,
	"AccessDenied":          "access denied",
	"NoSuchKey":             "listed but not served",
	// The store needs the key that the uploader chose (SSE-C).
	"InvalidRequest": extract.ReasonEncrypted,
}

// getReason returns why the object of a refused download is unsearchable, or "" if the refusal is not about that object.
func (r *refusal) getReason() extract.Reason {
	reason := reasonByCode[r.code]
	switch {
	case r.failure.IsRetryable():
		return ""
	case reason == "" && r.isAboutName():
		return reasonRefused
	default:
		return reason
	}
}

// isAuthorized reports whether the store has checked the credentials before it refused.
func (r *refusal) isAuthorized() bool {
	return r.getReason() == reasonArchived || r.getReason() == extract.ReasonEncrypted && strings.HasPrefix(r.code, "KMS.")
}

// download is the content of an object, or the reason why it has none.
type download struct {
	content []byte
	header  http.Header
	reason  extract.Reason
	// isWithheld is true if a later request may get the content.
	isWithheld bool
	// memory holds the reservation of content.
	memory extract.BufferAccount
}

// accessRecord holds what the downloads of one reply have shown of the right to read objects.
type accessRecord struct {
	readableKey atomic.Pointer[string]
	// refusal is the last one that made an object unsearchable.
	refusal atomic.Pointer[source.Error]
}

func (o *operation) recordRefusal(failure *source.Error, reason extract.Reason) *download {
	o.access.refusal.Store(failure)
	return &download{reason: reason, isWithheld: true}
}

// downloadListedObject returns source.ErrRecordNotFound if the object was deleted after it was listed.
func (o *operation) downloadListedObject(ctx context.Context, listed *object) (*download, error) {
	for repeatCount := 0; ; repeatCount++ {
		received, refused, err := o.downloadObject(ctx, listed)
		if refused == nil {
			return received, err
		}
		reason := refused.getReason()
		switch {
		case reason == "":
			return nil, refused.failure
		case reason == reasonArchived:
			return &download{reason: reason}, nil
		case refused.code == "NoSuchKey":
			if isDeleted, err := o.isDeleted(ctx, listed); isDeleted || err != nil {
				return nil, cmp.Or(err, source.ErrRecordNotFound)
			}
		}
		if repeatCount == len(confirmationDelays) || refused.isAuthorized() {
			return o.recordRefusal(refused.failure, reason), nil
		}
		if sleep.For(ctx, confirmationDelays[repeatCount]) != nil {
			return nil, httpsource.NewTimeoutError()
		}
	}
}

// downloadObject sends one request. Exactly one of its results is not nil.
//
// The body may differ in size from the listing: the object may have been replaced, and Google Cloud Storage decompresses one that
// was stored with gzip.
func (o *operation) downloadObject(ctx context.Context, listed *object) (*download, *refusal, error) {
	response, refused, err := o.sendGet(ctx, listed.Key, nil)
	if response == nil {
		return nil, refused, err
	}
	defer response.Body.Close()
	o.access.readableKey.Store(new(listed.Key))
	received := &download{header: response.Header, memory: extract.BufferAccount{Memory: o.extractor.Memory}}
	availableBytes := o.getMaxFileBytes(o.fileMemory.Available)
	err = received.memory.Reserve(httpsource.UnreservedBytes)
	if err == nil {
		received.content, err = httpsource.BufferBody(response, availableBytes, &received.memory)
	}
	// A body that ends with its connection shows no error when it is cut.
	isUnframed := response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0
	switch {
	case httpsource.HasCode(err, api.SourceOverlongPage) && availableBytes < o.getMaxFileBytes(o.fileMemory.Limit):
		err = o.fileMemory.NewShortageError()
	case httpsource.HasCode(err, api.SourceOverlongPage):
		received.reason = extract.ReasonTooLarge
		return received, nil, nil
	case err == nil && isUnframed && int64(len(received.content)) < listed.Size:
		err = httpsource.ClassifyReadError(io.ErrUnexpectedEOF)
	case err == nil:
		return received, nil, nil
	}
	received.memory.Release()
	return nil, nil, err
}

// verifyAccess fails if objects were refused and no other can be read now, as after the credentials have lost s3:GetObject. A query
// that asks for unsearchable rows gets them in any case.
func (o *operation) verifyAccess(ctx context.Context) error {
	refused := o.access.refusal.Load()
	if refused == nil || slices.Contains(o.Residual.ListFields(), query.UnsearchablePartsField) {
		return nil
	}
	if key := o.access.readableKey.Load(); key != nil && o.isAuthorized(ctx, *key) {
		return nil
	}
	reply, err := o.requireListing(ctx, listRequest{prefix: o.Prefix, maxCount: maxListedCount}, o.extractor.Memory)
	if err != nil {
		return err
	}
	const sampleCount = 8
	for sample := range slices.Chunk(reply.Contents, len(reply.Contents)/sampleCount+1) {
		if o.isAuthorized(ctx, sample[len(sample)-1].Key) {
			return nil
		}
	}
	failure := *refused
	failure.Detail += "; no other object that was tried can be read either"
	return &failure
}

// isAuthorized reports whether the store serves the object, or refuses it for a reason that it checks after the credentials.
func (c *connector) isAuthorized(ctx context.Context, key string) bool {
	response, refused, _ := c.sendGet(ctx, key, nil) // A failed request means no.
	if response != nil {
		_ = response.Body.Close() // Nothing was read.
	}
	return response != nil || refused != nil && refused.isAuthorized()
}
