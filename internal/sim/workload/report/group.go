package report

import (
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

// Outcome classifies one page.
type Outcome string

// The outcomes of a page. Only OutcomeServed counts as a success.
const (
	OutcomeServed     Outcome = "served"
	OutcomeIncomplete Outcome = "incomplete"
	// OutcomeOverloaded is a 503.
	OutcomeOverloaded Outcome = "overloaded"
	// OutcomeRefused is any other problem body.
	OutcomeRefused Outcome = "refused"
	// OutcomeFailed means that no node answered before the page timeout.
	OutcomeFailed Outcome = "failed"
	// OutcomeWrong means that the oracle rejected the reply.
	OutcomeWrong Outcome = "wrong"
)

// Outcomes lists every outcome in the order of the report.
var Outcomes = []Outcome{OutcomeServed, OutcomeIncomplete, OutcomeOverloaded, OutcomeRefused, OutcomeFailed, OutcomeWrong}

// Sample is the measurement of one page.
type Sample struct {
	// StartOffset is the time from the start of the measurement to the first attempt.
	StartOffset time.Duration
	// Latency runs from the first attempt to the last byte of the last attempt.
	Latency time.Duration
	// Floor is the plain reader's time for this page, and RoundTrip that of one request to the slowest source. Zero means unknown.
	Floor, RoundTrip time.Duration
	// IsResume is true if the request held a token.
	IsResume bool
	Outcome  Outcome
	// ErrorCode says why the page was not served.
	ErrorCode      string
	RetryCount     int
	RowCount       int
	NeededRowCount int64
	TokenLength    int
	// Node is the URL that answered.
	Node string
	// The others come from the page's profile. Parts is nil if the node reported no wait.
	Cause          api.Cause
	SlowestSource  string
	RoundTripCount int
	Parts          *TimeParts
}

// MaxFloorRatio is the multiple of its floor above which a page is late.
const MaxFloorRatio = 1.15

// IsLate reports whether the page, served or not, took longer than its floor allows.
func (s *Sample) IsLate() bool {
	return s.Floor > 0 && float64(s.Latency) > MaxFloorRatio*float64(s.Floor)
}

// Distribution holds a value for each served page of a set, and counts the others.
type Distribution struct {
	Served        Histogram `json:"served"`
	UnservedCount int64     `json:"unserved_count"`
}

func (d *Distribution) add(outcome Outcome, value time.Duration) {
	if outcome == OutcomeServed {
		d.Served.Add(value)
	} else {
		d.UnservedCount++
	}
}

func (d *Distribution) merge(other Distribution) {
	addCounts(d.Served, other.Served)
	d.UnservedCount += other.UnservedCount
}

func (d *Distribution) computePercentiles() Percentiles {
	return d.Served.ComputePercentiles(d.UnservedCount)
}

// Group accumulates the samples of one group of walks.
type Group struct {
	Name      string `json:"name"`
	WalkCount int    `json:"walk_count"`
	// FloorMilliseconds is the round trip and the service time of the slowest source that the group searches.
	FloorMilliseconds float64               `json:"floor_ms"`
	Latencies         map[Outcome]Histogram `json:"latencies"`
	ErrorCounts       map[string]int64      `json:"error_counts"`
	RetryCount        int64                 `json:"retry_count"`
	RowCount          int64                 `json:"row_count"`
	// NeededRowCount counts the rows that the sources must send, after the best pushdown, to deliver RowCount rows.
	NeededRowCount int64 `json:"needed_row_count"`
	LongestToken   int   `json:"longest_token"`
	// Timeline holds the latencies of the pages that started in each second.
	Timeline []Distribution `json:"timeline"`
	// ResumeRatios and FirstPageRatios hold each page's latency over its own floor, with a millisecond for a ratio of 1.
	ResumeRatios    Distribution `json:"resume_ratios"`
	FirstPageRatios Distribution `json:"first_page_ratios"`
	// ResumeRoundTrips holds the latency of each resume over its Sample.RoundTrip, in the same unit.
	ResumeRoundTrips Distribution `json:"resume_round_trips"`
	// LateCounts counts the late pages by their cause, and then by their slowest source.
	LateCounts map[api.Cause]map[string]int64 `json:"late_counts,omitempty"`
	// LateCountsByNode counts them by the URL that answered.
	LateCountsByNode map[string]int64 `json:"late_counts_by_node,omitempty"`
	// ResumeBreakdowns says where the time of the served resumes went.
	ResumeBreakdowns Breakdowns `json:"resume_breakdowns,omitempty"`

	mutex sync.Mutex
}

// NewGroup returns a group without samples.
func NewGroup(name string, walkCount int, floor time.Duration) *Group {
	group := &Group{
		Name:              name,
		WalkCount:         walkCount,
		FloorMilliseconds: float64(floor) / float64(time.Millisecond),
		Latencies:         map[Outcome]Histogram{},
		ErrorCounts:       map[string]int64{},
		LateCountsByNode:  map[string]int64{},
		ResumeBreakdowns:  Breakdowns{},
		ResumeRatios:      Distribution{Served: Histogram{}},
		ResumeRoundTrips:  Distribution{Served: Histogram{}},
		FirstPageRatios:   Distribution{Served: Histogram{}},
	}
	for _, outcome := range Outcomes {
		group.Latencies[outcome] = Histogram{}
	}
	return group
}

// Add records sample, whose StartOffset must not be negative. It is safe for concurrent use.
func (g *Group) Add(sample Sample) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Latencies[sample.Outcome].Add(sample.Latency)
	g.RetryCount += int64(sample.RetryCount)
	g.RowCount += int64(sample.RowCount)
	g.NeededRowCount += sample.NeededRowCount
	g.LongestToken = max(g.LongestToken, sample.TokenLength)
	g.getSecond(int(sample.StartOffset/time.Second)).add(sample.Outcome, sample.Latency)
	if sample.Outcome != OutcomeServed {
		g.ErrorCounts[sample.ErrorCode]++
	}
	if sample.IsLate() {
		g.getLateCounts(sample.Cause)[sample.SlowestSource]++
		g.LateCountsByNode[sample.Node]++
	}
	if sample.IsResume && sample.Outcome == OutcomeServed && sample.Floor > 0 && sample.Parts != nil {
		g.ResumeBreakdowns.addSample(&sample)
	}
	if sample.Floor > 0 {
		ratios := &g.FirstPageRatios
		if sample.IsResume {
			ratios = &g.ResumeRatios
		}
		ratios.add(sample.Outcome, encodeRatio(sample.Latency, sample.Floor))
	}
	if sample.RoundTrip > 0 && sample.IsResume {
		g.ResumeRoundTrips.add(sample.Outcome, encodeRatio(sample.Latency, sample.RoundTrip))
	}
}

