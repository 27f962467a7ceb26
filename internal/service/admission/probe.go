package admission

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const probeInterval = 4 * time.Millisecond

// probe times a byte through a pipe, which waits in the same poller and run queues as the reply of a source. A timer alone
// would pass the sockets that are ready but not yet polled, and those are most of a saturated node's backlog.
type probe struct{ reader, writer *os.File }

func newProbe() (*probe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("open the pipe of the lag probe: %w", err)
	}
	return &probe{reader: reader, writer: writer}, nil
}

// run calls recordSample every probeInterval until it returns false.
func (p *probe) run(recordSample func(sample) bool) {
	// The pipe is never closed and holds at most one byte, so neither the write nor the read fails.
	message, buffer := []byte{0}, []byte{0}
	timer := time.AfterFunc(time.Hour, func() { _, _ = p.writer.Write(message) })
	defer timer.Stop()
	for delay := time.Duration(0); recordSample(sample{delay, readCPUTime(), runtime.GOMAXPROCS(0)}); {
		dueTime := time.Now().Add(probeInterval)
		timer.Reset(probeInterval)
		_, _ = p.reader.Read(buffer)
		delay = time.Since(dueTime)
	}
}
