package s3

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestOneRefusedObjectBlocksNoOther(t *testing.T) {
	t.Parallel()
	statusByCode := map[string]int{"AccessDenied": 403, "InvalidObjectState": 403, "InvalidRequest": 400, "InvalidURI": 400, "NoSuchKey": 404}
	bucket := startBucket(t, map[string][]byte{"readable": []byte("zebra")})
	for code := range statusByCode {
		bucket.Put(code, []byte("zebra"))
	}
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		code := strings.TrimPrefix(request.URL.Path, "/records/")
		if statusByCode[code] != 0 {
			s3mock.WriteError(writer, request, statusByCode[code], code)
		}
		return statusByCode[code] != 0
	})
	connector := newSubject(t, bucket, "").OpenConnector(t)
	_, err := connector.(source.RecordReader).OpenContent(t.Context(), "NoSuchKey")
	require.ErrorContains(t, err, "listed but not served")
	conformance.CheckSearches(t, connector, map[string]string{
		"zebra": "AccessDenied InvalidRequest InvalidURI NoSuchKey readable", "zebra unsearchable:false": "readable",
		"unsearchable:true": "AccessDenied InvalidObjectState InvalidRequest InvalidURI NoSuchKey",
		`unsearchable_parts:"InvalidObjectState: archived"`: "InvalidObjectState", "zebra id:AccessDenied": "AccessDenied",
	})
}

func TestObjectThatAProxyBlocksIsWithheld(t *testing.T) {
	t.Parallel()
	statusByKey := map[string]int{"empty": 200, "forbidden": 403, "gone": 410, "legal": 451, "locked": 423, "page": 200}
	bucket := startBucket(t, map[string][]byte{"other": []byte("otter"), "readable": []byte("zebra")})
	for key := range statusByKey {
		bucket.Put(key, []byte("zebra"))
	}
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		key := strings.TrimPrefix(request.URL.Path, "/records/")
		if statusByKey[key] == 0 {
			return false
		}
		writer.WriteHeader(statusByKey[key])
		if key != "empty" {
			_, _ = io.WriteString(writer, "<html><body>Blocked by policy</body></html>")
		}
		return true
	})
	conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{
		"zebra": "empty forbidden gone legal locked page readable", "zebra unsearchable:false": "readable",
	})
}

func TestPageOfAProxyIsNotTheOriginalOfAnObject(t *testing.T) {
	t.Parallel()
	bucket := startBucket(t, map[string][]byte{"page": []byte("zebra"), "empty": []byte("zebra"), "unversioned": []byte("zebra")})
	bodyByKey := map[string]string{"page": "<html><body>Sign in</body></html>", "empty": "", "unversioned": "zebra"}
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		body, isReplaced := bodyByKey[strings.TrimPrefix(request.URL.Path, "/records/")]
		if isReplaced {
			_, _ = io.WriteString(writer, body)
		}
		return isReplaced
	})
	reader, _ := source.As[source.RecordReader](newSubject(t, bucket, "").OpenConnector(t))
	for key := range bodyByKey {
		content, err := reader.OpenContent(t.Context(), key)
		if key == "unversioned" {
			require.NoError(t, err)
			require.NoError(t, content.Body.Close())
		} else {
			require.ErrorContains(t, err, "is not the listed object", key)
		}
	}
}

func TestErrorWithStatus200IsNotSearchedAsTheObject(t *testing.T) {
	t.Parallel()
	const xmlError = "<Error><Code>InternalError</Code></Error>"
	repliesByKey := map[string]struct{ mediaType, body string }{
		"a.txt": {"application/xml", xmlError}, "b.xml": {"text/xml", xmlError}, "c.txt": {"application/json", `{"error": "busy"}`},
		"d.txt": {"text/plain", "Service unavailable"}, "unversioned.txt": {"text/plain", "otter"},
	}
	bucket := startBucket(t, map[string][]byte{"readable": []byte("zebra")})
	for key := range repliesByKey {
		bucket.Put(key, []byte("zebra"))
	}
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		reply, isReplaced := repliesByKey[strings.TrimPrefix(request.URL.Path, "/records/")]
		if isReplaced {
			writer.Header().Set("Content-Type", reply.mediaType)
			_, _ = io.WriteString(writer, reply.body)
		}
		return isReplaced
	})
	connector := newSubject(t, bucket, "").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "a.txt b.xml c.txt d.txt readable"})
	request := conformance.NewRequest(t, connector, "zebra")
	request.RuleRevision = source.RuleRevisionFormat6
	assert.Equal(t, []string{"readable"}, conformance.ListIDs(conformance.ListMatches(t, connector, request)))
}

