package rest

import (
	"bytes"
	"net/http"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// reserveKeptReply charges what httpsource.BufferBody has not, for one of the many replies that a page keeps at once.
func reserveKeptReply(memory source.MemoryAccount, byteCount int) error {
	if memory == nil {
		return nil
	}
	return memory.Reserve(min(byteCount, httpsource.UnreservedBytes))
}

// readJSON buffers the body of response, because the paths of a source may address any part of it.
func readJSON(response *http.Response, maxBytes int64, memory source.MemoryAccount) (gjson.Result, error) {
	body, err := httpsource.BufferBody(response, maxBytes, memory)
	if err != nil {
		return gjson.Result{}, err
	}
	text := bytes.TrimSpace(bytes.TrimPrefix(body, []byte("\uFEFF")))
	if length, err := record.SkipValue(text); err != nil || length != len(text) {
		return gjson.Result{}, newInvalidReplyError("the reply is not one complete JSON value")
	}
	// Nothing writes to body again, and gjson.ParseBytes would copy it.
	return gjson.Parse(unsafe.String(unsafe.SliceData(text), len(text))), nil
}
