// Package keyset encodes the cursors of sources that page by a unique key, or by a time and that key.
package keyset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// defaultMaxCursorBytes holds any integer, UUID or SHA-256 digest, and 39 bytes of other text.
	defaultMaxCursorBytes = 40
	defaultMaxPageSize    = 1000
	timeBytes             = 8
)

// TimeField is the field by which the time orders sort.
const TimeField = "time"

// The first byte of an encoded id. Tokens store these values.
const (
	formText byte = iota
	formDecimal
	formHex
	formUUID
)

// Key is the position of one row.
type Key struct {
	// ID is the row's unique key as text.
	ID string
	// Time is the store's own integer for the row's time. It is ignored in source.OrderSource.
	Time int64
}

// NewCapabilities describes a source with the cursors of this package. Every field gets the level pushdown.
func NewCapabilities(settings *config.Source, pushdown query.Pushdown, cursorFormat string) (source.Capabilities, error) {
	capabilities := source.Capabilities{
		MaxPageSize:    cmp.Or(settings.MaxPageSize, defaultMaxPageSize),
		MaxRowBytes:    settings.MaxRowBytes,
		CursorType:     source.CursorKeyset,
		MaxCursorBytes: cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes),
		CursorFormat:   cursorFormat,
	}
	capabilities.MaxTimeCursorBytes = capabilities.MaxCursorBytes + timeBytes
	for _, field := range settings.Fields {
		field.Pushdown = pushdown
		capabilities.Schema = append(capabilities.Schema, field)
		capabilities.Sortable = capabilities.Sortable || (field.Name == TimeField && field.Type == query.Time)
	}
	if settings.Sortable && !capabilities.Sortable {
		return capabilities, settings.Errorf("sortable", "the time orders need a field %q of type time", TimeField)
	}
	return capabilities, nil
}

// AppendCursor appends the cursor that resumes after key.
func AppendCursor(buffer []byte, order source.Order, key Key) []byte {
	if order != source.OrderSource {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(key.Time))
	}
	if number, err := strconv.ParseInt(key.ID, 10, 64); err == nil && strconv.FormatInt(number, 10) == key.ID {
		var digits [8]byte
		binary.BigEndian.PutUint64(digits[:], uint64(number))
		return append(append(buffer, formDecimal), bytes.TrimLeft(digits[:], "\x00")...)
	}
	if packed, err := hex.DecodeString(strings.ReplaceAll(key.ID, "-", "")); err == nil {
		for _, form := range []byte{formHex, formUUID} {
			if id, ok := unpackID(form, packed); ok && id == key.ID {
				return append(append(buffer, form), packed...)
			}
		}
	}
	return append(append(buffer, formText), key.ID...)
}

func unpackID(form byte, packed []byte) (id string, ok bool) {
	switch {
	case form == formText:
		return string(packed), true
	case form == formDecimal && len(packed) <= 8:
		var digits [8]byte
		copy(digits[8-len(packed):], packed)
		return strconv.FormatInt(int64(binary.BigEndian.Uint64(digits[:])), 10), true
	case form == formHex:
		return hex.EncodeToString(packed), true
	case form == formUUID && len(packed) == 16:
		return fmt.Sprintf("%x-%x-%x-%x-%x", packed[:4], packed[4:6], packed[6:8], packed[8:10], packed[10:]), true
	default:
		return "", false
	}
}

// DecodeCursor returns the key after which request resumes, or nil at the start of the stream.
func DecodeCursor(request source.PageRequest) (*Key, error) {
	if !request.Cursor.Valid {
		return nil, nil
	}
	var key Key
	data := []byte(request.Cursor.Value)
	if request.Order != source.OrderSource {
		if len(data) < timeBytes {
			return nil, errMalformedCursor
		}
		key.Time, data = int64(binary.BigEndian.Uint64(data)), data[timeBytes:]
	}
	if len(data) == 0 {
		return nil, errMalformedCursor
	}
	var ok bool
	key.ID, ok = unpackID(data[0], data[1:])
	if !ok {
		return nil, errMalformedCursor
	}
	return &key, nil
}

var errMalformedCursor = source.Errorf(api.SourceReconfigured, "the cursor is not of this source's format")

// AppendLocator appends the source.Row.Locator of the row with id.
func AppendLocator(buffer []byte, id string) []byte {
	return AppendCursor(buffer, source.OrderSource, Key{ID: id})
}

// DecodeLocators is the inverse of AppendLocator.
func DecodeLocators(locators []string) (ids []string, _ error) {
	for _, locator := range locators {
		key, err := DecodeCursor(source.PageRequest{Order: source.OrderSource, Cursor: source.NewCursor(locator)})
		if err != nil {
			return nil, err
		}
		ids = append(ids, key.ID)
	}
	return ids, nil
}

// DecodeRequest returns the ids of the locators of request, or else the key after which it resumes. With locators, it
// sets the cursor and the limit of request to those of a reply that has all their rows.
func DecodeRequest(request *source.PageRequest) (ids []string, after *Key, _ error) {
	ids, err := DecodeLocators(request.Locators)
	if err != nil {
		return nil, nil, err
	}
	if ids != nil {
		request.Cursor, request.Limit = source.Cursor{}, len(ids)
	}
	after, err = DecodeCursor(*request)
	return ids, after, err
}
