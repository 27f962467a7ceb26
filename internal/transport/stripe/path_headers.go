package stripe

import (
	"net/http"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

// StatePath adds lossHeader and serverDelayHeader to the responses of next, which serves whole replies or stripes.
func (t *Table) StatePath(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket, isKnown := request.Context().Value(socketKey{}).(*acceptedSocket); isKnown && t.loss.addPath(socket, rawconn.InspectPath(socket.Conn)) {
			writer.Header().Set(lossHeader, "1")
		}
		next.ServeHTTP(&delayWriter{ResponseWriter: writer, startTime: time.Now()}, request)
	})
}

type delayWriter struct {
	http.ResponseWriter
	startTime time.Time
	hasHeader bool
}

func (w *delayWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *delayWriter) WriteHeader(status int) {
	w.hasHeader = true
	w.Header().Set(serverDelayHeader, strconv.FormatInt(time.Since(w.startTime).Microseconds(), 10))
	w.ResponseWriter.WriteHeader(status)
}

func (w *delayWriter) Write(data []byte) (int, error) {
	if !w.hasHeader {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(data)
}
