// Package fairqueue orders waiting work so that no caller can starve another.
package fairqueue

import (
	"container/list"
	"iter"
	"math"
)

// Queue serves callers round-robin, and the values of one caller by rank and then in order of arrival. The zero value is
// empty. It is not safe for concurrent use. Every operation but Insert and the iterations is O(1).
type Queue[T any] struct {
	// rotation holds a *callerQueue for each caller that has an entry, the next to be served first.
	rotation list.List
	byCaller map[string]*callerQueue
	length   int
}

type callerQueue struct {
	id      string
	entries list.List
	element *list.Element
}

// Entry is the handle of a value that was pushed.
type Entry[T any] struct {
	value  T
	rank   int64
	caller *callerQueue
	// queue is nil once the entry has left it.
	queue   *Queue[T]
	element *list.Element
}

// Len returns the number of values of all callers.
func (q *Queue[T]) Len() int { return q.length }

// Push appends value to the values of callerID.
func (q *Queue[T]) Push(callerID string, value T) *Entry[T] {
	return q.Insert(callerID, math.MaxInt64, value)
}

// Insert adds value before the values of callerID that have a greater rank, in time proportional to their number.
func (q *Queue[T]) Insert(callerID string, rank int64, value T) *Entry[T] {
	caller := q.byCaller[callerID]
	if caller == nil {
		if q.byCaller == nil {
			q.byCaller = map[string]*callerQueue{}
		}
		caller = &callerQueue{id: callerID}
		caller.element, q.byCaller[callerID] = q.rotation.PushBack(caller), caller
	}
	entry := &Entry[T]{value: value, rank: rank, caller: caller, queue: q}
	previous := caller.entries.Back()
	for previous != nil && previous.Value.(*Entry[T]).rank > rank {
		previous = previous.Prev()
	}
	if previous == nil {
		entry.element = caller.entries.PushFront(entry)
	} else {
		entry.element = caller.entries.InsertAfter(entry, previous)
	}
	q.length++
	return entry
}

// Pop removes and returns the first value of the next caller, and moves that caller to the end of the rotation.
func (q *Queue[T]) Pop() (value T, isFound bool) {
	if q.length == 0 {
		return value, false
	}
	caller := q.rotation.Front().Value.(*callerQueue)
	q.rotation.MoveToBack(caller.element)
	entry := caller.entries.Front().Value.(*Entry[T])
	entry.Remove()
	return entry.value, true
}

// IterateCallers yields the oldest and the newest value of each caller, in the order of the rotation. The queue
// must not change during the iteration.
func (q *Queue[T]) IterateCallers() iter.Seq2[T, T] {
	return func(yield func(oldest, newest T) bool) {
		for element := q.rotation.Front(); element != nil; element = element.Next() {
			entries := &element.Value.(*callerQueue).entries
			if !yield(entries.Front().Value.(*Entry[T]).value, entries.Back().Value.(*Entry[T]).value) {
				return
			}
		}
	}
}

// IterateLater yields the values of the entry's caller that follow it. The entry is in its queue, which must not change during the iteration.
func (e *Entry[T]) IterateLater() iter.Seq[T] {
	return func(yield func(T) bool) {
		element := e.element.Next()
		for element != nil && yield(element.Value.(*Entry[T]).value) {
			element = element.Next()
		}
	}
}

// Remove takes the entry out of its queue. It returns false if the entry has already left.
func (e *Entry[T]) Remove() bool {
	q := e.queue
	if q == nil {
		return false
	}
	e.queue = nil
	q.length--
	e.caller.entries.Remove(e.element)
	if e.caller.entries.Len() == 0 {
		q.rotation.Remove(e.caller.element)
		delete(q.byCaller, e.caller.id)
	}
	return true
}
