// Package structcodec encodes Go values exactly, for a reader that has the same type definitions.
//
// Unlike encoding/json it keeps invalid UTF-8 and every time.Time, and unlike encoding/gob it needs no state for a
// stream. It walks the type by reflection, so a new field is encoded without a change here. Interfaces and channels
// are capabilities of one process, and are skipped.
package structcodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"time"
)

// maxDepth bounds the nesting of pointers and slices in the input of Decode.
const maxDepth = 1000

// maxExpansion bounds the memory of the slices that Decode creates, for each byte of its input. Append writes a byte for
// each field, and the largest field takes 24.
const maxExpansion = 64

// ErrMalformed means that the input is not the output of Append for the same type.
var ErrMalformed = errors.New("structcodec: malformed input")

var timeType, bytesType = reflect.TypeFor[time.Time](), reflect.TypeFor[[]byte]()

// Describe returns the layout of valueType, which is equal in two programs if they can exchange its values.
// It fails if Append would lose a part of the value.
func Describe(valueType reflect.Type) (string, error) {
	var layout strings.Builder
	err := describeType(&layout, valueType, map[reflect.Type]bool{timeType: true})
	return layout.String(), err
}

func describeType(layout *strings.Builder, valueType reflect.Type, isDescribed map[reflect.Type]bool) error {
	fmt.Fprintf(layout, "%s %s;", valueType.Name(), valueType.Kind())
	switch zero := reflect.Zero(valueType); valueType.Kind() {
	case reflect.Bool, reflect.String, reflect.Interface, reflect.Chan:
	case reflect.Pointer, reflect.Slice:
		return describeType(layout, valueType.Elem(), isDescribed)
	case reflect.Struct:
		if isDescribed[valueType] {
			return nil
		}
		isDescribed[valueType] = true
		for field := range valueType.Fields() {
			if !field.IsExported() {
				return fmt.Errorf("structcodec: field %s of %s is not exported", field.Name, valueType)
			}
			layout.WriteString(field.Name + " ")
			if err := describeType(layout, field.Type, isDescribed); err != nil {
				return err
			}
		}
	default:
		if !zero.CanInt() && !zero.CanUint() && !zero.CanFloat() {
			return fmt.Errorf("structcodec: type %s is not supported", valueType)
		}
	}
	return nil
}

// Append appends the encoding of *value, whose type Describe must accept.
func Append[T any](buffer []byte, value *T) []byte {
	return appendValue(buffer, reflect.ValueOf(value).Elem())
}

func appendValue(buffer []byte, value reflect.Value) []byte {
	switch kind := value.Kind(); {
	case kind == reflect.String:
		return append(binary.AppendUvarint(buffer, uint64(value.Len())), value.String()...)
	case value.CanInt():
		return binary.AppendUvarint(buffer, uint64(value.Int()))
	case value.CanUint():
		return binary.AppendUvarint(buffer, value.Uint())
	case value.CanFloat():
		return binary.AppendUvarint(buffer, math.Float64bits(value.Float()))
	case kind == reflect.Interface, kind == reflect.Chan:
	case kind != reflect.Struct && value.IsZero():
		return append(buffer, 0)
	case kind == reflect.Bool:
		return append(buffer, 1)
	case kind == reflect.Pointer:
		return appendValue(append(buffer, 1), value.Elem())
	case value.Type() == bytesType:
		return append(binary.AppendUvarint(buffer, uint64(value.Len())+1), value.Bytes()...)
	case kind == reflect.Slice:
		buffer = binary.AppendUvarint(buffer, uint64(value.Len())+1)
		for index := range value.Len() {
			buffer = appendValue(buffer, value.Index(index))
		}
	case value.Type() == timeType:
		instant, _ := reflect.TypeAssert[time.Time](value)
		if instant.IsZero() {
			return append(buffer, 0)
		}
		_, zoneOffset := instant.Zone()
		buffer = append(buffer, 1)
		for _, number := range []int64{instant.Unix(), int64(instant.Nanosecond()), int64(zoneOffset)} {
			buffer = binary.AppendUvarint(buffer, uint64(number))
		}
	default:
		buffer = append(buffer, 1)
		for index := range value.NumField() { //nolint:modernize // Fields allocates for each field.
			buffer = appendValue(buffer, value.Field(index))
		}
	}
	return buffer
}

// Decode reads a value from the start of data into *target, which must be zero, and returns the remaining bytes.
// The value shares no memory with data.
func Decode[T any](data []byte, target *T) (remainder []byte, err error) {
	d := decoder{data: data, freeBytes: maxExpansion * uint64(len(data))}
	d.readValue(reflect.ValueOf(target).Elem(), 0)
	if d.isMalformed {
		return nil, ErrMalformed
	}
	return d.data, nil
}

type decoder struct {
	data        []byte
	isMalformed bool
	// freeBytes is the memory that further slices may take.
	freeBytes uint64
}

// reserveElements reports whether the input can hold elementCount elements of sliceType.
func (d *decoder) reserveElements(sliceType reflect.Type, elementCount uint64) bool {
	byteCount := elementCount * uint64(sliceType.Elem().Size())
	if elementCount > uint64(len(d.data)) || byteCount > d.freeBytes {
		return false
	}
	d.freeBytes -= byteCount
	return true
}

func (d *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.isMalformed = true
		return 0
	}
	d.data = d.data[length:]
	return number
}

func (d *decoder) readValue(target reflect.Value, depth int) {
	kind := target.Kind()
	if kind == reflect.Interface || kind == reflect.Chan || d.isMalformed {
		return
	}
	switch number := d.readNumber(); {
	case number == 0:
	case target.CanInt():
		target.SetInt(int64(number))
	case target.CanUint():
		target.SetUint(number)
	case target.CanFloat():
		target.SetFloat(math.Float64frombits(number))
	case kind == reflect.Bool:
		target.SetBool(true)
	case kind == reflect.String && number <= uint64(len(d.data)):
		target.SetString(string(d.data[:number]))
		d.data = d.data[number:]
	case kind == reflect.Pointer && depth < maxDepth:
		target.Set(reflect.New(target.Type().Elem()))
		d.readValue(target.Elem(), depth+1)
	case target.Type() == bytesType && number-1 <= uint64(len(d.data)):
		target.SetBytes(bytes.Clone(d.data[:number-1]))
		d.data = d.data[number-1:]
	case kind == reflect.Slice && depth < maxDepth && d.reserveElements(target.Type(), number-1):
		target.Set(reflect.MakeSlice(target.Type(), int(number-1), int(number-1)))
		for index := range target.Len() {
			d.readValue(target.Index(index), depth+1)
		}
	case target.Type() == timeType:
		instant := time.Unix(int64(d.readNumber()), int64(d.readNumber())).UTC()
		if zoneOffset := int(d.readNumber()); zoneOffset != 0 {
			instant = instant.In(time.FixedZone("", zoneOffset))
		}
		target.Set(reflect.ValueOf(instant))
	case kind == reflect.Struct:
		for index := range target.NumField() { //nolint:modernize // Fields allocates for each field.
			d.readValue(target.Field(index), depth)
		}
	default:
		d.isMalformed = true
	}
}
