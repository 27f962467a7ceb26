package httppool

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// scriptedRoundTrip is the round trip that a scriptedServer makes its client measure.
const scriptedRoundTrip = 5 * minMeasuredRoundTrip

// scriptedServer writes chosen frames in answer to each request.
type scriptedServer struct {
	*http2.Framer
	socket  net.Conn
	block   bytes.Buffer
	encoder *hpack.Encoder
	// id is the stream of the current request, and index counts the requests of all connections.
	id    uint32
	index int64
	// pause, while locked, holds the new connections.
	pause *sync.RWMutex
}

func (s *scriptedServer) writeHeaders(endsStream bool, namesAndValues ...string) {
	s.block.Reset()
	for index := 0; index < len(namesAndValues); index += 2 {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: namesAndValues[index], Value: namesAndValues[index+1]})
	}
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: s.block.Bytes(), EndHeaders: true, EndStream: endsStream})
}

func (s *scriptedServer) writeOK() {
	s.writeHeaders(false, ":status", "200")
	_ = s.WriteData(s.id, true, []byte("ok"))
}

func startScriptedServer(t *testing.T, pingCount *atomic.Int64, answer func(*scriptedServer)) (*Client, *url.URL) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var requestCount atomic.Int64
	var pause sync.RWMutex
	serve := func(socket net.Conn) {
		defer socket.Close()
		s := &scriptedServer{Framer: http2.NewFramer(socket, socket), socket: socket, pause: &pause}
		s.encoder = hpack.NewEncoder(&s.block)
		_, _ = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
		pause.RLock()
		_ = s.WriteSettings()
		pause.RUnlock()
		for frame, err := s.ReadFrame(); err == nil; frame, err = s.ReadFrame() {
			switch frame := frame.(type) {
			case *http2.HeadersFrame:
				s.id, s.index = frame.StreamID, requestCount.Add(1)-1
				answer(s)
			case *http2.SettingsFrame:
				if !frame.IsAck() {
					time.Sleep(scriptedRoundTrip)
					_ = s.WriteSettingsAck()
				}
			case *http2.PingFrame:
				pingCount.Add(1)
				time.Sleep(scriptedRoundTrip)
				_ = s.WritePing(true, frame.Data)
			}
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket)
		}
	}()
	address := &url.URL{Scheme: "http", Host: listener.Addr().String()}
	client := New(Options{URL: address, UnencryptedHTTP2: true, WarmConnections: 12, MaxConnections: 12})
	t.Cleanup(client.Close)
	t.Cleanup(func() { _ = listener.Close() })
	return client, address
}

func TestUnusualHTTP2Responses(t *testing.T) {
	for name, test := range map[string]struct {
		answer      func(*scriptedServer)
		expectedErr error
	}{
		"interim response, padding, an unknown frame and trailers": {answer: func(s *scriptedServer) {
			s.writeHeaders(false, ":status", "103")
			s.writeHeaders(false, ":status", "200", "content-length", "2")
			_ = s.WriteRawFrame(0xfa, 0, s.id, nil)
			_ = s.WriteDataPadded(s.id, false, []byte("ok"), make([]byte, 9))
			s.writeHeaders(true, "checksum", "1")
		}},
		"refused stream": {answer: func(s *scriptedServer) { _ = s.WriteRSTStream(s.id, http2.ErrCodeRefusedStream) }},
		"GOAWAY before":  {answer: func(s *scriptedServer) { _ = s.WriteGoAway(0, http2.ErrCodeNo, nil) }},
		"GOAWAY after":   {answer: func(s *scriptedServer) { _ = s.WriteGoAway(s.id, http2.ErrCodeNo, nil); s.writeOK() }},
		"sent twice":     {answer: func(s *scriptedServer) { s.writeOK(); s.writeOK() }},
		"short body": {expectedErr: io.ErrUnexpectedEOF, answer: func(s *scriptedServer) {
			s.writeHeaders(true, ":status", "200", "content-length", "2")
		}},
		"closed inside the body": {expectedErr: io.ErrUnexpectedEOF, answer: func(s *scriptedServer) {
			s.writeHeaders(false, ":status", "200")
			_ = s.socket.(*net.TCPConn).CloseWrite()
		}},
		"reset inside the body": {expectedErr: errStreamReset, answer: func(s *scriptedServer) {
			s.writeHeaders(false, ":status", "200")
			_ = s.WriteRSTStream(s.id, http2.ErrCodeNo)
		}},
		"data without a header": {expectedErr: errHTTP2Protocol, answer: func(s *scriptedServer) { _ = s.WriteData(s.id, true, nil) }},
		"no status":             {expectedErr: errHTTP2Protocol, answer: func(s *scriptedServer) { s.writeHeaders(true, "a", "b") }},
		"invalid field name":    {expectedErr: errHTTP2Protocol, answer: func(s *scriptedServer) { s.writeHeaders(true, ":status", "200", "A", "b") }},
	} {
		client, address := startScriptedServer(t, new(atomic.Int64), func(s *scriptedServer) {
			if s.index == 0 {
				test.answer(s)
			} else {
				s.writeOK()
			}
		})
		for _, expectedErr := range []error{test.expectedErr, nil} {
			reply, err := post(t.Context(), client, address, "")
			if require.ErrorIs(t, err, expectedErr, name); err == nil {
				assert.Equal(t, "ok", reply, name)
			}
		}
	}
}

