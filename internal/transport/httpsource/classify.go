package httpsource

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// ClassifyStatus returns the failure that an HTTP status stands for, or nil for 200.
func ClassifyStatus(status int, header http.Header) *source.Error {
	return network.ClassifyStatus(status, header)
}

// ClassifyTransportError returns the failure of a request that got no response header.
func ClassifyTransportError(err error) *source.Error { return network.ClassifyError(err) }

// ClassifyReadError returns the failure of a call of Read on a response body. The connection was cut, so it is transient.
func ClassifyReadError(err error) *source.Error {
	failure := ClassifyBodyError(err)
	failure.Transient = failure.Code != api.SourceTimeout
	return failure
}

// ClassifyBodyError returns the failure of decoding a response body.
func ClassifyBodyError(err error) *source.Error {
	if network.IsInterrupted(err) {
		return source.Errorf(api.SourceTimeout, "the reply did not end in time")
	}
	return source.Errorf(api.SourceInvalidResponse, "the reply body is truncated or its encoding is malformed")
}
