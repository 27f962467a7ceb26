package report

import "cmp"

// Summary holds the figures derived from a Result.
type Summary struct {
	Groups []GroupSummary `json:"groups"`
	Cost   Cost           `json:"cost"`
}

// GroupSummary holds the figures of one group.
type GroupSummary struct {
	Name string `json:"name"`
	// Percentiles covers all pages. One that was not served ranks as slower than every served page.
	Percentiles
	// These are percentiles of each page's latency over its own floor.
	ResumeP50OverFloor    *float64 `json:"resume_p50_over_floor"`
	ResumeP99OverFloor    *float64 `json:"resume_p99_over_floor"`
	FirstPageP99OverFloor *float64 `json:"first_page_p99_over_floor"`
	// ResumeP99RoundTrips counts in round trips to the slowest source, whatever the page needs.
	ResumeP99RoundTrips *float64 `json:"resume_p99_round_trips"`

	ByOutcome      map[Outcome]Percentiles `json:"by_outcome"`
	PagesPerSecond float64                 `json:"pages_per_second"`
	RowsPerSecond  float64                 `json:"rows_per_second"`
	RowsPerPage    *float64                `json:"rows_per_page"`
	UnservedCount  int64                   `json:"unserved_count"`
	Timeline       []SecondSummary         `json:"timeline"`
}

// SecondSummary holds the figures of the pages that started in one second.
type SecondSummary struct {
	ServedCount   int64    `json:"served_count"`
	UnservedCount int64    `json:"unserved_count"`
	P99           *float64 `json:"p99_ms"`
}

// Cost divides what the whole run used, refused pages included, by the pages that delivered rows. Sources and engines
// cannot attribute their work to a group. A value is nil where it was not measured.
type Cost struct {
	SourceRequestsPerPage   *float64 `json:"source_requests_per_page"`
	SourceRowsPerPage       *float64 `json:"source_rows_per_page"`
	SourceBytesPerPage      *float64 `json:"source_bytes_per_page"`
	RowsFetchedPerRowNeeded *float64 `json:"rows_fetched_per_row_needed"`
	SiteBytesPerPage        *float64 `json:"site_bytes_per_page,omitempty"`
	EngineCPUMicroseconds   *float64 `json:"engine_cpu_microseconds_per_page"`
	DriverCPUMicroseconds   *float64 `json:"driver_cpu_microseconds_per_page"`
}

// Summarize derives the figures of r.
func (r *Result) Summarize() Summary {
	var summary Summary
	var pageCount, neededRowCount int64
	for _, group := range r.Groups {
		summary.Groups = append(summary.Groups, group.summarize(r.DurationSeconds))
		pageCount += group.CountPages(OutcomeServed, OutcomeIncomplete)
		neededRowCount += group.NeededRowCount
	}
	summary.Cost.DriverCPUMicroseconds = divide(r.DriverCPUSeconds*1e6, pageCount)
	if len(r.Shards) < r.ShardCount {
		return summary // The usage covers pages that this result does not hold.
	}
	if usage := r.Sources; usage != nil {
		summary.Cost.SourceRequestsPerPage = divide(float64(usage.RequestCount), pageCount)
		summary.Cost.SourceRowsPerPage = divide(float64(usage.RowCount), pageCount)
		summary.Cost.SourceBytesPerPage = divide(float64(usage.ByteCount), pageCount)
		summary.Cost.RowsFetchedPerRowNeeded = divide(float64(usage.RowCount), neededRowCount)
	}
	if r.SiteLinks != nil {
		summary.Cost.SiteBytesPerPage = divide(float64(r.SiteLinks.ByteCount), pageCount)
	}
	if r.Engines != nil {
		cpuSeconds := r.Engines.CPUSeconds + cmp.Or(r.Gateways, &EngineUsage{}).CPUSeconds
		summary.Cost.EngineCPUMicroseconds = divide(cpuSeconds*1e6, pageCount)
	}
	return summary
}

func (g *Group) summarize(durationSeconds float64) GroupSummary {
	summary := GroupSummary{
		Name:           g.Name,
		Percentiles:    g.Latencies[OutcomeServed].ComputePercentiles(g.CountUnservedPages()),
		ByOutcome:      map[Outcome]Percentiles{},
		PagesPerSecond: float64(g.CountPages(OutcomeServed)) / durationSeconds,
		RowsPerSecond:  float64(g.RowCount) / durationSeconds,
		RowsPerPage:    divide(float64(g.RowCount), g.CountPages(OutcomeServed, OutcomeIncomplete)),
		UnservedCount:  g.CountUnservedPages(),
	}
	resumes := g.ResumeRatios.computePercentiles()
	summary.ResumeP50OverFloor, summary.ResumeP99OverFloor = resumes.P50, resumes.P99
	summary.ResumeP99RoundTrips = g.ResumeRoundTrips.computePercentiles().P99
	summary.FirstPageP99OverFloor = g.FirstPageRatios.computePercentiles().P99
	for outcome, histogram := range g.Latencies {
		if len(histogram) > 0 {
			summary.ByOutcome[outcome] = histogram.ComputePercentiles(0)
		}
	}
	for _, second := range g.Timeline {
		summary.Timeline = append(summary.Timeline, SecondSummary{
			ServedCount:   second.Served.Count(),
			UnservedCount: second.UnservedCount,
			P99:           second.computePercentiles().P99,
		})
	}
	return summary
}

func divide(total float64, count int64) *float64 {
	if count == 0 {
		return nil
	}
	return new(total / float64(count))
}
