package export

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	// rowsPerDirectory keeps the directories of originals small enough for a file manager.
	rowsPerDirectory = 1000
	// maxDownloadCount is half of the default of user_limits.max_concurrency.
	maxDownloadCount = 16
)

// ErrOriginalFailed is part of an error that AllowIncomplete would have recorded in the item list instead.
var ErrOriginalFailed = errors.New("an original was not saved")

// Originals describes the directory of originals. Each row is in exactly one of the three counts.
type Originals struct {
	Directory string `json:"directory"`
	FileCount int64  `json:"file_count"`
	ByteCount int64  `json:"byte_count"`
	// RowOnlyCount counts the rows whose source holds nothing but the row.
	RowOnlyCount int64 `json:"row_only_count"`
	// MissingCount counts the items that have original_error.
	MissingCount int64 `json:"missing_count"`
}

// originalNamePattern matches the name of an original, which starts with its row number.
var originalNamePattern = regexp.MustCompile(`^\d{9,}-`)

// downloader saves originals. It keeps a file of an earlier run only if the item list or a receipt has its hash.
type downloader struct {
	*exporter
	infoByName map[string]api.SourceInfo
	// searchedSources says which sources had originals when their rows were exported.
	searchedSources []SearchedSource
	// walkRowCount is the part of rowCount that precedes the first catch-up.
	rowCount, walkRowCount int64
	// isFormat1Walk is true if the first release, which recorded no operator, began the export.
	isFormat1Walk bool
	// listedItems reads the verified item list of a finished export with originals. It is nil otherwise.
	listedItems *json.Decoder
	// targetByRowNumber holds the present identity of each mail that a catch-up has found to have moved.
	targetByRowNumber map[int64]*api.RecordReference
	// downloadLock is held exclusively by a download that must run alone, and shared by the others.
	downloadLock sync.RWMutex
	outages      outageTracker

	mutex     sync.Mutex
	originals *Originals
}

func (e *exporter) newDownloader(ctx context.Context, manifest *Manifest) (*downloader, error) {
	infoByName, err := e.fetchSourceInfo(ctx)
	if err != nil {
		return nil, err
	}
	targetByRowNumber, err := e.readMoves(manifest)
	if err != nil {
		return nil, err
	}
	if e.state.Summary != nil {
		// A source that had no originals lacks none once it is retired, or its grant is revoked.
		for _, source := range e.state.Summary.Sources {
			if _, isListed := infoByName[source.Source]; !isListed && source.Type != "" {
				infoByName[source.Source] = api.SourceInfo{HasContent: source.HasContent}
			}
		}
	}
	for name, history := range e.state.HistoryBySource {
		if _, isListed := infoByName[name]; !isListed {
			infoByName[name] = api.SourceInfo{HasContent: history.HadContent}
		}
	}
	for _, source := range manifest.SourcesSearched {
		if _, isListed := infoByName[source.Source]; !isListed && source.HasOnlyRows {
			infoByName[source.Source] = api.SourceInfo{}
		}
	}
	walkRowCount := manifest.RowCount
	if len(manifest.CatchUps) > 0 {
		walkRowCount = manifest.CatchUps[0].AfterRow
	}
	return &downloader{
		exporter: e, infoByName: infoByName, searchedSources: manifest.SourcesSearched, rowCount: manifest.RowCount,
		targetByRowNumber: targetByRowNumber, walkRowCount: walkRowCount,
		isFormat1Walk: len(manifest.Operators) > 0 && manifest.Operators[0].AfterRow > 0,
		outages:       outageTracker{failureCountBySource: map[string]int{}},
		originals:     &Originals{Directory: filepath.Base(e.OutputPath) + originalsSuffix},
	}, os.MkdirAll(e.OutputPath+originalsSuffix, directoryMode)
}

func (d *downloader) getPresentReference(item *Item) api.RecordReference {
	return *cmp.Or(d.targetByRowNumber[item.RowNumber], &item.RecordReference)
}

func formatRowNumber(rowNumber int64) string { return fmt.Sprintf("%09d", rowNumber) }

