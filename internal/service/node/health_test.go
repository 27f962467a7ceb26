package node_test

import (
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func (p *process) waitForHealth(sourceName string, status api.HealthStatus) (health api.SourceHealth) {
	p.t.Helper()
	waitUntil(p.t, sourceName+" is "+string(status), func() bool {
		var list api.SourceHealthList
		require.NoError(p.t, json.Unmarshal(p.mustSend("/v1/sources/health", nil).body, &list))
		health = list.Sources[slices.IndexFunc(list.Sources, func(entry api.SourceHealth) bool { return entry.Source == sourceName })]
		return health.Status == status
	})
	return health
}

func TestSourceHealthShowsWithoutASearchAndFollowsAReload(t *testing.T) {
	t.Parallel()
	up, down := startMockSource(t, 10), startMockSource(t, 10)
	down.isDown.Store(true)
	node := newProcess(t, authNone+"sources:\n"+up.formatEntry("a")+down.formatEntry("b")).start()
	assert.Positive(t, node.waitForHealth("a", api.HealthOK).LatencyMilliseconds)
	assert.Equal(t, api.SourceUnreachable, node.waitForHealth("b", api.HealthFailing).Code)
	assert.Contains(t, string(node.mustSend("/metrics", nil).body), "fedsearch_source_up{source=\"a\"} 1\nfedsearch_source_up{source=\"b\"} 0\n")

	node.reloadAfter(func() { node.writeConfig(authNone + "sources:\n" + up.formatEntry("b")) })
	node.waitForHealth("b", api.HealthOK)
	assert.NotContains(t, string(node.mustSend("/metrics", nil).body), `fedsearch_source_up{source="a"}`)
}

func TestOnePeerWatchesASourceAndAnotherTakesOver(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 10)
	nodes := startPeers(t, 3, authNone+"sources:\n"+mock.formatEntry("a"))
	listNodesWithSample := func(sample string) []*process {
		return slices.DeleteFunc(slices.Clone(nodes), func(n *process) bool {
			return !strings.Contains(string(n.mustSend("/metrics", nil).body), sample)
		})
	}
	for _, n := range nodes {
		n.waitForHealth("a", api.HealthOK)
	}
	var watching []*process
	waitUntil(t, "one node watches the source", func() bool {
		watching = listNodesWithSample(`fedsearch_source_up{source="a"} 1`)
		return len(watching) == 1
	})

	mock.isDown.Store(true)
	watching[0].signal(syscall.SIGKILL)
	nodes = slices.DeleteFunc(nodes, func(n *process) bool { return n == watching[0] })
	for _, n := range nodes {
		assert.Equal(t, api.SourceUnreachable, n.waitForHealth("a", api.HealthFailing).Code)
	}
	assert.NotEmpty(t, listNodesWithSample(`fedsearch_source_up{source="a"} 0`))
}
