package objectstore

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxDownloadBytes bounds the objects of one reply, unless it has only one, and with that its memory.
	maxDownloadBytes = 16 << 20
	// maxOCRFileCount bounds the images and PDFs of one reply if they may need OCR, and with that its duration.
	maxOCRFileCount = 16
	// depthReduction divides the downloads in flight after a refusal of memory.
	depthReduction = 8
	// maxListingCount bounds the listings that one reply reads to find its first row.
	maxListingCount = 4
	// maxExtractionCount bounds the cores and the memory that one request takes for extraction.
	maxExtractionCount = 4
	// sampleInterval is how many keys that fail the pushed filter stand for one scanned row. The store cannot filter, so
	// without these rows nothing would bound the listings of a page. A hash selects them, so the stream does not depend
	// on where a reply ends.
	sampleInterval = 16
)

// entry is an object that becomes a row.
type entry struct {
	Object
	row source.Row
	// needsDates is true if the object cannot match by its upload time. It then needsContent too, or cannot match at all.
	needsContent, needsDates bool
	// lookup is set while only the locator of the object is known.
	lookup *lookup
	// isOmitted is true if the object turned out to be gone.
	isOmitted     bool
	reservedBytes int
}

// operation is one call of FetchPage.
type operation struct {
	*Reader
	source.PageRequest
	// prefix starts every key that can pass Filter.
	prefix      string
	account     boundedAccount
	fileMemory  source.FileMemory
	extractor   *extract.Extractor
	extractions *semaphore.Weighted
	// pushed, possible and certain read only what a listing gives. The last two are nil unless Residual reads content.
	pushed, possible, certain *match.Matcher
	// times is nil unless the dates of a file can decide whether it matches.
	times *timeSelector

	// entries have not been yielded yet.
	entries       []*entry
	downloadBytes int64
	ocrFileCount  int
	// ordinal counts the listed keys. Its start depends on the cursor, so that the keys of two replies do not appear adjacent.
	ordinal    uint16
	downloader Downloader
}

func (r *Reader) newOperation(request source.PageRequest) *operation {
	o := &operation{
		Reader: r, PageRequest: request, prefix: r.selectPrefix(request.Filter), account: boundedAccount{account: request.Memory},
		pushed: match.Compile(request.Filter), extractions: semaphore.NewWeighted(maxExtractionCount),
	}
	o.extractor = extract.New(&o.account)
	o.extractor.OCR, o.extractor.RuleRevision = r.recognizer, request.RuleRevision
	o.fileMemory = r.environment.SelectFileMemory(&request)
	o.extractor.SetFileMemory(o.fileMemory.Limit.MaxFileMemoryBytes, o.fileMemory.Available.MaxFileMemoryBytes, o.fileMemory.NewShortageError)
	o.downloader = r.store.NewDownloader(DownloadLimits{
		Memory: o.extractor.Memory, FileMemory: o.fileMemory, RuleRevision: request.RuleRevision,
		MaxFileBytes: r.GetMaxFileBytes(o.fileMemory.Limit), AvailableBytes: r.GetMaxFileBytes(o.fileMemory.Available),
	})
	if r.DocumentDates {
		o.times = newTimeSelector(request.Residual)
	}
	if o.times != nil {
		o.pushed = match.Compile(request.Filter.AssumeAnyValue(isTimeField, true))
	}
	if slices.ContainsFunc(request.Residual.ListFields(), isContentField) {
		o.possible = match.Compile(request.Residual.AssumeValues(isContentField, true))
		o.certain = match.Compile(request.Residual.AssumeValues(isContentField, false))
	}
	return o
}

