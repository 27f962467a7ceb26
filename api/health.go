package api

// HealthStatus says whether a source answers requests.
type HealthStatus string

// The values of SourceHealth.Status.
const (
	HealthOK      HealthStatus = "ok"
	HealthFailing HealthStatus = "failing"
	// HealthUnknown means that the node has no recent observation of the source.
	HealthUnknown HealthStatus = "unknown"
)

// SourceAuthenticationFailed is the SourceHealth.Code of a source that rejects the configured credentials. A page
// reports the same failure as SourceUnreachable or SourceInvalidResponse.
const SourceAuthenticationFailed SourceCode = "authentication_failed"

// SourceHealthList is the response of GET /v1/sources/health: the sources that the caller may read, sorted by name.
type SourceHealthList struct {
	Sources []SourceHealth `json:"sources"`
}

// SourceHealth is the last observation of one source.
type SourceHealth struct {
	Source string       `json:"source"`
	Status HealthStatus `json:"status"`
	// Code and Detail are empty unless Status is HealthFailing.
	Code   SourceCode `json:"code"`
	Detail string     `json:"detail,omitempty"`
	// LatencyMilliseconds is the duration of the observed request, rounded up. It is 0 if Status is HealthUnknown.
	LatencyMilliseconds int64 `json:"latency_ms"`
}
