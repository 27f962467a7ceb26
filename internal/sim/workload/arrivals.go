package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// arrivalProcess is the Poisson process of an open-loop group.
type arrivalProcess struct {
	// rate and finalRate are this shard's part of the group's.
	rate, finalRate float64
	duration        time.Duration
	random          *rand.Rand
	samples         *report.Group
	arrivals        chan struct{}
}

// addArrivalProcess returns the channel from which the walks of a group receive their arrivals, or nil if it has no rate.
func (d *driver) addArrivalProcess(groupIndex int, samples *report.Group) <-chan struct{} {
	group := &d.spec.Groups[groupIndex]
	if group.Rate == 0 {
		return nil
	}
	shardCount := float64(d.schedule.countShards())
	process := &arrivalProcess{
		rate: group.Rate / shardCount, finalRate: cmp.Or(group.FinalRate, group.Rate) / shardCount, duration: group.RateDuration, samples: samples,
		random:   rand.New(rand.NewPCG(d.spec.Seed, uint64(groupIndex+1)<<32|uint64(d.schedule.Shard))),
		arrivals: make(chan struct{}),
	}
	d.arrivalProcesses = append(d.arrivalProcesses, process)
	return process.arrivals
}

// run counts an arrival that finds no idle walk as a failed page, so that a slow node cannot lower the load unnoticed.
func (p *arrivalProcess) run(ctx context.Context, w window) {
	defer close(p.arrivals)
	endTime := w.end
	if p.duration > 0 {
		endTime = w.warmUpStart.Add(min(p.duration, w.end.Sub(w.warmUpStart)))
	}
	for arrivalTime := w.warmUpStart; ; {
		progress := max(arrivalTime.Sub(w.start), 0).Seconds() / w.end.Sub(w.start).Seconds()
		rate := p.rate + (p.finalRate-p.rate)*progress
		arrivalTime = arrivalTime.Add(time.Duration(p.random.ExpFloat64() / rate * float64(time.Second)))
		if !arrivalTime.Before(endTime) || sleep.Until(ctx, arrivalTime) != nil {
			return
		}
		select {
		case p.arrivals <- struct{}{}:
		default:
			w.addSample(p.samples, arrivalTime, report.Sample{Outcome: report.OutcomeFailed, ErrorCode: "no_idle_walk"})
		}
	}
}
