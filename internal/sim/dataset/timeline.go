package dataset

import (
	"math/rand/v2"
	"time"
)

// The rows of every dataset span StartTime to EndTime, so datasets of equal size are evenly mixed in a time order.
var (
	StartTime = time.Date(2021, 1, 1, 0, 0, 0, 0, time.UTC)
	EndTime   = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
)

const (
	// timePeriod is the number of rows after which the gaps between times repeat.
	timePeriod = 4096
	// tieProbability is the probability that a row has the time of the preceding row.
	tieProbability = 0.02
	// burstGapFactor scales the gaps inside a burst.
	burstGapFactor = 0.001
	timelineStream = 1 << 32
)

// timeline is a Poisson process in milliseconds whose gaps repeat.
type timeline struct {
	start, periodDuration, unit int64
	// offsets holds the time of each row of a period from the start of that period.
	offsets []int64
}

func buildTimeline(options *Options, unit int64) timeline {
	rowCount := max(options.RowCount, 1)
	periodRows := min(rowCount, timePeriod)
	random := rand.New(rand.NewPCG(options.Seed, timelineStream))
	sums := make([]float64, periodRows)
	total := 0.0
	for index := range sums {
		gap := random.ExpFloat64()
		switch {
		case random.Float64() < tieProbability:
			gap = 0
		case options.BurstRows > 0 && index%options.BurstRows != 0:
			gap *= burstGapFactor
		}
		total += gap
		sums[index] = total
	}
	total += random.ExpFloat64()

	line := timeline{
		start:          StartTime.UnixMilli(),
		periodDuration: EndTime.Sub(StartTime).Milliseconds() * int64(periodRows) / int64(rowCount),
		unit:           unit,
		offsets:        make([]int64, periodRows),
	}
	for index, sum := range sums {
		line.offsets[index] = int64(sum / total * float64(line.periodDuration))
	}
	return line
}

// GetTime returns the time of a row in UTC. It never decreases with the index. A row whose Attributes.HasTime is
// false has such a value too, but does not show it.
func (d *Dataset) GetTime(index int) time.Time {
	line := &d.timeline
	milliseconds := line.start + int64(index/timePeriod)*line.periodDuration + line.offsets[index%timePeriod]
	return time.UnixMilli(milliseconds - milliseconds%line.unit).UTC()
}
