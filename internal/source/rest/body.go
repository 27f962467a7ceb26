package rest

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// reservationStep is how much of a body is read between reservations. A page's lease covers the first step.
const reservationStep = 32 << 10

// accountedBody reserves the memory of the buffer into which it is read.
type accountedBody struct {
	io.ReadCloser
	memory          source.MemoryAccount
	unreservedBytes int
	reservationErr  error
}

func (b *accountedBody) Read(buffer []byte) (int, error) {
	if b.memory != nil && b.unreservedBytes >= reservationStep {
		// A bytes.Buffer grows by doubling.
		if b.reservationErr = b.memory.Reserve(2 * b.unreservedBytes); b.reservationErr != nil {
			return 0, b.reservationErr
		}
		b.unreservedBytes = 0
	}
	length, err := b.ReadCloser.Read(buffer[:min(len(buffer), reservationStep)])
	b.unreservedBytes += length
	return length, err
}

// readJSON buffers the body of response, because the paths of a source may address any part of it. memory may be nil.
func readJSON(response *http.Response, maxBytes int64, memory source.MemoryAccount) (gjson.Result, error) {
	body := &accountedBody{ReadCloser: response.Body, memory: memory}
	response.Body = body
	var buffer bytes.Buffer
	if err := httpsource.ReadBody(&buffer, response, maxBytes); err != nil {
		return gjson.Result{}, cmp.Or(body.reservationErr, err)
	}
	text := bytes.TrimSpace(bytes.TrimPrefix(buffer.Bytes(), []byte("\uFEFF")))
	if length, err := record.SkipValue(text); err != nil || length != len(text) {
		return gjson.Result{}, newInvalidReplyError("the reply is not one complete JSON value")
	}
	// Nothing writes to buffer again, and gjson.ParseBytes would copy it.
	return gjson.Parse(unsafe.String(unsafe.SliceData(text), len(text))), nil
}
