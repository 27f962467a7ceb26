package export

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// The suffixes that the names of the derived files add to that of the output.
const (
	itemsSuffix     = ".items.jsonl"
	copiesSuffix    = ".copies.jsonl"
	originalsSuffix = ".originals"
)

// truncatedField is true in a row whose texts a connector has cut to its max_row_bytes.
const truncatedField = "truncated"

// Item is one line of the item list. It describes one row of the output.
type Item struct {
	// RowNumber counts from 1.
	RowNumber int64 `json:"row_number"`
	api.RecordReference
	// ByteOffset and Content identify the row's bytes in the output, with its line ending.
	ByteOffset int64 `json:"byte_offset"`
	Content
	MayRepeat             bool  `json:"may_repeat,omitempty"`
	UnsearchablePartCount int64 `json:"unsearchable_part_count,omitempty"`
	// IsUnsearched is true if the row has query.UnsearchedFieldsMember.
	IsUnsearched bool `json:"unsearched,omitempty"`
	// IsPossibleMatch is true if the row matches only in an uncertain reading or by a value that could not be read.
	IsPossibleMatch bool  `json:"possible_match,omitempty"`
	IsTruncated     bool  `json:"truncated,omitempty"`
	Original        *File `json:"original,omitempty"`
	// OriginalError says why the original was not saved.
	OriginalError string `json:"original_error,omitempty"`

	// isObsolete is true if the row stands for a refused container, and the last catch-up has read its source whole.
	isObsolete bool
	// identity, body, version and hashByField are set only while originals are saved.
	identity    messageIdentity
	body        messageBody
	version     *objectVersion
	hashByField map[string]uint64
}

// Copies describes the list of copies, which has a client.CopyGroup on each line.
type Copies struct {
	File
	// MessageCount counts the messages that have several rows, and RowCount those rows.
	MessageCount int64 `json:"message_count"`
	RowCount     int64 `json:"row_count"`
}

// Once a derived file has been requested, later runs keep it without the option.
func (e *exporter) needsOriginals() bool {
	return e.SaveOriginals || fileExists(e.OutputPath+originalsSuffix)
}

func (e *exporter) needsCopies() bool { return e.ListCopies || fileExists(e.OutputPath+copiesSuffix) }

// amendFinishedExport verifies the derived files, and writes them again only if something requested is missing.
func (e *exporter) amendFinishedExport(ctx context.Context, manifest *Manifest) (err error) {
	if err := e.recoverPendingManifest(manifest); err != nil {
		return err
	}
	if err := e.verifyDerivedFiles(manifest); err != nil {
		return err
	}
	if err := e.correctManifest(manifest); err != nil {
		return err
	}
	lacksOriginals := (manifest.Originals == nil && e.needsOriginals()) || (e.SaveOriginals && e.canAddOriginals(ctx, manifest))
	if lacksCopies := manifest.Copies == nil && e.needsCopies(); !lacksOriginals && !lacksCopies {
		return nil
	}
	manifest.Operators, err = e.appendOperator(ctx, manifest.Operators, manifest.RowCount)
	if err != nil {
		return err
	}
	return e.writeDerivedFiles(ctx, manifest)
}

// probeSources retries only the refusal of a running node, since a finished export can be verified without a server.
func (e *exporter) probeSources(ctx context.Context) (*api.SourceList, error) {
	return e.server.WithRetryFilter(func(err error) bool {
		problem, isProblem := errors.AsType[*api.Problem](err)
		return isProblem && problem.Code != client.CodeHTTPError
	}).ListSources(ctx)
}

// canRepair is false if the files are a read-only copy or no node answers. A rerun then only verifies them.
func (e *exporter) canRepair(ctx context.Context) bool {
	const writeAccess = 2
	if syscall.Access(e.OutputPath, writeAccess) != nil {
		return false
	}
	_, err := e.probeSources(ctx)
	return err == nil
}

// canAddOriginals reports whether an original is missing, or a source with exported rows has gained has_content.
func (e *exporter) canAddOriginals(ctx context.Context, manifest *Manifest) bool {
	if manifest.Originals.MissingCount > 0 || manifest.Originals.RowOnlyCount == 0 {
		return manifest.Originals.MissingCount > 0
	}
	list, err := e.probeSources(ctx)
	if err != nil {
		return false
	}
	var expectedFileCount int64
	for _, info := range list.Sources {
		if info.HasContent {
			expectedFileCount += manifest.RowCounts[info.Name]
		}
	}
	return expectedFileCount > manifest.Originals.FileCount
}

