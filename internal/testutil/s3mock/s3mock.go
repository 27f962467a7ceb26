// Package s3mock serves one bucket from memory, for tests that count requests or need a store to misbehave.
package s3mock

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var firstUploadTime = time.Date(2024, time.March, 1, 8, 0, 0, 0, time.UTC)

// Bucket is safe for concurrent use.
type Bucket struct {
	// URL is the value of the key url in a source entry.
	URL                         string
	ListingCount, DownloadCount atomic.Int64
	// Intercept, if set, sees each request first. It returns true if it has answered.
	Intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	// EncodeKey encodes the keys of a listing, and EncodingType is what it declares. Set them before the first request.
	EncodeKey    func(string) string
	EncodingType string

	mutex        sync.Mutex
	keys         []string
	contentByKey map[string][]byte
	// timeByKey holds the time of each upload. They are a millisecond apart.
	timeByKey   map[string]time.Time
	uploadCount int
}

// Start serves an empty bucket until the test ends.
func Start(t testing.TB) *Bucket {
	bucket := &Bucket{EncodeKey: url.QueryEscape, EncodingType: "url", contentByKey: map[string][]byte{}, timeByKey: map[string]time.Time{}}
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	bucket.URL = server.URL + "/records"
	return bucket
}

// Put adds or replaces an object.
func (b *Bucket) Put(key string, content []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index, isFound := slices.BinarySearch(b.keys, key); !isFound {
		b.keys = slices.Insert(b.keys, index, key)
	}
	b.contentByKey[key] = content
	b.timeByKey[key] = firstUploadTime.Add(time.Duration(b.uploadCount) * time.Millisecond)
	b.uploadCount++
}

// Delete removes an object, if it exists.
func (b *Bucket) Delete(key string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index, isFound := slices.BinarySearch(b.keys, key); isFound {
		b.keys = slices.Delete(b.keys, index, index+1)
	}
	delete(b.contentByKey, key)
}

// WriteError answers with an error document whose message is the request's target, as that of a real store may be.
func WriteError(writer http.ResponseWriter, request *http.Request, status int, code string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, url.QueryEscape(request.RequestURI))
}

func (b *Bucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if intercept := b.Intercept.Load(); intercept != nil && (*intercept)(writer, request) {
		return
	}
	key, isObject := strings.CutPrefix(request.URL.Path, "/records/")
	if !isObject {
		b.ListingCount.Add(1)
		_, _ = writer.Write(b.formatListing(request.URL.Query()))
		return
	}
	b.DownloadCount.Add(1)
	b.mutex.Lock()
	content, isFound := b.contentByKey[key]
	uploadTime := b.timeByKey[key]
	b.mutex.Unlock()
	if !isFound {
		WriteError(writer, request, http.StatusNotFound, "NoSuchKey")
		return
	}
	writer.Header().Set("Content-Type", "binary/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	writer.Header().Set("Last-Modified", uploadTime.Format(http.TimeFormat))
	_, _ = writer.Write(content)
}

func (b *Bucket) formatListing(parameters url.Values) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	prefix := parameters.Get("prefix")
	index, _ := slices.BinarySearch(b.keys, max(prefix, parameters.Get("start-after")+"\x00"))
	hasMore := func() bool { return index < len(b.keys) && strings.HasPrefix(b.keys[index], prefix) }
	body := []byte("<ListBucketResult><EncodingType>" + b.EncodingType + "</EncodingType>")
	for count, _ := strconv.Atoi(parameters.Get("max-keys")); count > 0 && hasMore(); count, index = count-1, index+1 {
		body = fmt.Appendf(body, "<Contents><Key>%s</Key><LastModified>%s</LastModified><Size>%d</Size></Contents>",
			b.EncodeKey(b.keys[index]), b.timeByKey[b.keys[index]].Format("2006-01-02T15:04:05.000Z"), len(b.contentByKey[b.keys[index]]))
	}
	return fmt.Appendf(body, "<IsTruncated>%t</IsTruncated></ListBucketResult>", hasMore())
}
