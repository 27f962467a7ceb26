package oracle

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// snapshot holds the state of every source of a federation.
type snapshot []*live.State

// changeLog holds the snapshot of each version. A version counts the changes of all sources.
type changeLog struct {
	mutex     sync.RWMutex
	snapshots []snapshot
}

// walkSpan holds a snapshot from no later than the first request of a walk, and one from no earlier than a reply.
type walkSpan struct{ first, last snapshot }

func (s walkSpan) isUnchanged(sourceIndex, index int) bool {
	return s.first[sourceIndex].IsPresent(index) && s.last[sourceIndex].IsPresent(index)
}

func (s walkSpan) isAbsent(sourceIndex, index int) bool {
	return !s.first[sourceIndex].IsPresent(index) && !s.last[sourceIndex].HasChangedSince(s.first[sourceIndex], index)
}

// ApplyChange adds a version. The caller must do so before it sends the change to the source.
func (c *changeLog) ApplyChange(sourceIndex int, change live.Change) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := slices.Clone(c.snapshots[len(c.snapshots)-1])
	if sourceIndex < 0 || sourceIndex >= len(next) {
		return fmt.Errorf("source index %d is outside 0 to %d", sourceIndex, len(next)-1)
	}
	if next[sourceIndex], err = next[sourceIndex].Apply(change); err != nil {
		return fmt.Errorf("source %d: %w", sourceIndex, err)
	}
	c.snapshots = append(c.snapshots, next)
	return nil
}

// GetVersion returns the number of changes so far.
func (c *changeLog) GetVersion() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.snapshots) - 1
}

// CountRows returns the number of rows that a source holds in the latest version.
func (c *changeLog) CountRows(sourceIndex int) int {
	return c.getSpan(0, c.GetVersion()).last[sourceIndex].CountRows()
}

func (c *changeLog) getSpan(firstVersion, lastVersion int) walkSpan {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return walkSpan{c.snapshots[firstVersion], c.snapshots[lastVersion]}
}
