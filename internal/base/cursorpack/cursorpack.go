// Package cursorpack stores a cursor or a row id losslessly in close to its decoded size.
//
// A value is written as an alphabet (4 bits), a character count (7 or 15 bits) and its characters. Characters
// are packed one by one and never decoded, so leading zeros, odd lengths and non-canonical base64 survive.
package cursorpack

import (
	"math"
	"math/bits"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

const (
	alphabetWidth    = 4
	shortLengthWidth = 6
	longLengthWidth  = 14

	// MaxLength is the greatest number of characters that Write accepts.
	MaxLength = 1<<longLengthWidth - 1

	base64Common = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
)

// alphabet packs groupSize characters into the fewest bits that hold their combinations.
type alphabet struct {
	characters string
	suffix     string
	groupSize  int
	values     [256]uint8
	// groupWidths is indexed by the number of characters in a group.
	groupWidths []int
}

// alphabets is ordered from the densest to the least dense. Tokens store the index.
var alphabets = []*alphabet{
	newAlphabet("0123456789", "", 3),
	newAlphabet("0123456789abcdef", "", 8),
	newAlphabet("0123456789ABCDEF", "", 8),
	newAlphabet("0123456789abcdef-", "", 7),
	newAlphabet("0123456789ABCDEF-", "", 7),
	newAlphabet(base64Common+"-_", "", 5),
	newAlphabet(base64Common+"-_", "=", 5),
	newAlphabet(base64Common+"-_", "==", 5),
	newAlphabet(base64Common+"+/", "", 5),
	newAlphabet(base64Common+"+/", "=", 5),
	newAlphabet(base64Common+"+/", "==", 5),
	newAlphabet(listAllBytes(), "", 4),
}

// alphabetsByCharacter and alphabetsByPadding hold bit sets of indexes into alphabets.
var alphabetsByCharacter, alphabetsByPadding = indexAlphabets()

func newAlphabet(characters, suffix string, groupSize int) *alphabet {
	result := &alphabet{characters: characters, suffix: suffix, groupSize: groupSize}
	for index := range len(characters) {
		result.values[characters[index]] = uint8(index)
	}
	for combinations := uint64(1); len(result.groupWidths) <= groupSize; combinations *= uint64(len(characters)) {
		result.groupWidths = append(result.groupWidths, bits.Len64(combinations-1))
	}
	return result
}

func listAllBytes() string {
	all := make([]byte, 256)
	for index := range all {
		all[index] = byte(index)
	}
	return string(all)
}

func indexAlphabets() (byCharacter [256]uint16, byPadding [3]uint16) {
	for index, entry := range alphabets {
		for offset := range len(entry.characters) {
			byCharacter[entry.characters[offset]] |= 1 << index
		}
		byPadding[len(entry.suffix)] |= 1 << index
	}
	return byCharacter, byPadding
}

// selectAlphabet returns the densest alphabet that can hold value, and value without that alphabet's suffix.
func selectAlphabet(value string) (index int, body string) {
	body = strings.TrimSuffix(strings.TrimSuffix(value, "="), "=")
	candidates := alphabetsByPadding[len(value)-len(body)]
	for offset := range len(body) {
		candidates &= alphabetsByCharacter[body[offset]]
	}
	if candidates == 0 {
		return len(alphabets) - 1, value
	}
	return bits.TrailingZeros16(candidates), body
}

// getMaxLength returns the number of characters that an encoding of byteCount bytes takes.
func (a *alphabet) getMaxLength(byteCount int) int {
	bitsPerCharacter := math.Log2(float64(len(a.characters)))
	return min(int(math.Ceil(float64(8*byteCount)/bitsPerCharacter)), MaxLength)
}

func getLengthWidth(length int) int {
	if length < 1<<shortLengthWidth {
		return shortLengthWidth
	}
	return longLengthWidth
}

// Fits reports whether the decoded size of value is at most maxBytes.
func Fits(value string, maxBytes int) bool {
	if len(value) <= min(maxBytes, MaxLength) {
		return true
	}
	index, body := selectAlphabet(value)
	return len(body) <= alphabets[index].getMaxLength(maxBytes)
}

// GetMaxWidth returns an upper bound on the bits that Write takes for a value that Fits in maxBytes.
func GetMaxWidth(maxBytes int) int {
	// A group takes up to 1.4% more bits than its information, and the last character is rounded up.
	characterBits := 8*maxBytes + maxBytes/32 + 5
	return alphabetWidth + 1 + getLengthWidth(maxBytes*5/2+1) + characterBits
}

// Write packs value, which has at most MaxLength characters.
func Write(writer *bitstream.Writer, value string) {
	index, body := selectAlphabet(value)
	selected := alphabets[index]
	lengthWidth := getLengthWidth(len(body))
	writer.WriteBits(uint64(index), alphabetWidth)
	writer.WriteBool(lengthWidth == longLengthWidth)
	writer.WriteBits(uint64(len(body)), lengthWidth)
	radix := uint64(len(selected.characters))
	for body != "" {
		count := min(selected.groupSize, len(body))
		var group uint64
		for offset := range count {
			group = group*radix + uint64(selected.values[body[offset]])
		}
		writer.WriteBits(group, selected.groupWidths[count])
		body = body[count:]
	}
}

// Read returns the value that Write packed. The caller checks reader.Err.
func Read(reader *bitstream.Reader) string {
	index := int(reader.ReadBits(alphabetWidth))
	if index >= len(alphabets) {
		reader.Fail()
		return ""
	}
	selected := alphabets[index]
	lengthWidth := shortLengthWidth
	if reader.ReadBool() {
		lengthWidth = longLengthWidth
	}
	length := int(reader.ReadBits(lengthWidth))
	var scratch [1 << shortLengthWidth]byte
	body := append(scratch[:0], make([]byte, length)...)
	radix, shift := uint32(len(selected.characters)), selected.groupWidths[1]
	for start := 0; start < length; start += selected.groupSize {
		count := min(selected.groupSize, length-start)
		group := uint32(reader.ReadBits(selected.groupWidths[count]))
		for offset := start + count - 1; offset >= start; offset-- {
			if radix&(radix-1) != 0 { // Dividing in every case would cost more than the rest of opening a token.
				body[offset] = selected.characters[group%radix]
				group /= radix
			} else {
				body[offset] = selected.characters[group&(radix-1)]
				group >>= shift
			}
		}
	}
	return string(append(body, selected.suffix...))
}

// Code is Write or Read, whichever codec does.
func Code(codec *bitstream.Codec, value *string) {
	if codec.Reader != nil {
		*value = Read(codec.Reader)
	} else {
		Write(codec.Writer, *value)
	}
}
