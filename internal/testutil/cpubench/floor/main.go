// Command floor does only the unavoidable work of a page, against simulated sources: it opens a token of 2,048 characters, sends
// the source requests, validates every row, copies 50, seals the next token and writes the response. It has no plan, proof, retry,
// timeout, limit or metric. BenchmarkPageCPU compares a node with it.
package main

import (
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	listen := flag.String("listen", "", "`HOST:PORT` of the server")
	addresses := flag.String("sources", "", "comma-separated `HOST:PORT` of each source")
	kind := flag.String("kind", "pushed", "pushed, newest, first or scan")
	flag.Parse()
	pageShape, isKnown := shapeByKind[*kind]
	if !isKnown {
		log.Fatalf("-kind is %q, expected pushed, newest, first or scan", *kind)
	}
	handler := &pageHandler{shape: &pageShape}
	for index, address := range strings.Split(*addresses, ",") {
		handler.pools = append(handler.pools, &pool{sourceIndex: index, address: address})
	}
	if len(handler.pools) != sourceCount {
		log.Fatalf("-sources has %d addresses, expected %d", len(handler.pools), sourceCount)
	}
	debug.SetGCPercent(400)
	log.Fatal(http.Serve(rawListener{must(net.Listen("tcp", *listen))}, handler))
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) { return rawconn.Wrap(must(l.Listener.Accept())), nil }

type pageHandler struct {
	shape *shape
	pools []*pool
}

// ServeHTTP answers a GET, such as that of /readyz, with an empty body, and any other request with a page.
func (h *pageHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		return
	}
	buffer := buffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], int(request.ContentLength))[:request.ContentLength]
	if _, err := io.ReadFull(request.Body, *buffer); err != nil {
		return
	}
	current := openPage(h.shape, *buffer)
	for index := range h.shape.requestCount {
		sourceIndex := current.getSourceIndex(index)
		*buffer = current.appendSearch((*buffer)[:0], sourceIndex)
		h.pools[sourceIndex].send(*buffer, current)
	}
	buffers.Put(buffer)
	<-current.done

	buffer = buffers.Get().(*[]byte)
	*buffer = current.appendResponse((*buffer)[:0])
	writer.Header().Set("Content-Length", strconv.Itoa(len(*buffer)))
	_, _ = writer.Write(*buffer) // The load generator reports a broken response.
	buffers.Put(buffer)
	pages.Put(current)
}
