package objectstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A key has up to 1,024 bytes, and a cursor far fewer. So a cursor leaves out spans of a long key, which a listing
// gives back.
//
// Invariant: when the walk passed the start of a span, the first key that started with key[:span.start] also started
// with key[:span.end]. Two things depend on it. One listed key restores the span, however large the bucket. And if no
// key has the span any more, all that remain under key[:span.start] follow the position, so the walk resumes there
// with no row skipped or repeated.

const (
	// minSpanBytes is the shortest span that is worth its room in a cursor and its request.
	minSpanBytes = 12
	hashBytes    = 5
	// MaxSearchCount bounds the listings that look for a span behind keys that were added later.
	MaxSearchCount = 5
)

// The flags of a span. Tokens store these values.
const (
	flagOmitted = 1 << iota
	// flagForced marks a span without the invariant, in a key that has too many branches for the others to suffice.
	flagForced
	flagWidth = iota
)

type span struct {
	start, end int
	isForced   bool
}

// position follows key, which is relative to the prefix of the walk. It is a function of the keys up to that one.
type position struct {
	key   string
	spans []span
	// Keys that share their first doubtBytes-1 bytes with key may have been read before. Zero means that none may.
	doubtBytes int
}

// canCut reports whether key[:offset] is a valid prefix. Some stores refuse one whose last segment, without spaces, is
// one or two dots.
func canCut(key string, offset int) bool {
	return utf8.RuneStart(key[offset]) && key[offset-1] != '.' && key[offset-1] != ' '
}

func countSharedBytes(left, right string) (count int) {
	for count < len(left) && count < len(right) && left[count] == right[count] {
		count++
	}
	for count > 0 && count < len(right) && !utf8.RuneStart(right[count]) {
		count--
	}
	return count
}

// countDistinguishingBytes returns the length of the shortest valid prefix of key that no key up to previousKey has. It may exceed
// the length of key.
func countDistinguishingBytes(previousKey, key string) int {
	count := countSharedBytes(previousKey, key) + 1
	for count < len(key) && !canCut(key, count) {
		count++
	}
	return count
}

// advance returns the position after the next key of the listing.
func (p position) advance(key string, maxCursorBytes int) position {
	sharedBytes := countSharedBytes(p.key, key)
	next := position{key: key}
	if sharedBytes >= p.doubtBytes-1 {
		next.doubtBytes = p.doubtBytes
	}
	for _, inherited := range p.spans {
		inherited.end = min(inherited.end, sharedBytes)
		if inherited.end-inherited.start >= minSpanBytes {
			next.spans = append(next.spans, inherited)
		}
	}
	start := countDistinguishingBytes(p.key, key)
	if len(key)-start >= minSpanBytes {
		next.spans = append(next.spans, span{start: start, end: len(key)})
	}
	return next.fitCursor(maxCursorBytes)
}

// newIsolatedPosition returns the position after key, for a caller that does not know the keys before it.
func newIsolatedPosition(key string, maxCursorBytes int) position {
	return position{key: key}.fitCursor(maxCursorBytes)
}

// fitCursor replaces the spans by a forced one if they do not suffice.
func (p position) fitCursor(maxCursorBytes int) position {
	if len(p.encode(maxCursorBytes)) <= maxCursorBytes {
		return p
	}
	// The start of a key is the part that narrows the search for the rest.
	const headerBytes = 16
	start := maxCursorBytes - headerBytes
	for start > 0 && !canCut(p.key, start) {
		start--
	}
	p.spans = []span{{start: start, end: len(p.key), isForced: true}}
	return p
}

