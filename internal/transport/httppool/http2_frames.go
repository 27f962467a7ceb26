package httppool

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameBufferSize holds the replies to a batch of requests in one read.
const frameBufferSize = 16 << 10

var (
	errHTTP2Protocol = errors.New("httppool: the server broke the HTTP/2 protocol")
	errStreamReset   = errors.New("httppool: the server reset the HTTP/2 stream")
	errHTTP1Required = errors.New("httppool: the server requires HTTP/1.1")
)

// errorByCode holds the codes with which a server says that it has not processed a request.
var errorByCode = map[http2.ErrCode]error{http2.ErrCodeRefusedStream: errStreamRefused, http2.ErrCodeHTTP11Required: errHTTP1Required}

// readFrames returns the error that ends the connection.
func (c *http2Connection) readFrames() error {
	reader := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, frameBufferSize))
	reader.ReadMetaHeaders, reader.MaxHeaderListSize = hpack.NewDecoder(initialTableBytes, nil), maxResponseHeaderBytes
	reader.SetMaxReadFrameSize(initialFrameBytes)
	reader.SetReuseFrames()
	for {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			// A body must not take the end of the connection for its own.
			return io.ErrUnexpectedEOF
		}
		streamError, isStreamError := errors.AsType[http2.StreamError](err)
		if err != nil && !isStreamError {
			return err
		}
		c.mutex.Lock()
		c.receiveTime = time.Now()
		c.awaitTime = time.Time{}
		c.pingTime = time.Time{}
		if !isStreamError {
			err = c.handleFrame(frame)
		} else if s := c.streamByID[streamError.StreamID]; s != nil {
			c.resetStream(s, streamError.Code, errHTTP2Protocol)
		}
		c.mutex.Unlock()
		if err != nil && !isStreamError {
			return err
		}
		// A server that sends PINGs or SETTINGS without reading the answers cannot make the queue grow.
		c.queue.WaitForRoom()
	}
}

// handleFrame ignores the frames of streams that have ended, and those of unknown types.
func (c *http2Connection) handleFrame(frame http2.Frame) error {
	s := c.streamByID[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.DataFrame:
		c.handleData(s, frame)
	case *http2.MetaHeadersFrame:
		if s != nil {
			c.handleHeaders(s, frame)
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			c.endStream(s, cmp.Or(errorByCode[frame.ErrCode], errStreamReset))
		}
	case *http2.WindowUpdateFrame:
		if s != nil {
			s.sendWindow += int64(frame.Increment)
			s.signalUpdate()
		} else if frame.StreamID == 0 {
			c.sendWindow += int64(frame.Increment)
			c.resumeSenders(0)
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			defer c.pool.signalChange()
			return errors.Join(frame.ForeachSetting(c.applySetting), c.writer.WriteSettingsAck())
		}
		c.hasAnswered = true
		c.pool.answeredDialTime.Store(c.dialTime.UnixNano())
		// This sample includes no work of the server, so it also follows a rise of the round trip.
		c.pool.roundTrip.samples.Reset(c.receiveTime.Sub(c.prefaceTime))
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.writer.WritePing(true, frame.Data)
		}
		c.handlePingAcknowledgement(frame.Data)
	case *http2.GoAwayFrame:
		c.handleGoAway(frame)
	case *http2.PushPromiseFrame:
		return errHTTP2Protocol
	}
	return nil
}

func (c *http2Connection) handleGoAway(frame *http2.GoAwayFrame) {
	if frame.ErrCode == http2.ErrCodeEnhanceYourCalm {
		c.pool.refusesPings.Store(true)
	}
	c.retire()
	for id, s := range c.streamByID {
		if id > frame.LastStreamID || frame.ErrCode == http2.ErrCodeHTTP11Required && s.response == nil {
			c.endStream(s, cmp.Or(errorByCode[frame.ErrCode], errStreamRefused))
		}
	}
}

func (c *http2Connection) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingMaxConcurrentStreams:
		if !c.isRetired {
			// A connection without any stream would never be used or replaced, so the server is left to refuse one.
			c.maxStreamCount.Store(max(int64(setting.Val), 1))
		}
	case http2.SettingInitialWindowSize:
		c.resumeSenders(int64(setting.Val) - c.streamSendWindow)
		c.streamSendWindow = int64(setting.Val)
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}

// resumeSenders adds windowChange to each stream's window, and wakes those that have a part of their body to send.
func (c *http2Connection) resumeSenders(windowChange int64) {
	for _, s := range c.streamByID {
		s.sendWindow += windowChange
		if len(s.unsent) > 0 {
			s.signalUpdate()
		}
	}
}

func (c *http2Connection) handleHeaders(s *http2Stream, frame *http2.MetaHeadersFrame) {
	status, err := strconv.Atoi(frame.PseudoValue("status"))
	switch {
	case frame.Truncated:
		c.resetStream(s, http2.ErrCodeCancel, errHeaderTooLarge)
	case s.response != nil && frame.StreamEnded():
		c.finishStream(s) // Trailers carry nothing that a connector reads.
	case s.response != nil || err != nil || status < http.StatusOK && frame.StreamEnded():
		c.resetStream(s, http2.ErrCodeProtocol, errHTTP2Protocol)
	case status >= http.StatusOK:
		s.response = newHTTP2Response(status, frame.RegularFields(), s) //nolint:bodyclose // The caller of Send closes it.
		s.headerTime = c.receiveTime
		s.startBytes = c.receivedBytes
		s.expectedBytes = s.response.ContentLength
		s.signalUpdate()
		if frame.StreamEnded() {
			c.finishStream(s)
		}
	}
}

func newHTTP2Response(status int, fields []hpack.HeaderField, body io.ReadCloser) *http.Response {
	response := &http.Response{
		StatusCode: status, Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(fields)), ContentLength: -1, Body: body,
	}
	for _, field := range fields {
		response.Header.Add(field.Name, field.Value)
	}
	if length, err := strconv.ParseUint(response.Header.Get("Content-Length"), 10, 63); err == nil {
		response.ContentLength = int64(length)
	}
	return response
}

func (c *http2Connection) handleData(s *http2Stream, frame *http2.DataFrame) {
	// Padding counts against the windows.
	c.receivedBytes += int64(frame.Length)
	if c.receivedBytes-c.creditedBytes >= connectionWindowBytes/2 {
		_ = c.writer.WriteWindowUpdate(0, uint32(c.receivedBytes-c.creditedBytes))
		c.creditedBytes = c.receivedBytes
	}
	switch {
	case s == nil:
	case s.response == nil || !s.appendData(frame.Data(), int64(frame.Length)):
		c.resetStream(s, http2.ErrCodeProtocol, errHTTP2Protocol)
	case frame.StreamEnded():
		c.finishStream(s)
	default:
		s.waitForReader()
	}
}

// finishStream handles END_STREAM.
func (c *http2Connection) finishStream(s *http2Stream) {
	if s.isBulk {
		c.measureReply(s)
	}
	err := io.EOF
	if s.expectedBytes >= 0 && s.expectedBytes != s.bodyBytes {
		err = io.ErrUnexpectedEOF
	}
	if len(s.unsent) > 0 {
		c.resetStream(s, http2.ErrCodeCancel, err)
	} else {
		c.endStream(s, err)
	}
}
