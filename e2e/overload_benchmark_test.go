package e2e

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

var (
	overloadBinary    = flag.String("overload-binary", "", "executable of the node in BenchmarkOverload (default this tree's)")
	overloadCoreCount = flag.Int("overload-cores", 1, "GOMAXPROCS of the node in BenchmarkOverload")
)

const (
	pushedGroup = `start_page: 10, queries: {"custodian:$custodian": 1}`
	lightGroup  = `{walks: 100, rate: 5, source_count: {min: 5, max: 5}, queries: {"custodian:$custodian": 1}}`
	// overloadWalkCount bounds the requests in flight. A node that keeps up has far fewer.
	overloadWalkCount = 8000
	overloadWarmUp    = 3 * time.Second
	burstDuration     = 5 * time.Second
)

// lightDialer gives the second caller an address of its own.
var lightDialer = &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}

// overloadKinds holds the kinds of page, each with the walks that just saturate one core in a closed loop.
var overloadKinds = []struct {
	name, group string
	walkCount   int
	// protocol is empty for plain HTTP without sign-in.
	protocol string
}{
	{"pushed", pushedGroup, 250, ""},
	{"tls_http1", pushedGroup, 250, "http/1.1"},
	{"tls_http2", pushedGroup, 250, "h2"},
	{"newest", pushedGroup + ", order: newest", 40, ""},
	{"first", `mode: first_pages, queries: {"custodian:$custodian": 1}`, 36, ""},
	{"scan", `start_page: 10, queries: {"text:zebra": 1}`, 10, ""},
	{"mix", `start_page: 10, queries: {"custodian:$custodian": 49, "text:zebra": 1}`, 150, ""},
}

// BenchmarkOverload finds the peak of one node in a closed loop, and then offers multiples of it in an open loop. Every
// page is checked. docs/performance.md explains the figures. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, kind := range overloadKinds {
		b.Run(kind.name, func(b *testing.B) {
			run := startOverloadRun(b, kind.group, kind.protocol)
			walkCount := kind.walkCount * *overloadCoreCount
			peak := max(run.measurePeak(walkCount), run.measurePeak(walkCount*8/5))
			b.ReportMetric(peak, "peak")
			b.ReportMetric(getRefusedPercent(run.runGroups(overloadWarmUp, run.formatGroup("load", 0.75*peak, 0))), "0.75x-refused%")
			run.measureOverload(3, peak)
			run.measureOverload(10, peak)
			recovered := run.runGroups(burstDuration+3*time.Second,
				run.formatGroup("load", 0.7*peak, 0)+","+run.formatGroup("burst", 2.3*peak, burstDuration))
			b.ReportMetric(getRefusedPercent(recovered), "after-burst-refused%")
			b.ReportMetric(0, "ns/op")
		})
	}
}

type overloadRun struct {
	*testing.B
	target *workload.Target
	group  string
	// transport is that of the first caller, or nil for the default, and lightTransport that of the second.
	transport, lightTransport http.RoundTripper
}

func startOverloadRun(b *testing.B, group, protocol string) *overloadRun {
	spec, err := workload.ParseSpec([]byte(
		"{federation: {defaults: {field_pushdown: {text: none}}}, groups: [{walks: 1, " + group + "}]}"))
	require.NoError(b, err)
	sources, err := spec.Federation.Resolve()
	require.NoError(b, err)
	options := cluster.Options{Federation: sources, Binary: binaryPath, EngineBinary: *overloadBinary}
	engines := workload.EngineSpec{Count: 1, Cores: *overloadCoreCount}
	if protocol != "" {
		engines.Count = 0
	}
	target, err := workload.StartTarget(b.Context(), options, engines)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, target.Cluster.Close()) })
	run := &overloadRun{B: b, target: target, group: group, lightTransport: &http.Transport{DialContext: lightDialer.DialContext, MaxIdleConnsPerHost: 100}}
	if protocol != "" {
		run.startSecureNode(protocol == "h2")
	}
	return run
}

func (r *overloadRun) formatGroup(name string, rate float64, rateDuration time.Duration) string {
	return fmt.Sprintf("{name: %s, walks: %d, rate: %f, rate_duration: %v, %s}", name, overloadWalkCount, rate, rateDuration, r.group)
}

func (r *overloadRun) measurePeak(walkCount int) float64 {
	return r.runGroups(overloadWarmUp, fmt.Sprintf("{walks: %d, %s}", walkCount, r.group)).Summarize().Groups[0].PagesPerSecond
}

// measureOverload offers factor times peak, beside a second caller with lightGroup.
func (r *overloadRun) measureOverload(factor, peak float64) {
	var light *report.Result
	var tasks errgroup.Group
	// The first caller's seek restarts the node, so the second starts after it.
	startLightCaller := func(message string) {
		if strings.HasPrefix(message, "warming up") {
			tasks.Go(func() (err error) {
				light, err = r.runSpec(overloadWarmUp, lightGroup, workload.Options{Transport: r.lightTransport})
				return err
			})
		}
	}
	heavy, err := r.runSpec(overloadWarmUp, r.formatGroup("load", factor*peak, 0), workload.Options{ReportProgress: startLightCaller})
	require.NoError(r, errors.Join(err, tasks.Wait()))
	summary := heavy.Summarize().Groups[0]
	r.ReportMetric(100*summary.PagesPerSecond/peak, fmt.Sprintf("%gx-served%%", factor))
	if p99 := summary.ByOutcome[report.OutcomeServed].P99; p99 != nil {
		r.ReportMetric(*p99/heavy.Groups[0].FloorMilliseconds, fmt.Sprintf("%gx-p99/floor", factor))
	}
	r.ReportMetric(getRefusedPercent(light), fmt.Sprintf("%gx-light-refused%%", factor))
}

func (r *overloadRun) runGroups(warmUp time.Duration, groups string) *report.Result {
	result, err := r.runSpec(warmUp, groups, workload.Options{})
	require.NoError(r, err)
	return result
}

func (r *overloadRun) runSpec(warmUp time.Duration, groups string, options workload.Options) (*report.Result, error) {
	spec, err := workload.ParseSpec(fmt.Appendf(nil, "{warm_up: %v, duration: 6s, groups: [%s]}", warmUp, groups))
	if err != nil {
		return nil, err
	}
	options.Transport = cmp.Or(options.Transport, r.transport)
	result, err := workload.Run(r.Context(), spec, r.target, options)
	if err == nil && result.ViolationCount > 0 {
		err = fmt.Errorf("%d wrong pages: %v", result.ViolationCount, result.Violations)
	}
	return result, err
}

// getRefusedPercent returns the share of the first group's pages that were not served, for any reason.
func getRefusedPercent(result *report.Result) float64 {
	group := result.Groups[0]
	return 100 * float64(group.CountUnservedPages()) / float64(max(group.CountPages(report.Outcomes...), 1))
}
