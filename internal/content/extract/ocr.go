package extract

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ocrExtensions holds the images of reasonByExtension that package ocr reads.
var ocrExtensions = []string{".png", ".jpg", ".jpeg", ".gif", ".bmp", ".webp", ".tif", ".tiff"}

// HasOCRExtension reports whether name is that of an image whose text an Extractor with OCR can recognize.
func HasOCRExtension(name string) bool { return slices.Contains(ocrExtensions, getExtension(name)) }

// takeOCRPages reports whether pageCount more pages may be recognized, and counts them.
func (x *extraction) takeOCRPages(pageCount int) bool {
	if x.extractor.OCR == nil || pageCount == 0 || x.ocrPageCount+pageCount > ocr.MaxPageCount {
		return false
	}
	x.ocrPageCount += pageCount
	return true
}

// trustsOCR reports whether a file with legible text counts as searched. OCR can misread a word, or omit a line, at any confidence.
func (x *extraction) trustsOCR() bool {
	return x.extractor.OCR != nil && x.extractor.RuleRevision == source.RuleRevisionFormat6
}

// readImage adds the text of an image, and lists it.
func (x *extraction) readImage(content []byte) error {
	if x.extractor.OCR == nil || !x.takeOCRPages(ocr.CountPages(content)) {
		return partError{ReasonImage}
	}
	text, err := x.extractor.OCR.RecognizeImage(x.ctx, content)
	if err != nil {
		return err
	}
	if !text.IsLegible || !x.trustsOCR() {
		x.addReason(ReasonImage)
	}
	return x.writeReadings(&x.part.body, text.Text)
}

// DeferScannedPage implements pdf.ScanSink.
func (s pdfSink) DeferScannedPage(pageNumber int) bool {
	if s.x.extractor.OCR == nil || !s.x.extractor.OCR.CanRenderPDF() || !s.x.takeOCRPages(1) {
		return false
	}
	*s.scannedPages = append(*s.scannedPages, pageNumber)
	return true
}

// readScannedPages adds the text of these pages of a PDF after its own, and lists the file.
func (x *extraction) readScannedPages(document []byte, pageNumbers []int) error {
	texts := make([]ocr.Text, len(pageNumbers))
	group, ctx := errgroup.WithContext(x.ctx)
	for index, number := range pageNumbers {
		group.Go(func() (err error) {
			texts[index], err = x.extractor.OCR.RecognizePage(ctx, document, number)
			return err
		})
	}
	err := group.Wait()
	for index := 0; index < len(texts) && err == nil; index++ {
		if !texts[index].IsLegible || !x.trustsOCR() {
			x.addReason(ReasonScanned)
		}
		err = cmp.Or(x.writeSeparator(&x.part.body, "\n"), x.writeReadings(&x.part.body, texts[index].Text))
	}
	return err
}

// addLargePicture records that a package has a picture of the size of a page.
func (x *extraction) addLargePicture() {
	if !x.trustsOCR() {
		x.addReason(ReasonScanned)
	}
}
