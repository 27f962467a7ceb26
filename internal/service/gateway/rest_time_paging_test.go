package gateway_test

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestRESTWalkByTimeAcrossChanges(t *testing.T) {
	runRESTSeeds(t, nil, func(t *testing.T, random *rand.Rand) {
		traits := drawRESTTraits(random)
		traits.paging, traits.isSeekable, traits.ordersTiesByID = "offset", true, true
		model := newRESTModel(random, traits)
		paging := pickValue(random, "type: time", "type: time, next: next")
		entry := strings.NewReplacer("type: offset", paging, "ordered_by: time\n", "").Replace(model.serve(t))
		hasGateway := random.IntN(2) == 0
		if hasGateway {
			entry = startGateway(t, "source_timeout: 1m", entry).entry
		}
		t.Logf("gateway %t, %s, %+v", hasGateway, paging, traits)
		f := &restFederation{node: newEngine(t, entry), models: []*restModel{model}, random: random}
		f.enableChanges()
		f.readPages(t, f.newRequest(), getNextToken)
		f.requireConstantRows(t)
	})
}
