package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestChangedGatewaySettingsRefuseOnlyAnUnreadSource(t *testing.T) {
	const changeCount = 20_000
	newConnector := func(hash int) *testConnector {
		return newTestConnector(withGateway, func(c *source.Capabilities) {
			c.GatewaySettings = fmt.Sprintf("%s=%08x", source.GatewayCommonKey, hash)
		})
	}
	var unnoticedIndexes []int
	for index := range changeCount {
		built, changed := buildPlan(t, "*", api.OrderInterleave, newConnector(index)), newConnector(index+1)
		require.Nil(t, built.CheckSource(0, &changed.capabilities), "the stream format covers a source that was read")
		if built.Sources[0].IsUnread = true; built.CheckSource(0, &changed.capabilities) == nil {
			unnoticedIndexes = append(unnoticedIndexes, index)
		}
	}
	assert.Empty(t, unnoticedIndexes)
}
