package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stalledBody counts what is read of content, and blocks at its end until resumed is closed.
type stalledBody struct {
	content   io.Reader
	readBytes *atomic.Int64
	resumed   chan struct{}
}

func (b stalledBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.content.Read(buffer)
	b.readBytes.Add(int64(byteCount))
	if err != nil {
		<-b.resumed
	}
	return byteCount, err
}

func TestLargeRequestBodiesWaitForMemory(t *testing.T) {
	opened, err := loadGateway(t, "listen: 127.0.0.1:0\nmemory_limit: 256MiB", unusedEntry, io.Discard)
	require.NoError(t, err)
	body := "{}" + strings.Repeat(" ", 7<<20)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	compressed := string(encoder.EncodeAll([]byte(body), nil))
	synctest.Test(t, func(t *testing.T) {
		var readBytes atomic.Int64
		resumed := make(chan struct{})
		for range 10 {
			request := httptest.NewRequest(http.MethodPost, "http://localhost/mail/describe", stalledBody{strings.NewReader(body), &readBytes, resumed})
			request.ContentLength = int64(len(body))
			go opened.ServeHTTP(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		assert.Less(t, readBytes.Load(), int64(4*len(body)))

		request, recorder := httptest.NewRequest(http.MethodPost, "http://localhost/mail/describe", strings.NewReader(compressed)), httptest.NewRecorder()
		request.Header.Set("Content-Encoding", "zstd")
		opened.ServeHTTP(recorder, request)
		assert.Equal(t, http.StatusTooManyRequests, recorder.Code)
		assert.Equal(t, http.StatusOK, sendRequest(opened, http.MethodPost, "http://localhost/mail/describe", "{}", "").Code)

		close(resumed)
		time.Sleep(time.Minute)
		assert.Equal(t, http.StatusOK, sendRequest(opened, http.MethodPost, "http://localhost/mail/describe", body, "").Code)
	})
}
