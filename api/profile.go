package api

// Route says which node sent the requests to a source.
type Route string

// The routes to a source.
const (
	RouteDirect Route = "direct"
	RouteOwner  Route = "owner"
)

// Cause names the largest part of a page's duration.
type Cause string

// The causes.
const (
	// CauseQueue is a wait for the node's memory, a source's limits or a free connection.
	CauseQueue Cause = "queue"
	// CauseConnect is the opening of a connection.
	CauseConnect Cause = "connect"
	// CauseScan is a wait for many rows or for consecutive replies.
	CauseScan Cause = "scan"
	// CauseSource is the time that a source and its link take for one reply.
	CauseSource Cause = "source"
	// CauseNode is time in which the page waited for no source, as on a node that is short of CPU.
	CauseNode Cause = "node"
)

// RoundTripCause says why the first request to a source did not suffice.
type RoundTripCause string

// The causes of a further round trip.
const (
	// RoundTripForecast is a page that needs more rows of the source than it has asked for.
	RoundTripForecast   RoundTripCause = "forecast"
	RoundTripFullReply  RoundTripCause = "full_reply"
	RoundTripShortReply RoundTripCause = "short_reply"
	RoundTripEmptyReply RoundTripCause = "empty_reply"
	// RoundTripShiftedOffset and RoundTripLostCursor are searches for the position.
	RoundTripShiftedOffset RoundTripCause = "shifted_offset"
	RoundTripLostCursor    RoundTripCause = "lost_cursor"
	// RoundTripOther is a retry, or a request that joins two replies, obtains a cursor or checks the contract.
	RoundTripOther RoundTripCause = "other"
)

// Profile says where the time of one page went. It differs between requests for the same page.
type Profile struct {
	DurationMS float64 `json:"duration_ms"`
	// QueueMS is the wait for the node's memory, before any source was read.
	QueueMS float64 `json:"queue_ms"`
	Cause   Cause   `json:"cause"`
	// SlowestSource is the source that took longest among those that the page waited for, if any.
	SlowestSource string `json:"slowest_source,omitempty"`
	// Sources holds the sources that were asked, sorted by name.
	Sources []SourceProfile `json:"sources"`
}

// SourceProfile is the work of one page at one source. QueueMS, ConnectMS and WaitMS do not overlap.
type SourceProfile struct {
	Source string `json:"source"`
	// Requests counts what went over the wire, including retries and hedges.
	Requests int64 `json:"requests"`
	// RoundTrips is the length of the longest sequence of requests that each started after the previous one had ended.
	RoundTrips int64 `json:"round_trips"`
	// RoundTripCause is empty if the page has waited for the source only once, from its start.
	RoundTripCause RoundTripCause `json:"round_trip_cause,omitempty"`
	// Rows counts the rows that the source sent, matching or not.
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
	// QueueMS is the wait for the source's limits or for a free connection, with no request in flight.
	QueueMS float64 `json:"queue_ms"`
	// ConnectMS is the wait for new connections, including handshakes and logins.
	ConnectMS float64 `json:"connect_ms"`
	// WaitMS is the wait for replies.
	WaitMS float64 `json:"wait_ms"`
	Route  Route   `json:"route"`
	// BlockedMS is the time for which the page could not continue without this source.
	BlockedMS float64 `json:"blocked_ms"`
	// StartMS and EndMS are the times of the first and the last activity, from the start of the page.
	StartMS float64 `json:"start_ms"`
	EndMS   float64 `json:"end_ms"`
}

// SumMilliseconds returns the time that the source's requests took, in queues, connecting and in flight.
func (s *SourceProfile) SumMilliseconds() float64 { return s.QueueMS + s.ConnectMS + s.WaitMS }
