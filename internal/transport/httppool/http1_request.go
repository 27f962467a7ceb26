package httppool

import (
	"strconv"
	"sync"
	"time"
)

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// writeRequest sends c.request with one system call.
func (c *connection) writeRequest() error {
	if c.pool.awaitTime.Load() == 0 {
		c.pool.awaitTime.CompareAndSwap(0, time.Now().UnixNano())
	}
	c.span = c.recorder.StartRequest()
	pooled := writeBufferPool.Get().(*[]byte)
	defer writeBufferPool.Put(pooled)
	*pooled = appendRequest((*pooled)[:0], c.request, &c.pool.options)
	_, err := c.socket.Write(*pooled)
	return err
}

func appendRequest(buffer []byte, request *Request, options *Options) []byte {
	buffer = append(append(buffer, request.Method...), ' ')
	if options.isForwarded(protocolHTTP1) {
		buffer = append(append(buffer, "http://"...), request.URL.Host...)
	}
	buffer = append(append(append(buffer, request.URL.RequestURI()...), " HTTP/1.1\r\nHost: "...), request.URL.Host...)
	if options.isForwarded(protocolHTTP1) && options.Dialer.ProxyURL.User != nil {
		buffer = append(append(buffer, "\r\nProxy-Authorization: "...), options.Dialer.FormatAuthorization()...)
	}
	for name, values := range request.Header {
		for _, value := range values {
			buffer = append(append(append(append(buffer, "\r\n"...), name...), ": "...), value...)
		}
	}
	if request.hasContentLength() {
		buffer = strconv.AppendInt(append(buffer, "\r\nContent-Length: "...), int64(len(request.Body)), 10)
	}
	buffer = append(append(buffer, "\r\n\r\n"...), request.Body...)
	return buffer
}
