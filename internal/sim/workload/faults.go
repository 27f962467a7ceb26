package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// Action is what a fault does to engine nodes.
type Action string

// The actions.
const (
	// ActionKill sends SIGKILL, and starts the nodes again when the fault ends.
	ActionKill Action = "kill"
	// ActionPause sends SIGSTOP, and SIGCONT when the fault ends.
	ActionPause Action = "pause"
	// ActionRestart sends SIGTERM, and starts the nodes again as soon as they have exited.
	ActionRestart Action = "restart"
)

// FaultSpec schedules an Action on Engines or Gateways, or a SourceFault on Sources. The lists hold indexes.
type FaultSpec struct {
	// At is the offset from the start of the measurement.
	At time.Duration `yaml:"at"`
	// For is the length of the fault. Zero means the rest of the run.
	For time.Duration `yaml:"for"`
	// Every, if positive, is the period at which the fault repeats.
	Every       time.Duration `yaml:"every"`
	Action      Action        `yaml:"action"`
	Engines     []int         `yaml:"engines"`
	Gateways    []int         `yaml:"gateways"`
	SourceFault *admin.Fault  `yaml:"source_fault"`
	Sources     []int         `yaml:"sources"`
	// LastsUntilReported extends each occurrence of SourceFault, and the walks, until a reply names one of Sources.
	LastsUntilReported bool `yaml:"until_reported"`
}

func (f *FaultSpec) validate() error {
	switch {
	case f.At < 0 || f.For < 0 || f.Every < 0:
		return errors.New("at, for and every must not be negative")
	case f.Every > 0 && f.Action != ActionRestart && (f.For == 0 || f.For >= f.Every):
		return fmt.Errorf("every %v needs a shorter, positive value of for", f.Every)
	case f.LastsUntilReported && f.SourceFault == nil:
		return errors.New("until_reported needs source_fault")
	case f.SourceFault != nil && len(f.Sources) > 0 && f.Action == "" && len(f.Engines)+len(f.Gateways) == 0:
		return f.SourceFault.Validate()
	case f.SourceFault != nil || len(f.Sources) > 0 || (len(f.Engines) == 0) == (len(f.Gateways) == 0):
		return errors.New("expected either action with engines or gateways, or source_fault with sources")
	case !slices.Contains([]Action{ActionKill, ActionPause, ActionRestart}, f.Action):
		return fmt.Errorf("action %q is not kill, pause or restart", f.Action)
	case f.Action == ActionRestart && f.For > 0:
		return errors.New("action restart excludes for")
	}
	return nil
}

func (f *FaultSpec) describe() string {
	if f.SourceFault != nil {
		return fmt.Sprintf("%s sources %v", f.SourceFault.Kind, f.Sources)
	}
	if len(f.Gateways) > 0 {
		return fmt.Sprintf("%s gateways %v", f.Action, f.Gateways)
	}
	return fmt.Sprintf("%s engines %v", f.Action, f.Engines)
}

func checkFaultTargets(faults []FaultSpec, target *Target) error {
	for _, fault := range faults {
		indexes, count := fault.Sources, len(target.SourceAdmins)
		if fault.SourceFault == nil {
			if target.Cluster == nil {
				return fmt.Errorf("fault %q needs a cluster that the workload starts", fault.describe())
			}
			indexes, count = fault.Engines, len(target.Cluster.Engines)
			if len(fault.Gateways) > 0 {
				indexes, count = fault.Gateways, len(target.Cluster.Gateways)
			}
		}
		if slices.Min(indexes) < 0 || slices.Max(indexes) >= count {
			return fmt.Errorf("fault %q: an index is not among the %d known addresses", fault.describe(), count)
		}
	}
	return nil
}

// runFault injects fault on its schedule. A source fault or a pause always ends with the run, so that the pages in
// flight complete and a running cluster is left as it was.
func (d *driver) runFault(ctx context.Context, fault *FaultSpec, active *activeFaults) error {
	for startTime := d.window.start.Add(fault.At); startTime.Before(d.window.end); startTime = startTime.Add(fault.Every) {
		if sleep.Until(ctx, startTime) != nil {
			return nil
		}
		if err := d.switchFault(ctx, fault, active, true); err != nil {
			return err
		}
		activationTime := time.Now()
		endTime := startTime.Add(fault.For)
		if fault.For == 0 || endTime.After(d.window.end) {
			endTime = d.window.end
		}
		if fault.Action != ActionRestart {
			_ = sleep.Until(ctx, endTime)
			reportErr := d.waitUntilReported(ctx, fault, activationTime)
			if err := errors.Join(reportErr, d.switchFault(context.WithoutCancel(ctx), fault, active, false)); err != nil {
				return err
			}
		}
		if fault.Every == 0 {
			break
		}
	}
	return nil
}

func (d *driver) switchFault(ctx context.Context, fault *FaultSpec, active *activeFaults, isActive bool) error {
	description := fault.describe()
	if !isActive {
		description = "end of " + description
	}
	d.mutex.Lock()
	d.result.Events = append(d.result.Events, report.Event{OffsetSeconds: time.Since(d.window.start).Seconds(), Description: description})
	d.mutex.Unlock()

	var switches errgroup.Group
	for _, index := range fault.Sources {
		switches.Go(func() error {
			return active.switchFault(ctx, d.target.SourceAdmins[index], fault.SourceFault, isActive)
		})
	}
	for _, index := range fault.Engines {
		switches.Go(func() error {
			return active.switchProcess(ctx, d.target.Cluster.Engines[index], fault.Action, isActive)
		})
	}
	for _, index := range fault.Gateways {
		switches.Go(func() error {
			return active.switchProcess(ctx, d.target.Cluster.Gateways[index].Process, fault.Action, isActive)
		})
	}
	if err := switches.Wait(); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

func (a *activeFaults) switchProcess(ctx context.Context, engine *cluster.Process, action Action, isActive bool) error {
	// A restart may outlast the gap to the next fault of the process.
	mutex, _ := a.mutexByProcess.LoadOrStore(engine, new(sync.Mutex))
	mutex.(*sync.Mutex).Lock()
	defer mutex.(*sync.Mutex).Unlock()
	switch {
	case action == ActionPause && isActive:
		return engine.Pause()
	case action == ActionPause:
		return engine.Resume()
	case action == ActionKill && isActive:
		return engine.Kill()
	}
	if err := engine.Terminate(); err != nil {
		return err
	}
	return engine.Restart(ctx)
}

// activeFaults lets faults overlap on one engine, and on one source, whose admin endpoint replaces the whole list.
type activeFaults struct {
	mutex          sync.Mutex
	bySource       map[*admin.Client][]*admin.Fault
	mutexByProcess sync.Map
}

func newActiveFaults() *activeFaults {
	return &activeFaults{bySource: map[*admin.Client][]*admin.Fault{}}
}

func (a *activeFaults) switchFault(ctx context.Context, source *admin.Client, fault *admin.Fault, isActive bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.bySource[source] = slices.DeleteFunc(a.bySource[source], func(other *admin.Fault) bool { return other == fault })
	if isActive {
		a.bySource[source] = append(a.bySource[source], fault)
	}
	var faults []admin.Fault
	for _, remaining := range a.bySource[source] {
		faults = append(faults, *remaining)
	}
	return source.SetFaults(ctx, faults...)
}
