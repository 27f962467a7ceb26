//go:build linux && netns

package stripe

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

var (
	design            = flag.String("design", "stripes", "whole, copies or stripes")
	spacing           = flag.Duration("spacing", maxSpacing, "greatest time between two stripes")
	nodeCount         = flag.Int("nodes", 1, "number of nodes")
	pagesPerSecond    = flag.Float64("rate", 100, "pages a second of each node")
	minReplyBytes     = flag.Int("min-reply", 3<<10, "least size of a reply")
	maxReplyBytes     = flag.Int("max-reply", 30<<10, "greatest size of a reply")
	warmUpPageCount   = flag.Int("warm-up", 250, "pages of each node before the measurement, at 7 a second or more")
	measuredDuration  = flag.Duration("duration", 30*time.Second, "length of the measurement")
	congestionControl = flag.String("congestion-control", "cubic", "TCP's algorithm")
	lossPercent       = flag.Float64("loss", 0.3, "packet loss in each direction, in percent")
	burstPacketCount  = flag.Float64("burst", 1, "mean number of consecutive packets that are lost")
	outage            = flag.Duration("outage", 0, "length of each period in which all packets are lost")
	megabitsPerSecond = flag.Float64("megabits", 0, "bandwidth of each site")
	hasProxy          = flag.Bool("proxy", false, "hide the path from both ends, as proxies do")
)

var selectorByDesign = map[string]func(int, replySize, bool) Shape{
	"stripes": selectShape,
	"whole":   func(int, replySize, bool) Shape { return Shape{DataCount: 1} },
	"copies": func(_ int, _ replySize, needsParity bool) Shape {
		if needsParity {
			return Shape{DataCount: 1, ParityCount: 1}
		}
		return Shape{DataCount: 1}
	},
}

// pageDriver sends pages, each of which waits for a reply from every site.
type pageDriver struct {
	// clientsByNode has a client for each site.
	clientsByNode [][]*testClient
	payloadBytes  atomic.Int64

	mutex     sync.Mutex
	latencies []time.Duration
}

// sendPages returns when the pages have ended that start within duration. A page that fails counts as its timeout.
func (d *pageDriver) sendPages(b *testing.B, rate float64, duration time.Duration) {
	var pages sync.WaitGroup
	defer pages.Wait()
	rate *= float64(len(d.clientsByNode))
	for dueTime, endTime := time.Now(), time.Now().Add(duration); dueTime.Before(endTime); {
		time.Sleep(time.Until(dueTime))
		startTime := dueTime
		dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		pages.Go(func() {
			var replies sync.WaitGroup
			var hasFailed atomic.Bool
			for _, client := range d.clientsByNode[rand.N(len(d.clientsByNode))] {
				replies.Go(func() {
					asked := testRequest{seed: rand.Uint64(), byteCount: *minReplyBytes + rand.N(*maxReplyBytes-*minReplyBytes+1), writeCount: 3}
					d.payloadBytes.Add(int64(asked.byteCount + testRequestBytes))
					if client.fetchReply(b, asked) != nil {
						hasFailed.Store(true)
					}
					client.link.ExpectPeakBytes(*maxReplyBytes)
				})
			}
			replies.Wait()
			latency := time.Since(startTime)
			if hasFailed.Load() {
				latency = testTimeout
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.latencies = append(d.latencies, latency)
		})
	}
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPage prints one row of the table of scripts/compare-redundancy. It uses the kernel's TCP and TLS, to six sites.
func BenchmarkPage(b *testing.B) {
	var roundTrips []time.Duration
	for milliseconds := 80; milliseconds <= 300; milliseconds += 44 {
		roundTrips = append(roundTrips, time.Duration(milliseconds)*time.Millisecond)
	}
	settings := impairment{lossPercent: *lossPercent, burstPacketCount: *burstPacketCount, outage: *outage, megabitsPerSecond: *megabitsPerSecond}
	listeners, wireBytes := startNetwork(b, settings, roundTrips, *congestionControl)
	driver := &pageDriver{clientsByNode: make([][]*testClient, *nodeCount)}
	var servers []*testServer
	for _, listener := range listeners {
		server := startServer(b, listener, true)
		server.isBehindProxy.Store(*hasProxy)
		servers = append(servers, server)
		for index := range driver.clientsByNode {
			client := newTestClient(b, server.Server)
			client.link.selectShape, client.link.maxSpacing = selectorByDesign[*design], *spacing
			client.maxBytes = *maxReplyBytes
			if *hasProxy {
				client.link.inspectPath = func(net.Conn) rawconn.Path { return rawconn.Path{} }
			}
			if len(driver.clientsByNode[index]) > 0 { // The links of a node share their load and their losses.
				first := &driver.clientsByNode[index][0].link.path
				client.link.path.load, client.link.path.sharedLoss = first.load, first.sharedLoss
			}
			driver.clientsByNode[index] = append(driver.clientsByNode[index], client)
		}
	}
	time.Sleep(2 * time.Second) // The pools open their warm connections.
	warmUpRate := max(*pagesPerSecond, 7)
	driver.sendPages(b, warmUpRate, time.Duration(float64(*warmUpPageCount)/warmUpRate*float64(time.Second)))
	driver.latencies = nil
	driver.payloadBytes.Store(0)
	wireBytes.Store(0)
	for _, server := range servers {
		server.executionCount.Store(0)
		server.dialCount.Store(0)
	}
	startProcessorTime := getProcessorTime()
	driver.sendPages(b, *pagesPerSecond, *measuredDuration)

	var executionCount, dialCount int64
	for _, server := range servers {
		executionCount, dialCount = executionCount+server.executionCount.Load(), dialCount+server.dialCount.Load()
	}
	latencies := slices.Sorted(slices.Values(driver.latencies))
	floor, requestCount := slices.Max(roundTrips), float64(len(latencies)*len(servers))
	timelyCount, _ := slices.BinarySearch(latencies, floor*13/10)
	fmt.Printf("result %d | %.2f | %.2f | %.2f%% | %.2f | %.3f | %.3f | %.1f\n", len(latencies),
		latencies[len(latencies)/2].Seconds()/floor.Seconds(), latencies[len(latencies)*99/100].Seconds()/floor.Seconds(),
		100-100*float64(timelyCount)/float64(len(latencies)), float64(wireBytes.Load())/float64(driver.payloadBytes.Load()),
		float64(executionCount)/requestCount, float64(dialCount)/requestCount,
		float64((getProcessorTime()-startProcessorTime).Milliseconds())/requestCount)
}
