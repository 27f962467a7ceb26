package native

import (
	"bytes"
	"net/http"
	"runtime"
)

// gatewayEncodingSlots is a semaphore. Without it, every request in flight would hold its uncompressed body while it waits
// for a compressor.
var gatewayEncodingSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// encodeBody returns the result of encode as it is sent, and the header that describes it.
func (c *connector) encodeBody(header http.Header, encode func() []byte) (http.Header, []byte) {
	if !c.capabilities.AppliesWholeFilter {
		return header, encode()
	}
	gatewayEncodingSlots <- struct{}{}
	defer func() { <-gatewayEncodingSlots }()
	header, body := compressGatewayRequest(header, encode())
	// The compressor's buffer has the capacity of the uncompressed body.
	return header, bytes.Clone(body)
}
