package encoded

import (
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"
)

// dumpLineBytes is the number of bytes that xxd, hexdump -C, od, tcpdump and Wireshark show on a line.
const dumpLineBytes = 16

const minOffsetDigitCount, maxOffsetDigitCount = 4, 16

// visitHexDumpLines calls visit with each line of a hex dump, including its line break, and the text of its bytes, until that returns false.
func visitHexDumpLines(text string, visit func(start, end int, decoded string) bool) {
	// pending holds the start of a character that the next line completes.
	var pending []byte
	end, followsFullLine := 0, false
	for line := range strings.Lines(text) {
		start := end
		end += len(line)
		content := parseDumpLine(line)
		isFull := len(content) == dumpLineBytes
		if !isFull && (!followsFullLine || len(content) == 0) {
			pending, followsFullLine = nil, false
			continue
		}
		content, pending = append(pending, content...), nil
		if cut := findIncompleteCharacter(content); isFull {
			content, pending = content[:cut], content[cut:]
		}
		decoded := strings.ToValidUTF8(string(content), " ")
		if followsFullLine = isFull; !isFull {
			decoded += "\n"
		}
		if !visit(start, end, decoded) {
			return
		}
	}
}

// findIncompleteCharacter returns the index of the character that content ends in the middle of, or len(content).
func findIncompleteCharacter(content []byte) int {
	for index := max(0, len(content)-utf8.UTFMax+1); index < len(content); index++ {
		if !utf8.FullRune(content[index:]) {
			return index
		}
	}
	return len(content)
}

// parseDumpLine returns the bytes of a line that starts with an offset, or nil.
func parseDumpLine(line string) (content []byte) {
	start := 0
	for start < len(line) && (line[start] <= ' ' || line[start] == '>') {
		start++
	}
	if !isDigitAt(line, start) {
		return nil
	}
	offset, rest, _ := strings.Cut(strings.TrimPrefix(line[start:], "0x"), " ")
	offset = strings.TrimSuffix(offset, ":")
	if len(offset) < minOffsetDigitCount || len(offset) > maxOffsetDigitCount || !strings.HasSuffix(offset, "0") {
		return nil
	}
	if _, err := strconv.ParseUint(offset, 16, 64); err != nil {
		return nil
	}
	// The column of characters follows the last byte of a full line, or a wider gap.
	rest, _, _ = strings.Cut(strings.TrimLeft(rest, " "), "   ")
	for group := range strings.FieldsSeq(rest) {
		decoded, err := hex.DecodeString(group)
		if err != nil || len(group) > len("0000") || len(content)+len(decoded) > dumpLineBytes {
			break
		}
		content = append(content, decoded...)
	}
	return content
}
