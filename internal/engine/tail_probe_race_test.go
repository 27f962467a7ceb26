package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Rows without a time arrive at the head of the order and are deleted again, between the requests that learn where the source puts them.
func TestTransientRowsWithoutATimeDoNotEndTheOrderUnmarked(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		listed := newListSource(pushedTimeField)
		listed.capabilities.CursorType, listed.capabilities.OrdersTiesByID = source.CursorOffset, true
		for id := range 20 {
			listed.rows = append(listed.rows, formatTimedRow(id, id))
		}
		changeCount := 0
		listed.beforeRequest = func() {
			if changeCount == 3 || random.IntN(2) == 0 {
				return
			}
			changeCount++
			if changeCount%2 == 0 {
				listed.rows = listed.rows[1:]
			} else {
				listed.rows = slices.Insert(listed.rows, 0, fmt.Sprintf(`{"id":"%d"}`, 100+changeCount))
			}
		}
		rows := requireRows(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)})
		last := rows[len(rows)-1]
		assert.True(t, last.ID == "19" || last.Late, "seed %d: row %s is not marked late", seed, last.ID)
	}
}
