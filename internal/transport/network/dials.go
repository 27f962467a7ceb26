package network

import "sync/atomic"

var dialCount atomic.Int64

// TrackDial counts a connection to a source as being opened, until end is called after its handshake and login.
func TrackDial() (end func()) {
	dialCount.Add(1)
	return func() { dialCount.Add(-1) }
}

// IsDialing reports whether this process is opening a connection to any source.
func IsDialing() bool { return dialCount.Load() > 0 }
