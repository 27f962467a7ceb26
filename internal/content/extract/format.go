package extract

import (
	"bytes"
	"cmp"
	"net/http"
	"path"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/microsoft"
)

// fileReader fills the open part with a file of one format.
type fileReader func(x *extraction, file File) error

// readFile fills the open part by the format that the content shows.
func (x *extraction) readFile(file File) error {
	if len(file.Content) > MaxFileBytes {
		return partError{ReasonTooLarge}
	}
	if read := detectFormat(file); read != nil {
		return read(x, file)
	}
	if isMedia, reason := classifyMedia(file.Content); isMedia && reason == ReasonImage {
		return x.readImage(file.Content)
	} else if isMedia {
		return partError{reason}
	}
	return x.readText(file)
}

// readUnwrapped fills the open part with a file that was compressed, signed or transcoded, as if it had never been.
func (x *extraction) readUnwrapped(file File) error {
	if x.depth >= maxNestingDepth {
		return partError{ReasonTooDeep}
	}
	x.depth++
	defer func() { x.depth-- }()
	return x.readFile(file)
}

// detectFormat returns the reader of a document or a container, and nil for text, media and unknown bytes.
func detectFormat(file File) fileReader {
	content := file.Content
	hasPrefix := func(prefix string) bool { return bytes.HasPrefix(content, []byte(prefix)) }
	switch {
	case hasPrefix("PK\x03\x04"), hasPrefix("PK\x05\x06"), hasPrefix("PK\x07\x08"):
		return (*extraction).readZIP
	case hasPrefix("\x1f\x8b\x08"):
		return (*extraction).readGzip
	case len(content) > 262 && string(content[257:262]) == "ustar" && bytes.IndexByte(content[:257], 0) >= 0:
		return (*extraction).readTar
	case email.IsCMS(content):
		return (*extraction).readSigned
	case microsoft.IsCompoundFile(content):
		return newMicrosoftReader(microsoft.ReadCompoundFile)
	case microsoft.IsTNEF(content):
		return newMicrosoftReader(microsoft.ReadTNEF)
	case microsoft.IsRTF(content):
		return newMicrosoftReader(microsoft.ReadRTF)
	// PostScript looks like text, but escapes and operators split its words.
	case hasPrefix("%!PS"):
		return func(*extraction, File) error { return partError{ReasonUnsupported} }
	case isAppleMail(content):
		return (*extraction).readAppleMail
	case isCarriageReturnMail(file):
		return (*extraction).readCarriageReturnMail
	case isMail(file):
		return (*extraction).readMail
	case isPDF(content):
		return (*extraction).readPDF
	default:
		return nil
	}
}

// readSigned reads the file inside a signature, such as contract.pdf in contract.pdf.p7m.
func (x *extraction) readSigned(file File) error {
	if err := cmp.Or(x.spend(len(file.Content)), x.reserve(len(file.Content))); err != nil {
		return err
	}
	content, reason := email.ReadSignedContent(file.Content)
	if reason != "" {
		return partError{Reason(reason)}
	}
	if len(content) == 0 {
		// The file is a detached signature or a list of certificates.
		return partError{ReasonUnsupported}
	}
	return x.readUnwrapped(File{Name: strings.TrimSuffix(file.Name, path.Ext(file.Name)), Content: content})
}

var reasonByExtension = map[string]Reason{
	".png": "image", ".jpg": "image", ".jpeg": "image", ".gif": "image", ".bmp": "image", ".webp": "image", ".tif": "image",
	".tiff": "image", ".heic": "image", ".mp3": "audio", ".wav": "audio", ".m4a": "audio", ".mp4": "video", ".mov": "video",
}

// ClassifyName returns why a file with this name is not worth a download, or "".
func ClassifyName(name string) Reason { return reasonByExtension[getExtension(name)] }

// classifyMedia reports whether content is an image, audio or video, and gives that word as the reason.
func classifyMedia(content []byte) (bool, Reason) {
	if bytes.HasPrefix(content, []byte("II*\x00")) || bytes.HasPrefix(content, []byte("MM\x00*")) {
		return true, "image"
	}
	// A text may start with the signature of a bitmap, "BM".
	kind, _, _ := strings.Cut(http.DetectContentType(content), "/")
	return (kind == "image" || kind == "audio" || kind == "video") && email.IsBinary(content), Reason(kind)
}
