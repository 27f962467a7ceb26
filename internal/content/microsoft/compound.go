package microsoft

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/richardlehane/mscfb"
)

const compoundSignature = "\xd0\xcf\x11\xe0"

// IsCompoundFile reports whether content is a compound file [MS-CFB], as DOC, XLS, PPT and MSG are.
func IsCompoundFile(content []byte) bool { return bytes.HasPrefix(content, []byte(compoundSignature)) }

// ReadCompoundFile passes the content of a compound file to sink, and returns the first error of sink.
func ReadCompoundFile(content []byte, sink Sink) error {
	return runReader(sink, func(r *reader) {
		if root := r.openCompoundFile(content); root != nil {
			r.readStorage(root)
		}
	})
}

// entry is a storage or a stream of a compound file. Its name lacks an initial control character.
type entry struct {
	*mscfb.File
	children []*entry
}

// findChild returns nil if e is nil or has no child called name.
func (e *entry) findChild(name string) *entry {
	for _, child := range e.listChildren() {
		if strings.EqualFold(child.Name, name) {
			return child
		}
	}
	return nil
}

func (e *entry) listChildren() []*entry {
	if e == nil {
		return nil
	}
	return e.children
}

var errDirectoryLimit = errors.New("directory of the compound file exceeds a limit")

// directoryReader charges the directory sectors that mscfb loads while it opens a file.
type directoryReader struct {
	content *bytes.Reader
	// r is nil once the file is open.
	r         *reader
	readBytes int
}

func (d *directoryReader) ReadAt(buffer []byte, offset int64) (int, error) {
	// An entry of 128 bytes becomes two structs and, at worst, a stack frame.
	const maxReadBytes, memoryFactor = 16 << 20, 6
	if d.r != nil {
		if d.readBytes += len(buffer); d.readBytes > maxReadBytes {
			d.r.addFault(FaultTooManyParts)
			return 0, errDirectoryLimit
		}
		if !d.r.spend(len(buffer)) || !d.r.reserve(memoryFactor*len(buffer)) {
			return 0, errDirectoryLimit
		}
	}
	byteCount, err := d.content.ReadAt(buffer, offset)
	if d.r != nil && byteCount > 0 {
		// Some programs end the file after the last used entry of a sector.
		clear(buffer[byteCount:])
		return len(buffer), nil
	}
	return byteCount, err
}

// openCompoundFile returns the root storage, or nil after a fault.
func (r *reader) openCompoundFile(content []byte) *entry {
	input := &directoryReader{content: bytes.NewReader(content), r: r}
	file, err := mscfb.New(input)
	if err != nil {
		r.addFault(FaultDamaged)
		return nil
	}
	input.r = nil
	root := &entry{File: file.File[0]}
	// Each storage directly precedes its descendants.
	ancestors := []*entry{root}
	for _, each := range file.File[1:] {
		ancestors = ancestors[:min(len(each.Path)+1, len(ancestors))]
		parent, child := ancestors[len(ancestors)-1], &entry{File: each}
		parent.children = append(parent.children, child)
		ancestors = append(ancestors, child)
	}
	return root
}

// readStream returns the bytes of stream that can be read, or nil if it is nil. It may be called once for a stream.
func (r *reader) readStream(stream *entry) []byte {
	const maxStreamBytes = 32 << 20
	if stream == nil || stream.Size == 0 {
		return nil
	}
	if stream.Size > maxStreamBytes {
		r.addFault(FaultDamaged)
		return nil
	}
	// Copying takes a small part of the time of parsing.
	if !r.spend(recordBytes+int(stream.Size)/8) || !r.reserve(int(stream.Size)) {
		return nil
	}
	content := make([]byte, stream.Size)
	// The time of one Read is quadratic in its sectors.
	for offset := 0; offset < len(content); offset += chunkBytes {
		if byteCount, err := io.ReadFull(stream, getRange(content, offset, chunkBytes)); err != nil {
			r.addFault(FaultDamaged)
			return content[:offset+byteCount]
		}
	}
	return content
}

// readStorage reads the document, the message or the embedded object that storage holds.
func (r *reader) readStorage(storage *entry) {
	hasChild := func(name string) bool { return storage.findChild(name) != nil }
	switch {
	case slices.ContainsFunc([]string{"EncryptedPackage", "DRMContent", "EncryptedSummary"}, hasChild):
		r.addFault(FaultEncrypted)
		return
	case hasChild("WordDocument"):
		r.readWordDocument(storage)
	case hasChild("Workbook") || hasChild("Book"):
		r.readWorkbook(storage)
	case hasChild("PowerPoint Document"):
		r.readPresentation(storage)
	case isMessageStorage(storage):
		r.readMessage(r.loadMessage(storage, topLevelHeaderBytes, r.loadNamedTags(storage)))
	default:
		r.readEmbeddedFile(storage)
	}
	r.readPropertySets(storage)
	for _, name := range []string{"Macros", "_VBA_PROJECT_CUR", "Revision Log"} {
		if hasChild(name) {
			r.addUnreadPart(name, FaultUnsupported)
		}
	}
}

// addObject adds an embedded object.
func (r *reader) addObject(storage *entry) {
	if len(storage.children) > 0 {
		r.addPart(storage.Name, func(part *reader) { part.readStorage(storage) })
	}
}

// readEmbeddedFile reads an object that wraps a whole file.
func (r *reader) readEmbeddedFile(storage *entry) {
	// Office Open XML, OpenDocument, and PDF.
	for _, name := range []string{"Package", "package_stream", "CONTENTS"} {
		if stream := storage.findChild(name); stream != nil && stream.Size > 0 {
			r.addFile(stream.Name, r.readStream(stream))
			return
		}
	}
	if stream := storage.findChild("Ole10Native"); stream != nil {
		r.readNativeData(getSuffix(r.readStream(stream), 4))
		return
	}
	r.addFault(FaultUnsupported)
}

// readNativeData reads the data of an OLE 1.0 object. That of the Object Packager is a file with its label and paths.
func (r *reader) readNativeData(data []byte) {
	const packagerSignature, embeddedFileType = 2, 3
	input := cursor{data: data}
	if input.readUint16() != packagerSignature {
		r.addFile("object", data)
		return
	}
	label := r.decodeCodePage(getRange(input.readTerminated(), 0, chunkBytes), codePageWestern)
	r.writeNote(label)
	r.writeNote(r.decodeCodePage(getRange(input.readTerminated(), 0, chunkBytes), codePageWestern))
	input.skipBytes(2)
	if input.readUint16() != embeddedFileType {
		r.addFault(FaultUnsupported)
		return
	}
	input.skipBytes(input.readUint32())
	content := input.readBytes(input.readUint32())
	r.checkComplete(&input)
	// Later versions append the temporary path, the label and the path in UTF-16.
	input.skipBytes(2 * input.readUint32())
	label = cmp.Or(decodeUTF16(getRange(input.readBytes(2*input.readUint32()), 0, chunkBytes)), label)
	r.writeNote(label)
	r.addFile(formatPartName(label, "object"), content)
}

// formatPartName returns the last element of a Windows path, or defaultName if filePath is empty.
func formatPartName(filePath, defaultName string) string {
	const maxNameBytes = 1024
	name := path.Base(strings.ReplaceAll(cmp.Or(trimAtZero(filePath), defaultName), `\`, "/"))
	return strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "\ufffd")
}
