package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/source"
)

type siteConnector struct {
	source.Connector
	member site.Member
}

func (c *siteConnector) GetMember() *site.Member { return &c.member }

type numberedClient struct {
	site.Client
	number int
}

func TestSourcesOfOneSiteShareTheMemoryOfItsRequest(t *testing.T) {
	const sourceCount = 100
	estimateBytes := func(siteCount int) int64 {
		connectors := make([]*testConnector, sourceCount)
		for index := range connectors {
			connectors[index] = &testConnector{}
		}
		f := newFixture(t.Context(), t, testMemoryLimit, connectors...)
		for index := range connectors {
			opened, _ := f.options.OpenSource(index)
			opened.Definition.Connector = &siteConnector{connectors[index], site.Member{Client: numberedClient{number: index % siteCount}}}
			f.AddDemand(index, iterator.Demand{MinRowCount: 1})
		}
		total, _, _ := f.estimateFirstDemands()
		return total.heldBytes
	}
	require.EqualValues(t, (sourceCount-2)*(requestOverheadBytes-sharedRequestOverheadBytes), estimateBytes(sourceCount)-estimateBytes(2))
}
