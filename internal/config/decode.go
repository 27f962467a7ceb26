package config

import (
	"encoding"
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
)

// ByteSize is a number of bytes, written as an integer or with a unit, such as 1MiB or 500kB.
type ByteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	// The parser discards commas, which would turn 1,5GiB into 15GiB.
	if err != nil || size > math.MaxInt64 || slices.Contains(text, ',') {
		return errors.New("expected a size such as 4096, 64KiB or 512MiB")
	}
	*s = ByteSize(size)
	return nil
}

// decode stores e in target, following yaml struct tags. Unlike yaml.Node.Decode it rejects unknown keys and
// fractional integers, and never quotes a value in an error. A null leaves target unchanged.
func (e element) decode(target reflect.Value) error {
	if e.isNull() {
		return nil
	}
	switch pointer := target.Addr().Interface().(type) {
	case *yaml.Node, yaml.Unmarshaler, *any:
		return e.wrapError(e.Decode(pointer))
	case encoding.TextUnmarshaler:
		if e.Kind != yaml.ScalarNode {
			return e.errorf("expected a single value")
		}
		return e.wrapError(pointer.UnmarshalText([]byte(e.Value)))
	}
	switch target.Kind() {
	case reflect.Pointer:
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		return e.decode(target.Elem())
	case reflect.Struct:
		return e.decodeStruct(target, nil)
	case reflect.Map:
		return e.decodeMap(target)
	case reflect.Slice:
		return e.decodeSlice(target)
	default:
		return e.decodeScalar(target)
	}
}

func (e element) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return e.errorf("%v", err)
}

// decodeStruct skips the keys in otherKeys that target does not declare.
func (e element) decodeStruct(target reflect.Value, otherKeys []string) error {
	if e.Kind != yaml.MappingNode {
		return e.errorf("expected a mapping of keys to values")
	}
	fieldByKey := mapFields(target)
	for index := 0; index < len(e.Content); index += 2 {
		key := e.withNode(e.Content[index])
		if field, ok := fieldByKey[key.Value]; ok {
			if err := e.withKey(key.Value, e.Content[index+1]).decode(field); err != nil {
				return err
			}
		} else if !slices.Contains(otherKeys, key.Value) {
			knownKeys := slices.AppendSeq(slices.Clone(otherKeys), maps.Keys(fieldByKey))
			slices.Sort(knownKeys)
			// In {password:secret} the missing space makes the value part of the key.
			if name, _, ok := strings.Cut(key.Value, ":"); ok {
				return key.errorf("a space must follow the colon after %q", name)
			}
			return key.errorf("unknown key %q%s", key.Value, suggest.FormatHint(key.Value, slices.Compact(knownKeys)))
		}
	}
	return nil
}

// mapFields returns the fields of a struct, and of the structs that it inlines, by YAML key.
func mapFields(target reflect.Value) map[string]reflect.Value {
	fieldByKey := map[string]reflect.Value{}
	for field, value := range target.Fields() {
		key, flags, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		switch {
		case flags == "inline":
			maps.Copy(fieldByKey, mapFields(value))
		case !field.IsExported() || key == "-":
		case key == "":
			fieldByKey[strings.ToLower(field.Name)] = value
		default:
			fieldByKey[key] = value
		}
	}
	return fieldByKey
}

func (e element) decodeMap(target reflect.Value) error {
	if e.Kind != yaml.MappingNode {
		return e.errorf("expected a mapping of keys to values")
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for index := 0; index < len(e.Content); index += 2 {
		key, value := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
		if err := e.withNode(e.Content[index]).decode(key); err != nil {
			return err
		}
		if err := e.withKey(e.Content[index].Value, e.Content[index+1]).decode(value); err != nil {
			return err
		}
		target.SetMapIndex(key, value)
	}
	return nil
}

func (e element) decodeSlice(target reflect.Value) error {
	if e.Kind != yaml.SequenceNode {
		return e.errorf("expected a list, such as [a, b]")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(e.Content), len(e.Content)))
	for index, item := range e.Content {
		if err := e.withNode(item).decode(target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func (e element) decodeScalar(target reflect.Value) error {
	if e.Kind != yaml.ScalarNode {
		return e.errorf("expected a single value")
	}
	scalar := inferTag(e.Node)
	var expected string
	isValid := scalar.ShortTag() != nullTag
	switch {
	case target.Kind() == reflect.String:
		target.SetString(e.Value)
		return nil
	case target.Type() == reflect.TypeFor[time.Duration]():
		expected = "a duration with a unit, such as 500ms, 5s or 1h"
		scalar.Tag = "!!str"
	case target.Kind() == reflect.Bool:
		expected = "true or false"
	case target.CanFloat():
		expected = "a number"
	default:
		// Parsed as decimal, because YAML reads 0100 as octal and truncates 1.5.
		number, err := strconv.ParseInt(strings.ReplaceAll(scalar.Value, "_", ""), 10, 64)
		expected, isValid, scalar.Value = "an integer", err == nil, strconv.FormatInt(number, 10)
	}
	if !isValid || scalar.Decode(target.Addr().Interface()) != nil {
		return e.errorf("expected %s", expected)
	}
	return nil
}
