package ocr

import (
	"bytes"
	"encoding/binary"
	"image"
	_ "image/gif"  // It registers the format.
	_ "image/jpeg" // It registers the format.
	_ "image/png"  // It registers the format.
	"slices"

	_ "golang.org/x/image/bmp"  // It registers the format.
	_ "golang.org/x/image/webp" // It registers the format.
)

const (
	// minSidePixels is the height of the smallest legible line.
	minSidePixels = 12
	// maxPixelCount holds an A4 page at 600 dots per inch, and a photo of 50 megapixels.
	maxPixelCount = 52_000_000
)

// CountPages returns the pages of a PNG, JPEG, GIF, BMP, WebP or TIFF image. It returns 0 for any other content, and
// for an image that is too small or too large to be recognized.
func CountPages(content []byte) int {
	switch {
	case bytes.HasPrefix(content, []byte("II*\x00")):
		return countTIFFPages(content, binary.LittleEndian)
	case bytes.HasPrefix(content, []byte("MM\x00*")):
		return countTIFFPages(content, binary.BigEndian)
	}
	size, format, err := image.DecodeConfig(bytes.NewReader(content))
	if err != nil || !slices.Contains([]string{"png", "jpeg", "gif", "bmp", "webp"}, format) ||
		min(size.Width, size.Height) < minSidePixels || size.Width > maxPixelCount/size.Height {
		return 0
	}
	return 1
}

// countTIFFPages follows the chain of directories, up to one more than MaxPageCount. A fax has one for each page. The
// limit on the program's memory bounds their sizes.
func countTIFFPages(content []byte, order binary.ByteOrder) (pageCount int) {
	const entryBytes = 12
	for linkOffset := 4; linkOffset+4 <= len(content) && pageCount <= MaxPageCount; pageCount++ {
		offset := int(order.Uint32(content[linkOffset:]))
		if offset < 8 || offset+2+entryBytes > len(content) {
			break
		}
		linkOffset = offset + 2 + entryBytes*int(order.Uint16(content[offset:]))
	}
	return pageCount
}
