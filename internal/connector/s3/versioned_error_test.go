package s3

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestErrorWithStatus200AndAnETagIsNotSearchedAsTheObject(t *testing.T) {
	knownbug.Run(t, "the object is neither found nor withheld", func(t *testing.T) {
		bucket := startBucket(t, map[string][]byte{"a.txt": []byte("zebra"), "readable": []byte("zebra")})
		intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path != "/records/a.txt" {
				return false
			}
			writer.Header().Set("Content-Type", "application/xml")
			writer.Header().Set("ETag", `"error-page"`)
			_, _ = io.WriteString(writer, "<Error><Code>InternalError</Code></Error>")
			return true
		})
		connector := newSubject(t, bucket, "").OpenConnector(t)
		ids := conformance.ListIDs(conformance.ListMatches(t, connector, conformance.NewRequest(t, connector, "zebra")))
		assert.Contains(t, ids, "a.txt", "the object is neither found nor withheld")
	})
}
