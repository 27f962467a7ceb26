package gateway

import (
	"net/http"

	"github.com/fedsearch/fedsearch/api"
)

// memoryPerStripe gives the connections for stripes about a quarter of memory_limit. With TLS, one takes about 32 KiB while it is idle.
const memoryPerStripe = 128 << 10

// serveStripe serves POST /_stripe, by which a node gets the reply to one site request on several connections.
func (g *Gateway) serveStripe(writer http.ResponseWriter, request *http.Request, current *generation) {
	err := g.stripes.Serve(writer, request, func(writer http.ResponseWriter, request *http.Request) { g.serveSite(writer, request, current) })
	if err != nil {
		writeProblem(writer, api.NewProblem(api.CodeInvalidRequest, "%v", err))
	}
}
