package network

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProxySetting(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "environment.example:3128")
	t.Setenv("NO_PROXY", "internal.example")
	for _, test := range []struct {
		setting        Proxy
		host, expected string
	}{
		{"", "source.example", "http://environment.example:3128"},
		{"", "mail.internal.example", ""},
		{ProxyNone, "source.example", ""},
		{"socks5://own.example", "mail.internal.example", "socks5://own.example"},
	} {
		dialer, err := test.setting.BuildHTTPDialer(&url.URL{Scheme: "https", Host: test.host})
		require.NoError(t, err)
		if test.expected == "" {
			assert.Nil(t, dialer.ProxyURL)
		} else {
			assert.Equal(t, test.expected, dialer.ProxyURL.String())
		}
	}
	_, err := Proxy("ftp://user:secret@proxy.example").BuildDialer()
	require.ErrorContains(t, err, "proxy: expected")
	assert.NotContains(t, err.Error(), "secret")
}

func TestTunnelKeepsTheGreetingOfTheServer(t *testing.T) {
	const greeting = "* OK ready\r\n"
	for scheme, openTunnel := range map[string]func(net.Conn){
		"http": func(socket net.Conn) {
			if request, err := http.ReadRequest(bufio.NewReader(socket)); assert.NoError(t, err) {
				assert.Equal(t, "CONNECT mail.example:143", request.Method+" "+request.RequestURI)
			}
			_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\n\r\n"+greeting)
		},
		"socks5": func(socket net.Conn) {
			request := make([]byte, 256)
			_, _ = socket.Read(request)
			_, _ = io.WriteString(socket, "\x05\x00")
			_, _ = socket.Read(request)
			assert.Contains(t, string(request), "mail.example")
			_, _ = io.WriteString(socket, "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"+greeting)
		},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() {
			defer listener.Close()
			if socket, err := listener.Accept(); assert.NoError(t, err) {
				openTunnel(socket)
				_ = socket.Close()
			}
		}()
		socket, err := Dialer{ProxyURL: &url.URL{Scheme: scheme, Host: listener.Addr().String()}}.DialContext(t.Context(), "tcp", "mail.example:143")
		require.NoError(t, err)
		received, err := io.ReadAll(socket)
		require.NoError(t, err)
		assert.Equal(t, greeting, string(received))
		require.NoError(t, socket.Close())
	}
}
