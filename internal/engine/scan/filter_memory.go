package scan

const (
	// shortFilterBytes is the part of a filter that the fixed overhead of a request covers.
	shortFilterBytes = 4 << 10
	// minGatewayCompressionRatio holds for a long filter, which repeats each value for several fields.
	minGatewayCompressionRatio = 8
)

// EstimateFilterBytes returns the memory that the encoding of a long pushed filter takes during one request.
func (d *Definition) EstimateFilterBytes() int64 {
	byteCount := int64(max(d.Pushed.EstimateJSONBytes()-shortFilterBytes, 0))
	if d.Capabilities.AppliesWholeFilter {
		return byteCount / minGatewayCompressionRatio
	}
	return 2 * byteCount // A buffer that has grown has unused capacity.
}
