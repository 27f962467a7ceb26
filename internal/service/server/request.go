package server

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// A body of more than smallBodyBytes, or of unknown length and not ended by then, needs one of
	// Server.largeBodySlots. A request with a token is always small.
	smallBodyBytes = 8 << 10

	// The bounds on reading a body that was refused as too large.
	maxDiscardedBytes = 16 << 20
	discardTimeout    = 2 * time.Second

	jsonWhitespace = " \t\r\n"
	byteOrderMark  = "\uFEFF"
)

// member describes one member of a request body.
type member struct {
	name         string
	expectedType string
	getTarget    func(*api.ExplainRequest) any
}

var searchMembers = []member{
	{"query", "a string", func(r *api.ExplainRequest) any { return &r.Query }},
	{"page_token", "a string", func(r *api.ExplainRequest) any { return &r.PageToken }},
	{"page_size", "an integer", func(r *api.ExplainRequest) any { return &r.PageSize }},
	{"sources", "an array of strings", func(r *api.ExplainRequest) any { return &r.Sources }},
	{"order", "a string", func(r *api.ExplainRequest) any { return &r.Order }},
	{"start_time", "a string", func(r *api.ExplainRequest) any { return &r.StartTime }},
	{"read_mode", "a string", func(r *api.ExplainRequest) any { return &r.ReadMode }},
	{"allow_incomplete", "true or false", func(r *api.ExplainRequest) any { return &r.AllowIncomplete }},
	{"drop_sources", "an array of strings", func(r *api.ExplainRequest) any { return &r.DropSources }},
	{"restart_sources", "an array of strings", func(r *api.ExplainRequest) any { return &r.RestartSources }},
	{"profile", "true or false", func(r *api.ExplainRequest) any { return &r.Profile }},
}

var explainMembers = append(slices.Clip(searchMembers),
	member{"count", "true or false", func(r *api.ExplainRequest) any { return &r.Count }})

var countMembers = append(slices.Clip(searchMembers),
	member{"terms", "an array of strings", func(r *api.ExplainRequest) any { return &r.Terms }})

// readRequest reads and decodes the body. The Content-Type is ignored, so that `curl -d` works; cross-origin
// forms are refused by the authenticator.
func (x *exchange) readRequest(members []member) (*api.ExplainRequest, error) {
	if x.request.ContentLength > api.MaxRequestBytes {
		return nil, newTooLargeProblem()
	}
	pooled := getBuffer()
	defer pooled.release()
	pooled.bytes = slices.Grow(pooled.bytes, smallBodyBytes+bytes.MinRead)
	body := bytes.NewBuffer(pooled.bytes)
	_, err := body.ReadFrom(io.LimitReader(x.request.Body, smallBodyBytes))
	if err == nil && body.Len() == smallBodyBytes {
		if !x.server.largeBodySlots.tryAcquire(x.identity.ID) {
			x.searchRequest = new(api.SearchRequest) // The refusal is audited, without a query.
			return nil, newRetryableProblem("the node is reading too many large request bodies")
		}
		defer x.server.largeBodySlots.release(x.identity.ID)
		_, err = body.ReadFrom(http.MaxBytesReader(x.writer, x.request.Body, api.MaxRequestBytes-smallBodyBytes))
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, newTooLargeProblem()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // This process may have been paused.
		return nil, newRetryableProblem("the request body was not read within its timeout")
	}
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the request body was cut short")
	}
	request, err := decodeRequest(body.Bytes(), members)
	if err == nil {
		x.searchRequest = &request.SearchRequest
	}
	return request, err
}

// discardBody sends the response and then reads the rest of the request. Closing a connection with unread data
// resets it, and a client that is still sending would see the reset instead of the response.
func (x *exchange) discardBody() {
	if x.flush() == nil && http.NewResponseController(x.writer).SetReadDeadline(time.Now().Add(discardTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, x.request.Body, maxDiscardedBytes) // The response is complete either way.
	}
}

func newTooLargeProblem() *api.Problem {
	return api.NewProblem(api.CodeRequestTooLarge, "the request body exceeds %d bytes", api.MaxRequestBytes)
}

