//go:build connectors

package testserver_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// startGateway turns the links off, starts a gateway process for all sources, and returns the federation of its entries.
func (f *federation) startGateway(t testing.TB) *federation {
	for _, proxy := range f.proxyBySource {
		proxy.SetSettings(link.Settings{Off: true})
	}
	engineKeys, entries, _ := strings.Cut(f.configuration, "sources:\n")
	gateway := testserver.NewInstance(t, "gateway")
	path := gateway.WriteFile("gateway.yaml", "source_timeout: 30s\nsources:\n"+entries)
	gateway.StartServer(gateway.NewHTTPProbe("/readyz"), f.binaryPath, "gateway", "--config", path, "--listen", gateway.Address())
	printed, err := exec.CommandContext(t.Context(), f.binaryPath, "gateway", "--config", path, "--print-sources", "http://"+gateway.Address()).Output()
	require.NoError(t, err)
	remote := &federation{configuration: engineKeys + string(printed)}
	remote.buildFiles(t)
	return remote
}

func listRows(pages []*api.Page) (rows []string) {
	for _, page := range pages {
		for _, row := range page.Rows {
			rows = append(rows, row.Source+" "+row.ID+" "+string(row.Fields))
		}
	}
	return rows
}
