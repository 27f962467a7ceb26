package gateway_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

// joinedHeader marks a site request whose reply is sent in stripes.
const joinedHeader = "Test-Joined"

// joinStripes passes one site request to next for all stripes of a reply. Without s.stripes it refuses them, since on a busy machine
// loopback looks like a lossy link.
func (s *testSite) joinStripes(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		switch table := s.stripes.Load(); {
		case request.URL.Path != "/"+native.GatewayStripePath:
			next(writer, request)
		case table == nil:
			http.NotFound(writer, request)
		default:
			err := table.Serve(writer, request, func(writer http.ResponseWriter, request *http.Request) {
				joined := request.Clone(request.Context())
				joined.URL.Path, joined.URL.RawQuery = "/_site", ""
				joined.Header.Set(joinedHeader, "1")
				next(writer, joined)
			})
			if err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
			}
		}
	}
}

// lacksStripes reports whether request asks for a whole reply although s serves stripes.
func (s *testSite) lacksStripes(request *http.Request) bool {
	return s.stripes.Load() != nil && request.Header.Get(joinedHeader) == ""
}

// nodeStarter returns a node that reads the sources of remote.
type nodeStarter func(remote *testSite) *engine.Engine

// runWithAndWithoutStripes must not be called by a parallel test.
func runWithAndWithoutStripes(t *testing.T, check func(*testing.T, nodeStarter)) {
	t.Run("whole", func(t *testing.T) {
		check(t, func(remote *testSite) *engine.Engine { return newEngine(t, remote.entries...) })
	})
	t.Run("stripes", func(t *testing.T) {
		check(t, func(remote *testSite) *engine.Engine { return startStripedNode(t, remote) })
	})
}

// startStripedNode returns once the node has received a reply in stripes.
func startStripedNode(t *testing.T, remote *testSite) *engine.Engine {
	remote.stripes.Store(stripe.NewTable(256))
	stripe.ForcesNewLinks.Store(true)
	defer stripe.ForcesNewLinks.Store(false)
	node := newEngine(t, remote.entries...)
	var hasStripes atomic.Bool
	remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		hasStripes.CompareAndSwap(false, !remote.lacksStripes(request))
		next.ServeHTTP(writer, request)
	}))
	defer remote.intercept.Store(nil)
	for deadline := time.Now().Add(time.Minute); !hasStripes.Load(); {
		require.True(t, time.Now().Before(deadline), "no reply had stripes")
		fetchPage(t, node, api.SearchRequest{Query: "*"})
	}
	return node
}
