package s3

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/extract"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// An object that cannot be read matches no word, and unsearchable:true lists it. That holds only if a later search meets the
// same refusal. So a refusal counts as the object's own only if it repeats while other objects can be read.

// confirmationDelays precede the repeats of a request that was refused.
var confirmationDelays = []time.Duration{10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}

// reasonByCode holds the refusals that describe the stored object, and need no confirmation.
var reasonByCode = map[string]extract.Reason{
	"InvalidObjectState":    "archived",
	"KMS.DisabledException": extract.ReasonEncrypted, "KMS.NotFoundException": extract.ReasonEncrypted,
}

// unconfirmedReasonByCode holds the refusals that may instead describe the store or the credentials.
var unconfirmedReasonByCode = map[string]extract.Reason{
	"AccessDenied": "access denied",
	"NoSuchKey":    "listed but not served",
	// The store needs the key that the uploader chose (SSE-C).
	"InvalidRequest": extract.ReasonEncrypted,
}

// getReason returns why the object of a refused download is unsearchable, or "" if the refusal is not about that object.
func (r *refusal) getReason() extract.Reason {
	reason := cmp.Or(reasonByCode[r.code], unconfirmedReasonByCode[r.code])
	switch {
	case r.failure.IsRetryable():
		return ""
	case reason == "" && r.isAboutName():
		return "refused by the server"
	default:
		return reason
	}
}

// download is the content of an object, or the reason why it has none.
type download struct {
	content []byte
	header  http.Header
	reason  extract.Reason
	// memory holds the reservation of content.
	memory extract.BufferAccount
}

// accessRecord holds what the downloads of one reply have shown of the right to read objects.
type accessRecord struct {
	readableKey atomic.Pointer[string]
	// refusal is the last one that made an object unsearchable.
	refusal atomic.Pointer[refusal]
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
		case reasonByCode[refused.code] != "":
			return &download{reason: reason}, nil
		case refused.code == "NoSuchKey":
			found, err := o.findObject(ctx, listed.Key)
			if found == nil {
				return nil, cmp.Or(err, source.ErrRecordNotFound)
			}
		}
		if repeatCount == len(confirmationDelays) {
			o.access.refusal.Store(refused)
			return &download{reason: reason}, nil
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
	err = received.memory.Reserve(httpsource.UnreservedBytes)
	if err == nil {
		received.content, err = httpsource.BufferBody(response, int64(o.MaxFileBytes), &received.memory)
	}
	// A body that ends with its connection shows no error when it is cut.
	isUnframed := response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0
	switch {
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
	failure := *refused.failure
	failure.Detail += "; no other object that was tried can be read either"
	return &failure
}

// isAuthorized reports whether the store serves the object, or refuses it for a reason that it checks after the credentials.
func (c *connector) isAuthorized(ctx context.Context, key string) bool {
	response, refused, _ := c.sendGet(ctx, key, nil) // A failed request means no.
	if response != nil {
		_ = response.Body.Close() // Nothing was read.
	}
	return response != nil || refused != nil && reasonByCode[refused.code] != ""
}
