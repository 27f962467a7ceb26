package site

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A node must choose the connections for a reply before it knows the size, and one node of many reads each source too rarely to learn
// it. So each reply states the gateway's recent peaks. They affect only timing. journal/decisions/slow-start.md has the measurements.

// ReplySizesHeader holds the result of SizeTracker.FormatHeader.
const ReplySizesHeader = "Fedsearch-Reply-Sizes"

const (
	// A peak is that of a page of referenceRowCount rows, and grows in proportion for a larger one.
	referenceRowCount = 50
	// The header lists up to maxListedCount streams of at least minListedBytes. Any other counts as unlistedBytes.
	maxListedCount, minListedBytes, unlistedBytes = 48, 3 << 10, 3 << 9
	// The peak of a stream, and that of the whole replies, shrink by these factors with each further sample.
	streamPeakDecay, replyPeakDecay = 0.995, 0.999
	// An entry of the header has a key of two bytes, and one byte with sizeStepCount times the binary logarithm of the size.
	sizeEntryBytes, sizeStepCount = 3, 8
	// replyKey is that of the whole replies.
	replyKey       = 0
	headerLifetime = 100 * time.Millisecond
)

// IsForPage reports whether a user waits for the reply to r. A health probe reads in the source's order, without a limit.
func (r *Request) IsForPage() (isForPage bool) {
	for index := range r.Streams {
		asked := &r.Streams[index]
		if asked.Class == scheduler.ClassBackground {
			return false
		}
		isForPage = isForPage || asked.Demand.PageLimit.MatchCount > 0 || asked.Method.Order != source.OrderSource
	}
	return isForPage
}

// computeSizeKey separates the kinds of demand for one source, and returns the size of the page over referenceRowCount.
func (s *Stream) computeSizeKey() (key uint16, scale float64) {
	limit, kind := &s.Demand.PageLimit, uint64(s.Class)<<2
	rowCount := int64(limit.MatchCount)
	if rowCount == 0 {
		kind, rowCount = kind|1, s.Demand.MinRowCount+int64(len(s.Locators))
	} else if limit.TurnRank > 0 {
		kind |= 2
	}
	return max(uint16(xxh3.HashStringSeed(s.SourceName, kind)), replyKey+1), max(float64(rowCount)/referenceRowCount, 1)
}

// SizeTracker holds the recent peaks of the bytes that a gateway has sent. It is safe for concurrent use.
type SizeTracker struct {
	mutex     sync.Mutex
	peakByKey map[uint16]float64
	// header is valid until expiryTime.
	header     string
	expiryTime time.Time
}

// AddReply records a reply that has ended. streamBytes is parallel to request.Streams.
func (t *SizeTracker) AddReply(request *Request, streamBytes []int) {
	if !request.IsForPage() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peakByKey == nil {
		t.peakByKey = map[uint16]float64{}
	}
	replyBytes := 0
	for index, byteCount := range streamBytes {
		key, scale := request.Streams[index].computeSizeKey()
		replyBytes += byteCount
		if peak := max(t.peakByKey[key]*streamPeakDecay, float64(byteCount)/scale); peak >= minListedBytes {
			t.peakByKey[key] = peak
		} else {
			delete(t.peakByKey, key)
		}
	}
	t.peakByKey[replyKey] = max(t.peakByKey[replyKey]*replyPeakDecay, float64(replyBytes), 1)
}

// FormatHeader lists the greatest peaks.
func (t *SizeTracker) FormatHeader() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); now.After(t.expiryTime) {
		keys := slices.SortedFunc(maps.Keys(t.peakByKey), func(left, right uint16) int { // replyKey comes first.
			return cmp.Or(cmp.Compare(min(left, 1), min(right, 1)), cmp.Compare(t.peakByKey[right], t.peakByKey[left]))
		})
		var entries []byte
		for _, key := range keys[:min(len(keys), maxListedCount)] {
			entries = append(binary.BigEndian.AppendUint16(entries, key), byte(min(math.Ceil(sizeStepCount*math.Log2(t.peakByKey[key])), math.MaxUint8)))
		}
		t.header, t.expiryTime = base64.RawURLEncoding.EncodeToString(entries), now.Add(headerLifetime)
	}
	return t.header
}

// ReplySizes is what a gateway has stated. The zero value lists nothing.
type ReplySizes []byte

// ParseReplySizes ignores what is malformed in header, or exceeds maxListedCount.
func ParseReplySizes(header string) ReplySizes {
	entries, _ := base64.RawURLEncoding.DecodeString(header[:min(len(header), base64.RawURLEncoding.EncodedLen(maxListedCount*sizeEntryBytes))])
	return entries
}

func (s ReplySizes) findPeak(key uint16) float64 {
	for ; len(s) >= sizeEntryBytes; s = s[sizeEntryBytes:] {
		if binary.BigEndian.Uint16(s) == key {
			return math.Exp2(float64(s[2]) / sizeStepCount)
		}
	}
	return unlistedBytes
}

// GetPeakBytes returns the size of the largest recent reply.
func (s ReplySizes) GetPeakBytes() int { return int(min(s.findPeak(replyKey), math.MaxInt32)) }

// EstimateMaxBytes returns a size that few replies to request exceed.
func (s ReplySizes) EstimateMaxBytes(request *Request) int {
	byteCount, maxScale := 0.0, 1.0
	for index := range request.Streams {
		key, scale := request.Streams[index].computeSizeKey()
		byteCount, maxScale = byteCount+s.findPeak(key)*scale, max(maxScale, scale)
	}
	if len(s) > 0 { // The streams of one request do not all reach their peaks.
		byteCount = min(byteCount, s.findPeak(replyKey)*maxScale)
	}
	return int(min(byteCount, math.MaxInt32))
}
