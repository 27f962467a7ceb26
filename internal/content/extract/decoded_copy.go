package extract

import (
	"cmp"
	"strings"
)

// A decoded copy repeats a whole text with each line decoded, so that a phrase or a proximity matches across its lines.
const (
	// maxCopiedTextBytes is the largest text that gets a decoded copy.
	maxCopiedTextBytes = 1 << 20
	// maxCopyBytes bounds the texts that get one in a file, with the files inside it. The copies do not count against maxTextBytes.
	maxCopyBytes = 2 << 20
)

// writeDecodedCopy adds the decoded copy of text, unless that exceeds maxCopiedTextBytes or maxCopyBytes. It omits the notes of the lines.
func (x *extraction) writeDecodedCopy(text string, decodeLine func(string) lineReading) error {
	if x.part.isCopied || len(text) > min(maxCopiedTextBytes, x.remainingCopyBytes) {
		return nil
	}
	x.remainingCopyBytes -= len(text)
	remainingTextBytes := x.remainingTextBytes
	x.remainingTextBytes = maxTextBytes
	defer func() { x.remainingTextBytes = remainingTextBytes }()
	for segment := range splitSegments(text) {
		line := strings.TrimSpace(decodeLine(segment).text)
		if err := cmp.Or(x.write(&x.part.values, line), x.writeSeparator(&x.part.values, "\n")); err != nil {
			return err
		}
	}
	return nil
}
