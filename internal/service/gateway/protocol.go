package gateway

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRequestBytes holds the longest query that fits in a token, bound to every field of a mail source.
const maxRequestBytes = 8 << 20

var getRequestDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxRequestBytes)) // The option is valid.
	return decoder
})

// request is the body of POST /search. That of POST /count has only Filter, and that of POST /record and POST /content only ID.
type request struct {
	Filter          json.RawMessage `json:"filter"`
	Order           source.Order    `json:"order"`
	Cursor          *string         `json:"cursor"`
	Limit           int             `json:"limit"`
	RowCursors      bool            `json:"row_cursors"`
	ProgressMarkers bool            `json:"progress_markers"`
	// AnyOrder lets a new stream in the order "source" take any order that the source can seek in.
	AnyOrder bool `json:"any_order"`
	// StreamFormat, if present, asks for that of the reply. Unless it is zero, the reply must have this one.
	StreamFormat *source.StreamFormat `json:"stream_format"`
	MethodRule   source.MethodRule    `json:"method_rule"`
	KeyRules     source.KeyRules      `json:"key_rules"`
	// MaxCursorBytes bounds the cursors of the reply. If it is zero, they fit an entry that the first release printed.
	MaxCursorBytes int `json:"max_cursor_bytes"`
	// MarkerPageSize, MaxFileMemoryBytes, MaxFileBytes and MaxTextBytes are those of source.PageRequest.
	MarkerPageSize     int `json:"marker_page_size"`
	MaxFileMemoryBytes int `json:"max_file_memory_bytes"`
	MaxFileBytes       int `json:"max_file_bytes"`
	MaxTextBytes       int `json:"max_text_bytes"`
	// NeedsCurrentScope asks /describe for the scope that a gateway behind this one states, instead of that of its entry.
	// It asks /search for the scopes in which the reply was read.
	NeedsCurrentScope bool `json:"current_scope"`
	// Range bounds the keys of the rows. The reply is a contiguous part of the stream of Filter that covers it.
	Range json.RawMessage `json:"range"`
	// UsesContract is that of source.PageRequest.
	UsesContract bool `json:"uses_contract"`
	// Sequential is source.PageRequest.ReadsSequentially.
	Sequential bool `json:"sequential"`
	// MarkerIDs asks for the true id and key in each marker of a stream that has keys.
	MarkerIDs   bool `json:"marker_ids"`
	RowLocators bool `json:"row_locators"`
	// Markup is true if the client's walk reads the markup in text fields. A walk that began without that keeps its rows.
	Markup bool `json:"markup"`
	// Residual, OmitsContent and Locators, which are in base64url, are those of source.PageRequest.
	Residual     json.RawMessage `json:"residual"`
	OmitsContent bool            `json:"omits_content"`
	Locators     []string        `json:"locators"`
	ID           string          `json:"id"`
	// Field is the only member of a request to POST /values.
	Field string `json:"field"`
}

// decodeRequest returns an *api.Problem that quotes nothing of the body, since that holds search terms.
func decodeRequest(writer http.ResponseWriter, httpRequest *http.Request) (*request, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
	if err == nil && httpRequest.Header.Get("Content-Encoding") == "zstd" {
		body, err = getRequestDecoder().DecodeAll(body, nil)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return nil, api.NewProblem(api.CodeRequestTooLarge, "the body exceeds %d bytes", maxRequestBytes)
	}
	decoded := &request{Order: source.OrderSource, KeyRules: source.KeyRulesFormat3}
	if err != nil || json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), decoded) != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest,
			"the body is not a JSON object with the members filter, order (a string), cursor (a string or null) and limit (an integer)")
	}
	// Only a node of token format 1 asks for markers without a bound on the cursors.
	if decoded.KeyRules == source.KeyRulesFormat3 && decoded.ProgressMarkers && decoded.MaxCursorBytes == 0 {
		decoded.KeyRules = source.KeyRulesFormat1
	}
	// A node that names no rule may resume without a cursor. It uses this path if a release up to token format 2 printed its entry.
	if decoded.MethodRule == "" && path.Base(httpRequest.URL.Path) == "search" {
		decoded.MethodRule = source.MethodRuleFormat2
	}
	return decoded, nil
}

func (r *request) getStreamFormat() source.StreamFormat {
	if r.StreamFormat == nil {
		return 0
	}
	return *r.StreamFormat
}

