package wire

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// MaxLiteralBytes bounds one string of a response. Callers request long sections in ranges.
	MaxLiteralBytes = 256 << 20
	// maxLineBytes bounds one response apart from its literals. A SEARCH result of a million UIDs takes half of it.
	maxLineBytes = 16 << 20
	// valueBytes is the memory of one Value.
	valueBytes = 56
	// usualValueCount open values fit into a buffer on the stack.
	usualValueCount = 32
)

// ErrSyntax means that a response is malformed or too long.
var ErrSyntax = errors.New("malformed IMAP response")

// Value is an atom, a string or a parenthesized list. NIL is the zero Value.
type Value struct {
	Bytes  []byte
	List   []Value
	IsList bool
}

// String returns the atom or the string.
func (v Value) String() string { return string(v.Bytes) }

// ParseNumber returns 0 unless the value is a 32-bit number.
func (v Value) ParseNumber() uint32 {
	number, err := strconv.ParseUint(v.String(), 10, 32)
	if err != nil {
		return 0
	}
	return uint32(number)
}

// GetElement returns NIL for an index beyond the list.
func (v Value) GetElement(index int) Value {
	if index >= len(v.List) {
		return Value{}
	}
	return v.List[index]
}

// FindElement returns the element that follows the first one that equals name, in any letter case.
func (v Value) FindElement(name string) Value {
	for index, element := range v.List {
		if bytes.EqualFold(element.Bytes, []byte(name)) {
			return v.GetElement(index + 1)
		}
	}
	return Value{}
}

// Response is one line from the server, with its literals.
type Response struct {
	tag string
	// Name is in upper case, such as "OK", "FETCH" or "EXISTS". Number is the number that precedes it.
	Name   string
	Number uint32
	// Data lists what follows Name, unless the response is a status.
	Data Value
	// Code holds the words of the response code of a status, and Text the rest. Text may quote the command.
	Code []string
	Text string
	// ReservedBytes is the sum of the calls of reserve for this response.
	ReservedBytes int
}

// IsTagged reports whether the response completes a command.
func (r *Response) IsTagged() bool { return r.tag != "*" && r.tag != "+" }

// HasCode reports whether the response code is one of names.
func (r *Response) HasCode(names ...string) bool {
	return len(r.Code) > 0 && slices.Contains(names, strings.ToUpper(r.Code[0]))
}

// reader knows only the lexical grammar, so no content of a response can fail it: a client that also checks the shape
// of BODYSTRUCTURE or ENVELOPE loses the connection over one unusual message.
type reader struct {
	input *bufio.Reader
	// line is the unread part of the current line. remainingBytes counts down from maxLineBytes.
	line           []byte
	remainingBytes int
	reserve        func(byteCount int) error
	// reservedBytes belongs to the current response.
	reservedBytes int
}

func (r *reader) reserveBytes(byteCount int) error {
	r.reservedBytes += byteCount
	return r.reserve(byteCount)
}

func (r *reader) readLine() error {
	for r.line = nil; ; {
		fragment, err := r.input.ReadSlice('\n')
		r.remainingBytes -= len(fragment)
		if r.remainingBytes < 0 {
			return ErrSyntax
		}
		r.line = append(r.line, fragment...)
		if !errors.Is(err, bufio.ErrBufferFull) {
			r.line = bytes.TrimRight(r.line, "\r\n")
			return err
		}
		// A line of short atoms takes far more memory as values.
		if err := r.reserveBytes(len(fragment) * valueBytes / 4); err != nil {
			return err
		}
	}
}

func (r *reader) readWord() string {
	word, rest, _ := bytes.Cut(r.line, []byte(" "))
	r.line = rest
	return string(word)
}

func (r *reader) readResponse() (*Response, error) {
	r.remainingBytes = maxLineBytes
	r.reservedBytes = 0
	if err := r.readLine(); err != nil {
		return nil, err
	}
	response := &Response{tag: r.readWord()}
	if response.tag == "+" {
		return response, nil
	}
	word := r.readWord()
	if number, err := strconv.ParseUint(word, 10, 32); err == nil {
		response.Number, word = uint32(number), r.readWord()
	}
	var err error
	response.Name = strings.ToUpper(word)
	switch response.Name {
	case "OK", "NO", "BAD", "BYE", "PREAUTH":
		response.Text = string(r.line)
		if code, text, isClosed := strings.Cut(response.Text, "]"); isClosed && strings.HasPrefix(code, "[") {
			response.Code, response.Text = strings.Fields(code[1:]), text
		}
	default:
		r.quoteFolderName(response.Name)
		response.Data, err = r.readValues(response.Name == "FETCH")
	}
	response.ReservedBytes = r.reservedBytes
	return response, err
}

