package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// A refusal may end at any time, so its object is a row of every search that its content could match. The repeats and VerifyAccess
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
	case reason == "" && r.mayBeAboutObject():
		return reasonRefused
	default:
		return reason
	}
}

// mayBeAboutObject is true for a client error with no code of the bucket or the credentials, as from a virus scanner in a proxy.
func (r *refusal) mayBeAboutObject() bool {
	isLoginRequired := r.status == http.StatusUnauthorized || r.status == http.StatusProxyAuthRequired
	return r.status/100 == 4 && !isLoginRequired && hintByCode[r.code] == "" && r.failure.Code != api.SourceRateLimited &&
		r.failure.Code != api.SourceTimeout
}

// isSubstitute reports whether a download with status 200 is something else than listed, such as a proxy's error. A walk of
// source.RuleRevisionFormat6 recognizes only a web page and an empty body. byteCount is -1 if it is unknown.
func isSubstitute(header http.Header, byteCount int64, listed *object, revision source.RuleRevision) bool {
	hasVersion := header.Get("ETag") != "" || header.Get("Last-Modified") != ""
	mediaType := strings.ToLower(header.Get("Content-Type"))
	isPage := strings.HasPrefix(mediaType, "text/html")
	// A store that decompresses an object does not know its length in advance.
	mayBeError := header.Get("Content-Length") != "" || strings.Contains(mediaType, "xml") || strings.Contains(mediaType, "json")
	return listed.Origin != nil && !hasVersion && byteCount != listed.Size &&
		(revision != source.RuleRevisionFormat6 && mayBeError || isPage || byteCount == 0)
}

func newSubstituteError() *source.Error {
	return source.Errorf(api.SourceInvalidResponse, "the reply to a download has status 200, but is not the listed object")
}

// isAuthorized reports whether the store has checked the credentials before it refused.
func (r *refusal) isAuthorized() bool {
	return r.getReason() == reasonArchived || r.getReason() == extract.ReasonEncrypted && strings.HasPrefix(r.code, "KMS.")
}

// download is the content of an object, with the header of its reply.
type download struct {
	objectstore.Download
	header http.Header
}

// downloader reads the objects of one reply.
type downloader struct {
	*connector
	limits  objectstore.DownloadLimits
	access  accessRecord
	damaged httpsource.DamageCounter
}

func (c *connector) NewDownloader(limits objectstore.DownloadLimits) objectstore.Downloader {
	return &downloader{connector: c, limits: limits}
}

func (d *downloader) DownloadListed(ctx context.Context, listed *object) (*objectstore.Download, error) {
	received, err := d.downloadListedObject(ctx, listed)
	if err != nil {
		return nil, err
	}
	version, err := d.findDownloadedVersion(ctx, *listed, received.header)
	if err != nil {
		received.Memory.Release()
		return nil, err
	}
	received.Version = &version
	return &received.Download, nil
}

func (d *downloader) DownloadUnlisted(ctx context.Context, key string, timeRemainder int) (*objectstore.Download, error) {
	received, _, err := d.downloadObject(ctx, &object{Key: key}) // The listing decides what a refusal means.
	if received == nil {
		return nil, err
	}
	headerTime, timeErr := http.ParseTime(received.header.Get("Last-Modified"))
	// A store may round the header down or to the nearest second.
	earliest := headerTime.Add(-time.Second)
	offset := time.Duration((int64(timeRemainder)-earliest.UnixMilli())&(objectstore.TimeModulus-1)) * time.Millisecond
	isStoredSize := received.header.Get("Content-Length") == strconv.Itoa(len(received.Content))
	if timeErr != nil || offset >= 2*time.Second || !isStoredSize {
		received.Memory.Release()
		return nil, nil
	}
	received.Version = &object{Key: key, LastModified: earliest.Add(offset), Size: int64(len(received.Content))}
	return &received.Download, nil
}

func (d *downloader) RetryRead(ctx context.Context, read func() error) error {
	return httpsource.RetryRowRequest(ctx, read)
}

