package engine

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

var (
	workloadSeedCount = flag.Uint64("workload.seeds", 2, "number of seeds, from uneven.seed on, in TestWorkloadsOnASimulatedClock")
	workloadSetting   = flag.String("workload.set", "", "further assignment in that test, as for `workload run --set`")
	workloadOrder     = flag.String("workload.order", "", "the only order that that test measures")
	workloadWalkCount = flag.Int("workload.walks", 12, "walks of each group and seed in that test")
)

// drawGroupSearch returns a search of group, with the popularity that the load generator gives it.
func drawGroupSearch(random *rand.Rand, spec *workload.Spec, group *workload.GroupSpec, sources []federation.Source) simscenario.Search {
	if group.HasRandomSearches {
		searches := simscenario.DrawSearches(spec.Seed, sources, group.Order)
		return searches[federation.DrawLogUniform(random, 1, len(searches))-1]
	}
	templates := slices.Sorted(maps.Keys(group.Queries))
	custodian := dataset.Custodians[(federation.DrawLogUniform(random, 1, group.VariantCount)-1)%len(dataset.Custodians)]
	sourceCount := group.SourceCount.Min + random.IntN(group.SourceCount.Max-group.SourceCount.Min+1)
	return simscenario.Search{PageSize: group.PageSize, Definition: oracle.Definition{
		Query: strings.ReplaceAll(pick(random, templates...), simscenario.CustodianPlaceholder, custodian),
		Order: group.Order, Sources: simscenario.DrawSources(sources, sourceCount, random),
	}}
}

// applyChanges applies those of spec that are due from the offset start up to end.
func (f *simulatedFederation) applyChanges(t *testing.T, spec *workload.Spec, start, end time.Duration) {
	for _, each := range spec.Changes {
		for due := each.At; due < end; due += cmp.Or(each.Every, end) {
			for _, index := range each.Sources {
				if change := (live.Change{Kind: each.Kind, Count: each.Count}); due >= start {
					require.NoError(t, f.oracle.ApplyChange(index, change))
					require.NoError(t, f.sources[index].ApplyChanges(change))
				}
			}
		}
	}
}

// measureGroupWalk returns the measured pages of one walk of group. It runs alone, and the changes come between its pages.
func (f *simulatedFederation) measureGroupWalk(
	t *testing.T, random *rand.Rand, spec *workload.Spec, group *workload.GroupSpec, searched simscenario.Search,
) (costs pageCosts) {
	walk := f.startWalk(t, searched)
	if group.Mode == workload.ModeFirstPages {
		return pageCosts{walk.measurePage(t)}
	}
	if group.PageCount.Max > 0 {
		return f.measureWalk(t, searched, group.PageCount.Min+random.IntN(group.PageCount.Max-group.PageCount.Min+1))
	}
	walk.isSeeking = true
	for range group.StartPage + random.IntN(24) {
		if walk.measurePage(t); walk.pageToken == "" {
			return nil
		}
	}
	walk.isSeeking = false
	for elapsed := time.Duration(0); elapsed < spec.Duration && walk.pageToken != ""; {
		pause := group.ThinkTime.Min + time.Duration(random.Int64N(int64(group.ThinkTime.Max-group.ThinkTime.Min)+1))
		f.applyChanges(t, spec, elapsed, elapsed+pause)
		costs, elapsed = append(costs, walk.measurePage(t)), elapsed+pause
	}
	return costs
}

// measureWorkload returns the pages of each group of a workload file, over the federations that the seeds draw. divisor
// reduces the seeds and the walks.
func measureWorkload(t *testing.T, name string, divisor int, assignments ...string) map[string]pageCosts {
	var mutex sync.Mutex
	costsByGroup := map[string]pageCosts{}
	t.Run("seed", func(t *testing.T) {
		for seed := *unevenSeed; seed < *unevenSeed+max(*workloadSeedCount/uint64(divisor), 1); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					seeds := []string{fmt.Sprint("seed=", seed), fmt.Sprint("federation.seed=", seed)}
					seeds = append(seeds, strings.Fields(*workloadSetting)...)
					spec, err := workload.LoadSpec("../../workloads/"+name+".yaml", append(seeds, assignments...)...)
					require.NoError(t, err)
					sources, err := spec.Federation.Resolve()
					require.NoError(t, err)
					opened, random := openSimulatedFederation(t, sources), newRandom(seed)
					for index := range spec.Groups {
						group := &spec.Groups[index]
						walkCount := *workloadWalkCount / divisor
						if *workloadOrder != "" && *workloadOrder != string(group.Order) {
							continue
						} else if group.Mode == workload.ModeFirstPages {
							walkCount *= 8
						}
						for range walkCount {
							costs := opened.measureGroupWalk(t, random, spec, group, drawGroupSearch(random, spec, group, sources.Sources))
							mutex.Lock()
							costsByGroup[group.Name] = append(costsByGroup[group.Name], costs...)
							mutex.Unlock()
						}
					}
				})
			})
		}
	})
	return costsByGroup
}

// TestWorkloadsOnASimulatedClock holds the late pages of workload files whose sources are read directly. It has no slow replies
// and no queues. With -v it prints the cost of each group.
func TestWorkloadsOnASimulatedClock(t *testing.T) {
	skipLongWalks(t)
	for name, test := range map[string]struct {
		assignments []string
		divisor     int
		// maxLateShare bounds the next pages whose cursors have not expired. Each node starts without a history.
		maxLateShare float64
	}{
		"purged-logs": {nil, 1, 0.05}, "batch-imports": {nil, 1, 0.02}, "metered-apis": {nil, 1, 0.04}, "uneven": {nil, 1, 0.02},
		"sites":            {[]string{"federation.sites.count=0"}, 1, 0.02},
		"thousand-sources": {[]string{"federation.sites.count=0", "federation.defaults.field_pushdown.time=exact"}, 4, 0.08},
	} {
		t.Run(name, func(t *testing.T) {
			var resumes pageCosts
			costsByGroup := measureWorkload(t, name, test.divisor, test.assignments...)
			for _, group := range slices.Sorted(maps.Keys(costsByGroup)) {
				for kind, isFirst := range map[string]bool{"first": true, "next": false} {
					costs := costsByGroup[group].selectPages(func(page pageCost) bool { return (page.index == 0) == isFirst })
					if len(costs) > 0 {
						t.Logf("total %s %s, %s pages: %v", name, group, kind, costs)
					}
				}
				isUsual := func(page pageCost) bool { return page.index > 0 && page.pageSize == api.DefaultPageSize }
				if usual := costsByGroup[group].selectPages(isUsual); len(usual) > 0 {
					t.Logf("total %s %s, next pages of the default size: %v", name, group, usual)
				}
				resumes = append(resumes, costsByGroup[group]...)
			}
			resumes = resumes.selectPages(func(page pageCost) bool { return page.index > 0 && page.cause != "expired cursor" })
			t.Logf("total %s, next pages: %v", name, resumes)
			require.Less(t, resumes.getLateShare(), test.maxLateShare)
		})
	}
}