func (r *request) validateSearch(capabilities *source.Capabilities) error {
	switch {
	case r.Limit < 1:
		return api.NewProblem(api.CodeInvalidRequest, "limit is %d, expected 1 or more", r.Limit)
	case r.MarkerPageSize < 0 || r.MaxFileMemoryBytes < 0:
		return api.NewProblem(api.CodeInvalidRequest, "marker_page_size is %d and max_file_memory_bytes is %d, expected 0 or more", r.MarkerPageSize, r.MaxFileMemoryBytes)
	case r.Order != source.OrderSource && r.Order != source.OrderNewest && r.Order != source.OrderOldest:
		return api.NewProblem(api.CodeInvalidRequest, `order is %.64q, expected "source", "newest" or "oldest"`, r.Order)
	case r.Order != source.OrderSource && !capabilities.Sortable:
		return source.Errorf(api.SourceReconfigured, "the source is not sortable in the gateway's configuration")
	case len(r.Locators) > api.MaxPageSize:
		return api.NewProblem(api.CodeInvalidRequest, "locators has %d elements, expected at most %d", len(r.Locators), api.MaxPageSize)
	case len(r.Locators) > 0 && !capabilities.HasLocators:
		return source.Errorf(api.SourceReconfigured, "the source has no locators in the gateway's configuration")
	}
	return nil
}

// reply is the result of one scan.
type reply struct {
	rows []replyRow
	// nextCursor is empty at the end of the stream.
	nextCursor string
	// isRecovering is true if the reply has no rows because a search for the position is under way.
	isRecovering bool
	// isUnverified is true if a batch had position.Batch.IsUnverified.
	isUnverified bool
	streamFormat source.StreamFormat
	scopes       []string
	// scannedRowCount and matchCount count what was read from the source, which may extend beyond rows.
	scannedRowCount, matchCount int64
}

type replyRow struct {
	id string
	// fields is a JSON object without the id.
	fields              []byte
	cursor, locator     string
	isMarker, mayRepeat bool
}

// write sends the body of POST /search, with the optional members that asked requests.
func (r *reply) write(output io.Writer, asked *request) error {
	writer := bufio.NewWriter(output) // It keeps its first error for Flush.
	writeArray := func(name string, appendElement func(buffer []byte, index int) []byte) {
		_, _ = writer.WriteString(`"` + name + `":[`)
		var buffer []byte
		separator := ""
		for index := range r.rows {
			buffer = appendElement(append(buffer[:0], separator...), index)
			if len(buffer) > len(separator) {
				_, _ = writer.Write(buffer)
				separator = ","
			}
		}
		_, _ = writer.WriteString("],")
	}
	_ = writer.WriteByte('{')
	if asked.RowCursors {
		writeArray("cursors", r.appendCursor)
	}
	if asked.ProgressMarkers {
		writeArray("markers", r.newIndexAppender(func(row replyRow) bool { return row.isMarker }))
		if mayRepeat := func(row replyRow) bool { return row.mayRepeat }; slices.ContainsFunc(r.rows, mayRepeat) {
			writeArray("repeats", r.newIndexAppender(mayRepeat))
		}
	}
	if asked.RowLocators {
		writeArray("locators", r.appendLocator)
	}
	writeArray("rows", r.appendRow)
	if r.isRecovering {
		_, _ = writer.WriteString(`"recovering":true,`)
	}
	if r.isUnverified {
		_, _ = writer.WriteString(`"unverified":true,`)
	}
	if asked.StreamFormat != nil {
		_, _ = writer.WriteString(`"stream_format":` + strconv.Itoa(int(r.streamFormat)) + ",")
	}
	if len(r.scopes) > 0 {
		encoded, _ := json.Marshal(r.scopes) // Strings cannot fail.
		_, _ = writer.WriteString(`"scopes":` + string(encoded) + ",")
	}
	nextCursor := "null"
	if r.nextCursor != "" {
		nextCursor = strconv.Quote(r.nextCursor)
	}
	_, _ = writer.WriteString(`"next_cursor":` + nextCursor + "}")
	return writer.Flush()
}

func (r *reply) appendCursor(buffer []byte, index int) []byte {
	return record.AppendString(buffer, r.rows[index].cursor)
}

func (r *reply) appendLocator(buffer []byte, index int) []byte {
	return record.AppendString(buffer, base64.RawURLEncoding.EncodeToString([]byte(r.rows[index].locator)))
}

func (r *reply) newIndexAppender(isListed func(replyRow) bool) func([]byte, int) []byte {
	return func(buffer []byte, index int) []byte {
		if !isListed(r.rows[index]) {
			return buffer
		}
		return strconv.AppendInt(buffer, int64(index), 10)
	}
}

func (r *reply) appendRow(buffer []byte, index int) []byte {
	row := &r.rows[index]
	buffer = record.AppendString(append(buffer, `{"id":`...), row.id)
	if len(row.fields) > len("{}") {
		buffer = append(buffer, ',')
	}
	return append(buffer, row.fields[1:]...)
}
