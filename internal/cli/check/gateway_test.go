package check

import (
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
)

func TestPrintedEntriesOfAGatewayHaveNoFinding(t *testing.T) {
	for _, keys := range []string{"cursor_type: offset", "cursor_type: opaque, max_cursor_bytes: 4"} {
		sources := formatSources(t, newMinimalSource(250, false), 1, "ordered_by: -id, max_id_bytes: 10, fields: {absent: {type: text}}, "+keys)
		settings, err := config.LoadGateway(writeConfig(t, sources))
		require.NoError(t, err)
		opened, err := gateway.New(settings, registry.Open, "test", io.Discard)
		require.NoError(t, err)
		t.Cleanup(opened.Close)
		server := httptest.NewServer(opened)
		t.Cleanup(server.Close)
		var entries strings.Builder
		require.NoError(t, opened.WriteEngineSources(&entries, server.URL))

		text := formatText(t, ProbeEngine(t.Context(), writeConfig(t, engineKeys+entries.String())))
		assert.Contains(t, text, "faults: 0, advice: 0", keys)
	}
}
