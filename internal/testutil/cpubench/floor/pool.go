package main

import (
	"bytes"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

var lengthHeader, headerEnd = []byte("Content-Length: "), []byte("\r\n\r\n")

// pool holds the HTTP/1.1 connections to one source. Each has a goroutine that reads its replies.
type pool struct {
	sourceIndex int
	address     string

	mutex sync.Mutex
	idle  []*connection
}

type connection struct {
	net.Conn
	// page receives the next reply.
	page atomic.Pointer[page]
}

func (p *pool) send(body []byte, receiver *page) {
	c := p.acquire()
	c.page.Store(receiver)
	var storage [512]byte
	request := append(storage[:0], "POST /search HTTP/1.1\r\nHost: source\r\nContent-Type: application/json\r\nContent-Length: "...)
	must(c.Write(append(append(strconv.AppendInt(request, int64(len(body)), 10), headerEnd...), body...)))
}

func (p *pool) acquire() (c *connection) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if c == nil {
		c = &connection{Conn: rawconn.Wrap(must(net.Dial("tcp", p.address)))}
		go p.readReplies(c)
	}
	return c
}

func (p *pool) readReplies(c *connection) {
	data := make([]byte, 0, 8<<10)
	for {
		data = slices.Grow(data, 1<<10)
		data = data[:len(data)+must(c.Read(data[len(data):cap(data)]))]
		if body := cutBody(data); body != nil {
			c.page.Load().addReply(p.sourceIndex, body)
			data = data[:0]
			p.mutex.Lock()
			p.idle = append(p.idle, c)
			p.mutex.Unlock()
		}
	}
}

// cutBody returns the body of the response that data holds, or nil if it is incomplete.
func cutBody(data []byte) []byte {
	header, body, isComplete := bytes.Cut(data, headerEnd)
	if !isComplete {
		return nil
	}
	length := 0
	_, digits, _ := bytes.Cut(header, lengthHeader)
	for ; len(digits) > 0 && digits[0] != '\r'; digits = digits[1:] {
		length = length*10 + int(digits[0]-'0')
	}
	if len(body) < length {
		return nil
	}
	return body[:length]
}
