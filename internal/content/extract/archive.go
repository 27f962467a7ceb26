package extract

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	// decompressorBytes is the state of one decompressor, with the buffers around it.
	decompressorBytes = 128 << 10
	// zipEntryBytes is the memory of one entry of an open archive.
	zipEntryBytes = 400
)

// readZIP reads an Office Open XML package, an OpenDocument package or an archive.
func (x *extraction) readZIP(file File) error {
	content := file.Content
	// The library loads the whole directory, however many entries the archive declares.
	entryCount := bytes.Count(content, []byte("PK\x01\x02"))
	if entryCount > 10*maxFileCount {
		return partError{ReasonTooManyParts}
	}
	if err := x.reserve(decompressorBytes + entryCount*zipEntryBytes); err != nil {
		return err
	}
	// An entry's name is never used as a path.
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return partError{ReasonDamaged}
	}
	archive.RegisterDecompressor(zip.Deflate, newInflater)
	if err := x.writeComment(archive.Comment); err != nil {
		return err
	}
	if hasUnlistedFirstEntry(content, archive.File) {
		x.addReason(ReasonDamaged)
	}
	entries := slices.DeleteFunc(slices.Clone(archive.File), isDirectoryEntry)
	switch {
	case findEntry(entries, "[Content_Types].xml") != nil:
		return x.readOfficeOpenXML(entries)
	case findEntry(entries, "mimetype") != nil && (findEntry(entries, "content.xml") != nil || findEntry(entries, "encrypted-package") != nil):
		return x.readOpenDocument(entries)
	}
	for _, entry := range archive.File {
		if err := cmp.Or(x.writeComment(entry.Comment), x.addZIPEntry(entry)); err != nil {
			return err
		}
	}
	return nil
}

// inflaterPool holds decompressors, each of which costs more to allocate than a small entry does to read.
var inflaterPool = sync.Pool{New: func() any {
	return &inflater{ReadCloser: flate.NewReader(nil), input: bufio.NewReader(nil)}
}}

type inflater struct {
	io.ReadCloser
	input *bufio.Reader
}

func newInflater(compressed io.Reader) io.ReadCloser {
	pooled, _ := inflaterPool.Get().(*inflater)
	pooled.input.Reset(compressed)
	_ = pooled.ReadCloser.(flate.Resetter).Reset(pooled.input, nil) // It never fails.
	return pooled
}

// Close must be called at most once.
func (i *inflater) Close() error {
	i.input.Reset(nil)
	inflaterPool.Put(i)
	return nil
}

func isDirectoryEntry(entry *zip.File) bool {
	return strings.HasSuffix(entry.Name, "/") && entry.UncompressedSize64 == 0
}

func (x *extraction) addZIPEntry(entry *zip.File) error {
	if isDirectoryEntry(entry) {
		return x.recordFailure(x.writeNote(x.decodeEntryName(entry)))
	}
	return x.addArchiveEntry(x.decodeEntryName(entry), entry.UncompressedSize64, func() (io.Reader, error) { return openEntry(entry) })
}

// hasUnlistedFirstEntry reports whether content starts with an entry that its directory lacks, as when two archives were concatenated.
func hasUnlistedFirstEntry(content []byte, entries []*zip.File) bool {
	const headerBytes = 30
	if len(content) < headerBytes || !bytes.HasPrefix(content, []byte("PK\x03\x04")) {
		return false
	}
	nameBytes := int64(binary.LittleEndian.Uint16(content[26:]))
	extraBytes := int64(binary.LittleEndian.Uint16(content[28:]))
	return !slices.ContainsFunc(entries, func(entry *zip.File) bool {
		offset, _ := entry.DataOffset() // It is 0 for a damaged entry.
		return offset == headerBytes+nameBytes+extraBytes
	})
}

func (x *extraction) writeComment(comment string) error {
	return x.recordFailure(x.writeNote(x.decodeUndeclared(comment)))
}

// decodeUndeclared decodes a name or a comment for which the format declares no charset.
func (x *extraction) decodeUndeclared(encoded string) string {
	text, isKnown := email.DecodeCharset("", []byte(encoded))
	if !isKnown {
		x.addReason(ReasonUnknownCharset)
	}
	return text
}

// addArchiveEntry adds a file of an archive. The names are the text of the archive itself.
func (x *extraction) addArchiveEntry(name string, byteCount uint64, open func() (io.Reader, error)) error {
	const maxNameBytes = 1024
	if isFinderFile(name) {
		return nil
	}
	if err := x.recordFailure(x.write(&x.part.body, name+"\n")); err != nil {
		return err
	}
	return x.addChild(strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "\ufffd"), byteCount, open)
}

