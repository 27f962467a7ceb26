package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/fedsearch/fedsearch/api"
)

// TestChangesAroundKeysetPositions walks keyset sources that change between pages, or between any two requests.
func TestChangesAroundKeysetPositions(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		order, sources := pick(random, allOrders...), make([]*modelSource, pick(random, 1, 1, 3))
		changeChance := pick(random, 0, 0, 0.3)
		for index := range sources {
			sources[index] = newKeysetModelSource(random, 120, order != api.OrderInterleave || random.IntN(2) == 0)
			sources[index].changesLeft, sources[index].changeChance = pick(random, 0, 3, 30), changeChance
		}
		newModelFederation(t, sources).checkWalk(t, random, api.SearchRequest{Query: matchQuery, Order: order})
	})
}

// TestNavigationOfChangingKeysets starts keyset sources at a time, and turns them around.
func TestNavigationOfChangingKeysets(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		checkNavigationOf(t, random, pick(random, 0, 0, 0.1), newKeysetModelSource)
	}, 9000110)
}
