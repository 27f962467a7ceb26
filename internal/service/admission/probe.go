package admission

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

const (
	probeInterval = 4 * time.Millisecond
	// A sample wakes several threads, which is much of the CPU time of a process with little load. So idleProbeInterval follows
	// one that was delayed by less than maxIdleDelay, in a process that has used less than maxIdleUtilization of its cores.
	idleProbeInterval, maxIdleDelay, maxIdleUtilization = 16 * time.Millisecond, 2 * time.Millisecond, 0.25
)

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

// run calls recordSample periodically until it returns false.
func (p *probe) run(recordSample func(sample) bool) {
	// The pipe is never closed and holds at most one byte, so neither the write nor the read fails.
	message, buffer := []byte{0}, []byte{0}
	timer := time.AfterFunc(time.Hour, func() { _, _ = p.writer.Write(message) })
	defer timer.Stop()
	interval := probeInterval
	for last := (sample{0, readCPUTime(), runtime.GOMAXPROCS(0)}); recordSample(last); {
		dueTime := time.Now().Add(interval)
		timer.Reset(interval)
		_, _ = p.reader.Read(buffer)
		next := sample{time.Since(dueTime), readCPUTime(), runtime.GOMAXPROCS(0)}
		utilization := float64(next.cpuTime-last.cpuTime) / float64(interval+next.delay) / float64(next.processorCount)
		if interval, last = probeInterval, next; next.delay < maxIdleDelay && utilization < maxIdleUtilization {
			interval = idleProbeInterval
		}
	}
}
