package engine

import (
	"slices"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

func TestInsertionsOnBothSidesOfAnEarlyUnorderedPositionRefuseNoPage(t *testing.T) {
	ids := newRandom(0).Perm(20)
	for consumedCount := 2; consumedCount < 14; consumedCount++ {
		for index := 1; index < consumedCount; index++ {
			listed := newListSource(query.Field{Name: "tag", Type: query.Keyword})
			listed.setTies(ids)
			node := newListEngine(t, listed)
			var delivered deliveries
			request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: &consumedCount}, 1)
			listed.setTies(slices.Insert(slices.Insert(slices.Clone(ids), consumedCount, 500), index, 501))
			delivered.readPages(t, node, request, maxTestPages)
			delivered.requireAll(t, ids)
		}
	}
}
