package outline

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// The symbols for the characters outside ASCII. A text that was encoded twice has a lead, from U+00C0 to U+00FF, before a
// continuation, which is below that, or another character of Windows-1252. A byte of an unknown charset may be either.
const symbolLead, symbolContinuation, symbolUnknown, symbolOther = 0x80, 0x81, 0x82, 0x83

// The classes of symbols in a hazard.
const (
	digits       = "0123456789"
	upperHex     = digits + "ABCDEF"
	anyHex       = upperHex + "abcdef"
	nameSymbols  = digits + "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_"
	lineBreaks   = "\r\n"
	otherSymbols = "\x80\x81\x82\x83"
	// spaceSymbols may become a space in HTML.
	spaceSymbols = " \t\v\f" + lineBreaks + otherSymbols
	// deletedSymbols may be deleted wherever they stand: in a soft line break, or as an invisible character.
	deletedSymbols = "=\\" + lineBreaks + otherSymbols
)

// hazardPatterns lists the starts of all other escapes, and of the texts that make a part unsearchable. Each element is the class of
// one symbol, which repeats if it is nameSymbols or spaceSymbols. A hazard counts even if deleted symbols or tags interrupt it, and
// if an escape supplies one of its symbols, since a later layer of decoding sees it whole.
var hazardPatterns = [][]string{
	{"%", anyHex + "u", anyHex},
	{"=", upperHex, upperHex},
	{"=", "?"}, // An encoded word.
	{"&", nameSymbols, ";"},
	{"&", "#"},
	{`\^`, "uxUXbfnrt023BCDEFHIJMNPRST.\"'`^~[<" + lineBreaks},
	{"\x80\x82", "\x81\x82\x83"},
	{"-*", "3", "Aa"}, {"?", "uU", "="}, splitSymbols("3/__"), splitSymbols("HR0c"), // Rewritten links.
	{":", ":", spaceSymbols + `<-"'`}, // Base64 in LDIF.
	swiftTagPattern,
	splitSymbols("CONC"), // GEDCOM.
	subfieldPattern,
	{"P", spaceSymbols + "<", "M", "E"}, // -----BEGIN PGP MESSAGE-----
	splitSymbols("BinH"),                // BinHex.
	splitSymbols("-Enc"),                // The field Content-Transfer-Encoding of a quoted message.
	{lineBreaks, "b", "e", "g", "i", "n", spaceSymbols + "<", digits}, // A uuencoded file.
}

var (
	// swiftTagPattern counts unless a letter or a digit precedes it.
	swiftTagPattern = []string{":", digits, digits}
	// subfieldPattern is deleted in a bank statement. It counts only inside another hazard.
	subfieldPattern = []string{"?", digits, digits}
)

func splitSymbols(text string) []string { return strings.Split(text, "") }

// hazardTables finds hazardPatterns by the shift-and method, with one bit for each element.
type hazardTables struct {
	// masks holds the bits whose class has a symbol, and keptBits those that the symbol leaves set.
	masks, keptBits [256]uint64
	// starts holds, as the middle of a trigram, the bytes that matter while no bit is set.
	starts         simd.Trigrams
	continuesSpace [256]bool
	// lineStartBits and equalsSignBits are the firstBits that those symbols set.
	firstBits, lastBits, lineStartBits, equalsSignBits uint64
	// afterWordBits are the firstBits that may be set after a letter or a digit.
	afterWordBits uint64
	// subfieldBit is the first bit of subfieldPattern.
	subfieldBit uint64
}

var hazards = func() (tables hazardTables) {
	bit := uint64(1)
	for _, pattern := range hazardPatterns {
		tables.firstBits |= bit
		if !slices.Equal(pattern, swiftTagPattern) {
			tables.afterWordBits |= bit
		}
		if slices.Equal(pattern, subfieldPattern) {
			tables.subfieldBit = bit
		}
		for index, class := range pattern {
			for _, symbol := range []byte(class) {
				tables.masks[symbol] |= bit
				if class == nameSymbols || strings.HasPrefix(class, spaceSymbols) {
					tables.keptBits[symbol] |= bit
				}
			}
			if bit == 0 {
				panic("hazardPatterns has more than 64 elements")
			}
			if index == len(pattern)-1 {
				tables.lastBits |= bit
			}
			bit <<= 1
		}
	}
	tables.lineStartBits, tables.equalsSignBits = tables.masks['\n']&tables.firstBits, tables.masks['=']&tables.firstBits
	for _, symbol := range []byte(deletedSymbols) {
		tables.keptBits[symbol] = ^uint64(0)
	}
	for _, symbol := range []byte(spaceSymbols + deletedSymbols) {
		tables.continuesSpace[symbol] = true
	}
	for value := range byte(utf8.RuneSelf) {
		tables.starts.Add(0, value)
		tables.starts.Add(2, value)
		if tables.masks[value]&tables.firstBits != 0 || value == '>' || isControl(value) {
			tables.starts.Add(1, value)
		}
	}
	return tables
}()
