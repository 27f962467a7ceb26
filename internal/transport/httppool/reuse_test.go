package httppool

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const idleTimeoutResponse = "HTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\n\r\n"

func formatResponse(body []byte) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// startRawServer calls answer with the body of each request, its index on its connection, and the socket.
func startRawServer(t *testing.T, p protocol, answer func(socket net.Conn, index int, body []byte)) (*Client, *url.URL) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		socket, _, err := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer socket.Close()
		for index, reader := 0, bufio.NewReader(socket); ; index++ {
			answer(socket, index, body)
			if request, err = http.ReadRequest(reader); err != nil {
				return
			}
			body, _ = io.ReadAll(request.Body)
		}
	}))
	options := Options{MaxConnections: 1}
	if p.isTLS {
		server.StartTLS()
		options.TLSConfig = &tls.Config{RootCAs: server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	} else {
		server.Start()
	}
	options.URL, _ = url.Parse(server.URL)
	client := New(options)
	t.Cleanup(server.Close)
	t.Cleanup(client.Close)
	return client, options.URL
}

func TestBytesThatAnswerNoRequestReachNoCaller(t *testing.T) {
	runProtocols(t, http1Protocols, func(t *testing.T, p protocol) {
		for _, surplus := range []string{formatResponse([]byte("repeated")), idleTimeoutResponse, "\r\n"} {
			sockets := make(chan net.Conn, 1)
			client, address := startRawServer(t, p, func(socket net.Conn, _ int, body []byte) {
				_, _ = io.WriteString(socket, formatResponse(body))
				sockets <- socket
			})
			for index := range 5 {
				expected := fmt.Sprint("request ", index)
				reply, err := post(t.Context(), client, address, expected)
				require.NoError(t, err)
				require.Equal(t, expected, reply)
				_, _ = io.WriteString(<-sockets, surplus)
				// Linux delivers a loopback write before it returns, but other systems may not.
				time.Sleep(5 * time.Millisecond)
			}
		}
	})
}

func TestServerThatRepeatsResponsesGetsNoReusedConnection(t *testing.T) {
	runProtocols(t, http1Protocols, func(t *testing.T, p protocol) {
		client, address := startRawServer(t, p, func(socket net.Conn, index int, body []byte) {
			if string(body) == "first" {
				_, _ = io.WriteString(socket, formatResponse(body)+formatResponse(body))
			} else {
				_, _ = io.WriteString(socket, formatResponse(fmt.Append(nil, index)))
			}
		})
		for _, exchange := range [][2]string{{"first", "first"}, {"second", "0"}, {"third", "0"}} {
			reply, err := post(t.Context(), client, address, exchange[0])
			require.NoError(t, err)
			require.Equal(t, exchange[1], reply)
		}
	})
}

func TestIdleTimeoutThatCrossesTheRequestIsRetried(t *testing.T) {
	client, address := startRawServer(t, protocol{}, func(socket net.Conn, index int, body []byte) {
		response := idleTimeoutResponse
		if index == 0 {
			response = formatResponse(body)
		}
		_, _ = io.WriteString(socket, response)
	})
	for range 3 {
		reply, err := post(t.Context(), client, address, "hello")
		require.NoError(t, err)
		require.Equal(t, "hello", reply)
	}
}

// startProxy returns an HTTP proxy that requires a password and sends everything to target, whatever host is asked for.
func startProxy(t *testing.T, target string, tunnelCount *atomic.Int64) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpzZWNyZXQ=" || request.URL.Hostname() != "example.com" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		if request.Method != http.MethodConnect {
			body, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(body)
			return
		}
		tunnelCount.Add(1)
		upstream, err := net.Dial("tcp", target)
		client, _, hijackErr := http.NewResponseController(writer).Hijack()
		if !assert.NoError(t, err) || !assert.NoError(t, hijackErr) {
			return
		}
		defer client.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n")
		go func() {
			defer upstream.Close()
			_, _ = io.Copy(upstream, client)
		}()
		_, _ = io.Copy(client, upstream)
	}))
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("user", "secret")}
}

