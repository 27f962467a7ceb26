package rawconn

import "time"

// Path is what the kernel has measured on a socket. It ends at the nearest proxy, and does not depend on the load of either process.
type Path struct {
	// MinRoundTrip is zero if nothing is known.
	MinRoundTrip time.Duration
	// HasLoss is true if a packet was sent again, or has arrived out of order. The loss of the last packet of a response leaves no such trace.
	HasLoss bool
}
