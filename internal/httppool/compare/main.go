// Command compare measures the client's CPU and memory for each request with several HTTP transports.
// Start `compare serve`, then run `compare TRANSPORT ADDRESS CONCURRENCY` with the address that it prints.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/fedsearch/fedsearch/internal/httppool"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

const roundTrip = 300 * time.Millisecond

var requestBody = []byte(`{"filter":{"field":"custodian","op":"eq","value":"alice"},"order":"source","cursor":"0123456789abcdef","limit":10}`)

func serve() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	fmt.Println(listener.Addr())
	reply := bytes.Repeat([]byte("x"), 5000)
	server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Content-Length", "5000")
		_, _ = writer.Write(reply)
	})}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	check(server.Serve(link.NewListener(listener, link.Settings{RoundTrip: roundTrip, HandshakeRoundTrips: 1})))
}

func discard(response *http.Response, err error) {
	check(err)
	_, err = io.Copy(io.Discard, response.Body)
	check(err)
	check(response.Body.Close())
}

func newSender(transport, host string, concurrency int) func(context.Context) {
	address := &url.URL{Scheme: "http", Host: host, Path: "/search"}
	header := http.Header{"Content-Type": {"application/json"}, "Accept-Encoding": {"identity"}, "User-Agent": {"fedsearch"}}
	switch transport {
	case "net/http":
		client := &http.Transport{MaxIdleConnsPerHost: concurrency}
		return func(ctx context.Context) {
			request := &http.Request{Method: http.MethodPost, URL: address, Header: header,
				Body: io.NopCloser(bytes.NewReader(requestBody)), ContentLength: int64(len(requestBody))}
			discard(client.RoundTrip(request.WithContext(ctx))) //nolint:bodyclose // discard closes it.
		}
	case "fasthttp":
		client := &fasthttp.HostClient{Addr: host, MaxConns: concurrency}
		target := address.String()
		return func(context.Context) {
			request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
			request.SetRequestURI(target)
			request.Header.SetMethod(http.MethodPost)
			request.Header.SetContentType("application/json")
			request.SetBodyRaw(requestBody)
			check(client.DoTimeout(request, response, time.Minute))
			fasthttp.ReleaseRequest(request)
			fasthttp.ReleaseResponse(response)
		}
	}
	client := httppool.New(httppool.Options{
		URL: address, UnencryptedHTTP2: transport == "h2c", WarmConnections: 16, MaxConnections: concurrency, DialTimeout: time.Minute,
	})
	go client.KeepWarm(context.Background())
	return func(ctx context.Context) {
		discard(client.Post(ctx, &httppool.Request{URL: address, Header: header, Body: requestBody})) //nolint:bodyclose // discard closes it.
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	if os.Args[1] == "serve" {
		serve()
	}
	concurrency, err := strconv.Atoi(os.Args[3])
	check(err)
	send := newSender(os.Args[1], os.Args[2], concurrency)
	var mutex sync.Mutex
	var latencies []time.Duration
	for range concurrency {
		go func() {
			time.Sleep(rand.N(4 * roundTrip))
			for {
				start := time.Now()
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				send(ctx)
				cancel()
				mutex.Lock()
				latencies = append(latencies, time.Since(start))
				mutex.Unlock()
			}
		}()
	}
	time.Sleep(2500 * time.Millisecond)
	mutex.Lock()
	latencies = nil
	mutex.Unlock()
	cpuTime := getCPUTime()
	time.Sleep(3 * time.Second)
	mutex.Lock()
	cpuTime = getCPUTime() - cpuTime
	measured := slices.Sorted(slices.Values(latencies))
	mutex.Unlock()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	fmt.Printf("%s: %v CPU a request, p99 %v, %d heap and %d stack bytes a waiting request\n", os.Args[1], cpuTime/time.Duration(len(measured)),
		measured[len(measured)*99/100], int(memory.HeapAlloc)/concurrency, int(memory.StackInuse)/concurrency)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
