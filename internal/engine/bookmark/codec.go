package bookmark

import (
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitdiff"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const (
	// layoutVersion changes with the layout of a list, or with the meaning of its reads. A list of another version is ignored.
	layoutVersion = 1
	maxCount      = 1<<31 - 1
)

// A list stores indexes into these.
var (
	stopReasons       = []api.StopReason{api.StopPageFull, api.StopEnd, api.StopScanLimit, api.StopSizeLimit}
	noPreviousReasons = []api.NoPreviousReason{
		"", api.NoPreviousUnseekable, api.NoPreviousUnorderedTies, api.NoPreviousIncomplete, api.NoPreviousTokenSize, api.NoPreviousScanning,
		api.NoPreviousNullKeys,
	}
)

// Encode returns the encoding of l, the list of the page that starts at start.
func (l *List) Encode(start token.Payload) []byte {
	writer := bitstream.NewWriter(make([]byte, 0, 512))
	newCodec(&bitstream.Codec{Writer: writer}, len(l.sources)).codeList(l, start)
	return writer.Finish()
}

// Decode returns the list of bookmark, whose plan has sourceCount sources, or ErrMismatch.
func Decode(bookmark *token.Bookmark, sourceCount int) (*List, error) {
	reader := bitstream.NewReader(bookmark.RowList)
	list := &List{sources: make([]sourceReads, sourceCount)}
	newCodec(&bitstream.Codec{Reader: reader}, sourceCount).codeList(list, bookmark.Start)
	if reader.Err() != nil {
		return nil, ErrMismatch
	}
	return list, nil
}

// codec writes or reads a list.
type codec struct {
	*bitstream.Codec
	keys        token.KeyCodec
	sourceCount int
	// previousLocator may be that of another source, since sources of one type have similar locators.
	previousLocator string
}

func newCodec(stream *bitstream.Codec, sourceCount int) *codec {
	return &codec{Codec: stream, keys: token.KeyCodec{Codec: stream}, sourceCount: sourceCount}
}

// require fails a reader unless condition holds.
func (c *codec) require(condition bool) {
	if c.Reader != nil && !condition {
		c.Reader.Fail()
	}
}

// codeInt writes or reads a value from minimum to maximum. A value near minimum takes fewer bits.
func (c *codec) codeInt(value *int, minimum, maximum int) {
	count := int64(*value - minimum)
	c.CodeCount(&count, int64(maximum-minimum))
	*value = int(count) + minimum
}

// codeLength writes or reads the length of elements, which a reader allocates.
func codeLength[Slice ~[]T, T any](c *codec, elements *Slice, minimum, maximum int) {
	length := len(*elements)
	c.codeInt(&length, minimum, maximum)
	if c.Reader != nil && length > 0 {
		*elements = make(Slice, length)
	}
}

// codeChoice writes or reads one of choices. Any other value makes the list unreadable, so that its page is merged.
func codeChoice[T comparable](c *codec, value *T, choices []T) {
	index := slices.Index(choices, *value)
	c.codeInt(&index, -1, len(choices)-1)
	c.require(index >= 0)
	if index >= 0 {
		*value = choices[index]
	}
}

func (c *codec) codeSourceIndex(index *int) {
	bitstream.CodeBits(c.Codec, index, bits.Len(uint(c.sourceCount-1)))
	c.require(*index < c.sourceCount)
	*index = min(*index, c.sourceCount-1)
}

func (c *codec) codePayload(payload *token.Payload, base token.Payload) {
	if c.Reader != nil {
		*payload = bitdiff.Read(c.Reader, base)
	} else {
		bitdiff.Write(c.Writer, base, *payload)
	}
}

func (c *codec) codeList(list *List, start token.Payload) {
	version := layoutVersion
	c.codeInt(&version, 1, maxCount)
	c.require(version == layoutVersion)
	codeChoice(c, &list.StopReason, stopReasons)
	codeChoice(c, &list.NoPreviousReason, noPreviousReasons)
	codeLength(c, &list.UnverifiedIndexes, 0, c.sourceCount)
	for index := range list.UnverifiedIndexes {
		c.codeSourceIndex(&list.UnverifiedIndexes[index])
	}
	hasStreamStart := c.CodeFlag(list.StreamStart != nil)
	if hasStreamStart {
		c.codePayload(&list.StreamStart, start)
	}
	c.codePayload(&list.End, start)
	c.CodeBool(&list.HasEndToken)
	codeLength(c, &list.Reverse, 0, bitdiff.MaxSize)
	for index := range list.Reverse {
		bitstream.CodeBits(c.Codec, &list.Reverse[index], 8)
	}
	bitstream.CodeBits(c.Codec, &list.digest, 64)
	c.codeInt(&list.meanRowBytes, 0, maxCount)
	c.codeRows(list)
	for index := range list.sources {
		c.codeSource(&list.sources[index])
	}
}

