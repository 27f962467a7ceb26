package pdf

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"strings"
	"sync"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/klauspost/compress/zlib"
	"github.com/pdfcpu/pdfcpu/pkg/filter"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
	"golang.org/x/text/encoding/charmap"
)

// identity is equal for two values of the same dictionary, which the cross-reference table keeps alive.
type identity uintptr

func getIdentity(dictionary types.Dict) identity {
	return identity(reflect.ValueOf(dictionary).Pointer())
}

// visit reports whether dictionary exists and is met for the first time.
func (r *reader) visit(dictionary types.Dict) bool {
	if dictionary == nil || r.visited[getIdentity(dictionary)] {
		return false
	}
	r.visited[getIdentity(dictionary)] = true
	return true
}

// resolve follows a reference. It returns nil for a missing object.
func (r *reader) resolve(object types.Object) types.Object {
	// Each access counts, since many objects may refer to one long array.
	const accessBytes = 4
	if !r.spend(accessBytes) {
		return nil
	}
	reference, isReference := object.(types.IndirectRef)
	if !isReference {
		return object
	}
	if entry, isFound := r.table.FindTableEntryForIndRef(&reference); isFound && entry.ObjectStream != nil {
		// The first access decodes the object's whole stream, of which data is a slice.
		if lazy, isLazy := entry.Object.(types.LazyObjectStreamObject); isLazy {
			const bytesPerSourceByte = 8
			data, _ := lazy.GetData()
			growth := max(0, cap(data)-r.objectStreamBytes[*entry.ObjectStream])
			r.objectStreamBytes[*entry.ObjectStream] += growth
			if !r.charge(growth+len(data)) || !r.reserve(bytesPerSourceByte*len(data)) {
				return nil
			}
		}
	}
	resolved, err := r.table.Dereference(reference)
	if err != nil {
		r.addFault(FaultDamaged)
	}
	return resolved
}

func (r *reader) getDictionary(object types.Object) types.Dict {
	dictionary, _ := r.resolve(object).(types.Dict)
	return dictionary
}

func (r *reader) getArray(object types.Object) types.Array {
	array, _ := r.resolve(object).(types.Array)
	return array
}

func (r *reader) getName(object types.Object) string {
	name, _ := r.resolve(object).(types.Name)
	return string(name)
}

func (r *reader) getNumber(object types.Object) (value float64, isNumber bool) {
	switch number := r.resolve(object).(type) {
	case types.Integer:
		return float64(number), true
	case types.Float:
		return float64(number), true
	default:
		return 0, false
	}
}

func (r *reader) getNumbers(object types.Object) (numbers []float64) {
	for _, element := range r.getArray(object) {
		number, _ := r.getNumber(element)
		numbers = append(numbers, number)
	}
	return numbers
}

// getText returns a text string or a text stream (7.9.2), or "".
func (r *reader) getText(object types.Object) string {
	var encoded []byte
	switch value := r.resolve(object).(type) {
	case types.StringLiteral:
		encoded, _ = types.Unescape(string(value))
	case types.HexLiteral:
		encoded, _ = value.Bytes()
	case types.StreamDict:
		encoded = r.decodeStream(value)
	}
	r.spend(len(encoded))
	return decodeText(encoded)
}

// documentCharacters holds the codes 0x80 to 0xa0 of PDFDocEncoding. The others are those of Latin-1.
var documentCharacters = []rune("•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž €")

func decodeText(encoded []byte) string {
	if rest, hasMark := bytes.CutPrefix(encoded, []byte("\xfe\xff")); hasMark {
		return decodeUTF16(rest)
	}
	if utf8.Valid(encoded) {
		return strings.TrimPrefix(string(encoded), "\ufeff")
	}
	var text strings.Builder
	for _, code := range encoded {
		if code >= 0x80 && code <= 0xa0 {
			text.WriteRune(documentCharacters[code-0x80])
		} else {
			text.WriteRune(charmap.ISO8859_1.DecodeByte(code))
		}
	}
	return text.String()
}

// decodeUTF16 decodes big-endian UTF-16. Some writers give one byte for a Latin character.
func decodeUTF16(encoded []byte) string {
	if len(encoded) == 1 {
		return string(rune(encoded[0]))
	}
	units := make([]uint16, len(encoded)/2)
	for index := range units {
		units[index] = uint16(encoded[2*index])<<8 | uint16(encoded[2*index+1])
	}
	return string(utf16.Decode(units))
}

// decodeStream returns the content of a stream, for which it has reserved as many bytes. It records a failure.
func (r *reader) decodeStream(object types.Object) []byte {
	stream, isStream := r.resolve(object).(types.StreamDict)
	if !isStream {
		r.addFault(FaultDamaged)
		return nil
	}
	if len(stream.Raw) == 0 {
		return nil
	}
	// The decoded size is unknown until the end, so the reservation grows by attempts. The buffer doubles.
	for limit := max(64<<10, 8*len(stream.Raw)); ; limit *= 4 {
		limit = min(limit, maxStreamBytes)
		if !r.reserve(2 * limit) {
			return nil
		}
		content, err := decodeWithLimit(&stream, limit)
		r.sink.Release(2 * limit)
		isTooLarge := errors.Is(err, filter.ErrDecodeLimitExceeded)
		switch {
		case err == nil && r.charge(len(content)):
			return content
		case isTooLarge && r.spend(limit/2) && limit < maxStreamBytes:
			continue
		case isTooLarge:
			r.addFault(FaultTooLarge)
		default:
			r.spend(limit)
			r.addFault(FaultDamaged)
		}
		return nil
	}
}

// inflater is a zlib decompressor with its output. Allocating them took longer than most streams take to decode.
type inflater struct {
	reader io.ReadCloser
	output bytes.Buffer
}

var inflaterPool = sync.Pool{New: func() any { return new(inflater) }}

// decodeWithLimit decodes an intact stream with only the usual filter itself, and leaves any other to pdfcpu, which
// also repairs it.
func decodeWithLimit(stream *types.StreamDict, maxBytes int) ([]byte, error) {
	const maxPooledBytes = 256 << 10
	filters := stream.FilterPipeline
	if stream.Content != nil || len(filters) != 1 || filters[0].Name != filter.Flate || filters[0].DecodeParms != nil {
		return stream.DecodeLengthWithLimit(-1, int64(maxBytes))
	}
	pooled, _ := inflaterPool.Get().(*inflater)
	defer inflaterPool.Put(pooled)
	err := pooled.inflate(stream.Raw, maxBytes)
	content := pooled.output.Bytes()
	if pooled.output.Cap() > maxPooledBytes {
		pooled.output = bytes.Buffer{}
	} else {
		content = bytes.Clone(content)
	}
	switch {
	case len(content) > maxBytes:
		return nil, filter.ErrDecodeLimitExceeded
	case err != nil:
		return stream.DecodeLengthWithLimit(-1, int64(maxBytes))
	default:
		return content, nil
	}
}

// inflate fills the output with up to one byte more than maxBytes.
func (i *inflater) inflate(compressed []byte, maxBytes int) (err error) {
	i.output.Reset()
	input := bytes.NewReader(compressed)
	// The pool must not keep the file alive.
	defer input.Reset(nil)
	if i.reader == nil {
		i.reader, err = zlib.NewReader(input)
	} else {
		err = i.reader.(zlib.Resetter).Reset(input, nil)
	}
	if err == nil {
		_, err = i.output.ReadFrom(io.LimitReader(i.reader, int64(maxBytes)+1))
	}
	return err
}
