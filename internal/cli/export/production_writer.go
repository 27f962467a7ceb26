package export

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // Review platforms identify duplicates by MD5.
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// familyBatchCount is the number of rows whose lines are written together.
	familyBatchCount = 500
	// productionCheckpointInterval bounds the rate of syncFileSystem.
	productionCheckpointInterval = 5 * time.Second
	// maxFamilyWorkerCount bounds the natives that are in memory at once.
	maxFamilyWorkerCount = 8
	// nativesDirectory and textsDirectory lie in Production.Directory.
	nativesDirectory, textsDirectory = "NATIVES", "TEXT"
)

// family is one row of the export and the documents that it becomes.
type family struct {
	item Item
	// rowText is the line of the row in the export.
	rowText []byte
	// presentRow is the row with its attachments, once that has been read.
	presentRow *api.Row
	// replacedNumber is the control number under which the row was produced without its native or its attachments, or "".
	replacedNumber string
	// hasUnreadAttachments and missingAttachmentCount are results of listDocuments, and the remaining members those of writeFamily.
	hasUnreadAttachments          bool
	missingAttachmentCount        int64
	lines                         []byte
	documentCount, exceptionCount int64
}

// writeDocuments appends lateFamilies, and the rows of the export that the load file lacks.
func (p *producer) writeDocuments(ctx context.Context, manifest *Manifest, lateFamilies []*family) (err error) {
	if err := p.saveProgress(); err != nil {
		return err
	}
	if err := p.removeUnlistedDocuments(); err != nil {
		return err
	}
	if p.progress.ByteCount == 0 {
		if err := p.appendLines(appendLoadFileLine(nil, loadFileColumns)); err != nil {
			return err
		}
	}
	rows, err := os.Open(p.getRowsPath())
	if err != nil {
		return err
	}
	defer rows.Close()
	itemsFile, err := os.Open(p.getRowsPath() + itemsSuffix)
	if err != nil {
		return err
	}
	defer itemsFile.Close()
	p.lastSaveTime = time.Now()
	for families := range slices.Chunk(lateFamilies, familyBatchCount) {
		if err == nil {
			err = p.writeFamilies(ctx, families, rows)
		}
	}
	for items := json.NewDecoder(itemsFile); items.More() && err == nil; {
		var families []*family
		if families, err = p.readFamilies(items); err == nil {
			err = p.writeFamilies(ctx, families, rows)
		}
		if p.OnProductionProgress != nil {
			p.OnProductionProgress(p.progress.Production.RowCount, manifest.RowCount)
		}
	}
	if errors.Is(err, errWriteFailed) {
		return err
	}
	return errors.Join(err, p.syncProgress())
}

