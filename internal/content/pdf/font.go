package pdf

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	corefont "github.com/pdfcpu/pdfcpu/pkg/font"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/unicode/norm"
)

// fontBytes is the memory of a font without its mappings.
const fontBytes = 12 << 10

// character is what one code of a font shows.
type character struct {
	// text is empty if the font does not say which character it draws.
	text string
	// width is a fraction of the font size.
	width float64
	// isUncertain is true if text may not be what the glyph shows, as for a ligature that the font's mapping omits.
	isUncertain bool
}

// font turns the codes of a string into characters (9.6, 9.7).
type font struct {
	dictionary types.Dict
	baseFont   string
	toUnicode  *characterMap
	// simpleTexts is read only once a code has no entry in toUnicode.
	simpleTexts *[256]string
	// isNamed holds the codes that have a glyph name. If isRenumbered, toUnicode contradicts simpleTexts for the other codes.
	isNamed      [256]bool
	isRenumbered bool
	// spaceWidth is the width of the last code that toUnicode maps to U+0020, or 0.
	spaceWidth float64

	isComposite, isVertical bool
	// A composite font has an embedded codeMap, a predefined charset, or neither, for two bytes that are the identifier.
	codeMap *characterMap
	charset *predefinedCharset

	widths rangeMap[float64]
	// defaultWidth is in glyph space, and widthScale converts from that. sizeScale is the height of a Type 3 font.
	defaultWidth, widthScale, sizeScale float64
	hasWidths                           bool

	legibility legibility

	// The characters so far. Most codes are small, and an array is faster than a map.
	lowCharacters  [256]*character
	highCharacters map[uint32]*character
}

// loadFont returns a font for any dictionary. For a missing one it is the default of viewers, a standard font.
func (r *reader) loadFont(dictionary types.Dict) *font {
	if loaded := r.fonts[getIdentity(dictionary)]; loaded != nil {
		return loaded
	}
	r.charge(fontBytes)
	f := &font{dictionary: dictionary, baseFont: r.getName(dictionary["BaseFont"]), widthScale: 0.001, sizeScale: 1,
		highCharacters: map[uint32]*character{}}
	r.fonts[getIdentity(dictionary)] = f
	f.toUnicode = r.loadCharacterMap(dictionary["ToUnicode"])
	if descendants := r.getArray(dictionary["DescendantFonts"]); len(descendants) > 0 {
		r.loadCompositeFont(f, r.getDictionary(descendants[0]))
		return f
	}
	firstCode, _ := r.getNumber(dictionary["FirstChar"])
	widths := r.getNumbers(dictionary["Widths"])
	widths = widths[:min(len(widths), 256)]
	for index, width := range widths {
		f.widths.add(uint32(firstCode)+uint32(index), uint32(firstCode)+uint32(index), width)
	}
	f.defaultWidth, _ = r.getNumber(r.getDictionary(dictionary["FontDescriptor"])["MissingWidth"])
	f.hasWidths = len(widths) > 0
	if fontMatrix := r.getNumbers(dictionary["FontMatrix"]); len(fontMatrix) == 6 && f.hasWidths {
		// A Type 3 font declares no size. Its widest glyph is about as wide as the font is high.
		f.widthScale = fontMatrix[0]
		if size := slices.Max(widths) * f.widthScale; size > 0 && (size < 0.2 || size > 3) {
			f.sizeScale = size
		}
	}
	return f
}

func (r *reader) loadCharacterMap(object types.Object) *characterMap {
	if _, isStream := r.resolve(object).(types.StreamDict); !isStream {
		return nil
	}
	content := r.decodeStream(object)
	defer r.sink.Release(len(content))
	return r.parseCharacterMap(content)
}

func (r *reader) loadCompositeFont(f *font, descendant types.Dict) {
	name := r.getName(f.dictionary["Encoding"])
	f.isComposite, f.hasWidths, f.isVertical = true, true, strings.HasSuffix(name, "-V")
	f.codeMap = r.loadCharacterMap(f.dictionary["Encoding"])
	if index := slices.IndexFunc(predefinedCharsets, func(c predefinedCharset) bool { return strings.Contains(name, c.namePart) }); index >= 0 {
		f.charset = &predefinedCharsets[index]
	}
	var hasDefault bool
	f.defaultWidth, hasDefault = r.getNumber(descendant["DW"])
	if !hasDefault {
		f.defaultWidth = 1000
	}
	for entries := r.getArray(descendant["W"]); len(entries) >= 2 && r.charge(mappingBytes); {
		low, _ := r.getNumber(entries[0])
		if high, isRange := r.getNumber(entries[1]); isRange && len(entries) >= 3 {
			width, _ := r.getNumber(entries[2])
			f.widths.add(uint32(low), uint32(high), width)
			entries = entries[3:]
			continue
		}
		for index, width := range r.getNumbers(entries[1]) {
			if r.charge(mappingBytes / 2) {
				f.widths.add(uint32(low)+uint32(index), uint32(low)+uint32(index), width)
			}
		}
		entries = entries[2:]
	}
	f.widths.sortRanges()
}

// isStandard reports whether the viewer supplies the glyphs of f and selects them by the encoding that gives their text.
func (f *font) isStandard() bool {
	return corefont.IsCoreFont(f.baseFont) && f.dictionary["FontDescriptor"] == nil && f.toUnicode == nil
}