func TestStreamBuffersNoMoreThanItsWindow(t *testing.T) {
	client, address := startScriptedServer(t, new(atomic.Int64), func(s *scriptedServer) {
		s.writeHeaders(false, ":status", "200")
		for range 2 * streamWindowBytes / initialFrameBytes {
			_ = s.WriteData(s.id, false, make([]byte, initialFrameBytes))
		}
	})
	response, err := client.Send(t.Context(), &Request{Method: http.MethodGet, URL: address})
	require.NoError(t, err)
	defer response.Body.Close()
	waitUntil(t, func() bool {
		return response.Body.(*meteredBody).ReadCloser.(*http2Stream).connection.streamCount.Load() == 0
	})
	length, err := io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, errHTTP2Protocol)
	assert.EqualValues(t, streamWindowBytes, length)
}

func TestBodiesAndHeadersLargerThanAWindowAndAFrame(t *testing.T) {
	f := newFixture(t, protocol{isHTTP2: true}, 0, 1)
	body := strings.Repeat("0123456789", streamWindowBytes/2)
	response, err := f.Send(t.Context(), &Request{
		Method: http.MethodPost, URL: f.url, Header: http.Header{"Cookie": {strings.Repeat("~", 3*initialFrameBytes)}}, Body: []byte(body),
	})
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Zero(t, strings.Compare(body, string(reply)))
}

func TestRequestsWaitForAStreamAtMaxConnections(t *testing.T) {
	f := newFixture(t, protocol{isHTTP2: true}, 0, 1)
	results := make(chan struct{})
	for range 150 {
		go func() {
			f.assertEcho(t, "block")
			results <- struct{}{}
		}()
	}
	waitUntil(t, func() bool { return len(f.blocked) == 100 })
	close(f.resume)
	for range 150 {
		<-results
	}
	assert.EqualValues(t, 1, f.acceptCount.Load())
}

func TestConnectionIsPingedOnlyAfterALargeReply(t *testing.T) {
	var pingCount atomic.Int64
	client, address := startScriptedServer(t, &pingCount, func(s *scriptedServer) {
		time.Sleep(10 * minMeasuredRoundTrip)
		s.writeHeaders(false, ":status", "200")
		for range 10 * s.index {
			_ = s.WriteData(s.id, false, make([]byte, initialFrameBytes))
		}
		_ = s.WriteData(s.id, true, nil)
	})
	_, err := post(t.Context(), client, address, "")
	require.NoError(t, err)
	time.Sleep(2 * windowPingDelay)
	assert.Zero(t, pingCount.Load())
	_, err = post(network.MarkBulk(t.Context()), client, address, "")
	require.NoError(t, err)
	waitUntil(t, func() bool { return pingCount.Load() >= 2 })
}

