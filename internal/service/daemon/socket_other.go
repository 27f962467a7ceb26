//go:build !linux

package daemon

import "net"

// limitUnsentBytes is needed only for the way in which Linux wakes a writer.
func limitUnsentBytes(net.Listener) {}
