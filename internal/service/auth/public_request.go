package auth

import (
	"net"
	"net/http"
	"net/url"
	"slices"
)

var forwardingHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-Ip"}

// IsPublicRequest reports whether a proxy has forwarded request, or it names the host of public_url, unless that is the node's own address.
func (o *OIDC) IsPublicRequest(request *http.Request) bool {
	if slices.ContainsFunc(forwardingHeaders, func(name string) bool { return request.Header[name] != nil }) {
		return true
	}
	public, err := url.Parse(o.settings.PublicURL)
	if err != nil || public.Host == "" {
		return false
	}
	if local, ok := request.Context().Value(http.LocalAddrContextKey).(net.Addr); ok && local.String() == public.Host {
		return false
	}
	requested := url.URL{Host: request.Host}
	isPublicPort := slices.Contains([]string{public.Port(), "", "80", "443"}, requested.Port())
	return isPublicPort && normalizeHost(requested.Hostname()) == normalizeHost(public.Hostname())
}