// writeDerivedFiles reads the whole output, writes what follows from its rows, and last the manifest.
func (e *exporter) writeDerivedFiles(ctx context.Context, manifest *Manifest) (err error) {
	lister := &itemLister{manifest: manifest, withheld: withheldRows{}}
	if lister.isMissing, err = e.readMissingRowNumbers(manifest); err != nil {
		return err
	}
	if e.needsCopies() {
		lister.copies = new(client.CopyIndex)
	}
	if e.needsOriginals() {
		lister.downloader, err = e.newDownloader(ctx, manifest)
		if err != nil {
			return err
		}
		if manifest.Originals != nil && manifest.Items != nil {
			listedItems, err := os.Open(e.resolvePath(manifest.Items.Name))
			if err != nil {
				return err
			}
			defer listedItems.Close()
			lister.downloader.listedItems = json.NewDecoder(listedItems)
		}
		manifest.Originals = lister.downloader.originals
	}
	_, err = replaceFile(e.OutputPath+itemsSuffix, func(writer io.Writer) error {
		digest := sha256.New()
		// One more byte shows whether another program has appended to the output.
		err := lister.writeItems(ctx, io.TeeReader(io.NewSectionReader(e.output, 0, manifest.ByteCount+1), digest), newJSONEncoder(writer))
		if err == nil && hex.EncodeToString(digest.Sum(nil)) != manifest.SHA256 {
			return e.refuseOutput("has changed since it was exported")
		}
		return err
	}, func(items Content) error { return e.writePendingManifest(manifest, items, lister.copies) })
	if err != nil {
		return err
	}
	return e.publishPendingManifest()
}

// writePendingManifest completes manifest, given the new item list and the copies if these were requested.
func (e *exporter) writePendingManifest(manifest *Manifest, items Content, copies *client.CopyIndex) (err error) {
	manifest.Items = &File{Name: filepath.Base(e.OutputPath) + itemsSuffix, Content: items}
	if copies != nil {
		manifest.Copies, err = e.writeCopies(e.OutputPath+copiesSuffix, copies, manifest.Copies != nil)
		if err != nil {
			return err
		}
	}
	manifest.ClientVersion, manifest.FinishedAt = e.ClientVersion, getPresentTime()
	manifest.redactScopes()
	manifest.IncompleteReasons = manifest.ListIncompleteReasons()
	manifest.Complete = len(manifest.IncompleteReasons) == 0
	return e.writeJSONFile(e.getPendingManifestPath(), manifest)
}

// itemLister turns the rows of the output into items, and counts them in manifest.
type itemLister struct {
	manifest *Manifest
	// isMissing is the result of readMissingRowNumbers.
	isMissing map[int64]bool
	withheld  withheldRows
	// copies and downloader are nil unless they were requested.
	copies     *client.CopyIndex
	downloader *downloader
}