// encode omits spans, the longest first, until the cursor fits or none is left.
func (p position) encode(maxCursorBytes int) []byte {
	for isOmitted := make([]bool, len(p.spans)); ; {
		cursor := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(p.doubtBytes)), uint64(len(p.spans)))
		var text []byte
		offset, longest := 0, -1
		for index, current := range p.spans {
			flags := 0
			if current.isForced {
				flags |= flagForced
			}
			text = append(text, p.key[offset:current.start]...)
			if isOmitted[index] {
				flags, text = flags|flagOmitted, append(text, hashKey(p.key[:current.end])...)
			} else {
				text = append(text, p.key[current.start:current.end]...)
				if longest < 0 || current.end-current.start > p.spans[longest].end-p.spans[longest].start {
					longest = index
				}
			}
			cursor = binary.AppendUvarint(binary.AppendUvarint(cursor, uint64(current.start-offset)), uint64((current.end-current.start)<<flagWidth|flags))
			offset = current.end
		}
		cursor = slices.Concat(cursor, text, []byte(p.key[offset:]))
		if len(cursor) <= maxCursorBytes || longest < 0 {
			return cursor
		}
		isOmitted[longest] = true
	}
}

func hashKey(key string) string {
	return string(binary.LittleEndian.AppendUint64(nil, xxh3.HashString(key))[:hashBytes])
}

var errMalformedCursor = source.Errorf(api.SourceReconfigured, "the cursor is not of this source's format")

// restorePosition decodes cursor. It sends a request for each span that was omitted.
func (r *Reader) restorePosition(ctx context.Context, cursor source.Cursor, prefix string, memory *extract.Memory) (p position, _ error) {
	if !cursor.Valid {
		return p, nil
	}
	input, isMalformed := bytes.NewBufferString(cursor.Value), false
	readNumber := func() int {
		number, err := binary.ReadUvarint(input)
		isMalformed = isMalformed || err != nil || number > 1<<20
		return int(number % (1 << 20))
	}
	readText := func(length int) string {
		isMalformed = isMalformed || length > input.Len()
		return string(input.Next(length))
	}
	p.doubtBytes = readNumber()
	var lengths [][2]int
	for spanCount := readNumber(); len(lengths) < spanCount && !isMalformed; {
		lengths = append(lengths, [2]int{readNumber(), readNumber()})
	}
	for _, length := range lengths {
		p.key += readText(length[0])
		current := span{start: len(p.key), end: len(p.key) + length[1]>>flagWidth, isForced: length[1]&flagForced != 0}
		if length[1]&flagOmitted == 0 {
			p.key += readText(current.end - current.start)
		} else if hash := readText(hashBytes); !isMalformed {
			found, isCertain, err := r.findSpan(ctx, prefix, p.key, current, hash, memory)
			if found == "" {
				if !isCertain && (p.doubtBytes == 0 || p.doubtBytes > len(p.key)) {
					p.doubtBytes = len(p.key) + 1
				}
				return p, err
			}
			p.key = found
		}
		p.spans = append(p.spans, current)
	}
	p.key += input.String()
	if isMalformed {
		return p, errMalformedCursor
	}
	return p, nil
}

// findSpan returns known with the bytes of missing, or "" if no key has them. isCertain is then true if every
// unchanged key under known is unread.
func (r *Reader) findSpan(ctx context.Context, prefix, known string, missing span, hash string, memory *extract.Memory) (_ string, isCertain bool, _ error) {
	request := ListRequest{Prefix: prefix + known, MaxCount: MinListedCount}
	for searchCount := 0; searchCount < MaxSearchCount || missing.isForced; searchCount++ {
		reply, err := r.store.ListObjects(ctx, request, memory)
		if err != nil {
			return "", false, err
		}
		memory.Release(request.MaxCount * ListedObjectBytes)
		for _, listed := range reply.Contents {
			if key := listed.Key[len(prefix):]; len(key) >= missing.end && hashKey(key[:missing.end]) == hash {
				return key[:missing.end], true, nil
			}
			request.After = listed.Key
		}
		if !reply.IsTruncated {
			return "", !missing.isForced, nil
		}
		request.MaxCount = MaxListedCount
	}
	return "", false, nil
}
