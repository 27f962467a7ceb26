package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// ChangeSpec schedules a change of the sources' rows. The offset of a deletion or an edit is drawn uniformly.
type ChangeSpec struct {
	// At is the offset from the start of the measurement, and Every, if positive, the period of the change.
	At    time.Duration `yaml:"at"`
	Every time.Duration `yaml:"every"`
	Kind  live.Kind     `yaml:"kind"`
	Count int           `yaml:"count"`
	// Sources holds indexes. Empty means every source that allows the change.
	Sources []int `yaml:"sources"`
}

func (c *ChangeSpec) validate() error {
	if c.At < 0 || c.Every < 0 {
		return fmt.Errorf("at %v and every %v must not be negative", c.At, c.Every)
	}
	return live.Change{Kind: c.Kind, Count: c.Count}.Validate()
}

func checkChangeTargets(changes []ChangeSpec, target *Target, schedule Schedule) error {
	if len(changes) > 0 && (len(target.SourceAdmins) == 0 || schedule.countShards() > 1) {
		return errors.New("changes need the admin addresses of the sources, and a single shard")
	}
	for _, change := range changes {
		if slices.ContainsFunc(change.Sources, func(index int) bool { return index < 0 || index >= len(target.SourceAdmins) }) {
			return fmt.Errorf("change %s: sources %v has an index outside 0 to %d", change.Kind, change.Sources, len(target.SourceAdmins)-1)
		}
	}
	return nil
}

func (d *driver) runChange(ctx context.Context, change *ChangeSpec, random *rand.Rand) error {
	for due := d.window.start.Add(change.At); due.Before(d.window.end) && sleep.Until(ctx, due) == nil; due = due.Add(change.Every) {
		if err := d.applyChange(ctx, change, random); err != nil || change.Every == 0 {
			return err
		}
	}
	return nil
}

// applyChange tells the oracle and the history before any source, and raises appliedVersion after all of them. So the
// version of every source always lies between appliedVersion and the oracle's.
func (d *driver) applyChange(ctx context.Context, spec *ChangeSpec, random *rand.Rand) error {
	d.changeMutex.Lock()
	defer d.changeMutex.Unlock()
	var requests errgroup.Group
	for index, client := range d.target.SourceAdmins {
		isAllowed := spec.Kind != live.Edit || d.target.Federation.Sources[index].AllowsEdits()
		if !slices.Contains(spec.Sources, index) && (len(spec.Sources) > 0 || !isAllowed) {
			continue
		}
		change := live.Change{Kind: spec.Kind, Count: spec.Count, Offset: random.IntN(max(d.oracle.CountRows(index), 1))}
		d.recorder.RecordChange(index, change)
		if err := d.oracle.ApplyChange(index, change); err != nil {
			return errors.Join(err, requests.Wait())
		}
		requests.Go(func() error { return client.ApplyChanges(ctx, change) })
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	d.appliedVersion.Store(int64(d.oracle.GetVersion()))
	return nil
}
