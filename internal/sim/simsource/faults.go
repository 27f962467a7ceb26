package simsource

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// faultSet is an immutable list of active faults.
type faultSet struct {
	faults []admin.Fault
	// epoch counts the times that the fault expired_cursors was set.
	epoch int
}

// drawFaults returns the faults that affect one request.
func (f *faultSet) drawFaults() *faultSet {
	if len(f.faults) == 0 {
		return f
	}
	return &faultSet{epoch: f.epoch, faults: slices.DeleteFunc(slices.Clone(f.faults), func(fault admin.Fault) bool {
		isState := fault.Kind == admin.FaultExpiredCursors || len(fault.Rows) > 0
		return !isState && rand.Float64() >= cmp.Or(fault.Probability, 1)
	})}
}

// get returns the zero Fault if kind is not active.
func (f *faultSet) get(kind admin.FaultKind) admin.Fault {
	for _, fault := range f.faults {
		if fault.Kind == kind {
			return fault
		}
	}
	return admin.Fault{}
}

func (f *faultSet) has(kind admin.FaultKind) bool { return f.get(kind).Kind == kind }

func (f *faultSet) getCount(kind admin.FaultKind, defaultCount int) int {
	return cmp.Or(f.get(kind).Count, defaultCount)
}

func (f *faultSet) getDelay(kind admin.FaultKind, defaultDelay time.Duration) time.Duration {
	return cmp.Or(f.get(kind).Delay, defaultDelay)
}

func (f *faultSet) applyEdits(base *stream, state *live.State) editedStream {
	return applyEdits(base, state, f.get(admin.FaultInsertedRows).Rows, f.get(admin.FaultDeletedRows).Rows)
}

type connectionKey struct{}

// closeConnection ends the handler and closes its connection, with all its HTTP/2 streams.
func closeConnection(ctx context.Context) {
	if connection, ok := ctx.Value(connectionKey{}).(net.Conn); ok {
		_ = connection.Close()
	}
	panic(http.ErrAbortHandler)
}

// writeFaultyBody writes a damaged form of body if an active fault calls for one, and reports whether it did.
func writeFaultyBody(ctx context.Context, writer http.ResponseWriter, body []byte, faults *faultSet) bool {
	switch {
	case faults.has(admin.FaultHugeBody):
		writeHugeRow(writer, func(part []byte) []byte { return part })
	case faults.has(admin.FaultGzipBomb):
		writer.Header().Set("Content-Encoding", "gzip")
		writeHugeRow(writer, compressMember)
	case faults.has(admin.FaultMalformedBody):
		_, _ = writer.Write(bytes.Replace(body, []byte(`"next_cursor":`), []byte(`"next_cursor"=`), 1))
	case faults.has(admin.FaultCutBody):
		writeAndFlush(writer, body[:len(body)/2])
		panic(http.ErrAbortHandler)
	case faults.has(admin.FaultDrip):
		delay := faults.getDelay(admin.FaultDrip, 100*time.Millisecond)
		for part := range slices.Chunk(body, 1) {
			writeAndFlush(writer, part)
			if sleep.For(ctx, delay) != nil {
				break
			}
		}
	default:
		return false
	}
	return true
}

func writeAndFlush(writer http.ResponseWriter, data []byte) {
	_, _ = writer.Write(data)
	_ = http.NewResponseController(writer).Flush()
}

var getFiller = sync.OnceValue(func() []byte { return bytes.Repeat([]byte("a"), 1<<20) })

// writeHugeRow writes a valid reply with one row of 1 GiB, in parts that encode transforms. It stops at an error.
func writeHugeRow(writer io.Writer, encode func(part []byte) []byte) {
	const fillerCount = 1024
	filler := encode(getFiller())
	_, err := writer.Write(encode([]byte(`{"rows":[{"id":"1","text":"`)))
	for index := 0; index < fillerCount && err == nil; index++ {
		_, err = writer.Write(filler)
	}
	_, _ = writer.Write(encode([]byte(`"}],"next_cursor":null}`)))
}

// compressMember returns one gzip member. A sequence of members is a valid gzip stream.
func compressMember(part []byte) []byte { return appendGzip(nil, part) }