func TestEveryProtocolCrossesAProxy(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		var tunnelCount atomic.Int64
		f := newFixture(t, p, 0, 1)
		options := f.http1.options
		// The name is in the test certificate, and only the proxy is asked for it.
		options.URL, options.Dialer.ProxyURL = &url.URL{Scheme: f.url.Scheme, Host: "example.com"}, startProxy(t, f.url.Host, &tunnelCount)
		client := New(options)
		defer client.Close()
		for range 2 {
			reply, err := post(t.Context(), client, options.URL, "hello")
			require.NoError(t, err)
			assert.Equal(t, "hello", reply)
		}
		assert.Equal(t, p.isTLS || p.isHTTP2, tunnelCount.Load() > 0)

		if options.Dialer.ProxyURL.User = nil; tunnelCount.Load() > 0 {
			_, err := post(t.Context(), New(options), options.URL, "hello")
			assert.Equal(t, "proxy: CONNECT was refused with HTTP status 407", network.ClassifyError(err).Detail)
		}
	})
}

func TestBurstOpensFewConnectionsAtOnce(t *testing.T) {
	const requestCount = 200
	f := newFixture(t, protocol{}, 0, 1000)
	f.isMaintaining.Store(true)
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() { f.assertEcho(t, "block") })
	}
	for _, expected := range []int{initialSizeLimit, 2 * initialSizeLimit, 4 * initialSizeLimit} {
		waitUntil(t, func() bool {
			f.http1.mutex.Lock()
			defer f.http1.mutex.Unlock()
			return f.http1.waiters.Len() == requestCount-expected && len(f.blocked) == expected
		})
		assert.EqualValues(t, expected, f.acceptCount.Load())
		f.http1.maintain(false, 0)
	}
	close(f.resume)
	requests.Wait()
}

func TestRequestThatCrossesTheHeaderTimeoutIsSentAgain(t *testing.T) {
	client, address := startRawServer(t, protocol{}, func(socket net.Conn, index int, body []byte) {
		if index == 0 {
			_, _ = io.WriteString(socket, formatResponse(body))
			return
		}
		_, _ = io.WriteString(socket, "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n400 Bad Request")
		_ = socket.Close()
	})
	for _, expected := range []string{"first", "second"} {
		actual, err := post(t.Context(), client, address, expected)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

// Warm connections are opened together, so their timeouts pass together.
func TestHeaderTimeoutIsRetriedAfterAnotherStaleConnection(t *testing.T) {
	const timeoutResponse = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n400 Bad Request"
	for name, firstResponse := range map[string]string{"closed": "", "timed out": timeoutResponse} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			client, address := startRawServer(t, protocol{}, func(socket net.Conn, _ int, body []byte) {
				_, _ = io.WriteString(socket, []string{firstResponse, timeoutResponse, formatResponse(body)}[requestCount.Add(1)-1])
				_ = socket.Close()
			})
			addIdleConnections(t, client, 2)
			actual, err := post(t.Context(), client, address, "body")
			require.NoError(t, err)
			assert.Equal(t, "body", actual)
		})
	}
}

func TestBadRequestFromAHandlerIsSentOnce(t *testing.T) {
	var requestCount atomic.Int64
	client, address := startRawServer(t, protocol{}, func(socket net.Conn, _ int, _ []byte) {
		requestCount.Add(1)
		_, _ = io.WriteString(socket, "HTTP/1.1 400 Bad Request\r\nDate: Fri, 01 Mar 2024 08:00:00 GMT\r\nConnection: close\r\n\r\nexpired cursor")
		_ = socket.Close()
	})
	addIdleConnections(t, client, 2)
	actual, err := post(t.Context(), client, address, "body")
	require.NoError(t, err)
	assert.Equal(t, "expired cursor", actual)
	assert.EqualValues(t, 1, requestCount.Load())
}

func addIdleConnections(t *testing.T, client *Client, connectionCount int) {
	t.Helper()
	client.http1.options.MaxConnections = connectionCount
	var connections []*connection
	for range connectionCount {
		opened, err := client.http1.acquire(t.Context(), false)
		require.NoError(t, err)
		connections = append(connections, opened)
	}
	for _, opened := range connections {
		client.http1.release(opened)
	}
}
