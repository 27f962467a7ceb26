package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

const (
	// procInterval bounds the CPU time that is lost when a node is killed between two readings.
	procInterval = 200 * time.Millisecond
	// scrapeInterval is long because a scrape costs a lightly loaded node as much CPU as several pages.
	scrapeInterval = 10 * time.Second
	scrapeTimeout  = 2 * time.Second
)

// processUsage is one reading of a process.
type processUsage struct {
	cpuSeconds      float64
	residentBytes   int64
	descriptorCount int
}

// processMeter accumulates the readings of a process that may be killed and restarted.
type processMeter struct {
	read     func(context.Context) (processUsage, error)
	interval time.Duration
	// total holds the CPU time since the first reading, and the highest of the other values.
	total        processUsage
	readingCount int
}

// measureUsage fills in the usage figures of result, for the measurement window.
func measureUsage(ctx context.Context, target *Target, w window, result *report.Result) error {
	if sleep.Until(ctx, w.start) != nil {
		return nil
	}
	driverMeter := newProcMeter(os.Getpid)
	var engineMeters, gatewayMeters []*processMeter
	isFirstShard := result.Shards[0] == 0
	if isFirstShard {
		engineMeters, gatewayMeters = newEngineMeters(target), newGatewayMeters(target)
	}
	var tasks sync.WaitGroup
	for _, meter := range append(slices.Concat(engineMeters, gatewayMeters), driverMeter) {
		tasks.Go(func() { meter.run(ctx, w.end) })
	}
	var err, linkErr error
	if isFirstShard && len(target.SiteLinkAdmins) > 0 {
		tasks.Go(func() { result.SiteLinks, linkErr = measureSources(ctx, target.SiteLinkAdmins, w.end) })
	}
	if isFirstShard && len(target.SourceAdmins) > 0 {
		result.Sources, err = measureSources(ctx, target.SourceAdmins, w.end)
	}
	tasks.Wait()
	result.DriverCPUSeconds, result.Engines = driverMeter.total.cpuSeconds, sumEngineUsage(engineMeters)
	result.Gateways = sumEngineUsage(gatewayMeters)
	return cmp.Or(err, linkErr)
}

func newEngineMeters(target *Target) (meters []*processMeter) {
	for index, url := range target.EngineURLs {
		if target.Cluster != nil {
			meters = append(meters, newProcMeter(target.Cluster.Engines[index].GetPID))
			continue
		}
		read := func(ctx context.Context) (processUsage, error) { return scrapeUsage(ctx, url) }
		meters = append(meters, &processMeter{read: read, interval: scrapeInterval})
	}
	return meters
}

func newGatewayMeters(target *Target) (meters []*processMeter) {
	if target.Cluster == nil {
		return nil
	}
	for _, gateway := range target.Cluster.Gateways {
		meters = append(meters, newProcMeter(gateway.GetPID))
	}
	return meters
}

// sumEngineUsage returns nil unless every node was measured, because a partial sum would understate the cost.
func sumEngineUsage(meters []*processMeter) *report.EngineUsage {
	if len(meters) == 0 || slices.ContainsFunc(meters, func(meter *processMeter) bool { return meter.readingCount == 0 }) {
		return nil
	}
	usage := &report.EngineUsage{NodeCount: len(meters)}
	for _, meter := range meters {
		usage.CPUSeconds += meter.total.cpuSeconds
		usage.PeakResidentBytes = max(usage.PeakResidentBytes, meter.total.residentBytes)
		usage.PeakDescriptorCount = max(usage.PeakDescriptorCount, meter.total.descriptorCount)
	}
	return usage
}

func (m *processMeter) run(ctx context.Context, end time.Time) {
	var previous processUsage
	for isLast := false; !isLast && ctx.Err() == nil; {
		isLast = !time.Now().Before(end)
		// A node that is down has no reading.
		if reading, err := m.read(ctx); err == nil {
			if reading.cpuSeconds < previous.cpuSeconds {
				previous.cpuSeconds = 0 // The process was restarted.
			}
			if m.readingCount++; m.readingCount > 1 {
				m.total.cpuSeconds += reading.cpuSeconds - previous.cpuSeconds
			}
			m.total.descriptorCount = max(m.total.descriptorCount, reading.descriptorCount)
			m.total.residentBytes, previous = max(m.total.residentBytes, reading.residentBytes), reading
		}
		_ = sleep.For(ctx, min(m.interval, time.Until(end)))
	}
}

// newProcMeter reads /proc. The resident size is the kernel's high-water mark, which misses no peak.
func newProcMeter(getPID func() int) *processMeter {
	read := func(context.Context) (processUsage, error) {
		process, err := procfs.NewProc(getPID())
		if err != nil {
			return processUsage{}, err
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		descriptorCount, descriptorErr := process.FileDescriptorsLen()
		usage := processUsage{cpuSeconds: stat.CPUTime(), residentBytes: int64(max(status.VmHWM, status.VmRSS)), descriptorCount: descriptorCount}
		return usage, cmp.Or(statErr, statusErr, descriptorErr)
	}
	return &processMeter{read: read, interval: procInterval}
}

func scrapeUsage(ctx context.Context, engineURL string) (processUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, engineURL+"/metrics", nil)
	if err != nil {
		return processUsage{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return processUsage{}, err
	}
	defer response.Body.Close()
	// Parsing the series of every source on every node would take the CPU time that the shard's own pages need.
	var processLines bytes.Buffer
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if line := lines.Bytes(); bytes.HasPrefix(bytes.TrimPrefix(line, []byte("# TYPE ")), []byte("process_")) {
			fmt.Fprintf(&processLines, "%s\n", line)
		}
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(&processLines)
	cpu, resident := families["process_cpu_seconds_total"].GetMetric(), families["process_resident_memory_bytes"].GetMetric()
	if len(cpu) == 0 || len(resident) == 0 {
		return processUsage{}, cmp.Or(lines.Err(), err, fmt.Errorf("%s lacks the process metrics", request.URL))
	}
	return processUsage{cpuSeconds: cpu[0].GetCounter().GetValue(), residentBytes: int64(resident[0].GetGauge().GetValue())}, nil
}

// measureSources returns the increase of the sources' counters from now until end.
func measureSources(ctx context.Context, sources admin.Clients, end time.Time) (*report.SourceUsage, error) {
	before, after := make([]admin.Counters, len(sources)), make([]admin.Counters, len(sources))
	var readers errgroup.Group
	for index, source := range sources {
		readers.Go(func() (err error) {
			if before[index], err = source.GetCounters(ctx); err == nil && sleep.Until(ctx, end) == nil {
				after[index], err = source.GetCounters(ctx)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, fmt.Errorf("read the source counters: %w", err)
	}
	usage := &report.SourceUsage{}
	for index, last := range after {
		first := before[index]
		usage.RequestCount += last.Requests - first.Requests
		usage.RowCount += last.Rows - first.Rows
		usage.ByteCount += last.Bytes - first.Bytes
		usage.NewConnectionCount += last.AcceptedConnections - first.AcceptedConnections
		usage.MaxRequestCount = max(usage.MaxRequestCount, last.Requests-first.Requests)
		usage.MaxOpenConnectionCount = max(usage.MaxOpenConnectionCount, first.OpenConnections, last.OpenConnections)
	}
	return usage, nil
}
