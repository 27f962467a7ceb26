package engine

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// contentReadTimeout bounds one read of an original. The whole transfer has no limit, since a file has any size.
	contentReadTimeout = 30 * time.Second
)

// StreamContent calls emit with the original of the row that reference names, and then closes it. Where the source
// has no other original, that is the row as JSON. The body fails unless it is whole; emit returns such an error.
func (e *Engine) StreamContent(ctx context.Context, caller Caller, reference api.RecordReference, emit func(*source.Content) error) error {
	// A download holds its buffer for as long as its client takes, so it shares the bounded memory of the exports.
	err := e.useRecordReader(ctx, caller, reference, limiter.Export, func(lookup *recordLookup) error { return lookup.streamContent(ctx, emit) })
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return e.FetchRecord(ctx, caller, reference, func(row *api.Row) error {
		text := append(appendRow(nil, *row), '\n')
		return emit(&source.Content{Body: io.NopCloser(bytes.NewReader(text)), MediaType: "application/json", ByteCount: int64(len(text))})
	})
}

func (l *recordLookup) streamContent(parent context.Context, emit func(*source.Content) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	content, err := scheduler.OpenContent(ctx, l.bound.Policy, l.call, l.reader, l.ID)
	if err != nil {
		return err
	}
	defer content.Body.Close()
	if err := checkUIDValidity(l.RecordReference, content.UIDValidity); err != nil {
		return err
	}
	isGranted := l.lease.Grow(content.GetBufferBytes(), true)
	if !isGranted {
		return limiter.ErrOverloaded
	}
	checked := *content
	checked.Body = io.NopCloser(&contentReader{body: bufio.NewReader(content.Body), remainingBytes: content.ByteCount, cancel: cancel})
	return emit(&checked)
}

// RequireContentLength makes the body of content, which StreamContent has emitted, fail unless it has byteCount bytes.
func RequireContentLength(content *source.Content, byteCount int64) {
	content.ByteCount = byteCount
	content.Body = io.NopCloser(&contentReader{body: bufio.NewReader(content.Body), remainingBytes: byteCount, cancel: func() {}})
}

// contentReader applies contentReadTimeout and verifies the announced length. It withholds the last bytes of a body
// that turns out to be longer, because a client that has received Content-Length bytes takes them for the whole.
type contentReader struct {
	body *bufio.Reader
	// remainingBytes is negative if the length is unknown.
	remainingBytes int64
	cancel         context.CancelFunc
}

// Read returns io.EOF, a *source.Error, or limiter.ErrOverloaded if the source's owner has failed.
func (r *contentReader) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(contentReadTimeout, r.cancel)
	length, err := r.body.Read(buffer)
	isLengthKnown := r.remainingBytes >= 0
	r.remainingBytes -= int64(length)
	if isLengthKnown && r.remainingBytes == 0 && err == nil {
		_, err = r.body.Peek(1)
	}
	switch isInTime := timer.Stop(); {
	case !isInTime:
		return 0, source.Errorf(api.SourceTimeout, "the original sent no byte for %v", contentReadTimeout)
	case errors.Is(err, limiter.ErrOverloaded):
		return 0, limiter.ErrOverloaded
	case err != nil && !errors.Is(err, io.EOF):
		if failure, ok := errors.AsType[*source.Error](err); ok {
			return 0, failure
		}
		// The text of a driver's error may quote the content.
		return 0, source.Errorf(api.SourceInvalidResponse, "the transfer of the original was cut")
	case isLengthKnown && (r.remainingBytes < 0 || (r.remainingBytes == 0) != (err != nil)):
		return 0, source.Errorf(api.SourceInvalidResponse, "the original does not have the length that the source announced")
	}
	return length, err
}
