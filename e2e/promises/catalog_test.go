package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

const (
	largeSourceCount, largeSiteCount = 1000, 20
	// sequentialSourceCount sources are read by their cursors.
	sequentialSourceCount = 20
	// The source at index i has largestRowCount/(i+1) rows, so most have one or none.
	largestRowCount = 800
	// changedSourceCount sources are retired or reconfigured at a time.
	changedSourceCount = 200
)

func TestPromisesHoldForAThousandSourcesWhileTheCatalogChanges(t *testing.T) {
	checkScenario(t, scenario{
		start: (*deployment).startLargeFederation, drawSearches: drawLargeSearches, listFaults: (*deployment).listCatalogFaults,
		requiredEvidence: []string{"4 named failure: sources named with source_reconfigured", "3 kept position: tokens used after a catalog change"},
	})
}

// startLargeFederation starts sources with unrelated names and uneven sizes, all of them behind gateways.
func (d *deployment) startLargeFederation(t *testing.T, random *rand.Rand) {
	for range largeSiteCount {
		d.sites = append(d.sites, &site{})
	}
	for index, rank := range random.Perm(largeSourceCount) {
		settings := drawSettings(random, index)
		settings.name = fmt.Sprintf("%s-%x", drawOne(random, "mail", "crm", "hr", "tickets"), random.Uint64()>>random.IntN(24))
		settings.rowCount = largestRowCount / (rank + 1)
		settings.isBehindGateway, settings.limits = true, limits{}
		settings.declaresNullKeys = settings.hasUnorderedTies
		if index < 3*sequentialSourceCount { // A third of these is not seekable.
			settings.rowCount += 20
		} else {
			settings.class = federation.ClassSeekable
		}
		added := newSource(random, settings)
		d.sources = append(d.sources, added)
		d.sites[random.IntN(largeSiteCount)].addSource(added, added.startServer(t))
	}
	d.nodes = d.startCluster(t, 3, map[string]any{
		"sources": d.startSites(t, 1), "memory_limit": "2GiB", "log_level": "debug", "audit_log": "stdout",
	})
	require.NoError(t, d.changeCatalog(t.Context(), func(entries []map[string]any) []map[string]any { return entries }))
}

// drawLargeSearches returns, for each order, searches of all sources, of those that allow previous pages, and of random subsets.
func drawLargeSearches(random *rand.Rand, sources []*source) (searches []*search) {
	reversible := listReversibleSources(sources)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		for _, selected := range [][]*source{sources, sources, reversible, drawSubset(random, sources, 300), drawSubset(random, reversible, 300)} {
			searches = append(searches, &search{drawOne(random, queries...), order, selected})
		}
	}
	return searches
}

func (d *deployment) listCatalogFaults(ctx context.Context, random *rand.Rand) []func() error {
	nodes := d.nodes.Engines
	return []func() error{
		func() error { return d.failNodes(ctx, killProcess, drawOne(random, nodes...)) },
		func() error { return d.addConstants(ctx, drawSubset(random, d.sources, changedSourceCount)) },
		func() error { return d.retireSources(ctx, drawSubset(random, d.sources, changedSourceCount)) },
		func() error {
			return d.failManySources(ctx, drawOne(random, d.sites...), drawSubset(random, d.sources, 30))
		},
		func() error { return drawOne(random, d.sites...).injectOutage(ctx, pauseProcess) },
	}
}

// failManySources kills the gateway of failing, and makes others fail meanwhile.
func (d *deployment) failManySources(ctx context.Context, failing *site, others []*source) error {
	ended := make(chan struct{})
	for _, other := range others {
		go func() {
			other.injectFaultFor(ctx, faultServerError, pauseDuration)
			ended <- struct{}{}
		}()
	}
	err := failing.injectOutage(ctx, killProcess)
	for range others {
		<-ended
	}
	return err
}

func isEntryOf(sources []*source) func(map[string]any) bool {
	return func(entry map[string]any) bool {
		return slices.ContainsFunc(sources, func(candidate *source) bool { return candidate.name == entry["name"] })
	}
}

// addConstants gives each of changed a further field, which keeps every position.
func (d *deployment) addConstants(ctx context.Context, changed []*source) error {
	return d.changeCatalog(ctx, func(entries []map[string]any) []map[string]any {
		for _, entry := range entries {
			if isEntryOf(changed)(entry) {
				constants := map[string]any{fmt.Sprint("label", clock.Load()): "value"}
				earlier, _ := entry["constants"].(map[string]any)
				maps.Copy(constants, earlier)
				entry["constants"] = constants
			}
		}
		return entries
	})
}

// retireSources removes the entries of retired, and later adds them again.
func (d *deployment) retireSources(ctx context.Context, retired []*source) error {
	start := time.Now()
	var original []map[string]any
	err := errors.Join(
		d.changeCatalog(ctx, func(entries []map[string]any) []map[string]any {
			original = entries
			return slices.DeleteFunc(slices.Clone(entries), isEntryOf(retired))
		}),
		sleep.For(ctx, faultGap),
		d.changeCatalog(ctx, func([]map[string]any) []map[string]any { return original }),
	)
	d.catalogChanges = append(d.catalogChanges, interval{start, time.Now()})
	for _, affected := range retired {
		affected.recordOutage(start, api.SourceReconfigured)
	}
	return err
}

// changeCatalog edits the nodes' sources and updates their catalog. It returns when every node has loaded both.
func (d *deployment) changeCatalog(ctx context.Context, edit func([]map[string]any) []map[string]any) error {
	var config struct {
		Sources []map[string]any
		Others  map[string]any `yaml:",inline"`
	}
	content, err := os.ReadFile(d.nodes.ConfigPath)
	if err := errors.Join(err, yaml.Unmarshal(content, &config)); err != nil {
		return err
	}
	config.Sources = edit(config.Sources)
	draftPath := filepath.Join(d.nodes.Directory, "draft.yaml")
	content, err = yaml.Marshal(config)
	if err := errors.Join(err, os.WriteFile(draftPath, content, 0o600)); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, d.binaryPath, "catalog", "--config", draftPath).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	catalog, err := os.ReadFile(filepath.Join(d.nodes.Directory, "draft.catalog.json"))
	if err != nil {
		return err
	}
	start := time.Now()
	err = errors.Join(
		d.replaceFile(ctx, filepath.Join(d.nodes.Directory, "fedsearch.catalog.json"), catalog, d.nodes.Engines[0]),
		d.replaceFile(ctx, d.nodes.ConfigPath, content, d.nodes.Engines[0]),
	)
	d.catalogChanges = append(d.catalogChanges, interval{start, time.Now()})
	return err
}

// followsCatalogChange reports whether docs/guides/catalog.md gives the problem of e for a node whose catalog or sources differ.
func (e *exchange) followsCatalogChange() bool {
	if e.request.PageToken != "" && len(e.request.RestartSources) == 0 {
		return e.problem.Code == api.CodeTokenTooNew
	}
	return slices.Contains([]api.ErrorCode{api.CodeTokenTooNew, api.CodeTokenBudgetExceeded, api.CodeInvalidRequest}, e.problem.Code)
}
