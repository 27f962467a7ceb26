package stripe

import "math"

const (
	// maxCostRatio bounds the estimated bytes of a reply in stripes, over those of a whole one. The handshakes of replacements add to it.
	maxCostRatio = 2.3
	// The bytes on the wire of the HTTP headers of a request and of its reply, and those of the packet of a block and its acknowledgment.
	exchangeOverheadBytes, blockOverheadBytes = 600, 140
	// maxWholeBytes fits an initial congestion window of 10 packets, of which some are not full. maxStripeBytes leaves room for a reply
	// that exceeds its estimate.
	maxWholeBytes, maxStripeBytes = 10 << 10, 8 << 10
	// sizeEstimator averages over about sizeSampleCount replies, and counts none as larger than the greatest shape holds in one window.
	sizeSampleCount, maxSampleBytes = 16, maxDataCount * maxWholeBytes
)

// replySize is the expected size of one reply.
type replySize struct {
	// Few replies exceed highBytes.
	meanBytes, highBytes, blockCount float64
}

// sizeEstimator predicts the size of a reply from the weight of its request.
type sizeEstimator struct {
	sampleCount int
	// The means of recent replies. errorBytes is that of the absolute error of the prediction.
	byteCount, weight, errorBytes, blockCount float64
}

func (e *sizeEstimator) addSample(weight, byteCount, blockCount int) {
	sampleBytes := float64(min(byteCount, maxSampleBytes))
	errorBytes := sampleBytes / 4
	if e.sampleCount > 0 {
		errorBytes = math.Abs(sampleBytes - min(e.predictSize(weight).meanBytes, maxSampleBytes))
	}
	e.sampleCount = min(e.sampleCount+1, sizeSampleCount)
	share := 1 / float64(e.sampleCount)
	e.byteCount += share * (sampleBytes - e.byteCount)
	e.weight += share * (float64(max(weight, 1)) - e.weight)
	e.errorBytes += share * (errorBytes - e.errorBytes)
	e.blockCount += share * (float64(blockCount) - e.blockCount)
}

func (e *sizeEstimator) predictSize(weight int) replySize {
	if e.sampleCount == 0 {
		return replySize{}
	}
	meanBytes := e.byteCount * float64(max(weight, 1)) / e.weight
	return replySize{meanBytes: meanBytes, highBytes: meanBytes + 2*e.errorBytes, blockCount: e.blockCount}
}

// selectShape returns the best shape within maxCostRatio. One with a single stripe stands for a whole reply.
func selectShape(requestBytes int, reply replySize, needsParity bool) Shape {
	overheadBytes := exchangeOverheadBytes + reply.blockCount*blockOverheadBytes
	isAffordable := func(shape Shape) bool {
		stripeBytes := overheadBytes + reply.meanBytes/float64(shape.DataCount)
		costBytes := float64(shape.countStripes())*stripeBytes + float64(shape.countRequestBodies()*requestBytes)
		return costBytes <= maxCostRatio*(overheadBytes+reply.meanBytes+float64(requestBytes))
	}
	shape := Shape{DataCount: 1}
	if reply.highBytes > maxWholeBytes {
		shape.DataCount = int(min(math.Ceil(reply.highBytes/maxStripeBytes), maxDataCount))
	}
	if needsParity {
		// At 0.3% loss, fewer than 1 in 1,000 replies then lose more stripes than they have parity.
		shape.DataCount = max(shape.DataCount, 3)
		shape.ParityCount = 2 + shape.DataCount/6
	}
	for !isAffordable(shape) { // The shapes with one data stripe and at most one of parity are affordable.
		if shape.ParityCount >= shape.DataCount && shape.ParityCount > 1 {
			shape.ParityCount--
		} else {
			shape.DataCount--
		}
	}
	return shape
}
