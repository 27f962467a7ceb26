package native

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// errValueTooLarge is translated by the caller of readValue, which knows what the value is.
var errValueTooLarge = errors.New("JSON value exceeds its limit")

// jsonStream reads the tokens and values of one JSON text through a sliding window.
type jsonStream struct {
	reader io.Reader
	// storage backs the window, and unread is the part of it that has been received and not consumed.
	storage, unread []byte
	// err follows the bytes in unread.
	err error
	// overheadBudget is the remaining allowance for bytes outside rows: white space, names, cursors and unknown members.
	overheadBudget int
	// memory may be nil.
	memory source.MemoryAccount
	// byteCount counts the bytes read. window is from windowPool, once these have filled the first storage.
	byteCount int
	window    *[windowBytes]byte
}

var windowPool = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// fill reads until unread holds length bytes or the reader has ended.
func (s *jsonStream) fill(length int) {
	if s.window == nil && max(s.byteCount, length) >= len(s.storage) && s.err == nil {
		s.err = reserveMemory(s.memory, windowBytes)
		if s.err != nil {
			return
		}
		s.window = windowPool.Get().(*[windowBytes]byte)
		s.storage = s.window[:]
	}
	if length > len(s.storage) && s.err == nil {
		s.err = reserveMemory(s.memory, length-len(s.storage))
		if s.err != nil {
			return
		}
		s.storage = make([]byte, length)
	}
	end := copy(s.storage, s.unread)
	for end < length && s.err == nil {
		var count int
		count, s.err = s.reader.Read(s.storage[end:])
		end += count
		s.byteCount += count
	}
	s.unread = s.storage[:end]
}

func reserveMemory(memory source.MemoryAccount, byteCount int) error {
	if memory == nil {
		return nil
	}
	return memory.Reserve(byteCount)
}

// getEndError explains why the text stops before its end.
func (s *jsonStream) getEndError() error {
	if errors.Is(s.err, io.EOF) {
		return newInvalidError("the reply ends inside its JSON object")
	}
	return s.err
}

// skipSpace consumes white space, and returns false if nothing follows it.
func (s *jsonStream) skipSpace() (bool, error) {
	for {
		for len(s.unread) > 0 {
			if next := s.unread[0]; next != ' ' && next != '\n' && next != '\r' && next != '\t' {
				return true, nil
			}
			s.unread = s.unread[1:]
			s.overheadBudget--
			if s.overheadBudget < 0 {
				return false, newOverheadError()
			}
		}
		if s.err != nil {
			return false, nil
		}
		s.fill(1)
	}
}

// accept consumes the next token if it is expected.
func (s *jsonStream) accept(expected byte) (bool, error) {
	if err := s.seekToken(); err != nil || s.unread[0] != expected {
		return false, err
	}
	s.unread = s.unread[1:]
	return true, nil
}

func (s *jsonStream) seekToken() error {
	if len(s.unread) > 0 && s.unread[0] > ' ' {
		return nil
	}
	return s.skipToToken()
}

func (s *jsonStream) skipToToken() error {
	hasToken, err := s.skipSpace()
	if err == nil && !hasToken {
		return s.getEndError()
	}
	return err
}

// expect consumes the next token, and fails with detail unless it is expected.
func (s *jsonStream) expect(expected byte, detail string) error {
	isAccepted, err := s.accept(expected)
	if err == nil && !isAccepted {
		return newInvalidError(detail)
	}
	return err
}

// readList calls readElement for each element of an array, or each member of an object, up to closing.
func (s *jsonStream) readList(closing byte, readElement func() error) error {
	for isFirst := true; ; isFirst = false {
		if !isFirst && len(s.unread) > 0 && s.unread[0] == ',' { // This is nearly always what follows a row.
			s.unread = s.unread[1:]
		} else if isClosed, err := s.accept(closing); isClosed || err != nil {
			return err
		} else if !isFirst {
			if err := s.expect(',', malformedDetail); err != nil {
				return err
			}
		}
		if err := readElement(); err != nil {
			return err
		}
	}
}

// readValue consumes the value that parse recognizes, and returns its text, which is valid until the next call.
// An incomplete value is parsed again only once its available bytes have doubled, so the time is linear.
func (s *jsonStream) readValue(maxBytes int, parse func([]byte) (int, error)) ([]byte, error) {
	if err := s.seekToken(); err != nil {
		return nil, err
	}
	for {
		length, err := parse(s.unread)
		isIncomplete := err != nil && errors.Is(err, record.ErrIncomplete)
		switch {
		case err == nil && length <= maxBytes:
			value := s.unread[:length]
			s.unread = s.unread[length:]
			return value, nil
		case err == nil, isIncomplete && len(s.unread) > maxBytes:
			return nil, errValueTooLarge
		case !isIncomplete:
			return nil, newInvalidError(err.Error())
		case s.err != nil:
			return nil, s.getEndError()
		}
		s.fill(min(2*len(s.unread), maxBytes+1))
	}
}

// readOverhead consumes a value that is not a row.
func (s *jsonStream) readOverhead() ([]byte, error) {
	value, err := s.readValue(s.overheadBudget, record.SkipValue)
	if errors.Is(err, errValueTooLarge) {
		return nil, newOverheadError()
	}
	s.overheadBudget -= len(value)
	return value, err
}

// skipByteOrderMark consumes the UTF-8 mark that some frameworks write, as RFC 8259 permits.
func (s *jsonStream) skipByteOrderMark() {
	const mark = "\uFEFF"
	s.fill(len(mark))
	s.unread = bytes.TrimPrefix(s.unread, []byte(mark))
}

// expectEnd fails unless only white space remains and the reader ends cleanly.
func (s *jsonStream) expectEnd() error {
	hasToken, err := s.skipSpace()
	switch {
	case err != nil:
		return err
	case hasToken:
		return newInvalidError("the reply continues after its JSON object")
	case errors.Is(s.err, io.EOF):
		return nil
	}
	return s.err
}

const malformedDetail = "the reply is not valid JSON"

func newInvalidError(detail string) error {
	return &source.Error{Code: api.SourceInvalidResponse, Detail: detail}
}

func newOverheadError() error {
	return source.Errorf(api.SourceOverlongPage, "the reply holds more than %d bytes outside its rows", baseOverheadBytes)
}