// encodeRatio returns latency over unit, with a millisecond for a ratio of 1.
func encodeRatio(latency, unit time.Duration) time.Duration {
	return time.Duration(float64(latency) / float64(unit) * float64(time.Millisecond))
}

// CountPages returns the number of pages with any of outcomes.
func (g *Group) CountPages(outcomes ...Outcome) int64 {
	var total int64
	for _, outcome := range outcomes {
		total += g.Latencies[outcome].Count()
	}
	return total
}

// CountUnservedPages returns the number of pages with any outcome but OutcomeServed.
func (g *Group) CountUnservedPages() int64 {
	return g.CountPages(Outcomes...) - g.CountPages(OutcomeServed)
}

func (g *Group) getSecond(index int) *Distribution {
	for len(g.Timeline) <= index {
		g.Timeline = append(g.Timeline, Distribution{Served: Histogram{}})
	}
	return &g.Timeline[index]
}

func (g *Group) getLateCounts(cause api.Cause) map[string]int64 {
	if g.LateCounts == nil {
		g.LateCounts = map[api.Cause]map[string]int64{}
	}
	if g.LateCounts[cause] == nil {
		g.LateCounts[cause] = map[string]int64{}
	}
	return g.LateCounts[cause]
}

func (g *Group) merge(other *Group) {
	g.WalkCount += other.WalkCount
	g.FloorMilliseconds = max(g.FloorMilliseconds, other.FloorMilliseconds)
	for _, outcome := range Outcomes {
		addCounts(g.Latencies[outcome], other.Latencies[outcome])
	}
	addCounts(g.ErrorCounts, other.ErrorCounts)
	for cause, counts := range other.LateCounts {
		addCounts(g.getLateCounts(cause), counts)
	}
	addCounts(g.LateCountsByNode, other.LateCountsByNode)
	for bucket, breakdown := range other.ResumeBreakdowns {
		g.ResumeBreakdowns.addBucket(bucket, breakdown)
	}
	g.RetryCount += other.RetryCount
	g.RowCount += other.RowCount
	g.NeededRowCount += other.NeededRowCount
	g.LongestToken = max(g.LongestToken, other.LongestToken)
	g.ResumeRatios.merge(other.ResumeRatios)
	g.ResumeRoundTrips.merge(other.ResumeRoundTrips)
	g.FirstPageRatios.merge(other.FirstPageRatios)
	for index, second := range other.Timeline {
		g.getSecond(index).merge(second)
	}
}
