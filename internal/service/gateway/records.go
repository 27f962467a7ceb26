package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// contentReadTimeout bounds one read of an original. The whole transfer has no limit, since a file has any size.
	contentReadTimeout = 30 * time.Second
	// contentLeaseBytes is the most of an original that a connector holds at a time.
	contentLeaseBytes  = 2 << 20
	contentBufferBytes = 64 << 10
)

// fetchRecord serves POST /record, whose reply is that of a native source with one row.
func fetchRecord(ctx context.Context, x *exchange) (func(http.ResponseWriter) error, error) {
	reader, canRead := source.GetRecordReader(x.upstream.connector)
	if !canRead {
		return nil, errors.ErrUnsupported
	}
	x.heartbeat.start(x.writer)
	found, err := execute(ctx, &x.transport, x.call, func(ctx context.Context) (found iterator.Match, err error) {
		defer stream.RecoverPanic(&err)
		err = reader.FetchRecord(ctx, x.request.ID, func(row *source.Row) (err error) {
			found, err = x.copyRow(row, nil, x.upstream.capabilities.MaxRowBytes)
			return err
		})
		if err == nil && found.Fields == nil {
			err = source.ErrRecordNotFound
		}
		return found, err
	})
	return func(writer http.ResponseWriter) error {
		_, err := writer.Write(append(site.AppendRow([]byte(`{"rows":[`), &found), `],"next_cursor":null}`...))
		return err
	}, err
}

// openContent reads the first bytes of the original, so that a failure before them is an ordinary problem response.
func openContent(ctx context.Context, x *exchange) (func(http.ResponseWriter) error, error) {
	reader, canRead := source.GetRecordReader(x.upstream.connector)
	if !canRead {
		return nil, errors.ErrUnsupported
	}
	if err := x.Reserve(contentLeaseBytes); err != nil {
		return nil, err
	}
	// The wait in the queue may outlast the write deadline, at which HTTP/2 resets the stream. timedWriter sets a new one.
	_ = http.NewResponseController(x.writer).SetWriteDeadline(time.Time{})
	content, err := x.openDelimitedContent(ctx, reader)
	if err != nil {
		return nil, err
	}
	body := bufio.NewReaderSize(timedReader{content.Body, x.cancel}, contentBufferBytes)
	if _, err := body.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, content.Body.Close())
	}
	return func(writer http.ResponseWriter) error {
		defer content.Body.Close()
		// The length is no Content-Length, which would cut a longer body to it, so that the client could not notice.
		header := writer.Header()
		header.Set("Content-Type", "application/octet-stream")
		header.Set(native.GatewayByteCountHeader, strconv.FormatInt(content.ByteCount, 10))
		header.Set(native.GatewayFileNameHeader, url.PathEscape(content.FileName))
		header.Set(native.GatewayMediaTypeHeader, url.PathEscape(content.MediaType))
		header.Set(native.GatewayUIDValidityHeader, strconv.FormatUint(uint64(content.UIDValidity), 10))
		_, err := body.WriteTo(timedWriter{writer})
		return err
	}, nil
}

// openDelimitedContent reads an original of unknown length twice if only its length can show the node a cut.
func (x *exchange) openDelimitedContent(ctx context.Context, reader source.RecordReader) (*source.Content, error) {
	call := scheduler.Call{Caller: x.call.Caller, Class: scheduler.ClassScan}
	content, err := scheduler.OpenContent(ctx, x.upstream.policy, call, reader, x.request.ID)
	if err != nil || content.ByteCount >= 0 || !x.isHTTP10 {
		return content, err
	}
	byteCount, err := io.Copy(io.Discard, timedReader{content.Body, x.cancel})
	if errors.Join(err, content.Body.Close()) != nil { // The text of a driver's error may quote the content.
		return nil, source.Errorf(api.SourceInvalidResponse, "the transfer of the original was cut")
	}
	content, err = scheduler.OpenContent(ctx, x.upstream.policy, call, reader, x.request.ID)
	if err == nil {
		content.ByteCount = byteCount
	}
	return content, err
}

// timedReader calls cancel if one read takes contentReadTimeout.
type timedReader struct {
	reader io.Reader
	cancel context.CancelFunc
}

func (r timedReader) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(contentReadTimeout, r.cancel)
	defer timer.Stop()
	return r.reader.Read(buffer)
}

// timedWriter moves the write deadline, so that it allows for one write and the read after it.
type timedWriter struct{ writer http.ResponseWriter }

func (w timedWriter) Write(data []byte) (int, error) {
	// It fails only for a writer that is not a connection.
	_ = http.NewResponseController(w.writer).SetWriteDeadline(time.Now().Add(writeTimeout + contentReadTimeout))
	return w.writer.Write(data)
}
