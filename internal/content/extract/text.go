package extract

import (
	"bytes"
	"cmp"
	"mime"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

// The media types that select a reader of text.
const (
	typeCalendar = "text/calendar"
	typeHTML     = "text/html"
	typeJSON     = "application/json"
	typePlain    = "text/plain"
	typeXML      = "text/xml"
)

var textTypeByExtension = map[string]string{
	".htm": typeHTML, ".html": typeHTML, ".xhtml": typeHTML, ".ics": typeCalendar, ".vcf": typeCalendar, ".xml": typeXML,
	".json": typeJSON, ".jsonl": typeJSON, ".ndjson": typeJSON,
}

// plainExtensions holds the formats whose files may start with a tag that is meant literally.
var plainExtensions = []string{".txt", ".csv", ".md", ".log"}

// binaryExtensions holds the supported formats whose files never are plain text.
var binaryExtensions = []string{".pdf", ".docx", ".xlsx", ".pptx", ".odt", ".ods", ".odp", ".zip"}

var (
	getJSONStartPattern     = compileLazily(`^[\s\[]*(\{\s*"(\\.|[^"\\])*"\s*:|\[\s*"(\\.|[^"\\])*"\s*[,\]])`)
	getCalendarStartPattern = compileLazily(`(?i)^\s*BEGIN:V[A-Z]+\s`)
	getHTMLElementPattern   = compileLazily(`(?i)<(!doctype html|html|head|body|div|p|br|td)[\s/>]`)
	// getXMLStartPattern matches a start tag that has an attribute, or is followed by another tag.
	getXMLStartPattern         = compileLazily(`^\s*(<!--|<!DOCTYPE\s|<[A-Za-z_][\w:.-]*(\s+[\w:.-]+=["']|>\s*<))`)
	getDeclaredEncodingPattern = compileLazily(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([\w.:-]+)`)
)

// compileLazily spares a node that reads no files the compilation of pattern.
func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

func getExtension(name string) string { return strings.ToLower(path.Ext(name)) }

func getPrefix(content []byte) []byte { return content[:min(len(content), email.SniffBytes)] }

// readText reads plain text, CSV, JSON, HTML, XML, iCalendar and vCard.
func (x *extraction) readText(file File) error {
	declaredType, parameters, _ := mime.ParseMediaType(file.MediaType)
	content, hasByteOrderMark := bytes.CutPrefix(file.Content, []byte("\ufeff"))
	charset := strings.ToLower(cmp.Or(detectUTF16(content), parameters["charset"]))
	// Other text is almost never valid UTF-8 by chance, while servers and mail programs often declare their default.
	if hasByteOrderMark || (countHighBytes(content) > 0 && utf8.Valid(content) && !email.IsBinary(content)) {
		charset = "utf-8"
	}
	if strings.HasPrefix(charset, "utf-16") {
		return x.readUTF16(file, charset)
	}
	if slices.Contains(binaryExtensions, getExtension(file.Name)) {
		x.addReason(ReasonDamaged)
	} else if hasBinaryBlock(content) {
		x.addReason(ReasonUnsupported)
	}
	if email.IsBinary(content) {
		return nil
	}
	if found := getDeclaredEncodingPattern().FindSubmatch(getPrefix(content)); found != nil && !utf8.Valid(content) {
		// A document whose declaration is legible here is not in UTF-16, whatever it declares.
		if declared := strings.ToLower(string(found[1])); !strings.HasPrefix(declared, "utf") {
			charset = declared
		}
	}
	return x.readTypedText(&email.Part{
		MediaType:  selectTextType(getExtension(file.Name), declaredType, getPrefix(content)),
		Parameters: map[string]string{"charset": charset, "format": parameters["format"], "delsp": parameters["delsp"]},
		Body:       content,
	})
}

// readUTF16 reads the file again in UTF-8, in which its format can be recognized.
func (x *extraction) readUTF16(file File, charset string) error {
	// Two bytes become at most three, of which there are two copies.
	const memoryFactor = 3
	content := file.Content
	if maxBytes := x.remainingMemoryBytes / (2 * memoryFactor); len(content) > maxBytes {
		x.addReason(ReasonTooLarge)
		content = content[:maxBytes&^1]
	}
	if err := x.reserve(memoryFactor * len(content)); err != nil {
		return err
	}
	text, isKnown := email.DecodeCharset(charset, content)
	if !isKnown {
		x.addReason(ReasonUnknownCharset)
	}
	if len(content) < len(file.Content) {
		text = text[:strings.LastIndexAny(text, wordSeparators)+1]
	}
	file.Content = append([]byte("\ufeff"), text...)
	x.release(max(0, memoryFactor*len(content)-len(file.Content)))
	return x.readUnwrapped(file)
}

func selectTextType(extension, declaredType string, prefix []byte) string {
	detectedType, _, _ := strings.Cut(http.DetectContentType(prefix), ";")
	switch {
	case getCalendarStartPattern().Match(prefix):
		return typeCalendar
	case textTypeByExtension[extension] != "":
		return textTypeByExtension[extension]
	case getJSONStartPattern().Match(prefix):
		return typeJSON
	case detectedType == typeXML && declaredType != typeHTML:
		return typeXML
	case slices.Contains(plainExtensions, extension):
		return typePlain
	case declaredType == typeHTML || declaredType == typeCalendar || declaredType == typeJSON:
		return declaredType
	case detectedType == typeHTML && getHTMLElementPattern().Match(prefix):
		return typeHTML
	case detectedType == typeHTML || getXMLStartPattern().Match(prefix):
		return typeXML
	default:
		return typePlain
	}
}

// readTypedText reads a text whose media type and charset are decided.
func (x *extraction) readTypedText(source *email.Part) error {
	workingBytes := x.fitText(source)
	if err := cmp.Or(x.spend(len(source.Body)), x.reserve(workingBytes)); err != nil {
		return err
	}
	if source.MediaType == typeCalendar {
		decoded, err := x.decodeProperties(source.Body)
		if err := x.recordFailure(err); err != nil {
			return err
		}
		source.Body = decoded
	}
	reservedBytes := x.reservedBytes
	source.Account = x.newAccount()
	text, links, reasons := source.Render()
	if err := cmp.Or(x.memoryErr, x.ctx.Err()); err != nil {
		return err
	}
	workingBytes += x.reservedBytes - reservedBytes
	x.part.hasUnlistedReadings = x.part.hasUnlistedReadings || slices.ContainsFunc(text.Alternatives, reading.Alternative.IsUnlisted)
	for _, reason := range reasons {
		x.addReason(Reason(reason))
	}
	if source.MediaType == typeJSON {
		text = unescapeJSON(text)
	}
	if source.MediaType == typeXML {
		x.release(max(0, workingBytes-len(text.Value)))
		return cmp.Or(x.readXML(text.Value), x.addCharsetWords(text))
	}
	x.release(workingBytes)
	if err := x.recordFailure(cmp.Or(x.writeReadings(&x.part.body, text), x.writeLinks(links))); err != nil {
		return err
	}
	if source.MediaType == typeHTML {
		if err := cmp.Or(x.readDataURLs(source.Body), x.readHTMLData(source.Body)); err != nil {
			return err
		}
	}
	return x.readEncodedText(text.Value)
}

// unescapeJSON decodes the escapes of text, except in the lines that seem to have one outside any JSON string, as in a log that only
// starts with JSON.
func unescapeJSON(text reading.Text) reading.Text {
	if !strings.Contains(text.Value, `\`) {
		return text
	}
	var value strings.Builder
	value.Grow(len(text.Value))
	var alternatives []reading.Alternative
	offset := 0
	for line := range strings.Lines(text.Value) {
		isLiteral := !strings.Contains(line, `\`) ||
			!strings.HasPrefix(strings.TrimLeft(line, " \t[,"), `"`) && (!strings.Contains(line, `"`) || backslash.HasWindowsPath(line))
		decode := backslash.Unescape
		if isLiteral {
			decode = func(text string) string { return text }
		}
		sliced, copied, start := text.Slice(offset, offset+len(line)), 0, value.Len()
		for _, alternative := range sliced.Alternatives {
			// The alternatives are those of another charset, and each is decoded like the text that it replaces.
			start, copied = start+len(decode(line[copied:alternative.Start])), alternative.Start
			end := start + len(decode(line[alternative.Start:alternative.End]))
			alternatives = append(alternatives, reading.Alternative{Start: start, End: end, Text: decode(alternative.Text)})
		}
		value.WriteString(decode(line))
		offset += len(line)
	}
	return reading.Text{Value: value.String(), Alternatives: alternatives}
}

// fitText cuts the body of source to what the limits allow, and returns the memory that rendering it takes.
func (x *extraction) fitText(source *email.Part) (workingBytes int) {
	// Each step of rendering holds its input and its output. Markup takes one more copy.
	copyCount := 2
	maxBytes := x.remainingTextBytes
	if source.MediaType != typePlain && source.MediaType != typeJSON {
		copyCount = 3
		maxBytes = maxTextBytes
	}
	workingBytes = copyCount * len(source.Body)
	if !utf8.Valid(source.Body) {
		// A byte outside ASCII becomes up to three.
		workingBytes += copyCount * 2 * countHighBytes(source.Body)
	}
	if workingBytes > x.remainingMemoryBytes {
		maxBytes = min(maxBytes, int(int64(len(source.Body))*int64(x.remainingMemoryBytes)/int64(workingBytes)))
	}
	if len(source.Body) > max(0, maxBytes) {
		x.addReason(ReasonTooLarge)
		keptBytes := bytes.LastIndexAny(source.Body[:max(0, maxBytes)], wordSeparators) + 1
		workingBytes = int(int64(workingBytes) * int64(keptBytes) / int64(len(source.Body)))
		source.Body = source.Body[:keptBytes]
	}
	return workingBytes
}

func countHighBytes(content []byte) (highCount int) {
	for _, value := range content {
		highCount += int(value >> 7)
	}
	return highCount
}

// hasBinaryBlock also finds binary data after a text, such as the archive in an installation script. Zero bytes that
// pad a log are no data.
func hasBinaryBlock(content []byte) bool {
	for block := range slices.Chunk(content, email.SniffBytes) {
		if email.IsBinary(bytes.Trim(block, "\x00")) {
			return true
		}
	}
	return email.IsBinary(content)
}

// detectUTF16 returns the charset of UTF-16 that has a byte order mark or is mostly Latin, or "".
func detectUTF16(content []byte) string {
	var zeroCounts [2]int
	content = getPrefix(content)
	for index, value := range content {
		if value == 0 {
			zeroCounts[index%2]++
		}
	}
	switch {
	case bytes.HasPrefix(content, []byte("\xff\xfe")), zeroCounts[1] > len(content)/4 && zeroCounts[0] == 0:
		return "utf-16le"
	case bytes.HasPrefix(content, []byte("\xfe\xff")), zeroCounts[0] > len(content)/4 && zeroCounts[1] == 0:
		return "utf-16be"
	default:
		return ""
	}
}
