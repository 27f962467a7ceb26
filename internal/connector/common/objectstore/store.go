package objectstore

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// MaxListedCount is the most keys that S3 returns in one reply.
	MaxListedCount = 1000
	// MinListedCount is 2 because MinIO answers a request for one key with the object whose key is the prefix, as the last.
	MinListedCount = 2
	// ListedObjectBytes is the usual memory of one object of a listing.
	ListedObjectBytes = 1 << 10
	// DirectoryEnd follows a directory's name in the key of an Object that IsRefusedDirectory, which thereby sorts after
	// the objects in it.
	DirectoryEnd = "\U0010FFFF"
)

// Store lists and reads objects. It is safe for concurrent use. Its failures are of type *source.Error.
type Store interface {
	// ListObjects returns at least one object, unless none is left, in the bytewise order of their keys. It reserves
	// ListedObjectBytes of memory for each requested one, and leaves that reserved.
	ListObjects(ctx context.Context, request ListRequest, memory *extract.Memory) (*Listing, error)
	// FindObject returns nil if no object has this key.
	FindObject(ctx context.Context, key string) (*Object, error)
	// NewDownloader returns the Downloader of one call of FetchPage.
	NewDownloader(limits DownloadLimits) Downloader
}

// ListRequest asks for up to MaxCount keys that start with Prefix and follow After.
type ListRequest struct {
	Prefix, After string
	MaxCount      int
	// AllowsRemainder lets the store leave the objects that need further requests to Listing.ListRemainder.
	AllowsRemainder bool
}

// Listing is the reply to a ListRequest.
type Listing struct {
	Contents    []Object
	IsTruncated bool
	// ListRemainder, if set, returns the second part of the listing, and its IsTruncated. Either part may be empty.
	ListRemainder func() (*Listing, error)
}

// Object is one entry of a listing. The names of its fields are those of S3.
type Object struct {
	// Key is valid UTF-8.
	Key, StorageClass, ETag string
	LastModified            time.Time
	Size                    int64
	// DisplayedKey, if set, replaces Key in the fields other than the id.
	DisplayedKey string `xml:"-"`
	// IsRefusedDirectory is true if the object stands for the remainder of a directory that the store does not list. It
	// becomes one withheld row, and the walk continues after it.
	IsRefusedDirectory bool `xml:"-"`
	// RefusalReason, if set, replaces "listing denied" in that row.
	RefusalReason extract.Reason `xml:"-"`
	// Origin belongs to the Store.
	Origin any `xml:"-"`
}

// GetDisplayedKey returns DisplayedKey or Key.
func (o *Object) GetDisplayedKey() string { return cmp.Or(o.DisplayedKey, o.Key) }

// IsDirectory is true of the empty object that stands for a directory in a console.
func (o *Object) IsDirectory() bool { return o.Size == 0 && strings.HasSuffix(o.Key, "/") }

// GetDirectory returns key up to its last slash, and at least prefix.
func GetDirectory(key, prefix string) string {
	return key[:max(len(prefix), strings.LastIndexByte(key, '/')+1)]
}

// DownloadLimits bounds the downloads of one call of FetchPage.
type DownloadLimits struct {
	Memory     *extract.Memory
	FileMemory source.FileMemory
	// An object above MaxFileBytes is too large to search. One that only exceeds AvailableBytes fails the request with
	// FileMemory.NewShortageError.
	MaxFileBytes, AvailableBytes int64
	RuleRevision                 source.RuleRevision
}

// Downloader reads the objects of one reply. It is safe for concurrent use.
type Downloader interface {
	// DownloadListed returns source.ErrRecordNotFound if the object was deleted after it was listed.
	DownloadListed(ctx context.Context, listed *Object) (*Download, error)
	// DownloadUnlisted returns nil unless the download alone gives the object as a listing would. timeRemainder is its
	// last known time in Unix milliseconds, modulo TimeModulus.
	DownloadUnlisted(ctx context.Context, key string, timeRemainder int) (*Download, error)
	// RetryRead calls read, which makes the requests of one row, again while its failure is transient.
	RetryRead(ctx context.Context, read func() error) error
	// WithholdObject returns a Download without content if err, from RetryRead, concerns only that object. Otherwise it
	// returns nil.
	WithholdObject(err error) *Download
	// VerifyAccess is called after the last row. It fails if the refusals were not about single objects.
	VerifyAccess(ctx context.Context, residual query.Filter) error
}

// Download is the content of an object, or the reason why it has none.
type Download struct {
	// Version, if set, describes the version that was downloaded.
	Version   *Object
	Content   []byte
	MediaType string
	Reason    extract.Reason
	// IsWithheld is true if a later request may get the content.
	IsWithheld bool
	// Memory holds the reservation of Content.
	Memory extract.BufferAccount
}
