package httppool

import (
	"context"
	"errors"
	"io"
	"time"
)

// responseBody ends the exchange when it is closed.
type responseBody struct {
	connection *connection
	// content is never closed, because its Close would read a body of any length to the end.
	content     io.Reader
	isKeepAlive bool
	err         error
}

func (b *responseBody) Read(buffer []byte) (length int, err error) {
	if b.err == nil && b.connection.isCancelled.Load() {
		return 0, context.Canceled // Close drains the rest.
	}
	if b.err == nil {
		length, b.err = b.content.Read(buffer)
		if b.err != nil {
			c := b.connection
			c.hasUnmeasuredReply = true
			c.addSample(c.receivedBytes, c.bodyDuration, c.pool.roundTrip.get())
		}
	}
	return length, b.err
}

func (b *responseBody) Close() error {
	if b.err != nil || !b.isKeepAlive {
		b.finish()
		return nil
	}
	b.connection.detachContext()
	go b.drain()
	return nil
}

func (b *responseBody) drain() {
	_ = b.connection.socket.SetDeadline(time.Now().Add(drainTimeout))
	_, _ = io.CopyN(io.Discard, b, maxDrainBytes)
	_ = b.connection.socket.SetDeadline(time.Time{})
	b.finish()
}

// finish reuses the connection only if the response ended exactly at the last byte received.
func (b *responseBody) finish() {
	c := b.connection
	c.detachContext()
	isReusable := b.isKeepAlive && errors.Is(b.err, io.EOF) && c.reader.Buffered() == 0
	if errors.Is(b.err, io.EOF) {
		surplus, _ := c.reader.Peek(c.reader.Buffered())
		c.inspectSurplus(surplus)
	}
	c.releaseReader()
	if isReusable {
		c.pool.release(c)
	} else {
		c.pool.discard(c)
	}
}
