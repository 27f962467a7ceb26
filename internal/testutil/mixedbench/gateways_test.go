//go:build connectors

package mixedbench

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

var usesGateways = flag.Bool("gateways", false, "read each source through a gateway at its end of the link")

// startGateway returns the entry of a gateway behind a link with settings, whose only source has listEntry.
func startGateway(b *testing.B, listEntry string, settings link.Settings) string {
	gateway := testserver.NewInstance(b, "gateway")
	path := gateway.WriteFile("gateway.yaml", "sources:\n"+listEntry)
	gateway.StartServer(gateway.NewHTTPProbe("/readyz"), *binaryPath, "gateway", "--config", path, "--listen", gateway.Address())
	address := testserver.StartProxy(b, gateway.Address(), settings).Addr().String()
	printed, err := exec.CommandContext(b.Context(), *binaryPath, "gateway", "--config", path, "--print-sources", "http://"+address).Output()
	require.NoError(b, err)
	return strings.TrimPrefix(strings.ReplaceAll(string(printed), "\n  ", "\n"), "sources:\n")
}
