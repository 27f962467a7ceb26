package server

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/filename"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

const contentBufferBytes = 64 << 10

// extensionByMediaType lists the media types that a download keeps. A browser runs none of them as a page, a script
// or a style sheet. Any other is served as application/octet-stream.
var extensionByMediaType = map[string]string{"message/rfc822": ".eml", "application/json": ".json", "application/pdf": ".pdf"}

// readRecordRequest decodes the parameters source, id and uid_validity into x.recordRequest.
func (x *exchange) readRecordRequest() error {
	parameters, err := url.ParseQuery(x.request.URL.RawQuery)
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "the parameters are malformed (%v); percent-encode source and id", err)
	}
	for name := range parameters {
		if name != "source" && name != "id" && name != api.UIDValidityField {
			return api.NewProblem(api.CodeInvalidRequest, "unknown parameter %.64q; expected source and id, each percent-encoded, and optionally uid_validity", name)
		}
	}
	for _, name := range []string{"source", "id"} {
		if values := parameters[name]; len(values) != 1 || values[0] == "" || len(values[0]) > api.MaxRecordIDBytes {
			return api.NewProblem(api.CodeInvalidRequest, "the parameter %s is required, once, with 1 to %d bytes", name, api.MaxRecordIDBytes)
		}
	}
	x.recordRequest = &api.RecordReference{Source: parameters.Get("source"), ID: parameters.Get("id")}
	if values, isSet := parameters[api.UIDValidityField]; isSet {
		uidValidity, err := strconv.ParseUint(values[0], 10, 32)
		if err != nil || uidValidity == 0 || len(values) > 1 {
			return api.NewProblem(api.CodeInvalidRequest,
				"the parameter uid_validity must be given at most once, as a number from 1 to 4294967295")
		}
		x.recordRequest.UIDValidity = uint32(uidValidity)
	}
	return nil
}

func handleRecord(x *exchange) error {
	if err := x.readRecordRequest(); err != nil {
		return err
	}
	return x.backend.Engine.FetchRecord(x.request.Context(), x.getCaller(), *x.recordRequest, func(row *api.Row) error {
		if err := x.auditRecord(); err != nil {
			return err
		}
		x.rowCount++
		return x.writeJSON(http.StatusOK, contentTypeJSON, row)
	})
}

func handleContent(x *exchange) error {
	if err := x.readRecordRequest(); err != nil {
		return err
	}
	// HTTP/1.0 has no chunks, so only a Content-Length shows a cut. An original of unknown length is then read twice.
	measuredByteCount := int64(-1)
	err := x.streamContent(func(content *source.Content) (err error) {
		if content.ByteCount >= 0 || x.request.ProtoAtLeast(1, 1) || x.request.Method == http.MethodHead {
			return x.writeContent(content)
		}
		measuredByteCount, err = io.Copy(io.Discard, content.Body)
		return err
	})
	if err != nil || measuredByteCount < 0 {
		return err
	}
	return x.streamContent(func(content *source.Content) error {
		engine.RequireContentLength(content, measuredByteCount)
		return x.writeContent(content)
	})
}

func (x *exchange) streamContent(emit func(*source.Content) error) error {
	return x.backend.Engine.StreamContent(x.request.Context(), x.getCaller(), *x.recordRequest, emit)
}

// writeContent sends the header with the first bytes, so that a failure before them is an ordinary problem response.
func (x *exchange) writeContent(content *source.Content) error {
	body := bufio.NewReaderSize(content.Body, contentBufferBytes)
	if _, err := body.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := x.auditRecord(); err != nil {
		return err
	}
	x.rowCount++
	setDownloadHeaders(x.Header(), content, x.recordRequest)
	// A proxy may lose the framing of the chunks. The trailer of gzip shows the client the end on any path.
	needsTrailer := content.ByteCount < 0 && acceptsGzip(x.request.Header.Get("Accept-Encoding"))
	if needsTrailer {
		x.Header().Set("Content-Encoding", "gzip")
	}
	x.WriteHeader(http.StatusOK)
	if x.request.Method == http.MethodHead {
		return nil
	}
	if !needsTrailer {
		_, err := body.WriteTo(contentWriter{x})
		return err
	}
	encoder, _ := gzip.NewWriterLevel(contentWriter{x}, gzip.NoCompression) // The level is valid.
	if _, err := body.WriteTo(encoder); err != nil {
		return err
	}
	return encoder.Close()
}

// contentWriter clears the write deadline after each write, so that it does not run while the source is read.
type contentWriter struct{ exchange *exchange }

func (w contentWriter) Write(data []byte) (int, error) {
	defer w.exchange.setWriteDeadline(time.Time{})
	return w.exchange.Write(data)
}

func setDownloadHeaders(header http.Header, content *source.Content, reference *api.RecordReference) {
	mediaType, _, _ := mime.ParseMediaType(content.MediaType) // A malformed type is not in the table.
	extension, isKept := extensionByMediaType[mediaType]
	if !isKept {
		mediaType = "application/octet-stream"
	}
	name := cmp.Or(content.FileName, reference.Source+"-"+reference.ID+extension)
	if path.Ext(name) == "" {
		name += extension
	}
	header.Set("Content-Type", mediaType)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": filename.Sanitize(name)}))
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	if content.ByteCount >= 0 {
		header.Set("Content-Length", strconv.FormatInt(content.ByteCount, 10))
	}
}
