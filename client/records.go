package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/filename"
)

// Content is the original of a row: a message or a file, or the row as JSON where the source has no other original.
type Content struct {
	// Body returns io.EOF only after the whole original.
	Body io.Reader
	// FileName is one path element that is safe to create.
	FileName  string
	MediaType string
	// ByteCount is -1 if it is unknown.
	ByteCount int64
}

func formatRecordTarget(path string, reference api.RecordReference) string {
	parameters := url.Values{"source": {reference.Source}, "id": {reference.ID}}
	if reference.UIDValidity != 0 {
		parameters.Set(api.UIDValidityField, strconv.FormatUint(uint64(reference.UIDValidity), 10))
	}
	return path + "?" + parameters.Encode()
}

// FetchRecord returns one row as a page would hold it. A row that does not exist is a problem with api.CodeNotFound.
func (c *Client) FetchRecord(ctx context.Context, reference api.RecordReference) (*api.Row, error) {
	row, err := call[api.Row](ctx, c, http.MethodGet, formatRecordTarget("v1/records", reference), nil)
	if err == nil && row.Fields == nil {
		return nil, errors.New("response is not a fedsearch row: it has no fields")
	}
	return row, err
}

// DownloadContent calls save with the original of a row, which is valid during the call. If the transfer is cut,
// it calls save again with the original from its first byte. Any other error of save ends the download.
func (c *Client) DownloadContent(ctx context.Context, reference api.RecordReference, save func(*Content) error) error {
	for attemptCount := 1; ; attemptCount++ {
		isFinal, err := c.attemptDownload(ctx, reference, save)
		if isFinal {
			return err
		}
		if err := c.waitForRetry(ctx, err, attemptCount); err != nil {
			return err
		}
	}
}

func (c *Client) attemptDownload(ctx context.Context, reference api.RecordReference, save func(*Content) error) (isFinal bool, _ error) {
	response, err := c.sendRequest(ctx, http.MethodGet, formatRecordTarget("v1/records/content", reference), nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	disposition, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
	if disposition != "attachment" {
		// Without this check, the sign-in page of a proxy would be saved as the original.
		return true, errors.New("response is not a fedsearch download: it has no Content-Disposition: attachment")
	}
	body := &contentBody{reader: response.Body}
	err = save(&Content{
		Body: body, FileName: filename.Sanitize(parameters["filename"]),
		MediaType: response.Header.Get("Content-Type"), ByteCount: response.ContentLength,
	})
	return !errors.Is(err, ErrTransferCut), err
}

// ErrTransferCut means that the body of an original ended early, at the source or on the way.
var ErrTransferCut = errors.New("the transfer of the original was cut")

type contentBody struct{ reader io.Reader }

func (b *contentBody) Read(buffer []byte) (int, error) {
	length, err := b.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrTransferCut, err)
	}
	return length, err
}
