package prefetch

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// gatedTask holds a part of the limiter.FilterGate until it is complete.
type gatedTask struct {
	scheduler.Task
	worker *worker
}

// startGatedRequest is Policy.Start for a read with a long filter.
func (w *worker) startGatedRequest(ctx context.Context, call scheduler.Call, task scheduler.Task) {
	if err := w.prefetcher.filterGate.Acquire(ctx, w.filterBytes); err != nil {
		task.Complete((*stream.Reply)(nil), err)
		return
	}
	w.Policy.Start(ctx, call, gatedTask{task, w})
}

func (t gatedTask) Complete(value any, err error) {
	t.worker.prefetcher.filterGate.Release(t.worker.filterBytes)
	t.Task.Complete(value, err)
}
