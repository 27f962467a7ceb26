//go:build connectors

package compare

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const pageTimeout = 2 * time.Minute

// load is a number of clients that each read page after page, for a duration or a number of pages.
type load struct {
	clientCount, pageCount int
	duration               time.Duration
}

type result struct {
	name, caseName string
	clientCount    int
	// latencies is sorted. A page that failed counts as pageTimeout.
	latencies []time.Duration
	failures  []error
	elapsed   time.Duration
	usage
}

// usage is what a product has consumed.
type usage struct {
	byteCount                 int64
	sourceCPU, coordinatorCPU time.Duration
}

func (p product) readUsage() usage {
	used := usage{byteCount: p.links.countBytes()}
	if p.coordinator != nil {
		used.sourceCPU, used.coordinatorCPU = p.sources.ReadCPUTime(), p.coordinator.ReadCPUTime()
	}
	return used
}

func (e *environment) measure(ctx context.Context, name string, subject product, current load) result {
	measured, before := result{name: name, caseName: e.name, clientCount: current.clientCount}, subject.readUsage()
	var (
		group sync.WaitGroup
		mutex sync.Mutex
	)
	start := time.Now()
	for client := range current.clientCount {
		group.Go(func() {
			// A single client starts at page 2,000.
			startIndex := (startCount/2 - 1 + client) % startCount
			next := position{offset: (startIndex + 1) * e.startInterval}
			if subject.startTokens != nil {
				next.token = subject.startTokens[startIndex]
			}
			// Users do not all ask in the same instant.
			time.Sleep(maxRoundTrip * time.Duration(client) / time.Duration(current.clientCount))
			for pageCount := 0; pageCount < current.pageCount || time.Since(start) < current.duration; pageCount++ {
				latency, err := e.readPage(ctx, subject, &next)
				mutex.Lock()
				if measured.latencies = append(measured.latencies, latency); err != nil {
					measured.failures = append(measured.failures, err)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	measured.elapsed = time.Since(start)
	after := subject.readUsage()
	measured.usage = usage{after.byteCount - before.byteCount, after.sourceCPU - before.sourceCPU, after.coordinatorCPU - before.coordinatorCPU}
	slices.Sort(measured.latencies)
	return measured
}

// readPage fetches the page at next, compares every member of its rows with the generated ones, and advances next.
func (e *environment) readPage(ctx context.Context, subject product, next *position) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	next.last = e.rows[next.offset-1]
	start := time.Now()
	rows, token, err := subject.fetchPage(ctx, *next)
	latency := time.Since(start)
	if err != nil {
		return pageTimeout, err
	}
	if !slices.EqualFunc(rows, e.rows[next.offset:next.offset+pageSize], func(actual, expected testserver.CorpusRow) bool {
		actual.Time = actual.Time.UTC()
		return actual == expected
	}) {
		return pageTimeout, fmt.Errorf("the %d rows at offset %d are not the expected ones", len(rows), next.offset)
	}
	next.offset, next.token = next.offset+pageSize, token
	return latency, nil
}

func (r result) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)*percent+99)/100-1]
}

func writeReport(output io.Writer, results []result) error {
	fmt.Fprintf(output, "\nPages of %d rows, oldest first, from sources with %d rows in all, at %v to %v. Every row is checked.\n"+
		"Round trips: the median over the slowest link. In one: pages too fast for a second round trip, even to the nearest source.\n\n",
		pageSize, baseSourceCount**rowsPerSource, minRoundTrip, maxRoundTrip)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "case\tproduct\tclients\tpages\tfailed\tround trips\tin one\tKB a page\tmedian ms\tp99 ms\tpages/s\tsource CPU ms\town CPU ms\t")
	for _, r := range results {
		pageCount := len(r.latencies)
		fastCount, _ := slices.BinarySearch(r.latencies, maxRoundTrip+minRoundTrip)
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%.2f\t%d%%\t%d\t%d\t%d\t%.2f\t%d\t%d\t\n", r.caseName, r.name, r.clientCount, pageCount, len(r.failures),
			float64(r.getPercentile(50))/float64(maxRoundTrip), 100*fastCount/pageCount, r.byteCount/int64(pageCount)/1000,
			r.getPercentile(50).Milliseconds(), r.getPercentile(99).Milliseconds(), float64(pageCount-len(r.failures))/r.elapsed.Seconds(),
			r.sourceCPU.Milliseconds()/int64(pageCount), r.coordinatorCPU.Milliseconds()/int64(pageCount))
	}
	return table.Flush()
}