func TestPingsOfAWholePoolKeepTheirRate(t *testing.T) {
	t.Parallel()
	var pingCount atomic.Int64
	client, _ := startScriptedServer(t, &pingCount, nil)
	for _, c := range warmHTTP2Pool(t, client) {
		c.mutex.Lock()
		c.addSample(minMeasuredBytes, 0, scriptedRoundTrip)
		c.mutex.Unlock()
	}
	startTime := time.Now()
	client.http2.keepWindowsOpen()
	waitUntil(t, func() bool { return pingCount.Load() > maxPingsPerSecond })
	sentCount := pingCount.Load()
	duration := time.Since(startTime) + client.http2.roundTrip.get() + windowPingDelay
	assert.LessOrEqual(t, float64(sentCount), maxPingsPerSecond*duration.Seconds())
}

// warmHTTP2Pool returns the warm connections once the server has answered on each.
func warmHTTP2Pool(t *testing.T, client *Client) (connections []*http2Connection) {
	go client.KeepWarm(t.Context())
	waitUntil(t, func() bool {
		client.http2.mutex.Lock()
		defer client.http2.mutex.Unlock()
		connections = slices.DeleteFunc(slices.Clone(client.http2.connections), func(c *http2Connection) bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return !c.hasAnswered
		})
		return len(connections) == client.http2.options.WarmConnections
	})
	return connections
}

func TestNoRequestFailsWhenEveryOpenConnectionHasDiedSilently(t *testing.T) {
	t.Parallel()
	var deadAddresses sync.Map
	client, address := startScriptedServer(t, new(atomic.Int64), func(s *scriptedServer) {
		if _, isDead := deadAddresses.Load(s.socket.RemoteAddr().String()); isDead {
			_, _ = io.Copy(io.Discard, s.socket)
		}
		s.writeOK()
	})
	for _, c := range warmHTTP2Pool(t, client) {
		deadAddresses.Store(c.socket.LocalAddr().String(), true)
	}
	for range 3 {
		reply, err := post(t.Context(), client, address, "")
		require.NoError(t, err)
		assert.Equal(t, "ok", reply)
	}
}

func TestRequestToAServerThatAnswersNothingForAWhileIsSentOnce(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	client, address := startScriptedServer(t, new(atomic.Int64), func(s *scriptedServer) {
		requestCount.Add(1)
		s.pause.Lock()
		defer s.pause.Unlock()
		time.Sleep(30 * scriptedRoundTrip)
		s.writeOK()
	})
	_, err := post(t.Context(), client, address, "")
	require.NoError(t, err)
	assert.EqualValues(t, 1, requestCount.Load())
}

func TestServerThatRequiresHTTP1GetsIt(t *testing.T) {
	for name, refuse := range map[string]func(*http2.Framer, uint32) error{
		"RST_STREAM": func(f *http2.Framer, id uint32) error { return f.WriteRSTStream(id, http2.ErrCodeHTTP11Required) },
		"GOAWAY":     func(f *http2.Framer, id uint32) error { return f.WriteGoAway(id, http2.ErrCodeHTTP11Required, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var refusalCount atomic.Int64
			f := newFixture(t, protocol{isTLS: true, isHTTP2: true, serveHTTP2: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
				_, _ = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
				framer := http2.NewFramer(socket, socket)
				for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
					if frame.Header().Type == http2.FrameHeaders {
						refusalCount.Add(1)
						_ = refuse(framer, frame.Header().StreamID)
					}
				}
			}}, 0, 10)
			for range 3 {
				f.assertEcho(t, "hello")
			}
			assert.EqualValues(t, 1, refusalCount.Load())
		})
	}
}

func TestLargeRepliesShareAnOpenWindowOnlyWhereSuchWindowsDeliver(t *testing.T) {
	for deliveredSlowness, expectedSharedCount := range map[float64]int64{minSlowness: 8, 1: 1} {
		pool := newHTTP2Pool(Options{})
		pool.roundTrip.add(time.Minute)
		pool.sharing.add(deliveredSlowness, sharingMeterBytes)
		for range 8 {
			c := &http2Connection{pool: pool}
			c.maxStreamCount.Store(initialMaxStreamCount)
			pool.connections = append(pool.connections, c)
		}
		open := pool.connections[0]
		open.addSample(coldBytesPerRoundTrip, time.Minute, time.Minute)
		for range 8 {
			pool.selectConnection(true).bulkCount.Add(1)
		}
		assert.Equal(t, expectedSharedCount, open.bulkCount.Load())
	}
}
