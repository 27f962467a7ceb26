package balancer

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

// startBalancer starts one node for each handler, and returns the URL of a balancer for them and for a dead node.
func startBalancer(t *testing.T, handlers ...http.HandlerFunc) string {
	t.Helper()
	addresses := []string{loopback.ReserveAddress(t)}
	for _, handler := range handlers {
		node := httptest.NewServer(handler)
		t.Cleanup(node.Close)
		addresses = append(addresses, node.Listener.Addr().String())
	}
	front := httptest.NewServer(New(t.Context(), addresses))
	t.Cleanup(front.Close)
	return front.URL
}

func postText(t *testing.T, url, text string) (status int, reply string) {
	t.Helper()
	response, err := http.Post(url, "text/plain", strings.NewReader(text))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	fmt.Fprintf(writer, "%s %s %s", request.Host, request.URL, body)
}

func TestRequestsReachEveryLiveNodeWithTheirHost(t *testing.T) {
	var counts [2]atomic.Int32
	countRequests := func(index int) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				counts[index].Add(1)
			}
			echoRequest(writer, request)
		}
	}
	url := startBalancer(t, countRequests(0), countRequests(1))
	for range 100 {
		_, reply := postText(t, url+"/v1/search?a=1", "body")
		require.Equal(t, strings.TrimPrefix(url, "http://")+" /v1/search?a=1 body", reply)
	}
	assert.InDelta(t, 50, counts[0].Load(), 35)
	assert.EqualValues(t, 100, counts[0].Load()+counts[1].Load())
}

func TestRequestMovesOnWhenItsNodeFails(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter, *http.Request){
		"in the middle of the reply": func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, "half")
			writer.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		},
		"by pausing": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The node that gets the first POST fails from then on.
			var failedHost atomic.Value
			handler := func(writer http.ResponseWriter, request *http.Request) {
				address := fmt.Sprint(request.Context().Value(http.LocalAddrContextKey))
				if request.Method == http.MethodPost {
					failedHost.CompareAndSwap(nil, address)
				}
				if failedHost.Load() == address {
					fail(writer, request)
				}
				echoRequest(writer, request)
			}
			_, reply := postText(t, startBalancer(t, handler, handler), "body")
			assert.True(t, strings.HasSuffix(reply, " / body"), reply)
		})
	}
}

func TestStreamIsForwardedBeforeItEnds(t *testing.T) {
	url := startBalancer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/export" {
			writer.Header().Set("Content-Type", streamContentType)
			fmt.Fprintln(writer, "first")
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}
	})
	response, err := http.Post(url+"/v1/export", "", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	assert.Equal(t, "first\n", line)
}

func TestNoLiveNodeGives503(t *testing.T) {
	status, reply := postText(t, startBalancer(t), "body")
	assert.Equal(t, http.StatusServiceUnavailable, status)
	assert.Contains(t, reply, "no engine node answered")
}
