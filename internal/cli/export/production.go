package export

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/client"
)

// A production is derived from an export to JSON Lines with its originals, which lies in a directory beside the load file. The
// checkpoint of the production describes a prefix of the load file whose natives and texts are on disk. A catch-up appends
// rows to the export, and so documents to the production, whose control numbers never change.

const (
	productionCheckpointVersion = "fedsearch-production-checkpoint/1"
	// The suffixes that the directories of a production add to the name of its load file.
	filesSuffix, workSuffix = ".files", ".export"
	rowsFileName            = "rows.jsonl"
	maxFirstNumber          = 999_999_999_999
)

var controlPrefixPattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9_-]{0,31})?$`)

// Numbering defines the control numbers of a production.
type Numbering struct {
	Prefix      string `json:"control_prefix"`
	FirstNumber int64  `json:"first_number"`
}

func (n Numbering) formatNumber(documentIndex int64) string {
	return fmt.Sprintf("%s%08d", n.Prefix, n.FirstNumber+documentIndex)
}

// Production describes the documents of a load file.
type Production struct {
	Numbering
	// RowCount counts the rows of the export that have been produced, and DocumentCount those with their attachments.
	RowCount      int64 `json:"row_count"`
	DocumentCount int64 `json:"document_count"`
	// LastControlNumber is empty without a document.
	LastControlNumber string `json:"last_control_number,omitempty"`
	// ExceptionCount counts the documents with a value in EXCEPTIONS, and MissingNativeCount the rows that have no native.
	ExceptionCount     int64 `json:"exception_count"`
	MissingNativeCount int64 `json:"missing_native_count"`
	// MissingAttachmentCount counts the attachments that rows name and that their originals do not hold.
	MissingAttachmentCount int64 `json:"missing_attachment_count,omitempty"`
	// UnreadAttachmentsRowCount counts the rows whose attachments the source has not served, so that their number may be unknown.
	// UnreadAttachmentsNumbers holds the control number of each. Both omit the rows that Manifest.UnsearchedRowCount counts.
	UnreadAttachmentsRowCount int64    `json:"unread_attachments_row_count,omitempty"`
	UnreadAttachmentsNumbers  []string `json:"unread_attachments,omitempty"`
	// AttachmentSources names the sources that had attachments at any run. It outlasts the retirement of a source.
	AttachmentSources []string `json:"attachment_sources,omitempty"`
	// ReplacementByControlNumber maps a document without its native or its attachments to the first of the family that a later run has appended for its row.
	ReplacementByControlNumber map[string]string `json:"replacements,omitempty"`
	Directory                  string            `json:"directory"`
}

type productionCheckpoint struct {
	Version string `json:"version"`
	Search
	Content
	Production Production `json:"production"`
}

// producer writes the load file, which is the output of its exporter.
type producer struct {
	*exporter
	progress productionCheckpoint
	// root is the directory of the load file. No file is created outside it.
	root *os.Root
}

func validateProduction(options Options) error {
	isUnsafe := func(character rune) bool {
		return unicode.IsControl(character) || strings.ContainsRune(loadFileQuote+`\:`, character)
	}
	switch numbering := options.Numbering; {
	case strings.ContainsFunc(filepath.Base(options.OutputPath), isUnsafe):
		return fmt.Errorf("the name of load file %q has a character that its paths cannot hold", options.OutputPath)
	case !controlPrefixPattern.MatchString(numbering.Prefix):
		return fmt.Errorf("control prefix %q is not up to 32 ASCII letters, digits, hyphens and underscores", numbering.Prefix)
	case numbering.FirstNumber < 0 || numbering.FirstNumber > maxFirstNumber:
		return fmt.Errorf("first number %d is not between 0 and %d", numbering.FirstNumber, int64(maxFirstNumber))
	}
	return nil
}

// runProduction is Run for a load file.
func runProduction(ctx context.Context, server *client.Client, options Options) (_ *Manifest, err error) {
	if err := validateProduction(options); err != nil {
		return nil, err
	}
	output, isCreated, err := openOutput(options.OutputPath, options.CatchUp)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeOutput(output)) }()
	p := &producer{exporter: &exporter{Options: options, server: server, output: output, digest: sha256.New()}}
	if p.root, err = os.OpenRoot(filepath.Dir(options.OutputPath)); err != nil {
		return nil, err
	}
	defer p.root.Close()
	manifest, err := p.run(ctx, server)
	if err != nil && isCreated && p.progress.ByteCount == 0 && (!p.isStarted || !fileExists(p.getRowsPath())) {
		p.removeEmptyProduction()
	}
	return manifest, err
}

func (p *producer) getRowsPath() string { return filepath.Join(p.OutputPath+workSuffix, rowsFileName) }

// removeEmptyProduction leaves nothing of a production whose export did not start, as for an invalid query.
func (p *producer) removeEmptyProduction() {
	if p.isStarted {
		_ = os.Remove(p.OutputPath + workSuffix) // The error of the export is the one to report.
		_ = os.Remove(GetCheckpointPath(p.OutputPath))
	}
	_ = os.Remove(p.OutputPath)
}

func (p *producer) run(ctx context.Context, server *client.Client) (*Manifest, error) {
	finished, err := p.restoreProgress()
	if err != nil {
		return nil, err
	}
	if err := p.verifyDocuments(); err != nil {
		return nil, err
	}
	if finished != nil {
		if err := p.correctManifest(finished); err != nil {
			return nil, err
		}
	}
	inner := p.Options
	inner.OutputPath, inner.SaveOriginals = p.getRowsPath(), true
	if finished != nil && !p.CatchUp && !fileExists(GetCheckpointPath(inner.OutputPath)) && !p.hasUnproducedRows() && !p.canAmend(ctx, finished) {
		return finished, nil
	}
	if p.progress.Production.RowCount > 0 && !fileExists(inner.OutputPath) {
		return nil, fmt.Errorf("the production cannot be continued without %q", inner.OutputPath)
	}
	if err := p.root.MkdirAll(filepath.Base(p.OutputPath)+workSuffix, directoryMode); err != nil {
		return nil, err
	}
	if finished == nil { // A source may be retired before the export ends.
		if err := p.recordAttachmentSources(ctx); err != nil {
			return nil, err
		}
		if err := p.saveProgress(); err != nil {
			return nil, err
		}
	}
	manifest, err := Run(ctx, server, inner)
	if err != nil {
		return nil, err
	}
	return p.produceExport(ctx, manifest, finished)
}

// produceExport appends what the load file lacks of the export of manifest. finished is the result of restoreProgress.
func (p *producer) produceExport(ctx context.Context, manifest, finished *Manifest) (*Manifest, error) {
	lateFamilies, err := p.verifyProducedRows()
	if err != nil {
		return nil, err
	}
	if err := p.recordAttachmentSources(ctx); err != nil {
		return nil, err
	}
	if lateFamilies, err = p.selectRepairedFamilies(ctx, lateFamilies); err != nil {
		return nil, err
	}
	if finished != nil && len(lateFamilies) == 0 && finished.hasSameFiles(manifest) { // The manifest may have been signed.
		return finished, nil
	}
	if err := p.writeDocuments(ctx, manifest, lateFamilies); err != nil {
		return nil, err
	}
	p.convertManifest(manifest)
	if err := p.writeJSONFile(GetManifestPath(p.OutputPath), manifest); err != nil {
		return nil, err
	}
	return manifest, os.Remove(GetCheckpointPath(p.OutputPath))
}

// canAmend reports whether a rerun may add a native, attachments, a tagged row or the list of copies to the production of finished.
func (p *producer) canAmend(ctx context.Context, finished *Manifest) bool {
	isRepairable := finished.Production.MissingNativeCount > 0 || len(finished.Production.UnreadAttachmentsNumbers) > 0 || finished.hasFailedLookups()
	return p.ListCopies && finished.Copies == nil || isRepairable && fileExists(p.getRowsPath()) && p.canRepair(ctx)
}

// hasSameFiles reports whether the manifest of a production already describes the files of its export.
func (m *Manifest) hasSameFiles(exported *Manifest) bool {
	return m.Items != nil && m.Items.Content == exported.Items.Content && len(m.CatchUps) == len(exported.CatchUps) &&
		(m.Copies == nil) == (exported.Copies == nil)
}

// hasUnproducedRows reports whether a catch-up has finished the export, and was interrupted before the load file.
func (p *producer) hasUnproducedRows() bool {
	manifest, _ := readJSONFile[Manifest](GetManifestPath(p.getRowsPath()), manifestVersion)
	return manifest != nil && manifest.RowCount > p.progress.Production.RowCount
}

// restoreProgress sets progress from the files of an earlier run, and returns the manifest if that run has finished.
func (p *producer) restoreProgress() (*Manifest, error) {
	saved, err := readJSONFile[productionCheckpoint](GetCheckpointPath(p.OutputPath), productionCheckpointVersion)
	if err != nil {
		return nil, err
	}
	manifest, err := readJSONFile[Manifest](GetManifestPath(p.OutputPath), manifestVersion)
	if err != nil {
		return nil, err
	}
	info, err := p.output.Stat()
	if err != nil {
		return nil, err
	}
	// The checkpoint of a catch-up starts at the content of the manifest.
	if saved != nil && manifest != nil && saved.ByteCount < manifest.ByteCount && p.supersedesCheckpoint(manifest, saved.Content, info.Size()) {
		saved = nil
	}
	switch {
	case !info.Mode().IsRegular():
		return nil, p.refuseOutput("is not a regular file")
	case saved != nil && (info.Size() > 0 || saved.ByteCount == 0):
		return nil, p.resumeProduction(*saved, info.Size())
	case info.Size() == 0:
		return nil, p.startProduction()
	case manifest == nil || manifest.Production == nil:
		return nil, p.refuseOutput("already exists and has no checkpoint or manifest")
	case info.Size() != manifest.ByteCount:
		return nil, p.refuseOutput("has changed since it was exported")
	}
	progress := productionCheckpoint{Version: productionCheckpointVersion, Search: manifest.Search, Content: manifest.Content}
	progress.Production = *manifest.Production
	if err := p.resumeProduction(progress, info.Size()); err != nil {
		return nil, err
	}
	p.removeSupersededCheckpoint()
	return manifest, nil
}

func (p *producer) startProduction() error {
	if p.CatchUp {
		return fmt.Errorf("output file %q %w", p.OutputPath, ErrNotFinished)
	}
	for _, directory := range []string{p.OutputPath + filesSuffix, p.OutputPath + workSuffix} {
		if fileExists(directory) {
			return newForeignFileError(directory)
		}
	}
	p.progress = productionCheckpoint{
		Version: productionCheckpointVersion, Search: p.describeSearch(formatDAT),
		Production: Production{Numbering: p.Numbering, Directory: filepath.Base(p.OutputPath) + filesSuffix},
	}
	if err := removeIfPresent(GetManifestPath(p.OutputPath)); err != nil {
		return err
	}
	p.isStarted = true
	return p.saveProgress()
}

func (p *producer) resumeProduction(saved productionCheckpoint, outputBytes int64) error {
	if numbering := saved.Production.Numbering; numbering != p.Numbering {
		return p.refuseOutput("has control numbers from " + numbering.formatNumber(0))
	}
	if saved.Production.Directory != filepath.Base(p.OutputPath)+filesSuffix {
		return fmt.Errorf("the paths in %q start with %q; give the files of the production their original names", p.OutputPath, saved.Production.Directory)
	}
	if err := p.verifyOutput(saved.Search, p.describeSearch(formatDAT), saved.Content); err != nil {
		return err
	}
	if p.progress = saved; outputBytes == saved.ByteCount {
		return nil
	}
	header := appendLoadFileLine(nil, loadFileColumns)
	actual, err := io.ReadAll(io.NewSectionReader(p.output, 0, int64(len(header))))
	if err != nil || !strings.HasPrefix(string(header), string(actual)) {
		return errors.Join(err, p.refuseOutput("is not the file that its checkpoint describes"))
	}
	return p.output.Truncate(saved.ByteCount)
}

func (p *producer) saveProgress() error {
	p.progress.SHA256 = hex.EncodeToString(p.digest.Sum(nil))
	return p.writeJSONFile(GetCheckpointPath(p.OutputPath), &p.progress)
}

// convertManifest turns the manifest of the export into that of the production.
func (p *producer) convertManifest(manifest *Manifest) {
	name := filepath.Base(p.OutputPath)
	p.progress.Production.MissingNativeCount = manifest.Originals.MissingCount
	manifest.File, manifest.Search, manifest.Content = name, p.progress.Search, p.progress.Content
	manifest.Production, manifest.Originals, manifest.FinishedAt = &p.progress.Production, nil, getPresentTime()
	files := []*File{manifest.Items}
	if manifest.Copies != nil {
		files = append(files, &manifest.Copies.File)
	}
	for _, pass := range manifest.CatchUps {
		files = append(files, pass.Changes)
	}
	for _, file := range files {
		if file != nil {
			file.Name = path.Join(name+workSuffix, file.Name)
		}
	}
	manifest.IncompleteReasons = manifest.ListIncompleteReasons()
	manifest.Complete = len(manifest.IncompleteReasons) == 0
}
