package rawconn

import "time"

// Path is what the kernel has measured on a socket. It ends at the nearest proxy, and does not depend on the load of either process.
type Path struct {
	// MinRoundTrip is zero if nothing is known.
	MinRoundTrip time.Duration
	// SentCount counts the packets with data, and LostCount those that had to be sent again.
	SentCount, LostCount int64
	// HasLoss is true if LostCount is positive, or a packet has arrived out of order. The loss of the peer's last packet leaves no such trace.
	HasLoss bool
}
