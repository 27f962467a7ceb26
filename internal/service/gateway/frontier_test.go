package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// frontierSourceCount is a number of sources whose time order has a frontier from its first page.
const frontierSourceCount = 620

// newFrontierEngine returns an engine with that many sources of one entry, and earlier updated to their settings.
func newFrontierEngine(t *testing.T, entry string, earlier *catalog.Catalog) (*engine.Engine, *catalog.Catalog) {
	options := newEngineOptions(t, entry)
	first, profileByName := options.Sources[0], map[string]*plan.Profile{}
	profile := plan.NewProfile(first.Connector)
	options.Sources = nil
	for index := range frontierSourceCount {
		added := *first
		added.Name = formatSourceName(index)
		options.Sources, profileByName[added.Name] = append(options.Sources, &added), profile
	}
	var err error
	options.Catalog, err = earlier.Update(profileByName)
	require.NoError(t, err)
	node, err := engine.New(options)
	require.NoError(t, err)
	return node, options.Catalog
}

func TestSourceAtAFrontierNoticesOtherSettingsOfItsGateway(t *testing.T) {
	entry := addTimePushdown.Replace(serveCases(t)) + "\nnull_keys: none"
	for name, test := range map[string]struct {
		change    *strings.Replacer
		isRefused bool
	}{
		"another time":             {strings.NewReplacer("created", "updated"), true},
		"another alias target":     {strings.NewReplacer("custodian: owner", "custodian: author"), true},
		"another scope":            {strings.NewReplacer("api_key:", "status: open, api_key:"), true},
		"another key":              {strings.NewReplacer("api_key: first", "api_key: second"), false},
		"change of an unread name": {strings.NewReplacer("custodian: owner", "custodian: owner, assignee: author"), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const text = "source:b custodian:ann"
			original, changed := startGateway(t, "", entry), startGateway(t, "", test.change.Replace(entry))
			node, firstCatalog := newFrontierEngine(t, original.entry, nil)
			expected := newWalk(node, text, api.OrderOldest, 10).readRows(t, caseCount)
			w := newWalk(node, text, api.OrderOldest, 10)
			w.readRows(t, 20)
			staleNode, _ := newFrontierEngine(t, strings.ReplaceAll(original.entry, original.url, changed.url), firstCatalog)
			reprintedNode, _ := newFrontierEngine(t, changed.entry, firstCatalog)
			for _, node := range []*engine.Engine{staleNode, reprintedNode} {
				resumed := walk{node: node, request: w.request, rows: slices.Clone(w.rows)}
				if test.isRefused {
					require.ErrorContains(t, resumed.readPage(t.Context()), string(api.SourceReconfigured))
				} else {
					assert.Equal(t, expected, resumed.readRows(t, caseCount))
				}
			}
			restarted := walk{node: reprintedNode, request: w.request}
			restarted.request.RestartSources = []string{"b"}
			require.NoError(t, restarted.readPage(t.Context()))
			assert.Equal(t, expected, w.readRows(t, caseCount))
		})
	}
}

func TestSourceThatNeverHadNullKeysContinuesAtAFrontier(t *testing.T) {
	t.Parallel()
	const text = "source:b custodian:ann"
	entry := addTimePushdown.Replace(serveCases(t))
	declared, _ := newFrontierEngine(t, startGateway(t, "", entry+"\nnull_keys: none").entry, nil)
	scanned, _ := newFrontierEngine(t, startGateway(t, "", entry).entry, nil)
	expected := newWalk(declared, text, api.OrderOldest, 10).readRows(t, caseCount)
	assert.Equal(t, expected, newWalk(scanned, text, api.OrderOldest, 10).readRows(t, caseCount))
}