func (r *Reader) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (next source.Cursor, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o := r.newOperation(request)
	if len(request.Locators) > 0 {
		err = o.locateEntries(ctx)
	} else {
		next, err = o.listEntries(ctx)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	if next.Valid && len(o.entries) > 0 {
		// The keys that were passed after the last row depend on the limit, and a token must not.
		next = source.NewCursor(string(o.entries[len(o.entries)-1].row.Cursor))
	}
	release, err := r.scans.acquireMemory(ctx, o.downloadBytes)
	if err != nil {
		return source.Cursor{}, err
	}
	defer release()
	// A lack of memory changes how many objects are read at once, and not which.
	for depth := o.PipelineDepth; len(o.entries) > 0; depth = max(depth/depthReduction, 1) {
		err := o.yieldEntries(ctx, depth, yield)
		isRefused := errors.Is(err, errDepthExceedsMemory)
		if err != nil && !isRefused {
			return source.Cursor{}, err
		}
		r.scans.recordUsage(o.downloadBytes, o.extractor.Memory.GetPeakBytes(), isRefused)
	}
	if err := o.downloader.VerifyAccess(ctx, o.Residual); err != nil {
		return source.Cursor{}, err
	}
	return next, nil
}

// listEntries fills o.entries, and returns the cursor after the keys that it has passed.
func (o *operation) listEntries(ctx context.Context) (source.Cursor, error) {
	request, maxCursorBytes := ListRequest{Prefix: o.prefix, AllowsRemainder: true}, o.capabilities.MaxCursorBytes
	current, err := o.restorePosition(ctx, o.Cursor, request.Prefix, o.extractor.Memory)
	if err != nil {
		return source.Cursor{}, err
	}
	if (o.possible != nil || o.times != nil) && !o.Cursor.Valid {
		// The engine does not know yet how common the word is, and a common one fills a page from few objects.
		o.Limit = min(o.Limit, MaxPipelineDepth)
	}
	request.MaxCount = o.Limit
	if o.Filter.Kind != query.KindTrue {
		request.MaxCount = min(sampleInterval*o.Limit, MaxListedCount)
	}
	o.ordinal = uint16(xxh3.HashString(o.Cursor.Value))
	for listingCount := 0; listingCount < maxListingCount && len(o.entries) == 0; listingCount++ {
		if o.Cursor.Valid || listingCount > 0 {
			request.After = request.Prefix + current.key
		}
		reply, err := o.store.ListObjects(ctx, request, o.extractor.Memory)
		if err != nil {
			return source.Cursor{}, err
		}
		switch isPassed, err := o.passListing(reply, &current); {
		case err != nil || !isPassed:
			return source.NewCursor(string(current.encode(maxCursorBytes))), err
		case !reply.IsTruncated:
			return source.Cursor{}, nil
		}
		request.MaxCount = MaxListedCount
	}
	return source.NewCursor(string(current.encode(maxCursorBytes))), nil
}

// passListing calls addEntry for the objects of reply, and advances current. It replaces reply by its remainder if it
// needs that. It returns false if the entries are complete before the end of the listing.
func (o *operation) passListing(reply *Listing, current *position) (isPassed bool, _ error) {
	for {
		for _, listed := range reply.Contents {
			advanced := current.advance(listed.Key[len(o.prefix):], o.capabilities.MaxCursorBytes)
			if isPassed, err := o.addEntry(listed, current.key, advanced); err != nil || !isPassed {
				return false, err
			}
			*current = advanced
			o.ordinal++
		}
		if reply.ListRemainder == nil {
			return true, nil
		}
		remainder, err := reply.ListRemainder()
		if err != nil {
			return false, err
		}
		*reply = *remainder
	}
}

// addEntry passes over listed, which follows previousKey, or makes it an entry. It returns false if the reply has no room for it.
func (o *operation) addEntry(listed Object, previousKey string, after position) (isPassed bool, _ error) {
	if len(o.entries) == o.Limit {
		return false, nil
	}
	if listed.IsDirectory() {
		return true, nil
	}
	added := &entry{Object: listed}
	passesFilter, err := o.describeEntry(added)
	if err != nil || (!passesFilter && xxh3.HashString(listed.Key)%sampleInterval != 0) {
		return true, err
	}
	isDownloaded := added.needsContent && o.GetUnreadReason(&listed, o.fileMemory.Limit) == "" && listed.Size > 0
	if isDownloaded {
		if (o.downloadBytes > 0 && o.downloadBytes+listed.Size > maxDownloadBytes) || o.ocrFileCount == maxOCRFileCount {
			return false, nil
		}
		if o.recognizer != nil && (extract.HasOCRExtension(listed.Key) || strings.EqualFold(path.Ext(listed.Key), ".pdf")) {
			o.ocrFileCount++
		}
		o.downloadBytes += listed.Size
	}
	added.row.Cursor = after.encode(o.capabilities.MaxCursorBytes)
	added.row.MayRepeat = after.doubtBytes > 0
	if passesFilter && !listed.IsRefusedDirectory {
		added.row.Locator = o.encodeLocator(&listed, previousKey, isDownloaded)
	}
	o.entries = append(o.entries, added)
	return true, o.extractor.Memory.Reserve(2 * len(added.row.JSON))
}

// describeEntry builds the part of the row that a listing gives, and decides whether the query needs more.
func (o *operation) describeEntry(current *entry) (passesFilter bool, _ error) {
	row := &current.row.Record
	if current.IsRefusedDirectory {
		return true, encodeRefusedDirectory(&current.Object, row)
	}
	if err := describeObject(&current.Object).Encode(row); err != nil {
		return false, err
	}
	current.needsContent = o.possible != nil && o.possible.Match(row) && (!o.OmitsContent || !o.certain.Match(row))
	current.needsDates = o.times != nil && (o.times.hasDatedTerms || !o.times.possible.Match(row))
	if current.needsDates {
		current.needsContent = o.times.anyTime.Match(row)
	}
	return o.pushed.Match(row), nil
}

var errDepthExceedsMemory = errors.New("an object was refused memory while others were being read")

// yieldEntries yields and removes the entries in order, while it completes up to depth of the next ones.
func (o *operation) yieldEntries(ctx context.Context, depth int, yield func(*source.Row) error) error {
	var readers sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer o.discardContent()
	defer readers.Wait()
	defer cancel()
	if depth > 1 {
		o.account.maxBytes.Store(int64(o.fileMemory.Available.MaxFileMemoryBytes))
	} else {
		o.account.maxBytes.Store(0)
	}
	resultByEntry := map[*entry]chan error{}
	for unstarted := o.entries; len(o.entries) > 0; o.entries = o.entries[1:] {
		for ; len(unstarted) > 0 && len(resultByEntry) < depth; unstarted = unstarted[1:] {
			if started := unstarted[0]; started.needsContent || started.lookup != nil {
				result := make(chan error, 1)
				resultByEntry[started] = result
				readers.Go(func() { result <- o.completeEntry(ctx, started) })
			}
		}
		current := o.entries[0]
		if result := resultByEntry[current]; result != nil {
			delete(resultByEntry, current)
			err := <-result
			if err != nil && depth > 1 && !errors.As(err, new(*source.Error)) {
				return errDepthExceedsMemory
			}
			if err != nil {
				return err
			}
		}
		if !current.isOmitted {
			if err := yield(&current.row); err != nil {
				return err
			}
		}
		o.releaseContent(current)
	}
	return nil
}

func (o *operation) completeEntry(ctx context.Context, current *entry) (err error) {
	defer source.RecoverPanic(&err)
	err = o.downloader.RetryRead(ctx, func() error {
		if current.lookup != nil {
			return o.readLocatedEntry(ctx, current)
		}
		return o.readContent(ctx, current)
	})
	if err != nil && current.needsContent {
		if withheld := o.downloader.WithholdObject(err); withheld != nil {
			return o.extractText(ctx, current, withheld)
		}
	}
	return err
}

// discardContent frees the rows that were read ahead and not yielded.
func (o *operation) discardContent() {
	for _, current := range o.entries {
		o.releaseContent(current)
	}
}

func (o *operation) releaseContent(current *entry) {
	if current.reservedBytes > 0 {
		o.extractor.Memory.Release(current.reservedBytes)
		current.reservedBytes = 0
		current.row.Record = record.Record{}
	}
}
