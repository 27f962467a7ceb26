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

// startGateway starts gateway, whose only source has listEntry, and returns its entry behind a link with settings.
func startGateway(b *testing.B, gateway *testserver.Instance, listEntry string, settings link.Settings) string {
	path := gateway.WriteFile("gateway.yaml", "sources:\n"+listEntry)
	gateway.StartServer(gateway.NewHTTPProbe("/readyz"), *binaryPath, "gateway", "--config", path, "--listen", gateway.Address())
	address := testserver.StartProxy(b, gateway.Address(), settings).Addr().String()
	printed, err := exec.CommandContext(b.Context(), *binaryPath, "gateway", "--config", path, "--print-sources", "http://"+address).Output()
	require.NoError(b, err)
	return strings.TrimPrefix(strings.ReplaceAll(string(printed), "\n  ", "\n"), "sources:\n")
}
