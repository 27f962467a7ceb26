package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/api"
)

// maxRequestBytes holds the longest term list, and the positions and the pinned fields of site.MaxStreamCount streams.
const maxRequestBytes = 8 << 20

var getRequestDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxRequestBytes)) // The option is valid.
	return decoder
})

// request is the body of a request other than a site request. Each endpoint reads one member.
type request struct {
	// ID belongs to /record and /content, and Field to /_values.
	ID    string `json:"id"`
	Field string `json:"field"`
}

// readBody returns the decompressed body. Its *api.Problem quotes nothing of the body, since that holds search terms.
func readBody(writer http.ResponseWriter, httpRequest *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
	if err == nil && httpRequest.Header.Get("Content-Encoding") == "zstd" {
		body, err = getRequestDecoder().DecodeAll(body, nil)
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		return nil, api.NewProblem(api.CodeRequestTooLarge, "the body exceeds %d bytes", maxRequestBytes)
	}
	if err != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the body is incomplete, or is not in its Content-Encoding")
	}
	return body, nil
}

func decodeRequest(writer http.ResponseWriter, httpRequest *http.Request) (*request, error) {
	body, err := readBody(writer, httpRequest)
	if err != nil {
		return nil, err
	}
	decoded := &request{}
	if json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), decoded) != nil {
		return nil, api.NewProblem(api.CodeInvalidRequest, "the body is not a JSON object with the member id or field")
	}
	return decoded, nil
}
