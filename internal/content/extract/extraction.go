package extract

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// extraction is the state of one call of ReadFile.
type extraction struct {
	ctx       context.Context
	extractor *Extractor
	result    Result
	// memoryErr is the first refusal of memory. It fails the extraction, even if a partError is reported in its stead.
	memoryErr error

	// reservedBytes is the working memory of the open parts. remainingMemoryBytes also counts the text so far.
	reservedBytes, remainingMemoryBytes       int
	remainingTextBytes, remainingDecodedBytes int
	remainingCellAlternativeBytes             int
	fileCount, depth, ocrPageCount            int
	// isListedAddress and isListedName hold the values of result.Parties.
	isListedAddress, isListedName map[string]bool
	// part is the innermost open part.
	part *part
	// numberReadings is the array that listNumberReadings reuses.
	numberReadings []string
}

// addPart calls read to fill a new part. A partError from read makes the part unsearchable, and keeps its text so far.
func (x *extraction) addPart(name string, read func() error) error {
	x.fileCount++
	if x.fileCount > maxFileCount {
		return partError{ReasonTooManyParts}
	}
	parent := x.part
	reservedBytes := x.reservedBytes
	index := len(x.result.Texts)
	x.part = &part{name: name, isInValues: map[string]bool{}}
	x.depth++
	err := x.ctx.Err()
	if err == nil && x.depth > maxNestingDepth {
		err = partError{ReasonTooDeep}
	} else if err == nil {
		err = guardRead(read)
	}
	err = x.recordFailure(err)
	text := x.part.joinText()
	if x.part.hasUnlistedReadings {
		text = text.WithUnlisted()
	}
	if text.Value != "" || x.part.hasUnlistedReadings {
		x.result.Texts = slices.Insert(x.result.Texts, index, Text{Name: name, Text: text.Value, Alternatives: text.Alternatives})
	}
	x.refund(max(0, x.part.textMemoryBytes-x.part.countTextBytes()))
	x.release(x.reservedBytes - reservedBytes)
	x.part = parent
	x.depth--
	return err
}

// guardRead keeps a file that trips a parser from ending the process, or blocking every walk past it.
func guardRead(read func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = partError{ReasonDamaged}
		}
	}()
	return read()
}

// addChild adds a file inside the open part. byteCount is the size that the container declares for it.
func (x *extraction) addChild(name string, byteCount uint64, open func() (io.Reader, error)) error {
	return x.addPart(x.part.name+"/"+name, func() error {
		if byteCount > MaxFileBytes {
			return partError{ReasonTooLarge}
		}
		reader, err := open()
		if err != nil {
			return err
		}
		content, err := x.readAll(reader, int(byteCount))
		if closer, isCloser := reader.(io.Closer); isCloser {
			_ = closer.Close() // It only frees memory.
		}
		if err := x.recordFailure(err); err != nil || len(content) == 0 {
			return err
		}
		return x.readFile(File{Name: name, Content: content})
	})
}

// recordFailure turns a partError into a reason of the open part, and returns any other error.
func (x *extraction) recordFailure(err error) error {
	if failure, isPartError := errors.AsType[partError](err); isPartError {
		x.addReason(failure.reason)
		return nil
	}
	return err
}

// addReason marks the open part as unsearchable.
func (x *extraction) addReason(reason Reason) {
	if !slices.Contains(x.part.reasons, reason) {
		x.part.reasons = append(x.part.reasons, reason)
		x.result.AddMissingDateReason(reason)
		x.result.UnsearchableParts = append(x.result.UnsearchableParts, reason.FormatPart(x.part.name))
	}
}

// charge accounts for byteCount bytes of memory. The limit of one file is a setting, so exceeding it makes the part
// unsearchable. A refusal by the account depends on other requests, so it fails the extraction.
func (x *extraction) charge(byteCount int) error {
	if byteCount > x.remainingMemoryBytes {
		x.dropCellAlternatives()
	}
	if byteCount > x.remainingMemoryBytes {
		return partError{ReasonTooLarge}
	}
	if x.memoryErr == nil && byteCount > x.remainingMemoryBytes-x.extractor.missingBytes {
		x.memoryErr = x.extractor.newShortageError()
	}
	if x.memoryErr == nil {
		x.memoryErr = x.extractor.reserveWorkingMemory(byteCount)
	}
	if x.memoryErr == nil {
		x.remainingMemoryBytes -= byteCount
	}
	return x.memoryErr
}

// refund undoes charge.
func (x *extraction) refund(byteCount int) {
	x.extractor.releaseWorkingMemory(byteCount)
	x.remainingMemoryBytes += byteCount
}

// reserve charges byteCount until release, or until the open part ends.
func (x *extraction) reserve(byteCount int) error {
	err := x.charge(byteCount)
	if err == nil {
		x.reservedBytes += byteCount
	}
	return err
}

func (x *extraction) release(byteCount int) {
	x.refund(byteCount)
	x.reservedBytes -= byteCount
}

// newAccount returns the account of a message or a text, which stays charged until the open part ends. It leaves half of the
// remaining memory to the text.
func (x *extraction) newAccount() reading.Account {
	return reading.Account{Context: x.ctx, Reserve: x.reserve, MaxBytes: max(1, x.remainingMemoryBytes/2)}
}

// spend counts byteCount against maxDecodedBytes.
func (x *extraction) spend(byteCount int) error {
	x.remainingDecodedBytes -= byteCount
	if x.remainingDecodedBytes < 0 {
		return partError{ReasonTooLarge}
	}
	return x.ctx.Err()
}

// boundedReader counts what a decompressor yields. Its errors are io.EOF, a partError, or the error of the context.
type boundedReader struct {
	x      *extraction
	reader io.Reader
}

func (r boundedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if limitErr := r.x.spend(byteCount); limitErr != nil {
		return 0, limitErr
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = partError{ReasonDamaged}
	}
	return byteCount, err
}

// readAll returns up to MaxFileBytes of reader. After a partError it returns the bytes before the fault.
func (x *extraction) readAll(reader io.Reader, expectedBytes int) ([]byte, error) {
	var content bytes.Buffer
	for chunkBytes := expectedBytes + 1; content.Len() <= MaxFileBytes; chunkBytes = max(content.Len(), 64<<10) {
		chunkBytes = min(chunkBytes, MaxFileBytes+1-content.Len())
		// Clearing an array takes time even if the declared size is false.
		if err := x.spend(chunkBytes / 32); err != nil {
			return content.Bytes(), err
		}
		// The old and the new array exist at once.
		if err := x.reserve(content.Len() + chunkBytes); err != nil {
			return nil, err
		}
		content = *bytes.NewBuffer(append(make([]byte, 0, content.Len()+chunkBytes+bytes.MinRead), content.Bytes()...))
		x.release(content.Len())
		if byteCount, err := content.ReadFrom(io.LimitReader(boundedReader{x, reader}, int64(chunkBytes))); err != nil || int(byteCount) < chunkBytes {
			return content.Bytes(), err
		}
	}
	return nil, partError{ReasonTooLarge}
}