// decodeRequest is stricter than encoding/json, which accepts duplicate members, names in any letter case and
// invalid UTF-8. It is also several times faster on a token. The result does not point into body.
func decodeRequest(body []byte, members []member) (*api.ExplainRequest, error) {
	body = bytes.TrimRight(bytes.TrimPrefix(body, []byte(byteOrderMark)), jsonWhitespace)
	if err := checkObject(body); err != nil {
		return nil, err
	}
	request := new(api.ExplainRequest)
	var seenMask uint
	// The syntax is valid, so one punctuation byte precedes each name and each value.
	for rest := bytes.TrimLeft(body, jsonWhitespace); len(rest) > 1; {
		var rawName, value []byte
		rawName, rest = cutValue(rest)
		if len(rawName) == 0 {
			break
		}
		value, rest = cutValue(rest)
		name := string(record.AppendUnescaped(nil, rawName[1:len(rawName)-1]))
		index := slices.IndexFunc(members, func(m member) bool { return m.name == name })
		switch {
		case index < 0:
			return nil, newUnknownMemberProblem(name, members)
		case seenMask&(1<<index) != 0:
			return nil, api.NewProblem(api.CodeInvalidRequest, "the member %q appears twice", name)
		case decodeValue(value, members[index].getTarget(request)) != nil:
			return nil, api.NewProblem(api.CodeInvalidRequest, "%s must be %s", name, members[index].expectedType)
		}
		seenMask |= 1 << index
	}
	return request, nil
}

func hasUnpairedSurrogate(body []byte) bool {
	const escapeLength = len(`\uD800`)
	for {
		start := bytes.IndexByte(body, '\\')
		if start < 0 {
			return false
		}
		body = body[start:]
		switch first := parseUnicodeEscape(body); {
		case !utf16.IsSurrogate(first):
			body = body[min(2, len(body)):]
		case utf16.DecodeRune(first, parseUnicodeEscape(body[escapeLength:])) == utf8.RuneError:
			return true
		default:
			body = body[2*escapeLength:]
		}
	}
}

// parseUnicodeEscape returns the code unit of the \uXXXX that starts text, or -1 if there is none.
func parseUnicodeEscape(text []byte) rune {
	var unit [2]byte
	digits, hasPrefix := bytes.CutPrefix(text, []byte(`\u`))
	if !hasPrefix || len(digits) < 4 {
		return -1
	}
	if _, err := hex.Decode(unit[:], digits[:4]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}

func checkObject(body []byte) error {
	if !utf8.Valid(body) {
		return api.NewProblem(api.CodeInvalidRequest, "the request body is not valid UTF-8")
	}
	if hasUnpairedSurrogate(body) {
		return api.NewProblem(api.CodeInvalidRequest, "the request body has the escape of an unpaired surrogate, which is no character")
	}
	if !bytes.HasPrefix(bytes.TrimLeft(body, jsonWhitespace), []byte("{")) {
		return api.NewProblem(api.CodeInvalidRequest, `the request body must be a JSON object, such as {"query": "*"}`)
	}
	if length, err := record.SkipValue(body); err == nil && length == len(body) {
		return nil
	}
	if syntaxError, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(body, new(struct{}))); ok {
		return api.NewProblem(api.CodeInvalidRequest, "the request body is not valid JSON at byte %d: %v", syntaxError.Offset, syntaxError)
	}
	return api.NewProblem(api.CodeInvalidRequest, "the request body is nested too deeply")
}

// cutValue skips one punctuation byte and splits off the JSON value after it, which is empty if there is none.
func cutValue(text []byte) (value, rest []byte) {
	text = bytes.TrimLeft(text[1:], jsonWhitespace)
	length, _ := record.SkipValue(text)
	return text[:length], bytes.TrimLeft(text[length:], jsonWhitespace)
}

func decodeValue(value []byte, target any) error {
	if text, ok := target.(*string); ok && value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
		*text = string(value[1 : len(value)-1])
		return nil
	}
	return json.Unmarshal(value, target)
}

func newUnknownMemberProblem(name string, members []member) *api.Problem {
	if name == "next_page_token" {
		return api.NewProblem(api.CodeInvalidRequest, `unknown member "next_page_token"; send its value as "page_token"`)
	}
	names := make([]string, len(members))
	for index, known := range members {
		names[index] = known.name
	}
	return api.NewProblem(api.CodeInvalidRequest, "unknown member %.64q%s", name, suggest.FormatHint(name, names))
}
