package network

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ClassifyError returns the failure of a connection or of a wait for a reply. The detail is chosen from
// constants, because the text of err may hold the URL with its query, or bytes of the reply.
func ClassifyError(err error) *source.Error {
	if failure, ok := errors.AsType[*source.Error](err); ok {
		return failure
	}
	if IsInterrupted(err) {
		return &source.Error{Code: api.SourceTimeout, Detail: "no reply in time", IsConnectionFailure: true}
	}
	return &source.Error{Code: api.SourceUnreachable, Detail: describeConnectionError(err), IsConnectionFailure: true}
}

// IsInterrupted reports whether err stands for a deadline or a cancellation.
func IsInterrupted(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return (isNetworkError && networkError.Timeout()) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

func describeConnectionError(err error) string {
	operationError, isOperationError := errors.AsType[*net.OpError](err)
	switch {
	case isOperationError && operationError.Op == proxyOperation:
		return "proxy: " + describeConnectionError(operationError.Err)
	case hasType[*net.DNSError](err):
		return "the host name does not resolve"
	case hasType[x509.UnknownAuthorityError](err):
		return "the TLS certificate is signed by an unknown authority; set tls.ca_file"
	case hasType[x509.HostnameError](err):
		return "the TLS certificate is not valid for the host; check url or set tls.server_name"
	case hasType[*tls.CertificateVerificationError](err):
		return "the TLS certificate is expired or otherwise invalid"
	case errors.Is(err, http.ErrSchemeMismatch), hasType[tls.RecordHeaderError](err):
		return "the server does not speak TLS; check the scheme and the port of url"
	case isOperationError && operationError.Op == "remote error":
		return "the server refused the TLS handshake; check tls.certificate_file"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "connection refused"
	case errors.Is(err, syscall.ECONNRESET), errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return "the connection was closed before the reply"
	default:
		return "the connection failed"
	}
}

func hasType[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