// isFinderFile reports whether macOS has added an entry, for the attributes of a file or a directory.
func isFinderFile(name string) bool {
	base := path.Base(name)
	return (strings.HasPrefix(name, "__MACOSX/") && strings.HasPrefix(base, "._")) || base == ".DS_Store"
}

func findEntry(entries []*zip.File, name string) *zip.File {
	if index := slices.IndexFunc(entries, func(entry *zip.File) bool { return strings.EqualFold(entry.Name, name) }); index >= 0 {
		return entries[index]
	}
	return nil
}

// getForeignNamePattern matches a name that was probably not written in code page 437: it has a character on which the
// code pages 437, 850 and 852 differ, or a run of accented letters.
var getForeignNamePattern = compileLazily(`[^[:ascii:]ÇüéâäçëîÄÉôöÖÜáíóúß]|[^[:ascii:]]{3}|(^|[^A-Za-z])[^[:ascii:]]{2}`)

// decodeEntryName decodes a name that is not UTF-8 as code page 437, the default of the format. Windows uses the code
// page of its locale instead, and does not record it.
func (x *extraction) decodeEntryName(entry *zip.File) string {
	if name := findUnicodePath(entry); name != "" {
		return name
	}
	if utf8.ValidString(entry.Name) {
		return entry.Name
	}
	name, _ := charmap.CodePage437.NewDecoder().String(entry.Name)
	if getForeignNamePattern().MatchString(name) {
		x.addReason(ReasonUnknownCharset)
	}
	return name
}

// findUnicodePath returns the name in the Info-ZIP Unicode Path extra field, or "". The field holds a version, the
// checksum of the name that it stands for, and the name in UTF-8.
func findUnicodePath(entry *zip.File) string {
	const fieldID, headerBytes, nameOffset = 0x7075, 4, 5
	for extra := entry.Extra; len(extra) >= headerBytes; {
		end := min(len(extra), headerBytes+int(binary.LittleEndian.Uint16(extra[2:])))
		field := extra[headerBytes:end]
		if binary.LittleEndian.Uint16(extra) == fieldID && len(field) > nameOffset &&
			binary.LittleEndian.Uint32(field[1:]) == crc32.ChecksumIEEE([]byte(entry.Name)) {
			return string(field[nameOffset:])
		}
		extra = extra[end:]
	}
	return ""
}

// openEntry returns a reader that holds only memory. Closing it lets another entry reuse that.
func openEntry(entry *zip.File) (io.ReadCloser, error) {
	const encryptedFlag = 1
	if entry.Flags&encryptedFlag != 0 {
		return nil, partError{ReasonEncrypted}
	}
	reader, err := entry.Open()
	if errors.Is(err, zip.ErrAlgorithm) {
		return nil, partError{ReasonUnsupported}
	} else if err != nil {
		return nil, partError{ReasonDamaged}
	}
	return reader, nil
}

func (x *extraction) readGzip(file File) error {
	if err := x.reserve(decompressorBytes); err != nil {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(file.Content))
	if err != nil {
		return partError{ReasonDamaged}
	}
	// A name that file.Name contains is searched already.
	if strings.HasPrefix(path.Base(file.Name), reader.Name) {
		reader.Name = ""
	}
	if err := cmp.Or(x.writeComment(reader.Name), x.writeComment(reader.Comment)); err != nil {
		return err
	}
	// The file ends in the size of its last member, which is arbitrary if the file is cut.
	expectedBytes := binary.LittleEndian.Uint32(file.Content[len(file.Content)-4:])
	if expectedBytes > MaxFileBytes {
		expectedBytes = uint32(len(file.Content))
	}
	content, err := x.readAll(reader, int(expectedBytes))
	if err := x.recordFailure(err); err != nil {
		return err
	}
	return x.readUnwrapped(File{Name: strings.TrimSuffix(file.Name, ".gz"), MediaType: file.MediaType, Content: content})
}

func (x *extraction) readTar(file File) error {
	input := bytes.NewReader(file.Content)
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			// Only padding may follow the end, and not a second archive.
			if len(bytes.TrimLeft(file.Content[len(file.Content)-input.Len():], "\x00")) > 0 {
				return partError{ReasonDamaged}
			}
			return nil
		case err != nil && !errors.Is(err, tar.ErrInsecurePath):
			return partError{ReasonDamaged}
		case header.FileInfo().Mode().IsRegular():
			if err := x.addArchiveEntry(x.decodeUndeclared(header.Name), uint64(header.Size), func() (io.Reader, error) { return archive, nil }); err != nil {
				return err
			}
		default:
			// A directory or a link has only names.
			if err := cmp.Or(x.writeComment(header.Name), x.writeComment(header.Linkname)); err != nil {
				return err
			}
		}
	}
}
