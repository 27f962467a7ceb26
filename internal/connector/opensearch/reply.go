package opensearch

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// maxUnusedHitBytes allows for the members of a hit that are not part of its row.
	maxUnusedHitBytes = 32 << 20
	// hitCopyCount is the memory for one byte of a hit: the decoder's buffer, which doubles, and the decoded members.
	hitCopyCount = 3
)

var (
	errMalformedReply   = source.Errorf(api.SourceInvalidResponse, "the reply is not the expected JSON")
	errSearchTimeout    = source.Errorf(api.SourceTimeout, "the search timed out in the cluster")
	errMissingID        = source.Errorf(api.SourceInvalidResponse, "a document lacks id_field, or its value is not indexed")
	errMissingSource    = source.Errorf(api.SourceInvalidResponse, "the values of a document are not in _source, because its index does not store that")
	errOverlongDocument = source.Errorf(api.SourceOverlongPage, "a document exceeds max_row_bytes by more than 32 MiB; see source_filtering")
)

// missingSortValues stand for a missing integer in the sort values of a hit. Each is also a legal id.
var missingSortValues = []int64{math.MinInt64, math.MinInt32, math.MaxInt32, math.MaxInt64}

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
	Index   string                       `json:"_index"`
	Source  map[string]json.RawMessage   `json:"_source"`
	Fields  map[string][]json.RawMessage `json:"fields"`
	Ignored []string                     `json:"_ignored"`
	Sort    []json.RawMessage            `json:"sort"`
	// InnerHits holds the nested objects that have a time, by its path.
	InnerHits map[string]struct {
		Hits struct {
			Hits []hit `json:"hits"`
		} `json:"hits"`
	} `json:"inner_hits"`
}

// hitBody bounds the bytes of each hit of a reply, and charges memory for the largest.
type hitBody struct {
	reader                                    io.Reader
	memory                                    source.MemoryAccount
	byteCount, maxByteCount, chargedByteCount int
	// err is the failure of a bound or of the connection, which is returned unchanged.
	err error
}

func (b *hitBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	b.byteCount += count
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		b.err = httpsource.ClassifyReadError(err)
	case b.byteCount > b.maxByteCount:
		b.err = errOverlongDocument
	case b.memory != nil && b.byteCount > b.chargedByteCount:
		b.err = b.memory.Reserve(hitCopyCount * (b.byteCount - b.chargedByteCount))
		b.chargedByteCount = b.byteCount
	}
	if b.err != nil {
		return 0, b.err
	}
	return count, err
}

// hitReader turns the reply to a search into rows, one hit at a time.
type hitReader struct {
	connector *connector
	members   []member
	mapping   *mapping
	order     source.Order
	residual  query.Filter
	page      *keyset.Page
	yield     func(*source.Row) error
	// suppliesSortKey is true if the earliest time of each row must be that of its key.
	suppliesSortKey bool
	check           indexCheck
	// shards belongs to the last response.
	shards *shardCounts

	body    hitBody
	decoder *jsontext.Decoder
	builder store.RowBuilder
	row     source.Row
	// hasExtremeID is true once a hit had one of missingSortValues as its id.
	hasExtremeID bool
	filtering    filteringMode
	// lastKey is the key of the last hit, or the one after which the page starts.
	lastKey           *keyset.Key
	remainingHitCount int
	maxHitBytes       int64
	// isFirstReply is true if the last search had no search_after. totalHits belongs to its response.
	isFirstReply bool
	totalHits    struct {
		Value int64 `json:"value"`
	}
}

func (r *hitReader) readReply(body io.Reader) error {
	r.openReply(body)
	if err := r.readResponse(); err != nil {
		return err
	}
	return r.readEnd()
}

