//go:build !linux

package rawconn

import "net"

// InspectPath returns the zero Path, because it needs Linux's TCP_INFO.
func InspectPath(net.Conn) Path { return Path{} }