// bareNamePatternByResponse captures a folder name that is neither quoted nor a literal.
var bareNamePatternByResponse = map[string]*regexp.Regexp{
	"STATUS": regexp.MustCompile(`^ *([^"{ ].*?) +\([^()]*\) *$`),
	"LIST":   regexp.MustCompile(`^ *\([^()]*\) +\S+ +([^"{ ].*?) *$`),
}

// quoteFolderName adds the quotes that Exchange leaves out around a name with spaces or parentheses.
func (r *reader) quoteFolderName(responseName string) {
	pattern := bareNamePatternByResponse[responseName]
	if pattern == nil {
		return
	}
	if bounds := pattern.FindSubmatchIndex(r.line); bounds != nil {
		name := quoteString(string(r.line[bounds[2]:bounds[3]]))
		r.line = slices.Concat(r.line[:bounds[2]], []byte(name), r.line[bounds[3]:])
	}
}

// readValues reads to the end of the response. With hasSections, an atom such as BODY[HEADER.FIELDS (To)] extends to
// its closing bracket.
func (r *reader) readValues(hasSections bool) (Value, error) {
	// values holds the elements of all open lists, and listStarts the index of the first element of each inner one.
	values, listStarts := make([]Value, 0, usualValueCount), make([]int, 0, usualValueCount)
	for {
		r.line = bytes.TrimLeft(r.line, " ")
		if len(r.line) == 0 {
			if len(listStarts) > 0 {
				return Value{}, ErrSyntax
			}
			return newList(values), nil
		}
		var (
			value Value
			err   error
		)
		switch last := len(listStarts) - 1; r.line[0] {
		case '(':
			listStarts = append(listStarts, len(values))
			r.line = r.line[1:]
			continue
		case ')':
			if last < 0 {
				return Value{}, ErrSyntax
			}
			value = newList(values[listStarts[last]:])
			values, listStarts = values[:listStarts[last]], listStarts[:last]
			r.line = r.line[1:]
		case '"':
			value.Bytes, err = r.readQuoted()
		case '{':
			value.Bytes, err = r.readLiteral()
		default:
			value.Bytes = r.readAtom(hasSections)
		}
		if err != nil {
			return Value{}, err
		}
		values = append(values, value)
	}
}

func newList(elements []Value) Value {
	return Value{List: append([]Value(nil), elements...), IsList: true}
}

func (r *reader) readAtom(hasSections bool) []byte {
	length := 0
	for ; length < len(r.line) && r.line[length] != ' ' && r.line[length] != '(' && r.line[length] != ')'; length++ {
		if hasSections && r.line[length] == '[' {
			length += max(0, bytes.IndexByte(r.line[length:], ']'))
		}
	}
	atom := r.line[:length:length]
	// Elsewhere NIL may be the name of a folder.
	r.line = r.line[length:]
	if hasSections && bytes.EqualFold(atom, []byte("NIL")) {
		return nil
	}
	return atom
}

func (r *reader) readQuoted() ([]byte, error) {
	text := r.line[:0]
	for index := 1; index < len(r.line); index++ {
		if r.line[index] == '"' {
			r.line = r.line[index+1:]
			return slices.Clip(text), nil
		}
		if r.line[index] == '\\' && index+1 < len(r.line) {
			index++
		}
		text = append(text, r.line[index])
	}
	return nil, ErrSyntax
}

func (r *reader) readLiteral() ([]byte, error) {
	length, err := strconv.Atoi(strings.TrimSuffix(string(r.line[1:]), "}"))
	if err != nil || length < 0 || length > MaxLiteralBytes {
		return nil, ErrSyntax
	}
	if err := r.reserveBytes(length); err != nil {
		return nil, err
	}
	literal := allocateLiteral(length)
	if _, err := io.ReadFull(r.input, literal); err != nil {
		return nil, err
	}
	return literal, r.readLine()
}
