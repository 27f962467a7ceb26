package opensearch

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
	"github.com/fedsearch/fedsearch/internal/source/keyset"
)

// hitOverheadBytes allows for the members of a hit that are not part of its row.
const hitOverheadBytes = 64 << 10

var errMalformedReply = source.Errorf(api.SourceInvalidResponse, "the reply is not the expected JSON")

// shardCounts is the member _shards of a reply.
type shardCounts struct {
	Total      int `json:"total"`
	Successful int `json:"successful"`
	Failed     int `json:"failed"`
}

// checkComplete rejects the partial results that come with status 200. Shards that could not match count as successful.
func (s *shardCounts) checkComplete() error {
	switch {
	case s == nil:
		return errMalformedReply
	case s.Failed > 0 || s.Successful < s.Total:
		return source.Errorf(api.SourceUnreachable, "only %d of %d shards answered", s.Successful, s.Total)
	default:
		return nil
	}
}

type hit struct {
	Source map[string]json.RawMessage   `json:"_source"`
	Fields map[string][]json.RawMessage `json:"fields"`
	Sort   []json.RawMessage            `json:"sort"`
}

// hitReader turns the reply to a search into rows, one hit at a time.
type hitReader struct {
	connector *connector
	mapping   *mapping
	order     source.Order
	page      *keyset.Page
	yield     func(*source.Row) error

	// body is refilled after each hit, which bounds the memory of decoder.
	body    io.LimitedReader
	decoder *json.Decoder
	builder record.Builder
	row     source.Row
}

func (r *hitReader) readReply(body io.Reader) error {
	r.body.R = body
	r.resetBodyLimit()
	r.decoder = json.NewDecoder(&r.body)
	var (
		hasTimedOut bool
		shards      *shardCounts
		clusters    shardCounts
	)
	targets := map[string]any{"timed_out": &hasTimedOut, "_shards": &shards, "_clusters": &clusters}
	err := r.readObject(func(name string) error {
		if name == "hits" {
			return r.readObject(r.readHits)
		}
		return r.decodeValue(targets[name])
	})
	switch {
	case err != nil:
		return err
	case hasTimedOut:
		return source.Errorf(api.SourceTimeout, "the search timed out in the cluster")
	case clusters.Successful < clusters.Total:
		return source.Errorf(api.SourceUnreachable, "only %d of %d clusters answered", clusters.Successful, clusters.Total)
	}
	// Reading to the end verifies the checksum of gzip, and lets the connection be used again.
	if _, err := r.decoder.Token(); !errors.Is(err, io.EOF) {
		return r.classifyError(err)
	}
	return shards.checkComplete()
}

func (r *hitReader) resetBodyLimit() {
	r.body.N = int64(r.connector.capabilities.MaxRowBytes) + hitOverheadBytes
}

func (r *hitReader) classifyError(err error) error {
	if r.body.N == 0 {
		return source.Errorf(api.SourceOverlongPage, "a document exceeds max_row_bytes")
	}
	return httpsource.ClassifyBodyError(err)
}

// decodeValue skips the value if target is nil.
func (r *hitReader) decodeValue(target any) error {
	if target == nil {
		target = new(json.RawMessage)
	}
	if err := r.decoder.Decode(target); err != nil {
		return r.classifyError(err)
	}
	return nil
}

// readContainer calls readItem for each item of the object or array that opening starts.
func (r *hitReader) readContainer(opening json.Delim, readItem func() error) error {
	if token, err := r.decoder.Token(); token != opening {
		return r.classifyError(err)
	}
	for r.decoder.More() {
		if err := readItem(); err != nil {
			return err
		}
	}
	if _, err := r.decoder.Token(); err != nil {
		return r.classifyError(err)
	}
	return nil
}

func (r *hitReader) readObject(readMember func(name string) error) error {
	return r.readContainer('{', func() error {
		token, err := r.decoder.Token()
		name, ok := token.(string)
		if !ok {
			return r.classifyError(err)
		}
		return readMember(name)
	})
}

func (r *hitReader) readHits(name string) error {
	if name != "hits" {
		return r.decodeValue(nil)
	}
	return r.readContainer('[', r.readHit)
}

func (r *hitReader) readHit() error {
	var current hit
	if err := r.decodeValue(&current); err != nil {
		return err
	}
	r.resetBodyLimit()
	key, err := r.parseKey(current.Sort)
	if err != nil {
		return err
	}
	if r.row.Cursor, err = r.page.Advance(key); r.row.Cursor == nil {
		return err
	}
	r.builder.Reset(key.ID)
	for _, member := range r.connector.members {
		values := current.Fields[member.path]
		if !r.mapping.hasIndexedTime(member) {
			values = appendValuesAtPath(nil, current.Source, member.path)
		} else if member.name == keyset.TimeField {
			// Doc values ascend, and a row sorts by its earliest time.
			values = values[:min(1, len(values))]
		}
		if len(values) > 0 {
			r.builder.AddJSON(member.name, joinValues(values))
		}
	}
	if r.builder.Finish(&r.row.Record) != nil {
		return errMalformedReply
	}
	return r.yield(&r.row)
}

// parseKey reads the sort values as text, because they have more digits than a float64.
func (r *hitReader) parseKey(values []json.RawMessage) (key keyset.Key, err error) {
	if r.order != source.OrderSource && len(values) > 0 {
		if key.Time, err = strconv.ParseInt(string(values[0]), 10, 64); err != nil {
			return key, errMalformedReply
		}
		values = values[1:]
	}
	if len(values) != 1 {
		return key, errMalformedReply
	}
	number, numberErr := strconv.ParseInt(string(values[0]), 10, 64)
	switch {
	case string(values[0]) == "null", number == math.MinInt64, number == math.MaxInt64:
		return key, source.Errorf(api.SourceInvalidResponse, "a document lacks id_field, or its value is not indexed")
	case r.mapping.hasIntegerID && numberErr == nil:
		key.ID = strconv.FormatInt(number, 10)
	case r.mapping.hasIntegerID || json.Unmarshal(values[0], &key.ID) != nil:
		return key, errMalformedReply
	}
	return key, nil
}

// appendValuesAtPath appends the values at a dotted path. A document may spell the path as nested objects, as names
// that contain dots, or through arrays of objects.
func appendValuesAtPath(values []json.RawMessage, members map[string]json.RawMessage, path string) []json.RawMessage {
	if value, ok := members[path]; ok {
		values = append(values, value)
	}
	for index, character := range path {
		if child, ok := members[path[:index]]; ok && character == '.' {
			values = appendValuesBelow(values, child, path[index+1:])
		}
	}
	return values
}

func appendValuesBelow(values []json.RawMessage, parent json.RawMessage, path string) []json.RawMessage {
	var members map[string]json.RawMessage
	if json.Unmarshal(parent, &members) == nil {
		return appendValuesAtPath(values, members, path)
	}
	var elements []json.RawMessage
	if json.Unmarshal(parent, &elements) == nil {
		for _, element := range elements {
			values = appendValuesBelow(values, element, path)
		}
	}
	return values
}

// joinValues returns one value unchanged, and several as an array.
func joinValues(values []json.RawMessage) []byte {
	if len(values) == 1 {
		return values[0]
	}
	var array bytes.Buffer
	for _, value := range values {
		array.WriteByte(',')
		array.Write(value)
	}
	array.WriteByte(']')
	array.Bytes()[0] = '['
	return array.Bytes()
}