func (d *downloader) WithholdObject(err error) *objectstore.Download {
	if !d.damaged.AcceptError(err) {
		return nil
	}
	failure, _ := errors.AsType[*source.Error](err)
	return &d.recordRefusal(failure, reasonRefused).Download
}

// accessRecord holds what the downloads of one reply have shown of the right to read objects.
type accessRecord struct {
	readableKey atomic.Pointer[string]
	// refusal is the last one that made an object unsearchable.
	refusal atomic.Pointer[source.Error]
}

func (d *downloader) recordRefusal(failure *source.Error, reason extract.Reason) *download {
	d.access.refusal.Store(failure)
	return &download{Download: objectstore.Download{Reason: reason, IsWithheld: true}}
}

// downloadListedObject returns source.ErrRecordNotFound if the object was deleted after it was listed.
func (d *downloader) downloadListedObject(ctx context.Context, listed *object) (*download, error) {
	for repeatCount := 0; ; repeatCount++ {
		received, refused, err := d.downloadObject(ctx, listed)
		if refused == nil {
			return received, err
		}
		reason := refused.getReason()
		switch {
		case reason == "":
			return nil, refused.failure
		case reason == reasonArchived:
			return &download{Download: objectstore.Download{Reason: reason}}, nil
		case refused.code == "NoSuchKey":
			if isDeleted, err := d.isDeleted(ctx, listed); isDeleted || err != nil {
				return nil, cmp.Or(err, source.ErrRecordNotFound)
			}
		}
		if repeatCount == len(confirmationDelays) || refused.isAuthorized() {
			return d.recordRefusal(refused.failure, reason), nil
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
func (d *downloader) downloadObject(ctx context.Context, listed *object) (*download, *refusal, error) {
	response, refused, err := d.sendGet(ctx, listed.Key, nil)
	if response == nil {
		return nil, refused, err
	}
	defer response.Body.Close()
	d.access.readableKey.Store(new(listed.Key))
	received := &download{header: response.Header}
	received.MediaType, received.Memory.Memory = response.Header.Get("Content-Type"), d.limits.Memory
	availableBytes := d.limits.AvailableBytes
	err = received.Memory.Reserve(httpsource.UnreservedBytes)
	if err == nil {
		received.Content, err = httpsource.BufferBody(response, availableBytes, &received.Memory)
	}
	// A body that ends with its connection shows no error when it is cut.
	isUnframed := response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0
	switch {
	case httpsource.HasCode(err, api.SourceOverlongPage) && availableBytes < d.limits.MaxFileBytes:
		err = d.limits.FileMemory.NewShortageError()
	case httpsource.HasCode(err, api.SourceOverlongPage):
		received.Reason = extract.ReasonTooLarge
		return received, nil, nil
	case err == nil && isUnframed && int64(len(received.Content)) < listed.Size:
		err = httpsource.ClassifyReadError(io.ErrUnexpectedEOF)
	case err == nil && isSubstitute(received.header, int64(len(received.Content)), listed, d.limits.RuleRevision):
		received.Memory.Release()
		return nil, &refusal{status: http.StatusForbidden, failure: newSubstituteError()}, nil
	case err == nil:
		return received, nil, nil
	}
	received.Memory.Release()
	return nil, nil, err
}

// VerifyAccess fails if objects were refused and no other can be read now, as after the credentials have lost s3:GetObject. A query
// that asks for unsearchable rows gets them in any case.
func (d *downloader) VerifyAccess(ctx context.Context, residual query.Filter) error {
	refused := d.access.refusal.Load()
	if refused == nil || slices.Contains(residual.ListFields(), query.UnsearchablePartsField) {
		return nil
	}
	if key := d.access.readableKey.Load(); key != nil && d.isAuthorized(ctx, *key) {
		return nil
	}
	reply, err := d.requireListing(ctx, listRequest{prefix: d.Prefix, maxCount: objectstore.MaxListedCount}, d.limits.Memory)
	if err != nil {
		return err
	}
	const sampleCount = 8
	for sample := range slices.Chunk(reply.Contents, len(reply.Contents)/sampleCount+1) {
		if d.isAuthorized(ctx, sample[len(sample)-1].Key) {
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