// isSymbolic reports whether the name of f is that of a font without letters or ligatures.
func (f *font) isSymbolic() bool {
	return slices.ContainsFunc([]string{"Symbol", "Dingbats", "Wingdings", "CMSY", "CMEX"}, func(name string) bool { return strings.Contains(f.baseFont, name) })
}

func (f *font) getCodeLength(first byte) int {
	switch {
	case !f.isComposite:
		return 1
	case f.charset != nil:
		return f.charset.getLength(first)
	case f.codeMap != nil && f.codeMap.lengthByFirstByte[first] > 0:
		return int(f.codeMap.lengthByFirstByte[first])
	default:
		return 2
	}
}

func (r *reader) getCharacter(f *font, encoded []byte) *character {
	code := parseCode(encoded)
	if code < 256 {
		if f.lowCharacters[code] == nil {
			f.lowCharacters[code] = r.decodeCharacter(f, encoded)
		}
		return f.lowCharacters[code]
	}
	found := f.highCharacters[code]
	if found == nil {
		found = r.decodeCharacter(f, encoded)
		if r.charge(mappingBytes + len(found.text)) {
			f.highCharacters[code] = found
		}
	}
	return found
}

func (r *reader) decodeCharacter(f *font, encoded []byte) *character {
	code := parseCode(encoded)
	mapped := f.toUnicode.findText(code)
	shown := &character{text: normalizeGlyphText(mapped)}
	switch {
	case shown.text != "":
		shown.isUncertain = isFaultyMapping(mapped)
	case f.charset != nil:
		decoded, _ := f.charset.charset.NewDecoder().Bytes(encoded)
		shown.text = normalizeGlyphText(string(decoded))
	case !f.isComposite:
		if f.simpleTexts == nil {
			r.loadSimpleEncoding(f)
		}
		shown.text = normalizeGlyphText(f.simpleTexts[code])
		shown.isUncertain = !f.isNamed[code] && (f.isRenumbered || (mapped != "" && utf8.RuneCountInString(shown.text) == 1))
		if shown.isUncertain && code < ' ' {
			shown.text = ""
		}
	}
	shown.width = f.widthScale * r.findWidth(f, code, shown.text)
	if mapped == " " && shown.width > 0 {
		// A font has one space, so a much wider second one is a ligature.
		if f.spaceWidth > 0 && max(f.spaceWidth, shown.width) > 1.5*min(f.spaceWidth, shown.width) {
			r.addFault(FaultUnmapped)
		}
		f.spaceWidth = shown.width
	}
	return shown
}

func (r *reader) loadSimpleEncoding(f *font) {
	f.simpleTexts = r.readSimpleEncoding(f.dictionary, f.baseFont, &f.isNamed)
	for code, text := range f.simpleTexts {
		mapped := f.toUnicode.findText(uint32(code))
		f.isRenumbered = f.isRenumbered || (!f.isNamed[code] && len(mapped) == 1 && unicode.IsLetter(rune(mapped[0])) && mapped != text)
	}
}

// isFaultyMapping reports whether the text that toUnicode gives for one glyph is what some writers give for a Latin ligature: a
// text with a private or a replacement character, U+019F for "ti", or several characters that start with an ideograph.
func isFaultyMapping(mapped string) bool {
	isUndefined := func(value rune) bool { return value == utf8.RuneError || unicode.Is(unicode.Co, value) }
	return strings.ContainsFunc(mapped, isUndefined) || mapped == "\u019f" ||
		(unicode.Is(unicode.Han, getFirstRune(mapped)) && utf8.RuneCountInString(mapped) > 1 && unicode.IsLetter(getLastRune(mapped)))
}

func (r *reader) findWidth(f *font, code uint32, text string) float64 {
	first, _ := utf8.DecodeRuneInString(text)
	switch {
	case f.charset != nil && first < 0x1100:
		// The widths are listed by identifier, and the predefined CMaps that give it are not built in.
		return 500
	case f.charset != nil:
		return f.defaultWidth
	case !f.hasWidths:
		name := f.baseFont
		if !corefont.IsCoreFont(name) {
			name = "Helvetica"
		}
		ansiCode, isEncoded := charmap.Windows1252.EncodeRune(first)
		if !isEncoded {
			ansiCode = 'n'
		}
		width, _ := corefont.CharWidth(r.ctx, name, rune(ansiCode)) // It fails only once ctx is done, as the next Spend does.
		return float64(width)
	case f.codeMap != nil:
		if identifier, offset, isFound := f.codeMap.identifiers.find(code); isFound {
			code = identifier + offset
		}
	}
	if width, _, isFound := f.widths.find(code); isFound {
		return width
	}
	return f.defaultWidth
}

// normalizeGlyphText replaces ligatures, presentation forms and radicals by the characters that a person types. It
// drops what stands for no character.
func normalizeGlyphText(text string) string {
	var normalized strings.Builder
	for _, value := range text {
		switch {
		case unicode.IsSpace(value):
			normalized.WriteByte(' ')
		case (value >= 0xfb00 && value < 0xfe00) || (value >= 0xfe70 && value < 0xfeff) || (value >= 0x2e80 && value < 0x2fe0):
			normalized.WriteString(norm.NFKC.String(string(value)))
		case value != utf8.RuneError && value < 0xfffe && !unicode.In(value, unicode.Cc, unicode.Co), value > 0xffff && value < 0xf0000:
			normalized.WriteRune(value)
		}
	}
	return normalized.String()
}
