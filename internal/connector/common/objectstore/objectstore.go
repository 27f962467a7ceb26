// Package objectstore searches files that a store lists in the order of their keys. It holds what the sources of the
// types s3 and directory share: the rows, the cursors, the locators and the pipeline of downloads.
package objectstore

import (
	"cmp"
	"context"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// DefaultMaxCursorBytes holds most keys whole. A longer key costs a resume further requests
	// (journal/decisions/s3-positions.md).
	DefaultMaxCursorBytes = 96
	// MinCursorBytes is the least max_cursor_bytes.
	MinCursorBytes = 48
	// MaxPipelineDepth bounds the downloads that one request has in flight.
	MaxPipelineDepth = 256
	// rowCost lets a page scan 1,200 files.
	rowCost = 100
	// ocrRowCost lets it scan 120, since a scanned page takes seconds.
	ocrRowCost = 1000
)

// The fields that a listing gives, besides the id and the time.
const (
	fieldExtension = "extension"
	fieldKey       = "key"
	fieldName      = "name"
	fieldSize      = "size"
)

// schema is sorted by name. The fields with pushdown none need the object's content.
var schema = query.Schema{
	{Name: email.FieldAttachmentText, Type: query.Text},
	{Name: fieldExtension, Type: query.Keyword, Pushdown: query.PushdownInexact},
	{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID},
	{Name: fieldKey, Type: query.Keyword, Pushdown: query.PushdownInexact},
	{Name: fieldName, Type: query.Text, Pushdown: query.PushdownInexact, Traits: query.TraitLenientFilter},
	{Name: email.FieldParties, Type: query.Keyword, Traits: query.TraitParticipant},
	{Name: email.FieldParties + email.NameSuffix, Type: query.Text, Traits: query.TraitParticipant},
	{Name: fieldSize, Type: query.Number, Pushdown: query.PushdownInexact},
	{Name: email.FieldText, Type: query.Text},
	{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact},
	{Name: query.UnsearchablePartsField, Type: query.Keyword},
}

// Options configures a Reader.
type Options struct {
	// Prefix starts every key that is searched or served.
	Prefix       string
	MaxFileBytes config.ByteSize
	// DocumentDates lets a date range match a file by its own dates, at the cost of its download.
	DocumentDates bool
	// TimeMeaning completes the sentence "time is".
	TimeMeaning   string
	CursorFormat  string
	PipelineDepth int
}

// FormatTimeNotice returns the notice on the time. A client that compares scopes relies on the start that its two
// forms share.
func (o *Options) FormatTimeNotice() string {
	if o.DocumentDates {
		return "time is " + o.TimeMeaning + ", or the file's own date if only that matches: " +
			"the Date of a mail, or when a document was created or changed"
	}
	return "time is " + o.TimeMeaning + ", not when its document was written or sent"
}

// Reader is the part of a source.Connector that does not depend on the store.
type Reader struct {
	Options
	store        Store
	environment  source.Environment
	capabilities source.Capabilities
	scans        *scanQueue
	// recognizer is nil without OCR.
	recognizer *ocr.Recognizer
}

// NewReader validates the settings that all stores have.
func NewReader(settings *config.Source, environment source.Environment, store Store, options Options) (*Reader, error) {
	r := &Reader{Options: options, store: store, environment: environment}
	r.scans = newScanQueue(environment.MaxFileMemoryBytes)
	r.capabilities = source.Capabilities{
		Schema: schema, MaxPageSize: min(cmp.Or(settings.MaxPageSize, MaxListedCount), MaxListedCount),
		MaxRowBytes: settings.MaxRowBytes, RowCost: rowCost, CursorType: source.CursorKeyset,
		MaxCursorBytes: cmp.Or(settings.MaxCursorBytes, DefaultMaxCursorBytes), CursorFormat: options.CursorFormat,
		HasLocators: true, HasContent: true, MaxFileMemoryBytes: environment.MaxFileMemoryBytes,
		FileLimit: &source.FileLimit{SettingName: "max_file_bytes", MaxBytes: int(options.MaxFileBytes)},
		Notices:   []source.Notice{{Field: source.TimeField, Code: api.SourceUploadTime, Detail: r.FormatTimeNotice()}},
	}
	var err error
	if r.recognizer, err = ocr.Open(settings); err != nil {
		return nil, err
	}
	if r.recognizer != nil {
		r.capabilities.RowCost = ocrRowCost
	}
	for _, field := range schema {
		if field.Pushdown == query.PushdownNone {
			r.capabilities.FileLimit.FieldNames = append(r.capabilities.FileLimit.FieldNames, field.Name)
		}
	}
	switch maxCursorBytes := r.capabilities.MaxCursorBytes; {
	case r.MaxFileBytes <= 0 || r.MaxFileBytes > extract.MaxFileBytes:
		return nil, settings.Errorf("max_file_bytes", "expected 1 to %d, got %d", extract.MaxFileBytes, r.MaxFileBytes)
	case maxCursorBytes < MinCursorBytes:
		return nil, settings.Errorf("max_cursor_bytes", "expected at least %d, got %d", MinCursorBytes, maxCursorBytes)
	case settings.Sortable:
		return nil, settings.Errorf("sortable", "a source of type %s is listed only in the order of its keys", settings.Type)
	case len(settings.Fields) > 0:
		return nil, settings.Errorf("fields", "the fields of a source of type %s are fixed", settings.Type)
	}
	return r, nil
}

func (r *Reader) Capabilities() source.Capabilities { return r.capabilities }

func (r *Reader) GetRecognizer() *ocr.Recognizer { return r.recognizer }

// FindRecord asks the listing, so that an id is requested as a path only if it is the key of a row. A server that
// resolves "..", or an empty key, could otherwise lead out of the prefix.
func (r *Reader) FindRecord(ctx context.Context, id string) (*Object, error) {
	if id == "" || !strings.HasPrefix(id, r.Prefix) {
		return nil, source.ErrRecordNotFound
	}
	found, err := r.store.FindObject(ctx, id)
	if err == nil && (found == nil || found.IsDirectory()) {
		return nil, source.ErrRecordNotFound
	}
	return found, err
}

func (r *Reader) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	found, err := r.FindRecord(ctx, id)
	if err != nil {
		return err
	}
	var row source.Row
	if err := describeObject(found).Encode(&row.Record); err != nil {
		return err
	}
	return yield(&row)
}

func newTimeoutError() error { return source.Errorf(api.SourceTimeout, "no reply in time") }
