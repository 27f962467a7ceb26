package imap

import (
	"cmp"
	"runtime"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A goroutine costs about as much as the parsing of a plain message. So after its first ungroupedParseCount messages,
	// a download gives each goroutine messages that have reserved parseGroupBytes.
	ungroupedParseCount = 64
	parseGroupBytes     = 512 << 10
)

// parseTask is a message whose responses have arrived.
type parseTask struct {
	message *message
	items   *fetchedItems
	parse   func(*message, *fetchedItems) error
}

// startParser has parse called on another goroutine, at the latest by waitForParsers, unless requested is nil.
func (d *download) startParser(requested *message, items *fetchedItems, parse func(*message, *fetchedItems) error) error {
	const overheadBytes = 1 << 10
	if requested == nil || !d.batch.contains(requested) {
		d.releaseItems(items)
		return nil
	}
	d.tasks = append(d.tasks, parseTask{requested, items, parse})
	d.taskBytes += items.reservedBytes + overheadBytes
	if d.parseCount++; d.parseCount > ungroupedParseCount && d.taskBytes < parseGroupBytes {
		return nil
	}
	return d.startTasks()
}

// startTasks starts one goroutine for tasks. While it waits for its turn, TCP holds back the server.
func (d *download) startTasks() error {
	tasks, weight := d.tasks, int64(min(max(d.taskBytes, maxParsedBytes/runtime.GOMAXPROCS(0)), maxParsedBytes))
	d.tasks, d.taskBytes = nil, 0
	if len(tasks) == 0 {
		return nil
	}
	if err := source.AcquireLocally(d.ctx, d.batch.parsing, weight); err != nil {
		return err
	}
	d.parsers.Go(func() (err error) {
		defer d.batch.parsing.Release(weight)
		for index := range tasks {
			err = cmp.Or(err, d.runTask(tasks[index]))
			tasks[index].items = nil
		}
		return err
	})
	return nil
}

func (d *download) runTask(task parseTask) (err error) {
	defer d.releaseItems(task.items)
	defer source.RecoverPanic(&err)
	return task.parse(task.message, task.items)
}

// waitForParsers must follow a pipeline with steps of the download, whose result is pipelineErr.
func (d *download) waitForParsers(pipelineErr error) error {
	startErr := d.startTasks()
	defer d.monitor.SuspendTimeout()()
	return cmp.Or(pipelineErr, startErr, d.parsers.Wait())
}
