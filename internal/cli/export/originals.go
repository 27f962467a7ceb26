package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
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

// downloader saves originals. A file's name starts with its row number and appears only once the file is whole, so
// the directory itself records the progress.
type downloader struct {
	*exporter
	infoByName map[string]api.SourceInfo
	rowCount   int64

	mutex     sync.Mutex
	originals *Originals
}

func (e *exporter) newDownloader(ctx context.Context, manifest *Manifest) (*downloader, error) {
	infoByName, err := e.fetchSourceInfo(ctx)
	if err != nil {
		return nil, err
	}
	manifest.Originals = &Originals{Directory: filepath.Base(e.OutputPath) + originalsSuffix}
	return &downloader{exporter: e, infoByName: infoByName, rowCount: manifest.RowCount, originals: manifest.Originals},
		os.MkdirAll(e.OutputPath+originalsSuffix, directoryMode)
}

func formatRowNumber(rowNumber int64) string { return fmt.Sprintf("%09d", rowNumber) }

// saveOriginals sets Original or OriginalError in items, which are the rows of one directory.
func (d *downloader) saveOriginals(ctx context.Context, items []Item) error {
	directory := path.Join(d.originals.Directory, formatRowNumber(items[0].RowNumber))
	savedNames, err := listSavedOriginals(d.resolvePath(directory))
	if err != nil {
		return err
	}
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(maxDownloadCount)
	for index := 0; index < len(items) && ctx.Err() == nil; index++ {
		item := &items[index]
		downloads.Go(func() error {
			err := d.saveOriginal(ctx, item, directory, savedNames[formatRowNumber(item.RowNumber)])
			if err == nil {
				d.countItem(item)
			}
			return err
		})
	}
	return downloads.Wait()
}

// listSavedOriginals maps each row number in directory to its file, and removes the partial files of a crash.
func listSavedOriginals(directory string) (map[string]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	nameByRowNumber := map[string]string{}
	for _, entry := range entries {
		rowNumber, _, hasRowNumber := strings.Cut(entry.Name(), "-")
		if !hasRowNumber || !strings.HasPrefix(rowNumber, ".") {
			nameByRowNumber[rowNumber] = entry.Name()
		} else if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
			return nil, err
		}
	}
	return nameByRowNumber, nil
}

func (d *downloader) saveOriginal(ctx context.Context, item *Item, directory, savedName string) (err error) {
	original := &File{Name: path.Join(directory, savedName)}
	if savedName != "" {
		item.Original = original
		original.Content, err = hashFile(d.resolvePath(original.Name))
		return err
	}
	if info, isListed := d.infoByName[item.Source]; isListed && !info.HasContent {
		return nil
	}
	err = d.server.DownloadContent(ctx, item.RecordReference, func(content *client.Content) (err error) {
		original.Name = path.Join(directory, formatRowNumber(item.RowNumber)+"-"+content.FileName)
		err = os.MkdirAll(d.resolvePath(directory), directoryMode)
		if err == nil {
			original.Content, err = SaveFile(d.resolvePath(original.Name), content.Body)
		}
		return err
	})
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
