package gateway

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

// memoryPerStripe gives the connections for stripes about a quarter of memory_limit. With TLS, one takes about 32 KiB while it is idle.
const memoryPerStripe = 128 << 10

// newStripeTable leaves the stripes half of the connections above which the server closes idle ones, which the nodes would dial again.
func newStripeTable(settings *config.Gateway) *stripe.Table {
	return stripe.NewTable(min(int(settings.MemoryLimit/memoryPerStripe), daemon.GetDescriptorLimit()/4))
}

// serveStripe serves POST /_stripe, by which a node gets the reply to one site request on several connections.
func (g *Gateway) serveStripe(writer http.ResponseWriter, request *http.Request, current *generation) {
	err := g.stripes.Serve(writer, request, func(writer http.ResponseWriter, request *http.Request) { g.serveSite(writer, request, current) })
	if err != nil {
		writeProblem(writer, api.NewProblem(api.CodeInvalidRequest, "%v", err))
	}
}
