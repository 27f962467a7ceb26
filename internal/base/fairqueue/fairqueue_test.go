package fairqueue

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
)

// pushAll pushes each value for the caller that its first character names.
func pushAll(queue *Queue[string], values ...string) map[string]*Entry[string] {
	entries := map[string]*Entry[string]{}
	for _, value := range values {
		entries[value] = queue.Push(value[:1], value)
	}
	return entries
}

func popAll(queue *Queue[string]) (values []string) {
	for value, isFound := queue.Pop(); isFound; value, isFound = queue.Pop() {
		values = append(values, value)
	}
	return values
}

func TestPopAlternatesBetweenCallers(t *testing.T) {
	var queue Queue[string]
	pushAll(&queue, "a1", "a2", "a3", "b1", "c1", "b2")
	assert.Equal(t, 6, queue.Len())
	assert.Equal(t, map[string]string{"a1": "a3", "b1": "b2", "c1": "c1"}, maps.Collect(queue.IterateCallers()))
	assert.Equal(t, []string{"a1", "b1", "c1", "a2", "b2", "a3"}, popAll(&queue))
	assert.Empty(t, queue.byCaller)
}

func TestRemoveSucceedsOnlyWhileQueued(t *testing.T) {
	var queue Queue[string]
	entries := pushAll(&queue, "a1", "a2", "b1", "c1")
	assert.True(t, entries["a1"].Remove())
	assert.True(t, entries["b1"].Remove())
	assert.False(t, entries["b1"].Remove())
	assert.Equal(t, []string{"a2", "c1"}, popAll(&queue))
	assert.False(t, entries["a2"].Remove())
	assert.Zero(t, queue.Len())
}

func TestInsertOrdersTheValuesOfOneCallerByRank(t *testing.T) {
	var queue Queue[int64]
	for _, rank := range []int64{2, 0, 3, 1} {
		queue.Insert("a", rank, rank)
	}
	for expected := range int64(4) {
		if value, _ := queue.Pop(); value != expected {
			t.Errorf("Pop returned %d, expected %d", value, expected)
		}
	}
}
