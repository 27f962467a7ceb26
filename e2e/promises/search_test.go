package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// query pairs the text of a query with its meaning.
type query struct {
	text    string
	matches func(*row) bool
}

// queries is ordered by descending number of matches.
var queries = []query{
	{"*", func(*row) bool { return true }},
	{"custodian:alice", func(r *row) bool { return r.custodian == "alice" }},
	{"custodian:bob time>=2023-01-01", func(r *row) bool { return r.custodian == "bob" && r.time >= firstRowTime+rowTimeSpan/2 }},
	{"otter -custodian:alice", func(r *row) bool { return strings.Contains(r.text, "otter") && r.custodian != "alice" }},
	{"zebra", func(r *row) bool { return strings.Contains(r.text, "zebra") }},
}

type search struct {
	query
	order   api.Order
	sources []*source
}

func (s *search) String() string {
	if len(s.sources) > 4 {
		return fmt.Sprintf("%q, %s, %d sources", s.text, s.order, len(s.sources))
	}
	return fmt.Sprintf("%q, %s, %s", s.text, s.order, s.listSourceNames())
}

// drawSearches returns, for each order, searches of all sources, of those that allow previous pages, of each source with limits,
// and of random subsets.
func drawSearches(random *rand.Rand, sources []*source) (searches []*search) {
	reversible := listReversibleSources(sources)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		for _, selected := range [][]*source{sources, sources, sources, reversible} {
			searches = append(searches, &search{drawOne(random, queries[2:]...), order, selected})
		}
		for _, limited := range sources {
			if limited.limits != (limits{}) {
				searches = append(searches, &search{drawOne(random, queries...), order, []*source{limited}})
			}
		}
		for range 30 {
			candidates := drawOne(random, sources, sources, reversible)
			var selected []*source
			for _, index := range random.Perm(len(candidates))[:drawOne(random, 1, 2, 3, 4, 12)] {
				selected = append(selected, candidates[index])
			}
			searches = append(searches, &search{drawOne(random, queries...), order, selected})
		}
	}
	return searches
}

func listReversibleSources(sources []*source) []*source {
	return slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return s.class != federation.ClassSeekable || s.hasUnorderedTies })
}

func drawSubset(random *rand.Rand, sources []*source, count int) (subset []*source) {
	for _, index := range random.Perm(len(sources))[:count] {
		subset = append(subset, sources[index])
	}
	return subset
}

func (s *search) listSourceNames() (names []string) {
	for _, selected := range s.sources {
		names = append(names, selected.name)
	}
	return names
}

func (s *search) buildRequest() api.SearchRequest {
	return api.SearchRequest{Query: s.text, Order: s.order, Sources: s.listSourceNames()}
}

// findSource returns nil if the search has no source of that name.
func (s *search) findSource(name string) *source {
	for _, selected := range s.sources {
		if selected.name == name {
			return selected
		}
	}
	return nil
}

func (s *search) findLastChange(tick int64) (changeTick int64) {
	for _, selected := range s.sources {
		changeTick = max(changeTick, selected.findLastChange(tick))
	}
	return changeTick
}

// lacksKey reports whether the search reads selected in the class unordered.
func (s *search) lacksKey(selected *source) bool {
	return selected.class == federation.ClassUnordered && s.order == api.OrderInterleave
}
