package config

import (
	"fmt"
	"net"
)

// ResolveDebugAddress returns the loopback address of debug_listen, or nil if that is not set.
func ResolveDebugAddress(debugListen string) (*net.TCPAddr, error) {
	if debugListen == "" {
		return nil, nil
	}
	address, err := net.ResolveTCPAddr("tcp", debugListen)
	if err != nil || !address.IP.IsLoopback() {
		return nil, fmt.Errorf("debug_listen is %q; expected a loopback address such as 127.0.0.1:6060", debugListen)
	}
	return address, nil
}
