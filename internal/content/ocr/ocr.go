// Package ocr recognizes the text of images and scanned pages with Tesseract.
//
// The programs get their input and give their output through pipes, and may write no file.
package ocr

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// MaxPageCount bounds the pages and images that are recognized of one file, with the files inside it.
	MaxPageCount = 100
	// renderedPixels is the longer side of a page of a PDF, which gives A4 and US Letter about 300 dots per inch.
	renderedPixels = 3400
	// maxProcessCount bounds the memory of the programs, which memory_limit does not cover.
	maxProcessCount = 8
	maxTableBytes   = 8 << 20
	startTimeout    = 30 * time.Second
)

// processSlots is shared by all sources, and outlasts a reload.
var processSlots = semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxProcessCount)))

// Recognizer runs the programs that were on PATH when it was opened. It is safe for concurrent use.
type Recognizer struct {
	tesseract *program
	// renderer is pdftoppm, or nil if that is not installed.
	renderer  *program
	arguments []string
	version   string
}

// User is implemented by a connector that reads files.
type User interface {
	// GetRecognizer returns nil if the source has no OCR.
	GetRecognizer() *Recognizer
}

var dataDirectoryPattern = regexp.MustCompile(`"(.*)"`)

// recognizerByKey spares each further source of a gateway the start of three programs.
var recognizerByKey sync.Map

// Open returns the Recognizer of a source, or nil if it has no OCR.
func Open(settings *config.Source) (*Recognizer, error) {
	if len(settings.OCR.Languages) == 0 {
		return nil, nil
	}
	key := fmt.Sprintf("%q %q", settings.OCR.Languages, os.Getenv("PATH"))
	if known, isKnown := recognizerByKey.Load(key); isKnown {
		return known.(*Recognizer), nil
	}
	r, err := newRecognizer(settings.OCR.Languages)
	if err != nil {
		return nil, fmt.Errorf("ocr: %w", err)
	}
	recognizerByKey.Store(key, r)
	return r, nil
}

func newRecognizer(languages []string) (*Recognizer, error) {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	tesseract, err := findProgram(ctx, "tesseract", "--version")
	if err != nil {
		return nil, fmt.Errorf("%w; install it, such as by the Debian package tesseract-ocr", err)
	}
	listing, err := tesseract.readDescription(ctx, "--list-langs")
	if err != nil {
		return nil, err
	}
	title, names, _ := strings.Cut(listing, "\n")
	installed := strings.Fields(names)
	for _, language := range languages {
		if !slices.Contains(installed, language) {
			return nil, fmt.Errorf("tesseract has no language %q; it has: %s", language, strings.Join(installed, ", "))
		}
	}
	r := &Recognizer{tesseract: tesseract, version: tesseract.version}
	r.arguments = []string{"stdin", "stdout", "-l", strings.Join(languages, "+"), "-c", "tessedit_create_tsv=1"}
	// This model turns a page upright.
	if slices.Contains(installed, "osd") {
		r.arguments, languages = append(r.arguments, "--psm", "1"), append(slices.Clip(languages), "osd")
	}
	for _, language := range languages {
		r.version += fmt.Sprintf(", %s %s", language, tesseract.pinModel(title, language))
	}
	if r.renderer, err = findProgram(ctx, "pdftoppm", "-v"); err == nil {
		r.version += ", " + r.renderer.version
	} else if !errors.Is(err, errNotOnPath) {
		return nil, err
	}
	return r, nil
}

// pinModel adds a model to infoByPath, and returns the start of its digest. title is the line that names their directory from Tesseract 5 on.
func (p *program) pinModel(title, language string) string {
	groups := dataDirectoryPattern.FindStringSubmatch(title)
	if groups == nil {
		return "unknown"
	}
	path := filepath.Join(groups[1], language+".traineddata")
	info, statErr := os.Stat(path)
	model, err := os.ReadFile(path)
	if statErr != nil || err != nil {
		return "unknown"
	}
	p.infoByPath[path] = info
	return fmt.Sprintf("%.4x", sha256.Sum256(model))
}

// GetVersion names the programs and the models, on which the recognized text depends.
func (r *Recognizer) GetVersion() string { return r.version }

// FormatScope returns what OCR adds to the end of the scope of a source. r may be nil.
func (r *Recognizer) FormatScope() string {
	if r == nil {
		return ""
	}
	return "; images are read by OCR (" + r.version + ")"
}

// CanRenderPDF reports whether RecognizePage may be called.
func (r *Recognizer) CanRenderPDF() bool { return r.renderer != nil }

// waitingMonitors has a *source.Monitor as a key for each page that waits for processSlots.
var waitingMonitors sync.Map

// acquireProcessSlot waits for processSlots. release records progress for the caller and for all that wait, since the time of
// the programs is no silence of their sources.
func acquireProcessSlot(ctx context.Context) (release func(), _ error) {
	monitor := source.GetMonitor(ctx)
	waitingMonitors.Store(&monitor, nil)
	defer waitingMonitors.Delete(&monitor)
	if err := processSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() {
		monitor.RecordProgress()
		for waiting := range waitingMonitors.Range {
			(*waiting.(*source.Monitor)).RecordProgress()
		}
		processSlots.Release(1)
	}, nil
}

// RecognizeImage returns the text of an image for which CountPages is positive. An error is that of ctx or a
// *source.Error, and says nothing about the image.
func (r *Recognizer) RecognizeImage(ctx context.Context, image []byte) (Text, error) {
	release, err := acquireProcessSlot(ctx)
	if err != nil {
		return Text{}, err
	}
	defer release()
	return r.recognize(ctx, image)
}

// RecognizePage is RecognizeImage for a page of a PDF, which count from 1.
func (r *Recognizer) RecognizePage(ctx context.Context, document []byte, pageNumber int) (Text, error) {
	const maxImageBytes = renderedPixels*renderedPixels + 1<<20
	release, err := acquireProcessSlot(ctx)
	if err != nil {
		return Text{}, err
	}
	defer release()
	number := strconv.Itoa(pageNumber)
	image, isComplete, err := r.renderer.run(ctx, document, maxImageBytes,
		"-gray", "-cropbox", "-scale-to", strconv.Itoa(renderedPixels), "-f", number, "-l", number, "-")
	if !isComplete || !bytes.HasPrefix(image, []byte("P5\n")) {
		return Text{}, err
	}
	return r.recognize(ctx, image)
}

// recognize must get only a format that Tesseract knows. It would take any other input for a list of paths and URLs.
func (r *Recognizer) recognize(ctx context.Context, image []byte) (Text, error) {
	table, isComplete, err := r.tesseract.run(ctx, image, maxTableBytes, r.arguments...)
	if err == nil && !isComplete {
		err = r.checkBlankImage(ctx)
	}
	text := parseTable(string(table))
	text.IsLegible = text.IsLegible && isComplete
	return text, err
}

// checkBlankImage fails if Tesseract cannot read a valid image either. Its exit code is the same for a damaged image and a damaged model.
func (r *Recognizer) checkBlankImage(ctx context.Context) error {
	blank := "P5\n32 32\n255\n" + strings.Repeat("\xff", 32*32)
	_, isComplete, err := r.tesseract.run(ctx, []byte(blank), maxTableBytes, r.arguments...)
	if err == nil && !isComplete {
		return source.Errorf(api.SourceUnreachable, "tesseract fails on every image; check its installation and its models")
	}
	return err
}
