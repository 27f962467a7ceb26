package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/link"
)

const maxBodyBytes = 1 << 20

// NewLinkMux serves the settings of listener, and the result of getCounters with the counters of listener and of this process.
func NewLinkMux(listener *link.Listener, getCounters func() Counters) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+CountersPath, func(writer http.ResponseWriter, _ *http.Request) {
		var usage syscall.Rusage
		err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		counters := getCounters()
		counters.Bytes = listener.WrittenBytes.Load()
		counters.AcceptedConnections, counters.OpenConnections = listener.AcceptedConnections.Load(), listener.OpenConnections.Load()
		counters.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
		writeResult(writer, counters, err)
	})
	mux.HandleFunc("GET "+LinkPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeResult(writer, listener.GetSettings(), nil)
	})
	mux.Handle("PATCH "+LinkPath, NewUpdateHandler(listener.GetSettings, func(settings link.Settings) error {
		err := settings.Validate()
		if err == nil {
			listener.SetSettings(settings)
		}
		return err
	}))
	return mux
}

// NewUpdateHandler decodes a request's body over the result of getDefault, which may be nil, and passes it to apply.
// It replies with that value, or with status 400.
func NewUpdateHandler[T any](getDefault func() T, apply func(T) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var value T
		if getDefault != nil {
			value = getDefault()
		}
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&value); err != nil {
			writeResult(writer, nil, fmt.Errorf("decode request body: %w", err))
			return
		}
		writeResult(writer, value, apply(value))
	}
}

func writeResult(writer http.ResponseWriter, result any, err error) {
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result) // The client has gone.
}