// removeUnlistedDocuments removes the natives and texts that an interrupted run has written after its checkpoint. This run may give
// their control numbers to documents with other extensions.
func (p *producer) removeUnlistedDocuments() error {
	production := &p.progress.Production
	for _, kind := range []string{nativesDirectory, textsDirectory} {
		err := filepath.WalkDir(p.resolvePath(path.Join(production.Directory, kind)), func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			digits, hasPrefix := strings.CutPrefix(strings.TrimSuffix(entry.Name(), path.Ext(name)), production.Prefix)
			if number, err := strconv.ParseInt(digits, 10, 64); hasPrefix && err == nil && number >= production.FirstNumber+production.DocumentCount {
				return os.Remove(name)
			}
			return nil
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *producer) readFamilies(items *json.Decoder) (families []*family, _ error) {
	for items.More() && len(families) < familyBatchCount {
		next := new(family)
		if err := items.Decode(&next.item); err != nil {
			return nil, fmt.Errorf("read the item list: %w", err)
		}
		if next.item.RowNumber > p.progress.Production.RowCount {
			families = append(families, next)
		}
	}
	return families, nil
}

// loadRows sets rowText and presentRow in families.
func (p *producer) loadRows(ctx context.Context, families []*family, rows io.ReaderAt) error {
	for _, current := range families {
		current.rowText = make([]byte, current.item.ByteCount)
		if _, err := rows.ReadAt(current.rowText, current.item.ByteOffset); err != nil {
			return fmt.Errorf("read row %d: %w", current.item.RowNumber, err)
		}
	}
	return p.lookUpAttachments(ctx, families)
}

// writeFamilies handles the families concurrently. Each waits only for the number of documents before it.
func (p *producer) writeFamilies(ctx context.Context, families []*family, rows io.ReaderAt) error {
	production := &p.progress.Production
	if err := p.loadRows(ctx, families, rows); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxFamilyWorkerCount))
	start := make(chan int64, 1)
	start <- production.DocumentCount
	for _, current := range families {
		ownStart, nextStart := start, make(chan int64, 1)
		start = nextStart
		workers.Go(func() error {
			documents, err := p.listDocuments(ctx, current)
			if err != nil {
				return fmt.Errorf("row %d: %w", current.item.RowNumber, err)
			}
			select {
			case firstIndex := <-ownStart:
				nextStart <- firstIndex + int64(len(documents))
				return cmp.Or(ctx.Err(), p.writeFamily(current, documents, firstIndex))
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	for _, current := range families {
		if err := p.appendLines(current.lines); err != nil {
			return err
		}
		production.addFamily(current)
	}
	if time.Since(p.lastSaveTime) < productionCheckpointInterval {
		return nil
	}
	return p.syncProgress()
}

// addFamily counts the family whose lines were appended last.
func (p *Production) addFamily(added *family) {
	controlNumber := p.formatNumber(p.DocumentCount)
	if added.replacedNumber == "" {
		p.RowCount++
	} else {
		if p.ReplacementByControlNumber == nil {
			p.ReplacementByControlNumber = map[string]string{}
		}
		p.ReplacementByControlNumber[added.replacedNumber] = controlNumber
		p.UnreadAttachmentsNumbers = slices.DeleteFunc(p.UnreadAttachmentsNumbers, func(number string) bool { return number == added.replacedNumber })
	}
	// A withheld row makes the export incomplete until a catch-up appends its served version.
	if added.hasUnreadAttachments && !added.item.IsUnsearched {
		p.UnreadAttachmentsNumbers = append(p.UnreadAttachmentsNumbers, controlNumber)
	}
	p.UnreadAttachmentsRowCount = int64(len(p.UnreadAttachmentsNumbers))
	p.DocumentCount += added.documentCount
	p.ExceptionCount += added.exceptionCount
	p.MissingAttachmentCount += added.missingAttachmentCount
	p.LastControlNumber = p.formatNumber(p.DocumentCount - 1)
}

func (p *producer) appendLines(lines []byte) error {
	if _, err := p.output.WriteAt(lines, p.progress.ByteCount); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	p.digest.Write(lines)
	p.progress.ByteCount += int64(len(lines))
	return nil
}

func (p *producer) syncProgress() error {
	if err := syncFileSystem(p.output); err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	p.lastSaveTime = time.Now()
	return p.saveProgress()
}

func (p *producer) writeFamily(current *family, documents []*document, firstIndex int64) error {
	numbering := p.Numbering
	for offset, each := range documents {
		index := firstIndex + int64(offset)
		values := map[string]string{
			"BEGDOC": numbering.formatNumber(index), "ENDDOC": numbering.formatNumber(index), "FILENAME": each.name,
			"BEGATTACH": numbering.formatNumber(firstIndex), "ENDATTACH": numbering.formatNumber(firstIndex + int64(len(documents)) - 1),
			"CUSTODIAN": documents[0].valueByColumn["CUSTODIAN"], "SOURCE": current.item.Source, "SOURCEID": current.item.ID,
		}
		if offset > 0 {
			values["PARENTDOC"] = numbering.formatNumber(firstIndex + int64(each.parentOffset))
		}
		maps.Copy(values, each.valueByColumn)
		if err := p.writeDocumentFiles(each, index, values); err != nil {
			return fmt.Errorf("document %s: %w", values["BEGDOC"], err)
		}
		if values["EXCEPTIONS"] = strings.Join(each.exceptions, "; "); len(each.exceptions) > 0 {
			current.exceptionCount++
		}
		current.lines = appendDocumentLine(current.lines, values)
	}
	current.documentCount = int64(len(documents))
	return nil
}

// writeDocumentFiles writes the native and the text, and adds their columns to values. Only the control number names a file.
func (p *producer) writeDocumentFiles(each *document, index int64, values map[string]string) error {
	getPath := func(kind, extension string) string {
		return path.Join(p.progress.Production.Directory, kind, fmt.Sprintf("%04d", index/rowsPerDirectory+1), values["BEGDOC"]+extension)
	}
	textPath, textHash := getPath(textsDirectory, ".txt"), sha256.Sum256([]byte(each.text))
	values["TEXTPATH"], values["TEXTSHA256"] = strings.ReplaceAll(textPath, "/", `\`), hex.EncodeToString(textHash[:])
	if err := p.createFile(textPath, strings.NewReader(each.text)); err != nil || each.lacksNative {
		return err
	}
	nativePath := getPath(nativesDirectory, each.getExtension())
	values["NATIVEPATH"] = strings.ReplaceAll(nativePath, "/", `\`)
	return p.writeNative(each, nativePath, values)
}

// writeNative links an original, and copies it only where the file system has no hard links.
func (p *producer) writeNative(each *document, nativePath string, values map[string]string) error {
	var content io.ReadSeeker = bytes.NewReader(each.content)
	if each.content == nil && each.originalPath != "" {
		original, err := p.root.Open(each.originalPath)
		if err != nil {
			return err
		}
		defer original.Close()
		content = original
	}
	strongHash, weakHash := sha256.New(), md5.New() //nolint:gosec // See the import.
	byteCount, err := io.Copy(io.MultiWriter(strongHash, weakHash), content)
	values["FILESIZE"], values["MD5"] = strconv.FormatInt(byteCount, 10), hex.EncodeToString(weakHash.Sum(nil))
	values["SHA256"] = hex.EncodeToString(strongHash.Sum(nil))
	if err != nil || each.originalPath != "" && p.createEntry(nativePath, func() error { return p.root.Link(each.originalPath, nativePath) }) == nil {
		return err
	}
	if _, err := content.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return p.createFile(nativePath, content)
}

// createEntry calls create, and again after it has made the directory, or removed what an interrupted run has left. That may be
// a link to an original, so it must not be overwritten.
func (p *producer) createEntry(name string, create func() error) error {
	err := create()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = p.root.MkdirAll(path.Dir(name), directoryMode)
	case errors.Is(err, fs.ErrExist):
		err = p.root.Remove(name)
	default:
		return err
	}
	if err != nil {
		return err
	}
	return create()
}

func (p *producer) createFile(name string, content io.Reader) error {
	return p.createEntry(name, func() error {
		file, err := p.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
		if err != nil {
			return err
		}
		if _, err = io.Copy(file, content); err == nil && syncsEachFile {
			err = file.Sync()
		}
		return errors.Join(err, file.Close())
	})
}
