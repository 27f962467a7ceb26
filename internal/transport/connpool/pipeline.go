package connpool

import (
	"context"
	"time"
)

// A full pool of Size.PipelineDepth above 1 gives a busy connection to further operations, whose requests then follow those in
// flight. That pays where an operation is mostly a round trip, and must not put one behind slow work of the server. So only a
// connection whose operations are all brief takes another, and only while such operations take less time than the last dial.

type briefKey struct{}

// MarkBrief returns a context for an operation that should cost the server little time.
func MarkBrief(ctx context.Context) context.Context { return context.WithValue(ctx, briefKey{}, true) }

// usage is one operation's hold on a connection.
type usage struct {
	*resource
	isBrief   bool
	startTime time.Time
}

// GetCapacity returns the number of operations that the pool can now have in flight.
func (p *Pool[C]) GetCapacity() int { return p.size.Max + int(p.pipelineCapacity.Load()) }

// The mutex of the account is held in the following methods.

func (m *member) isPipelining() bool {
	return m.size.PipelineDepth > 1 && m.briefDuration < m.lastDialDuration
}

// findJoinable returns the busy connection with the fewest operations that can take another, or nil.
func (m *member) findJoinable() (selected *resource) {
	if !m.isPipelining() {
		return nil
	}
	now := time.Now()
	for r := range m.busy {
		isJoinable := r.slowCount == 0 && r.userCount < m.size.PipelineDepth && !r.isBroken && r.generation == m.generation &&
			now.Sub(r.progressTime) < m.lastDialDuration
		if isJoinable && (selected == nil || r.userCount < selected.userCount) {
			selected = r
		}
	}
	return selected
}

// startUsage adds an operation to r.
func (m *member) startUsage(r *resource, isBrief bool) usage {
	now := time.Now()
	if r.userCount == 0 {
		r.progressTime = now
		m.busy[r] = struct{}{}
	}
	r.userCount++
	if !isBrief {
		r.slowCount++
	}
	m.updateCapacity()
	return usage{resource: r, isBrief: isBrief, startTime: now}
}

// endUsage reports whether ended was the last operation of its connection.
func (m *member) endUsage(ended usage) (isLast bool) {
	r := ended.resource
	r.progressTime = time.Now()
	r.userCount--
	if ended.isBrief {
		m.briefDuration = r.progressTime.Sub(ended.startTime)
	} else {
		r.slowCount--
	}
	if r.userCount == 0 {
		delete(m.busy, r)
	}
	m.updateCapacity()
	return r.userCount == 0
}

func (m *member) updateCapacity() {
	joinableCount := 0
	if m.isPipelining() {
		for r := range m.busy {
			if r.slowCount == 0 {
				joinableCount++
			}
		}
	}
	m.pipelineCapacity.Store(int64(joinableCount * (m.size.PipelineDepth - 1)))
}
