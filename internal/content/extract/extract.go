// Package extract returns the text of a file, for every connector.
//
// It works in memory. Its result is a pure function of the file and the configuration: the limits that make a part
// unsearchable count bytes and operations, never time or free memory. A timeout, or memory that other requests hold,
// is an error, which fails the page.
package extract

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/microsoft"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/source"
)

// MaxFileBytes bounds a file, and a file inside an archive. A caller need not download a larger one.
const MaxFileBytes = 32 << 20

// The limits on one file, with the files inside it.
const (
	maxTextBytes = 16 << 20
	// maxDecodedBytes bounds all that is decompressed or parsed, and thus the time: up to about two seconds of one core.
	maxDecodedBytes = 96 << 20
	maxFileCount    = 10_000
	maxNestingDepth = 10
)

// Reason says why a part is unsearchable.
type Reason string

// The reasons.
const (
	ReasonDamaged        Reason = "damaged"
	ReasonEncrypted      Reason = "encrypted"
	ReasonImage          Reason = "image"
	ReasonNoResult       Reason = Reason(microsoft.FaultNoResult)
	ReasonPicture        Reason = "picture"
	ReasonRecurring      Reason = "recurring appointment"
	ReasonScanned        Reason = "scanned"
	ReasonTooDeep        Reason = "nested too deeply"
	ReasonTooLarge       Reason = "too large"
	ReasonTooManyParts   Reason = "too many parts"
	ReasonUnknownCharset Reason = "unknown charset"
	ReasonUnsupported    Reason = "unsupported format"
)

// partError ends the extraction of one part, and not that of the file around it.
type partError struct{ reason Reason }

func (e partError) Error() string { return string(e.reason) }

// FormatPart returns the element of unsearchable_parts for the part that has this name.
func (r Reason) FormatPart(name string) string { return name + ": " + string(r) }

// File is the input of an extraction. Its content decides the format; Name and MediaType only tell text formats apart.
type File struct {
	// MediaType may be empty, wrong, or have a charset parameter.
	Name, MediaType string
	Content         []byte
}

// Text is the text of one file. Its Name is File.Name, or a path below it such as "figures.zip/q1.xlsx".
type Text = email.Attachment

// Result is what a file holds. A file that was read in part is in both lists.
type Result struct {
	Texts []Text
	// UnsearchableParts holds "NAME: REASON" for each part that was not read, or not all of it.
	UnsearchableParts []string
	// Parties holds the senders and the recipients of the messages in the file.
	Parties email.People
	// Dates holds the Date headers of the messages in the file, and the creation and modification times of its documents.
	Dates []time.Time
	// MissingDateReason says why Dates may be incomplete, or is "".
	MissingDateReason Reason
}

// Extractor reads the files of one request. It is safe for concurrent use.
type Extractor struct {
	// Memory is charged with the working memory of each extraction. Callers may charge their downloads to it too.
	Memory *Memory
	// MaxFileMemoryBytes, unless 0, bounds the content, the working memory and the text of one file together.
	MaxFileMemoryBytes int
	// document is set by ReadDocument.
	document *Document
	// OCR, unless nil, reads images and scanned pages.
	OCR *ocr.Recognizer
	// RuleRevision is that of the walk.
	RuleRevision source.RuleRevision

	// missingBytes is the part of MaxFileMemoryBytes that this node lacks. A file that needs any of it fails with newShortageError.
	missingBytes     int
	newShortageError func() error
	// workingBytes is the memory of the running extractions, which MaxFileMemoryBytes also bounds. Each holds one unit of lock,
	// or all units to run alone.
	workingBytes atomic.Int64
	lock         *semaphore.Weighted
}

const lockUnitCount = math.MaxInt32

var errParallelMemory = errors.New("parallel extractions exceed MaxFileMemoryBytes")

// New returns an Extractor that charges account, which may be nil.
func New(account source.MemoryAccount) *Extractor {
	return &Extractor{Memory: NewMemory(account), lock: semaphore.NewWeighted(lockUnitCount)}
}

// SetFileMemory sets MaxFileMemoryBytes to maxBytes, of which this node has availableBytes.
func (e *Extractor) SetFileMemory(maxBytes, availableBytes int, newShortageError func() error) {
	e.MaxFileMemoryBytes = maxBytes
	e.missingBytes = maxBytes - availableBytes
	e.newShortageError = newShortageError
}

// ReadFile returns the text of file. An error is that of ctx, of the memory account, of OCR or of SetFileMemory,
// unchanged. The result does not refer to file.Content, and is not charged.
func (e *Extractor) ReadFile(ctx context.Context, file File) (Result, error) {
	result, err := e.readWithLock(ctx, file, 1)
	if errors.Is(err, errParallelMemory) {
		return e.readWithLock(ctx, file, lockUnitCount)
	}
	return result, err
}

// reserveWorkingMemory charges byteCount bytes to a running extraction.
func (e *Extractor) reserveWorkingMemory(byteCount int) error {
	err := errParallelMemory
	if e.workingBytes.Add(int64(byteCount)) <= int64(cmp.Or(e.MaxFileMemoryBytes, math.MaxInt)-e.missingBytes) {
		err = e.Memory.Reserve(byteCount)
	}
	if err != nil {
		e.workingBytes.Add(-int64(byteCount))
	}
	return err
}

func (e *Extractor) releaseWorkingMemory(byteCount int) {
	e.Memory.Release(byteCount)
	e.workingBytes.Add(-int64(byteCount))
}

func (e *Extractor) readWithLock(ctx context.Context, file File, unitCount int64) (Result, error) {
	if err := e.lock.Acquire(ctx, unitCount); err != nil {
		return Result{}, err
	}
	defer e.lock.Release(unitCount)
	memoryBytes := max(0, cmp.Or(e.MaxFileMemoryBytes, math.MaxInt)-len(file.Content))
	x := extraction{
		ctx: ctx, extractor: e, remainingMemoryBytes: memoryBytes, remainingTextBytes: maxTextBytes, remainingDecodedBytes: maxDecodedBytes,
		remainingCellAlternativeBytes: min(maxCellAlternativeBytes, memoryBytes/2),
	}
	err := x.addPart(file.Name, func() error { return x.readRootFile(file) })
	x.refund(memoryBytes - x.remainingMemoryBytes)
	if err := cmp.Or(x.memoryErr, err, ctx.Err()); err != nil {
		return Result{}, err
	}
	return x.result, nil
}
