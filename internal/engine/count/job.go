package count

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/prefetch"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A report follows progress within reportInterval, and another report within maxSilence.
	reportInterval = 250 * time.Millisecond
	maxSilence     = 5 * time.Second
	// admissionBytes is all that a count needs to start.
	admissionBytes = 1 << 20
)

// ErrCheckpointVoid means that a source must be recounted whose share of the months only the checkpoint's sum holds.
var ErrCheckpointVoid = errors.New("a source changed too much since the checkpoint")

// Source is one source of a count.
type Source struct {
	Definition *stream.Definition
	Policy     *scheduler.Policy
	RowSize    *prefetch.RowSize
	// MaxEmptyReplies and CanExpire mean the same as in package merge.
	MaxEmptyReplies int
	CanExpire       bool
}

// Options configures Run.
type Options struct {
	Limiter  *limiter.Limiter
	CallerID string
	// OpenSource describes a source that has remaining rows. Its error is the source's failure.
	OpenSource func(index int) (Source, *source.Error)
	// AllowIncomplete finishes the other sources after one has failed.
	AllowIncomplete bool
}

// Progress is a consistent point of a count.
type Progress struct {
	State *merge.State
	Tally *Tally
	// Failures holds the sources that have failed, by index. State keeps their positions.
	Failures     map[int]*source.Error
	RequestCount int
}

// job is the state that the sources of one count share.
type job struct {
	Options
	lease *limiter.Lease
	usage *limiter.Usage
	// dispatcher sends the demands of the sources behind gateways.
	dispatcher *site.Dispatcher

	// mutex guards the remaining fields.
	mutex    sync.Mutex
	progress Progress
	// hasProgress is true if progress has changed since the last report.
	hasProgress  bool
	runningCount int
}

// Run continues the count at start until every source has ended or failed, and returns its last progress. Meanwhile it
// calls report, first on admission. A failure of a source is in the result, and ends the count unless AllowIncomplete.
func Run(ctx context.Context, options Options, start Progress, report func(Progress) error) (Progress, error) {
	lease, err := options.Limiter.Admit(ctx, options.CallerID, limiter.Export, admissionBytes)
	if err != nil {
		return Progress{}, err
	}
	defer lease.Release()
	start.Failures = map[int]*source.Error{}
	j := &job{Options: options, lease: lease, progress: start.clone(), usage: limiter.NewUsage(lease, 0)}
	if err := report(start); err != nil {
		return Progress{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	j.dispatcher = site.NewDispatcher(ctx, site.Options{CallerID: j.CallerID, AllowIncomplete: j.AllowIncomplete, Linger: site.SharedLinger})
	ctx = j.dispatcher.ShareCounts(ctx)
	counters := j.openSources()
	results := make(chan error, len(counters))
	for _, counter := range counters {
		running.Go(func() { results <- j.finishSource(counter.index, counter.run(ctx)) })
	}
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for pendingCount, silence := len(counters), time.Duration(0); pendingCount > 0 && !j.isRefused(); {
		select {
		case err = <-results:
			pendingCount--
		case <-ticker.C:
			silence += reportInterval
			if progress, hasProgress := j.takeProgress(); hasProgress || silence >= maxSilence {
				silence, err = 0, report(progress)
			}
		}
		if err != nil {
			return Progress{}, err
		}
	}
	last, _ := j.takeProgress()
	return last, nil
}

func (p Progress) clone() Progress {
	return Progress{State: p.State.Clone(), Tally: p.Tally.clone(), Failures: maps.Clone(p.Failures), RequestCount: p.RequestCount}
}

func (j *job) openSources() (counters []*sourceCounter) {
	for index := range j.progress.State.Sources {
		state := &j.progress.State.Sources[index]
		if !state.HasRemainingRows() {
			continue
		}
		opened, failure := j.OpenSource(index)
		if failure != nil {
			j.progress.Failures[index] = failure
			continue
		}
		opened.Definition.OmitsContent = true
		counters = append(counters, &sourceCounter{
			Source: opened, job: j, index: index, state: *state, months: Histogram{}, ownsTally: !j.progress.Tally.HasShare(index, state),
			terms: j.progress.Tally.Terms.newEmpty(),
		})
	}
	j.runningCount = len(counters)
	return counters
}

// finishSource records the outcome of the source at index, and returns err unless that is the source's own failure.
func (j *job) finishSource(index int, err error) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.runningCount--
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure {
		j.progress.Failures[index] = failure
		j.hasProgress = true
		return nil
	}
	return err
}

func (j *job) isRefused() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return len(j.progress.Failures) > 0 && !j.AllowIncomplete
}

// takeProgress returns a copy of the progress, and whether it has changed since the last call.
func (j *job) takeProgress() (_ Progress, hasProgress bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	hasProgress, j.hasProgress = j.hasProgress, false
	return j.progress.clone(), hasProgress
}

// update changes the progress atomically.
func (j *job) update(change func(*Progress)) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	change(&j.progress)
	j.hasProgress = true
}