func (r *hitReader) openReply(body io.Reader) {
	r.body.reader, r.body.byteCount, r.body.err = body, 0, nil
	r.body.maxByteCount = r.connector.capabilities.MaxRowBytes + maxUnusedHitBytes
	// A document holds whatever its writer sent, and the checks of a row come later.
	r.decoder = jsontext.NewDecoder(&r.body, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// readResponse reads the object that answers one search.
func (r *hitReader) readResponse() error {
	var (
		status      int
		failure     json.RawMessage
		hasTimedOut bool
		clusters    shardCounts
	)
	r.shards, r.totalHits.Value = nil, 0
	targets := map[string]any{"timed_out": &hasTimedOut, "_shards": &r.shards, "_clusters": &clusters}
	if r.check.isInline {
		targets["status"], targets["error"] = &status, &failure
	}
	err := r.readObject(func(name string) error {
		if name == "hits" {
			return r.readObject(r.readHits)
		}
		return r.decodeValue(targets[name])
	})
	switch {
	case err != nil && !r.isResumable(err):
		return err
	case failure != nil:
		return r.connector.classifyResponseError(status, failure)
	case hasTimedOut:
		return errSearchTimeout
	case clusters.Successful < clusters.Total:
		return source.Errorf(api.SourceUnreachable, "only %d of %d clusters answered", clusters.Successful, clusters.Total)
	case err != nil: // The hits before the error count, so they must not be partial results.
		return cmp.Or(r.connector.checkShards(r.mapping, r.shards), err)
	}
	return nil
}

// readEnd verifies the checksum of gzip and the counts of shards, and lets the connection be used again.
func (r *hitReader) readEnd() error {
	if _, err := r.decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return r.classifyError(err)
	}
	return r.connector.checkShards(r.mapping, r.shards)
}

func (r *hitReader) classifyError(err error) error {
	if r.body.err != nil {
		return r.body.err
	}
	return httpsource.ClassifyBodyError(err)
}

// decodeValue skips the value if target is nil.
func (r *hitReader) decodeValue(target any) error {
	var err error
	if target == nil {
		err = r.decoder.SkipValue()
	} else {
		err = jsonv2.UnmarshalDecode(r.decoder, target)
	}
	if err != nil {
		return r.classifyError(err)
	}
	return nil
}

// readContainer calls readItem for each item of the object or array between opening and closing.
func (r *hitReader) readContainer(opening, closing jsontext.Kind, readItem func() error) error {
	if token, err := r.decoder.ReadToken(); token.Kind() != opening {
		return r.classifyError(err)
	}
	for kind := r.decoder.PeekKind(); kind != closing && kind != jsontext.KindInvalid; kind = r.decoder.PeekKind() {
		if err := readItem(); err != nil {
			return err
		}
	}
	if _, err := r.decoder.ReadToken(); err != nil {
		return r.classifyError(err)
	}
	return nil
}

func (r *hitReader) readObject(readMember func(name string) error) error {
	return r.readContainer('{', '}', func() error {
		token, err := r.decoder.ReadToken()
		if err != nil {
			return r.classifyError(err)
		}
		return readMember(token.String())
	})
}

func (r *hitReader) readHits(name string) error {
	switch name {
	case "hits":
		return r.readContainer('[', ']', r.readHit)
	case "total":
		return r.decodeValue(&r.totalHits)
	default:
		return r.decodeValue(nil)
	}
}

func (r *hitReader) readHit() error {
	var current hit
	startOffset := r.decoder.InputOffset()
	if err := r.decodeValue(&current); err != nil {
		return err
	}
	r.maxHitBytes = max(r.maxHitBytes, r.decoder.InputOffset()-startOffset)
	r.body.byteCount = 0
	key, err := r.parseKey(current.Sort)
	if err != nil {
		return err
	}
	// Advance must reject a surplus hit and a repeated key, which a search that resumes after lastKey would skip.
	if r.remainingHitCount > 0 && (r.lastKey == nil || key != *r.lastKey) {
		if err := r.checkFractions(&current); err != nil {
			return err
		}
	}
	r.lastKey = &key
	r.remainingHitCount--
	r.row.Cursor, err = r.page.Advance(key)
	if r.row.Cursor == nil {
		return err
	}
	err = r.buildRow(key.ID, &current, 0)
	if maxRowBytes := r.connector.capabilities.MaxRowBytes; err == nil && len(r.row.JSON) > maxRowBytes {
		// Only the shortened row has the part that unsearchable:true selects.
		readsParts := slices.Contains(r.residual.ListFields(), query.UnsearchablePartsField)
		if !readsParts && !match.Compile(r.residual).Match(&r.row.Record) {
			return nil // Only the wider query of the cluster has selected it.
		}
		err = r.buildRow(key.ID, &current, maxRowBytes)
	}
	if err != nil {
		return err
	}
	r.row.Locator = keyset.AppendLocator(r.row.Locator[:0], key.ID)
	return r.yield(&r.row)
}

// buildRow sets row. maxRowBytes is that of store.RowBuilder.
func (r *hitReader) buildRow(id string, current *hit, maxRowBytes int) error {
	for _, member := range r.members {
		if current.Source == nil && r.mapping.needsSource(member) {
			return errMissingSource
		}
		r.addMember(member, current)
	}
	r.builder.MaxRowBytes = maxRowBytes
	if r.builder.BuildRow(id, &r.row.Record) != nil {
		return errMalformedReply
	}
	return nil
}

// parseKey reads the sort values as text, because they have more digits than a float64.
func (r *hitReader) parseKey(values []json.RawMessage) (key keyset.Key, err error) {
	if r.order != source.OrderSource && len(values) > 0 {
		last := len(values) - 1
		key.Time, err = r.mapping.dateByPath[r.connector.findPath(keyset.TimeField)].parseSortValues(values[:last])
		if err != nil {
			return key, err
		}
		values = values[last:]
	}
	if len(values) != 1 {
		return key, errMalformedReply
	}
	number, numberErr := strconv.ParseInt(string(values[0]), 10, 64)
	switch {
	case string(values[0]) == "null":
		return key, errMissingID
	case r.mapping.hasIntegerID() && numberErr == nil:
		r.hasExtremeID = r.hasExtremeID || slices.Contains(missingSortValues, number)
		key.ID = strconv.FormatInt(number, 10)
	case r.mapping.hasIntegerID() || json.Unmarshal(values[0], &key.ID) != nil:
		return key, errMalformedReply
	}
	return key, nil
}
