package admission

import "time"

// The CPU time of a page's parts. Only their ratios matter, because the rate follows the lag.
const (
	requestCost       = 400 * time.Microsecond
	sourceRequestCost = 170 * time.Microsecond
	rowCost           = time.Microsecond
	kibibyteCost      = time.Microsecond
	// maxCost bounds the wait that one request imposes on the next. A costlier one spreads its work over many round trips.
	maxCost = 100 * time.Millisecond
)

// EstimateCost returns the CPU time of a request that sent sourceRequestCount requests and read rowCount rows.
func EstimateCost(sourceRequestCount int, rowCount int64) time.Duration {
	return min(requestCost+time.Duration(sourceRequestCount)*sourceRequestCost+time.Duration(rowCount)*rowCost, maxCost)
}

// EstimateStreamCost returns the CPU time of one stream at a gateway, whose source has sent byteCount bytes.
func EstimateStreamCost(sourceRequestCount, rowCount, byteCount int64) time.Duration {
	return time.Duration(sourceRequestCount)*sourceRequestCost + time.Duration(rowCount)*rowCost + time.Duration(byteCount>>10)*kibibyteCost
}
