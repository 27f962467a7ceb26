package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// maxListedViolations bounds Result.Violations.
const maxListedViolations = 10

// Options holds the settings of a run that a workload file does not.
type Options struct {
	Schedule
	// HistoryPath, if not empty, receives the history of requests and replies.
	HistoryPath string
	// ReportProgress, if not nil, is told when a phase begins.
	ReportProgress func(message string)
	// Transport, if not nil, carries the requests to the engines in place of apiclient.NewTransport.
	Transport http.RoundTripper
}

// driver holds what the walks of one run share.
type driver struct {
	spec     *Spec
	target   *Target
	schedule Schedule
	client   *apiclient.Client
	recorder *history.Recorder
	window   window
	oracle   *oracle.Oracle
	// arrivalProcesses has an element for each group with a rate.
	arrivalProcesses []*arrivalProcess

	// changeMutex orders the changes, and appliedVersion counts those that the sources have confirmed.
	changeMutex    sync.Mutex
	appliedVersion atomic.Int64

	// pendingFaultCount counts the unfinished faults with LastsUntilReported.
	pendingFaultCount atomic.Int64

	// mutex guards reportTimeBySource, and the violations and the events of result.
	mutex  sync.Mutex
	result *report.Result
	// reportTimeBySource holds when a reply last named each source as failed.
	reportTimeBySource map[string]time.Time
}

// Run drives target with the walks of spec. A wrong page is not an error: the result counts it.
func Run(ctx context.Context, spec *Spec, target *Target, options Options) (result *report.Result, err error) {
	err = errors.Join(options.Validate(), target.validate(), checkFaultTargets(spec.Faults, target), checkChangeTargets(spec.Changes, target, options.Schedule))
	if err != nil {
		return nil, err
	}
	d := &driver{spec: spec, target: target, schedule: options.Schedule, reportTimeBySource: map[string]time.Time{}}
	timeouts := apiclient.Timeouts{Attempt: spec.AttemptTimeout, Page: spec.PageTimeout}
	d.client = apiclient.New(target.listEntryURLs(), timeouts, cmp.Or(options.Transport, apiclient.NewTransport()))
	defer d.client.Close()
	if options.HistoryPath != "" {
		if d.recorder, err = history.Create(options.HistoryPath, target.Federation.Sources); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, d.recorder.Close()) }()
	}
	walks, groups, err := d.buildWalks()
	if err != nil {
		return nil, err
	}
	options.reportProgress("seeking the start pages of %d walks", len(walks))
	if err := d.seekStarts(ctx, walks); err != nil {
		return nil, err
	}
	if d.window, err = d.schedule.openWindow(spec.WarmUp, spec.Duration); err != nil {
		return nil, err
	}
	d.result = d.schedule.newResult(spec.Name, d.window)
	d.result.Description, d.result.Groups = spec.Description, groups
	options.reportProgress("warming up for %v, then measuring for %v", spec.WarmUp, spec.Duration)
	return d.result, d.runWalks(ctx, walks)
}

func (o *Options) reportProgress(format string, arguments ...any) {
	if o.ReportProgress != nil {
		o.ReportProgress(fmt.Sprintf(format, arguments...))
	}
}

// buildWalks returns the walks of this shard. Each walk's random sequence is the same for any number of shards.
func (d *driver) buildWalks() (walks []*walk, groups []*report.Group, err error) {
	if d.oracle, err = oracle.New(d.target.Federation.Sources); err != nil {
		return nil, nil, err
	}
	random := rand.New(rand.NewPCG(d.spec.Seed, 0))
	walkIndex := 0
	for groupIndex := range d.spec.Groups {
		group := &d.spec.Groups[groupIndex]
		pool, err := d.buildSearchPool(group, random)
		if err != nil {
			return nil, nil, fmt.Errorf("group %q: %w", group.Name, err)
		}
		samples := report.NewGroup(group.Name, 0, pool.computeFloor())
		groups = append(groups, samples)
		arrivals := d.addArrivalProcess(groupIndex, samples)
		for range group.WalkCount {
			w := &walk{driver: d, group: group, pool: pool, samples: samples, random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))}
			w.arrivals = arrivals
			if walkIndex%d.schedule.countShards() == d.schedule.Shard {
				w.start = newPosition(pool.drawSearch(w.random))
				walks = append(walks, w)
				samples.WalkCount++
			}
			walkIndex++
		}
	}
	return walks, groups, nil
}

func (d *driver) runWalks(ctx context.Context, walks []*walk) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return measureUsage(taskContext, d.target, d.window, d.result) })
	if d.schedule.Shard == 0 {
		active := newActiveFaults()
		for index := range d.spec.Faults {
			fault := &d.spec.Faults[index]
			if fault.LastsUntilReported {
				d.pendingFaultCount.Add(1)
			}
			tasks.Go(func() error {
				if fault.LastsUntilReported {
					defer d.pendingFaultCount.Add(-1)
				}
				return d.runFault(taskContext, fault, active)
			})
		}
	}
	for index := range d.spec.Changes {
		random := rand.New(rand.NewPCG(d.spec.Seed, uint64(index)+1))
		tasks.Go(func() error { return d.runChange(taskContext, &d.spec.Changes[index], random) })
	}
	for _, process := range d.arrivalProcesses {
		tasks.Go(func() error {
			process.run(taskContext, d.window)
			return nil
		})
	}
	for _, w := range walks {
		tasks.Go(func() error {
			w.run(taskContext)
			return nil
		})
	}
	return cmp.Or(tasks.Wait(), ctx.Err())
}

func (d *driver) recordViolation(groupName string, search *oracle.Search, violation *oracle.Violation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.result.ViolationCount++; len(d.result.Violations) < maxListedViolations {
		d.result.Violations = append(d.result.Violations, fmt.Sprintf("group %q, query %q, order %s: %v", groupName, search.Query, search.Order, violation))
	}
}