func TestATransientRefusalLosesNoMatch(t *testing.T) {
	for code, status := range map[string]int{
		"AccessDenied": 403, "NoSuchKey": 404, "": 400, "BadRequest": 400, "InvalidRequest": 400, "RequestTimeout": 400,
		"KMS.ThrottlingException": 400, "InternalError": 500, "SlowDown": 503,
	} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			bucket := startBucket(t, map[string][]byte{"a": []byte("zebra"), "b": []byte("zebra")})
			var requestCount atomic.Int64
			intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
				isRefused := request.URL.Path == "/records/b" && requestCount.Add(1) <= 3
				if isRefused {
					s3mock.WriteError(writer, request, status, code)
				}
				return isRefused
			})
			assert.Equal(t, []string{"a", "b"}, conformance.SearchIDs(t, newSubject(t, bucket, "").OpenConnector(t), "zebra"))
		})
	}
}

func TestLosingTheRightToReadFailsTheSearch(t *testing.T) {
	t.Parallel()
	for allowedCount := range int64(2) {
		bucket := startBucket(t, map[string][]byte{"a": []byte("zebra"), "b": []byte("zebra"), "c": []byte("zebra")})
		var requestCount atomic.Int64
		intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
			isRefused := request.URL.Path != "/records" && requestCount.Add(1) > allowedCount
			if isRefused {
				s3mock.WriteError(writer, request, http.StatusForbidden, "AccessDenied")
			}
			return isRefused
		})
		connector := newSubject(t, bucket, "").OpenConnector(t)
		conformance.RequireFailure(t, connector, conformance.NewRequest(t, connector, "zebra"), api.SourceInvalidResponse, "s3:GetObject")
	}
}

func TestAnObjectThatIsDeletedAfterItsListingIsNoRow(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"a": []byte("zebra"), "b": []byte("zebra")})
	intercept(bucket, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/records/a" {
			bucket.Delete("a")
		}
		return false
	})
	assert.Equal(t, []string{"b"}, conformance.SearchIDs(t, newSubject(t, bucket, "").OpenConnector(t), "zebra OR unsearchable:true"))
}

func TestSearchesAnObjectThatTheStoreDecompresses(t *testing.T) {
	stored := make([]byte, 100)
	bucket := startBucket(t, map[string][]byte{"bomb": stored, "long": stored, "short": stored})
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		wordCount, isObject := map[string]int{"/records/bomb": 100_000, "/records/long": 1000, "/records/short": 1}[request.URL.Path]
		if isObject {
			writer.(http.Flusher).Flush()
			_, _ = io.WriteString(writer, strings.Repeat("filler ", wordCount)+"zebra")
		}
		return isObject
	})
	conformance.CheckSearches(t, newSubject(t, bucket, "max_file_bytes: 40000").OpenConnector(t), map[string]string{
		"zebra": "long short", "unsearchable:true": "bomb",
	})
}

func TestACutObjectIsNotSearchedInPart(t *testing.T) {
	t.Parallel()
	for _, framing := range []string{"", "Content-Length: 11\r\n"} {
		bucket := startBucket(t, map[string][]byte{"a": []byte("okapi zebra")})
		intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path != "/records/a" {
				return false
			}
			connection, _, _ := writer.(http.Hijacker).Hijack()
			defer connection.Close()
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nConnection: close\r\n"+framing+"\r\nokapi")
			return true
		})
		connector := newSubject(t, bucket, "").OpenConnector(t)
		conformance.RequireFailure(t, connector, conformance.NewRequest(t, connector, "zebra"), api.SourceInvalidResponse, "truncated")
	}
}

func TestACutListingIsTransient(t *testing.T) {
	bucket := startBucket(t, nil)
	intercept(bucket, func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("Content-Length", "10000")
		return false
	})
	_, _, err := conformance.FetchRows(t.Context(), newSubject(t, bucket, "").OpenConnector(t), source.PageRequest{})
	var failure *source.Error
	require.ErrorAs(t, err, &failure)
	assert.True(t, failure.Transient)
}

func TestARefusalThatOutlastsItsRepeatsIsARow(t *testing.T) {
	for code, status := range map[string]int{"AccessDenied": 403, "NoSuchKey": 404, "BadRequest": 400, "KMS.DisabledException": 400, "InternalError": 500} {
		t.Run(code, func(t *testing.T) {
			t.Parallel()
			bucket := startBucket(t, map[string][]byte{"a": []byte("okapi"), "b": []byte("zebra"), "c": []byte("zebra")})
			intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
				isRefused := request.URL.Path == "/records/b"
				if isRefused {
					s3mock.WriteError(writer, request, status, code)
				}
				return isRefused
			})
			conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{"zebra": "b c", "zebra -name:b": "c"})
		})
	}
}
