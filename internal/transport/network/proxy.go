package network

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// ProxyNone disables the proxy of the environment for one source.
	ProxyNone Proxy = "none"
	// proxyOperation is the Op of the *net.OpError of a failed connection to a proxy, as in net/http.
	proxyOperation       = "proxyconnect"
	maxConnectReplyBytes = 16 << 10
)

var defaultPortByProxyScheme = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// Proxy is the value of a source's key proxy: a URL, ProxyNone, or empty for the default.
type Proxy string

// Dialer opens TCP connections, through a proxy if ProxyURL is set. The zero value connects directly.
type Dialer struct{ ProxyURL *url.URL }

// BuildDialer returns the dialer of a source that does not speak HTTP. The environment does not apply to it.
func (p Proxy) BuildDialer() (Dialer, error) {
	if p == "" || p == ProxyNone {
		return Dialer{}, nil
	}
	address, err := url.Parse(string(p))
	if err != nil || defaultPortByProxyScheme[address.Scheme] == "" || address.Hostname() == "" {
		// The value is not repeated, because it may hold a password.
		return Dialer{}, errors.New("proxy: expected none or an http://, https:// or socks5:// URL with a host")
	}
	return Dialer{ProxyURL: address}, nil
}

// BuildHTTPDialer returns the dialer for target. Its default comes from HTTPS_PROXY, HTTP_PROXY and NO_PROXY.
func (p Proxy) BuildHTTPDialer(target *url.URL) (Dialer, error) {
	if p != "" {
		return p.BuildDialer()
	}
	address, err := httpproxy.FromEnvironment().ProxyFunc()(target)
	if err != nil {
		return Dialer{}, errors.New("proxy: HTTPS_PROXY or HTTP_PROXY is not a URL")
	}
	if address == nil {
		return Dialer{}, nil
	}
	return Proxy(address.String()).BuildDialer()
}

// IsHTTPProxy reports whether the proxy can forward plain HTTP requests.
func (d Dialer) IsHTTPProxy() bool {
	return d.ProxyURL != nil && (d.ProxyURL.Scheme == "http" || d.ProxyURL.Scheme == "https")
}

// DialContext connects to address. A proxy resolves the host name itself.
func (d Dialer) DialContext(ctx context.Context, networkName, address string) (net.Conn, error) {
	if d.ProxyURL == nil {
		return new(net.Dialer).DialContext(ctx, networkName, address)
	}
	if !d.IsHTTPProxy() {
		return d.dialSOCKS(ctx, address)
	}
	socket, err := d.DialProxy(ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })
	err = d.openTunnel(socket, address)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, wrapProxyError(err)
	}
	return socket, nil
}

// DialProxy connects to the HTTP proxy itself.
func (d Dialer) DialProxy(ctx context.Context) (socket net.Conn, err error) {
	if d.ProxyURL.Scheme == "https" {
		socket, err = new(tls.Dialer).DialContext(ctx, "tcp", d.formatProxyAddress())
	} else {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", d.formatProxyAddress())
	}
	return socket, wrapProxyError(err)
}

// FormatAuthorization returns the value of Proxy-Authorization, or "" if the proxy's URL has no user.
func (d Dialer) FormatAuthorization() string {
	if d.ProxyURL.User == nil {
		return ""
	}
	password, _ := d.ProxyURL.User.Password()
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(d.ProxyURL.User.Username()+":"+password))
}

func (d Dialer) formatProxyAddress() string {
	return net.JoinHostPort(d.ProxyURL.Hostname(), cmp.Or(d.ProxyURL.Port(), defaultPortByProxyScheme[d.ProxyURL.Scheme]))
}

func (d Dialer) dialSOCKS(ctx context.Context, address string) (net.Conn, error) {
	dialer, err := proxy.FromURL(d.ProxyURL, proxy.Direct)
	if err != nil {
		return nil, wrapProxyError(err)
	}
	socket, err := dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	return socket, wrapProxyError(err)
}

func (d Dialer) openTunnel(socket net.Conn, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if authorization := d.FormatAuthorization(); authorization != "" {
		request.Header.Set("Proxy-Authorization", authorization)
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// An IMAP server speaks first, so no byte after the header may be consumed.
	reader := bufio.NewReader(singleByteReader{io.LimitReader(socket, maxConnectReplyBytes)})
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	return CheckConnectResponse(response)
}

// CheckConnectResponse returns a *source.Error unless the proxy has opened the tunnel.
func CheckConnectResponse(response *http.Response) error {
	if response.StatusCode/100 == 2 {
		return nil
	}
	return source.Errorf(api.SourceUnreachable, "proxy: CONNECT was refused with HTTP status %d", response.StatusCode)
}

func wrapProxyError(err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: proxyOperation, Net: "tcp", Err: err}
}

type singleByteReader struct{ io.Reader }

func (r singleByteReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), 1)])
}