// codeRows writes or reads the source and the marks of each row. A reader counts the matches of each source from them.
func (c *codec) codeRows(list *List) {
	codeLength(c, &list.rows, 0, api.MaxPageSize)
	hasMarks := c.CodeFlag(slices.ContainsFunc(list.rows, func(row merge.Row) bool { return row.IsLate || row.MayRepeat }))
	previousIndex := 0
	for index := range list.rows {
		row := &list.rows[index]
		isSameSource := c.CodeFlag(row.SourceIndex == previousIndex)
		if isSameSource {
			row.SourceIndex = previousIndex
		} else {
			c.codeSourceIndex(&row.SourceIndex)
		}
		previousIndex = row.SourceIndex
		if hasMarks {
			c.CodeBool(&row.IsLate)
			c.CodeBool(&row.MayRepeat)
		}
		if c.Reader != nil {
			list.sources[row.SourceIndex].matchCount++
		}
	}
}

func (c *codec) codeSource(reads *sourceReads) {
	c.CodeBool(&reads.hasEnded)
	hasSelections := reads.matchCount > 0 && c.CodeFlag(reads.selections != nil)
	hasLocators := reads.matchCount > 0 && !hasSelections && c.CodeFlag(reads.locators != nil)
	if hasSelections {
		c.codeSelections(reads)
	}
	if hasLocators {
		c.codeLocators(reads)
	}
	if reads.usesStream() {
		c.codeInt(&reads.streamRowCount, 0, maxCount)
		c.codeInt(&reads.streamBatchCount, 1, maxCount)
	}
}

func (c *codec) codeSelections(reads *sourceReads) {
	remainingCount := reads.matchCount
	codeLength(c, &reads.selections, 1, remainingCount)
	for index := range reads.selections {
		read := &reads.selections[index]
		if laterReadCount := len(reads.selections) - 1 - index; laterReadCount > 0 {
			c.codeInt(&read.matchCount, 1, remainingCount-laterReadCount)
		} else {
			read.matchCount = remainingCount
		}
		remainingCount -= read.matchCount
		c.codeInt(&read.skipCount, 0, maxCount)
		hasRanges := c.CodeFlag(read.ranges != nil)
		if hasRanges {
			c.codeRanges(read)
		} else {
			c.codeRequest(read)
		}
	}
}

func (c *codec) codeRequest(read *selection) {
	if c.Reader != nil {
		read.request = &iterator.Read{}
	}
	request := *read.request // A writer also assigns what it writes, and the stream of the page may still use the original.
	if request.SelectsNullKeys {
		request.StartKey = iterator.LastKey
	}
	c.keys.CodeKey(&request.StartKey)
	c.keys.CodeKey(&request.EndKey)
	if c.CodeBool(&request.Cursor.Valid); request.Cursor.Valid {
		cursorpack.Code(c.Codec, &request.Cursor.Value)
	}
	c.codeInt(&request.Limit, 1, maxCount)
	if c.Reader != nil {
		request.SelectsNullKeys = request.StartKey == iterator.LastKey
		*read.request = request
	}
}

func (c *codec) codeRanges(read *selection) {
	c.codeInt(&read.rowCount, read.matchCount, maxCount)
	c.CodeBool(&read.endsInLongRun)
	codeLength(c, &read.ranges, 1, maxRangeCount)
	for index := range read.ranges {
		selected := &read.ranges[index]
		isOneKey := c.CodeFlag(selected.first == selected.last)
		c.keys.CodeKey(&selected.first)
		if isOneKey {
			selected.last = selected.first
		} else {
			c.keys.CodeKey(&selected.last)
		}
	}
}

// codeLocators writes or reads each locator as the text that replaces a part of the previous one.
func (c *codec) codeLocators(reads *sourceReads) {
	if c.Reader != nil {
		reads.locators = make([]string, reads.matchCount)
	}
	for index, locator := range reads.locators {
		previous := c.previousLocator
		prefixLength, suffixLength := measureSharedEnds(previous, locator)
		replacement := locator[prefixLength : len(locator)-suffixLength]
		replacedLength := len(previous) - prefixLength - suffixLength
		c.codeInt(&suffixLength, 0, len(previous))
		c.codeInt(&replacedLength, 0, len(previous)-suffixLength)
		cursorpack.Code(c.Codec, &replacement)
		suffixStart := len(previous) - suffixLength
		c.previousLocator = previous[:suffixStart-replacedLength] + replacement + previous[suffixStart:]
		reads.locators[index] = c.previousLocator
	}
}

// measureSharedEnds returns the lengths of the common prefix of two strings, and of the common suffix of what follows it.
func measureSharedEnds(left, right string) (prefixLength, suffixLength int) {
	maxLength := min(len(left), len(right))
	for prefixLength < maxLength && left[prefixLength] == right[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < maxLength && left[len(left)-1-suffixLength] == right[len(right)-1-suffixLength] {
		suffixLength++
	}
	return prefixLength, suffixLength
}

// canStoreLocator reports whether a list can hold locator.
func canStoreLocator(locator string) bool {
	return locator != "" && len(locator) <= cursorpack.MaxLength
}