// saveOriginals sets Original or OriginalError in items, which are the rows of one directory.
func (d *downloader) saveOriginals(ctx context.Context, items []Item) error {
	directory := path.Join(d.originals.Directory, formatRowNumber(items[0].RowNumber))
	savedOriginals, err := d.listSavedOriginals(d.resolvePath(directory))
	if err != nil {
		return err
	}
	listed := make([]*Item, len(items))
	for index := 0; index < len(items) && d.listedItems != nil && d.listedItems.More(); index++ { // A catch-up adds rows.
		if err := d.listedItems.Decode(&listed[index]); err != nil {
			return fmt.Errorf("read the item list: %w", err)
		}
	}
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(maxDownloadCount)
	for index := 0; index < len(items) && ctx.Err() == nil; index++ {
		item := &items[index]
		if item.isObsolete {
			d.countItem(item)
			continue
		}
		if earlier := listed[index]; earlier != nil && (earlier.Original != nil || !d.SaveOriginals || earlier.OriginalError == "" && !d.infoByName[item.Source].HasContent) {
			item.Original, item.OriginalError = earlier.Original, earlier.OriginalError
			d.countItem(item)
			continue
		}
		downloads.Go(func() error {
			err := d.saveOriginal(ctx, item, directory, savedOriginals[item.RowNumber].getOriginal(item, item.RowNumber > d.walkRowCount))
			if err == nil {
				d.countItem(item)
			}
			return err
		})
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	return errors.Join(syncDirectory(d.resolvePath(directory)), syncDirectory(d.resolvePath(d.originals.Directory)))
}

// listSavedOriginals maps each row number in directory to its receipt, and removes the partial files of a crash.
func (d *downloader) listSavedOriginals(directory string) (map[int64]*receipt, error) {
	if err := d.checkOutputPath(); err != nil {
		return nil, err
	}
	if err := removeTemporaryFiles(directory, originalNamePattern.MatchString); err != nil {
		return nil, err
	}
	return readReceipts(directory)
}

// writeOriginal writes the receipt before the file appears, so that no original is without one.
func (d *downloader) writeOriginal(ctx context.Context, item *Item, original *File, download *client.Content) (err error) {
	body, isMessage := bufio.NewReaderSize(download.Body, maxComparedHeaderBytes), download.MediaType == "message/rfc822"
	var header email.Header
	if isMessage {
		header, err = peekHeader(body)
		if err != nil {
			return err
		}
	}
	filePath := d.resolvePath(original.Name)
	if err := os.MkdirAll(filepath.Dir(filePath), directoryMode); err != nil {
		return err
	}
	_, err = replaceFileWithoutDirectorySync(filePath, copyFrom(body), func(content Content) error {
		original.Content = content
		var err error
		switch {
		case item.version != nil:
			err = d.verifyObjectVersion(ctx, item)
		case isMessage:
			err = d.verifyMessageIdentity(ctx, item, header)
		case item.hashByField != nil:
			err = d.verifyDeclaredFields(ctx, item)
		}
		if err == nil && item.version == nil {
			err = d.verifyReviewedRecord(ctx, item)
		}
		if err != nil {
			return err
		}
		if err := d.checkReplaceable(filePath, content); errors.Is(err, errForeignFile) {
			return fmt.Errorf("%w; if an earlier release saved it, its record has changed since, and it may be the only copy", err)
		} else if err != nil {
			return err
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return appendReceipt(filepath.Dir(filePath), receipt{RowNumber: item.RowNumber, RowSHA256: item.SHA256, File: *original})
	})
	return err
}

func (d *downloader) saveOriginal(ctx context.Context, item *Item, directory string, saved *File) error {
	if saved != nil && fileExists(d.resolvePath(saved.Name)) {
		item.Original = saved
		if err := d.verifyFile(saved); err != nil {
			return fmt.Errorf("%w; move it, and a rerun downloads it again", err)
		}
		return nil
	}
	if info, isListed := d.infoByName[item.Source]; isListed && !info.HasContent {
		if slices.ContainsFunc(d.searchedSources, func(source SearchedSource) bool { return source.Source == item.Source && source.HasContent }) {
			item.OriginalError = "the source no longer has has_content, which it had when the row was exported"
		}
		return nil
	}
	original := new(File)
	err := d.downloadContent(ctx, d.getPresentReference(item), func(content *client.Content) error {
		original.Name = path.Join(directory, formatRowNumber(item.RowNumber)+"-"+content.FileName)
		return d.writeOriginal(ctx, item, original, content)
	})
	if d.Request.AllowIncomplete { // Otherwise the first failure can end the export, so it needs its retries.
		d.outages.recordResult(item.Source, err)
	}
	var code api.ErrorCode
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		code = problem.Code
	}
	switch isSourceFault := code == api.CodeSourceFailed || code == api.CodeForbidden || errors.Is(err, client.ErrTransferCut); {
	case err == nil:
		item.Original = original
	case code == api.CodeNotFound, isSourceFault && (d.Request.AllowIncomplete || item.IsUnsearched):
		item.OriginalError = err.Error()
	case isSourceFault:
		return fmt.Errorf("row %d: %w: %w", item.RowNumber, ErrOriginalFailed, err)
	default:
		return fmt.Errorf("save the original of row %d: %w", item.RowNumber, err)
	}
	return nil
}

// downloadContent runs alone after overloaded, since the other downloads may have used the caller's user_limits at every retry.
func (d *downloader) downloadContent(ctx context.Context, reference api.RecordReference, save func(*client.Content) error) error {
	server := d.server.WithRetryFilter(d.outages.shouldRetry)
	d.downloadLock.RLock()
	err := server.DownloadContent(ctx, reference, save)
	d.downloadLock.RUnlock()
	if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Code != api.CodeOverloaded || !strings.Contains(problem.Detail, "user_limits") {
		return err
	}
	d.downloadLock.Lock()
	defer d.downloadLock.Unlock()
	return server.DownloadContent(ctx, reference, save)
}

func (d *downloader) countItem(item *Item) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	originals := d.originals
	switch {
	case item.Original != nil:
		originals.FileCount++
		originals.ByteCount += item.Original.ByteCount
	case item.OriginalError != "":
		originals.MissingCount++
	default:
		originals.RowOnlyCount++
	}
	if d.OnOriginalsProgress != nil {
		d.OnOriginalsProgress(originals.FileCount+originals.MissingCount+originals.RowOnlyCount, d.rowCount)
	}
}