// writeItems reads the next rows while it writes the items of the previous ones.
func (l *itemLister) writeItems(ctx context.Context, output io.Reader, encoder *json.Encoder) error {
	stages, ctx := errgroup.WithContext(ctx)
	batches := make(chan []Item, 1)
	stages.Go(func() error {
		defer close(batches)
		return l.readItems(output, func(items []Item) error {
			select {
			case batches <- items:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	stages.Go(func() error {
		for items := range batches {
			if err := l.writeItemBatch(ctx, items, encoder); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

// readItems calls emit with the items of each rowsPerDirectory rows, and last with the rest.
func (l *itemLister) readItems(output io.Reader, emit func([]Item) error) error {
	l.manifest.MayRepeatRowCount = 0
	l.manifest.UnsearchableRowCount = 0
	l.manifest.UnsearchablePartCount = 0
	l.manifest.UnsearchedRowCount = 0
	l.manifest.PossibleMatchRowCount = 0
	l.manifest.TruncatedRowCount = 0
	items, rowNumber := make([]Item, 0, rowsPerDirectory), int64(0)
	for row, err := range iterateStoredRows(output, l.manifest.Format, l.manifest.EscapesInnerFormulas) {
		if err != nil {
			return err
		}
		rowNumber++
		items = append(items, l.addRow(rowNumber, row))
		if len(items) == rowsPerDirectory {
			if err := emit(items); err != nil {
				return err
			}
			items = make([]Item, 0, rowsPerDirectory)
		}
	}
	if rowNumber != l.manifest.RowCount {
		return fmt.Errorf("the output has %d rows, and the export counted %d", rowNumber, l.manifest.RowCount)
	}
	return emit(items)
}

func (l *itemLister) addRow(rowNumber int64, row *storedRow) Item {
	digest := sha256.Sum256(row.text)
	item := Item{
		RowNumber: rowNumber, RecordReference: row.RecordReference, ByteOffset: row.byteOffset, MayRepeat: row.mayRepeat,
		Content:               Content{ByteCount: int64(len(row.text)), SHA256: hex.EncodeToString(digest[:])},
		UnsearchablePartCount: countElements(row.getField(query.UnsearchablePartsField)),
		IsUnsearched:          countElements(row.getField(query.UnsearchedFieldsMember)) > 0,
		IsPossibleMatch:       bytes.Contains(row.getField(query.UnsearchablePartsField), []byte(query.PossibleMatchSuffix+`"`)),
		IsTruncated:           string(row.getField(truncatedField)) == "true",
	}
	if item.IsPossibleMatch {
		l.manifest.PossibleMatchRowCount++
	}
	if item.IsTruncated {
		l.manifest.TruncatedRowCount++
	}
	item.isObsolete = l.isMissing[rowNumber] && ledger.IsRefusedContainer(row.ID, row.fields)
	l.countWithheldRow(&item, row)
	if item.MayRepeat {
		l.manifest.MayRepeatRowCount++
	}
	if item.UnsearchablePartCount > 0 {
		l.manifest.UnsearchableRowCount++
		l.manifest.UnsearchablePartCount += item.UnsearchablePartCount
	}
	if l.downloader != nil {
		item.identity = readMessageIdentity(row.getField)
		if l.downloader.isFormat1Walk {
			item.body = readMessageBody(row.getField)
		}
		item.version = readObjectVersion(row.ID, row.getField)
		item.hashByField = l.downloader.hashDeclaredFields(row)
	}
	if l.copies != nil {
		l.copies.AddReference(row.RecordReference, record.FormatValue(row.getField(client.MessageIDField)))
	}
	return item
}

// countWithheldRow omits a row that a catch-up has found to be missing, or whose served version it has appended.
func (l *itemLister) countWithheldRow(item *Item, row *storedRow) {
	if l.isMissing[item.RowNumber] {
		return
	}
	isServedVersion := l.withheld.addRow(row.RecordReference, row.fields)
	if item.IsUnsearched {
		l.manifest.UnsearchedRowCount++
	} else if passes := l.manifest.CatchUps; isServedVersion && len(passes) > 0 && item.RowNumber > passes[0].AfterRow {
		l.manifest.UnsearchedRowCount--
	}
}

// countElements returns the length of a JSON array, and 1 for any other value that is not empty.
func countElements(value []byte) int64 {
	var elements []json.RawMessage
	if len(value) == 0 || string(value) == `""` || json.Unmarshal(value, &elements) == nil {
		return int64(len(elements))
	}
	return 1
}

func (l *itemLister) writeItemBatch(ctx context.Context, items []Item, encoder *json.Encoder) error {
	if l.downloader != nil && len(items) > 0 {
		if err := l.downloader.saveOriginals(ctx, items); err != nil {
			return err
		}
	}
	for index := range items {
		if err := encoder.Encode(&items[index]); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// writeCopies replaces a file with other content only if isListed says that the manifest describes it.
func (e *exporter) writeCopies(path string, index *client.CopyIndex, isListed bool) (_ *Copies, err error) {
	copies := &Copies{File: File{Name: filepath.Base(path)}}
	copies.Content, err = replaceFile(path, func(writer io.Writer) error {
		encoder := newJSONEncoder(writer)
		for group := range index.IterateGroups() {
			copies.MessageCount++
			copies.RowCount += int64(len(group.Rows))
			if err := encoder.Encode(group); err != nil {
				return err
			}
		}
		return nil
	}, func(content Content) error {
		if isListed {
			return e.checkOutputPath()
		}
		return e.checkReplaceable(path, content)
	})
	return copies, err
}
