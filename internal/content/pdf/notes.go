package pdf

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"

	"github.com/fedsearch/fedsearch/internal/content/htmltext"
)

var (
	// textKeys holds the entries of annotations, fields, bookmarks, actions, signatures, file specifications and
	// structure elements that a person writes.
	textKeys = strings.Fields("Alt ContactInfo Contents DV Desc E F Location Name Opt OverlayText Reason Subj T TU Title UF URI V")
	// skippedKeys holds the entries that lead only to what a page draws, or back to pages, which are read before.
	skippedKeys = strings.Fields("AP D DR DSS Dest Dests IDTree JavaScript Nums P ParentTree Pg PieceInfo QuadPoints Rect Resources")
	// generatedInfoKeys holds the document properties that a program sets.
	generatedInfoKeys = strings.Fields("CreationDate Creator ModDate Producer PTEX.Fullbanner")
)

// readNotes reads the text that no page draws. It visits every dictionary that the catalog leads to, so it finds a
// comment or an embedded file wherever the format allows one.
func (r *reader) readNotes(catalog types.Dict) {
	// Bookmarks form a linked list, which is too long for recursion.
	pending := types.Array{catalog}
	isExpanded := map[*types.Object]bool{}
	clear(r.visited)
	for len(pending) > 0 && r.err == nil {
		next := r.resolve(pending[0])
		pending = pending[1:]
		switch object := next.(type) {
		case types.Array:
			if len(object) > 0 && !isExpanded[&object[0]] {
				isExpanded[&object[0]] = true
				pending = appendContainers(pending, object...)
			}
		case types.Dict:
			if r.visit(object) {
				pending = r.readDictionary(object, pending)
			}
		}
	}
	r.readXFA(r.getDictionary(catalog["AcroForm"])["XFA"])
	r.readProperties(catalog)
}

// appendContainers appends the objects that may hold a dictionary.
func appendContainers(pending types.Array, objects ...types.Object) types.Array {
	for _, object := range objects {
		switch object.(type) {
		case types.IndirectRef, types.Array, types.Dict:
			pending = append(pending, object)
		}
	}
	return pending
}

// readDictionary writes the text of dictionary, and appends its children to pending.
func (r *reader) readDictionary(dictionary types.Dict, pending types.Array) types.Array {
	keys := make([]string, 0, 16)
	for key, value := range dictionary {
		switch value.(type) {
		case types.Integer, types.Float, types.Boolean:
			// These hold no text, and lead to none.
		default:
			if !slices.Contains(skippedKeys, key) {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		switch {
		case key == "Contents" && dictionary["ByteRange"] != nil:
			// These are the bytes of a signature.
		case key == "RC" || key == "RV":
			r.writeRichText(r.getText(dictionary[key]))
		case key == "V":
			// The value of a radio button is a name.
			r.writeNote(r.getText(dictionary[key]))
			if name := r.getName(dictionary[key]); name != "Off" {
				r.writeNote(decodeText([]byte(name)))
			}
			fallthrough
		case slices.Contains(textKeys, key):
			r.writeStrings(dictionary[key], 0)
		}
		pending = appendContainers(pending, dictionary[key])
	}
	if dictionary["EF"] != nil {
		r.readEmbeddedFile(dictionary)
	}
	if dictionary["Sound"] != nil {
		r.addFault(FaultAudio)
	}
	return pending
}

// writeRichText writes the text of an XHTML document. A note has no alternatives, so a text with some follows that of the pages.
func (r *reader) writeRichText(document string) {
	text, _ := htmltext.Read(document)
	if len(text.Alternatives) == 0 {
		r.writeNote(text.Value)
		return
	}
	r.layout.writeText("\n")
	r.layout.writeReadings(text)
}

// writeStrings writes a string, or those of an array. A choice of a drop-down list may be a pair of a value and a label.
func (r *reader) writeStrings(object types.Object, depth int) {
	switch value := r.resolve(object).(type) {
	case types.StringLiteral, types.HexLiteral:
		r.writeNote(r.getText(value))
	case types.Array:
		if depth < 2 {
			for _, element := range value {
				r.writeStrings(element, depth+1)
			}
		}
	}
}

func (r *reader) readXFA(form types.Object) {
	packets := r.getArray(form)
	if packets == nil && form != nil {
		packets = types.Array{types.StringLiteral("template"), form}
	}
	for index := 0; index+1 < len(packets); index += 2 {
		if name := r.getText(packets[index]); name == "template" || name == "datasets" || name == "form" {
			r.addFile(fmt.Sprintf("form %s.xml", name), packets[index+1])
		}
	}
}

func (r *reader) readProperties(catalog types.Dict) {
	if r.table.Info != nil {
		properties := r.getDictionary(*r.table.Info)
		r.readDates(properties)
		for _, key := range slices.Sorted(maps.Keys(properties)) {
			if !slices.Contains(generatedInfoKeys, key) {
				r.writeStrings(properties[key], 0)
			}
		}
	}
	if stream, isStream := r.resolve(catalog["Metadata"]).(types.StreamDict); isStream {
		packet := r.decodeStream(stream)
		if r.err == nil {
			r.err = r.sink.AddMetadata(packet)
		}
		r.sink.Release(len(packet))
	}
}

func (r *reader) readEmbeddedFile(specification types.Dict) {
	name := cmp.Or(r.getText(specification["UF"]), r.getText(specification["F"]))
	r.writeNote(name)
	// The entries are for different platforms, and usually refer to one stream.
	streams := r.getDictionary(specification["EF"])
	for _, key := range slices.Sorted(maps.Keys(streams)) {
		if stream, isStream := r.resolve(streams[key]).(types.StreamDict); !isStream || r.visit(stream.Dict) {
			r.addFile(name, streams[key])
		}
	}
}

func (r *reader) addFile(name string, stream types.Object) {
	content := r.decodeStream(stream)
	if r.err == nil {
		r.err = r.sink.AddFile(name, content)
	}
	r.sink.Release(len(content))
}
