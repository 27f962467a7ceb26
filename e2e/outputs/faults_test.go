package outputs

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"

	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

type faultKind string

const (
	// faultForbidden and faultServerError replace the reply with the status 403 and 500.
	faultForbidden   faultKind = "forbidden"
	faultServerError faultKind = "server error"
	// faultAborted closes the connection in the middle of the body.
	faultAborted faultKind = "aborted"
	// faultTruncated omits the last line of the body, and ends the reply normally. It keeps any Content-Length.
	faultTruncated faultKind = "truncated"
	// faultForeignPage replaces the reply with the sign-in page of a proxy.
	faultForeignPage faultKind = "foreign page"
)

// fault applies to the requests for one resource, from the one with firstIndex on.
type fault struct {
	resource   string
	firstIndex int
	kind       faultKind
}

// faultInjector counts the requests for each resource, and applies one fault.
type faultInjector struct {
	mutex                  sync.Mutex
	fault                  fault
	requestCountByResource map[string]int
	injectionCount         int
}

// setFault starts a new count, and returns the last one with the number of replies that were changed. The zero fault changes none.
func (i *faultInjector) setFault(next fault) (requestCountByResource map[string]int, injectionCount int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	requestCountByResource, injectionCount = i.requestCountByResource, i.injectionCount
	i.fault, i.requestCountByResource, i.injectionCount = next, map[string]int{}, 0
	return requestCountByResource, injectionCount
}

// selectFaultKind counts request, and returns "" if its reply stays unchanged.
func (i *faultInjector) selectFaultKind(request *http.Request) faultKind {
	resource := request.URL.Path
	if parameters := request.URL.Query(); parameters.Has("id") {
		resource += fmt.Sprintf(" %s %s", parameters.Get("source"), parameters.Get("id"))
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.requestCountByResource == nil {
		return ""
	}
	i.requestCountByResource[resource]++
	if resource != i.fault.resource || i.requestCountByResource[resource] <= i.fault.firstIndex {
		return ""
	}
	i.injectionCount++
	return i.fault.kind
}

func (i *faultInjector) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The server closes the body when the reply starts, which would fail a proxy that has not seen its end yet.
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		switch kind := i.selectFaultKind(request); kind {
		case "":
			next.ServeHTTP(writer, request)
		case faultForbidden:
			s3mock.WriteError(writer, request, http.StatusForbidden, "AccessDenied")
		case faultServerError:
			s3mock.WriteError(writer, request, http.StatusInternalServerError, "InternalError")
		case faultForeignPage:
			_, _ = io.WriteString(writer, "<!DOCTYPE html>\n<html><body>Sign in</body></html>\n")
		default:
			writePartialReply(writer, request, next, kind)
		}
	})
}

func writePartialReply(writer http.ResponseWriter, request *http.Request, next http.Handler, kind faultKind) {
	if request.URL.Path == "/v1/export" || request.URL.Path == "/v1/count" { // Otherwise a stream has no lines to cut between.
		request.Header.Set("Accept-Encoding", "identity")
	}
	recorder := httptest.NewRecorder()
	next.ServeHTTP(recorder, request)
	maps.Copy(writer.Header(), recorder.Header())
	body := recorder.Body.Bytes()
	if kind == faultTruncated {
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(body[:bytes.LastIndexByte(body[:max(len(body)-1, 0)], '\n')+1])
		return
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(recorder.Code)
	_, _ = writer.Write(body[:len(body)/2])
	_ = http.NewResponseController(writer).Flush()
	panic(http.ErrAbortHandler)
}
