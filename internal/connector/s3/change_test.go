package s3

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestAKeyThatTheListingAltersIsWithheld(t *testing.T) {
	t.Parallel()
	bucket := startBucket(t, map[string][]byte{"a\x01": []byte("zebra"), "b": []byte("zebra")})
	bucket.EncodeKey = func(key string) string { return strings.ReplaceAll(key, "\x01", "\ufffd") }
	conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{"zebra": "a\ufffd b", "unsearchable:true": "a\ufffd"})
}

func TestRowOfAnOverwrittenObjectDescribesOneVersion(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"a": []byte("draft")})
	overwrite := sync.OnceFunc(func() { bucket.Put("a", []byte("a longer zebra")) })
	intercept(bucket, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/records/a" {
			overwrite()
		}
		return false
	})
	connector := newSubject(t, bucket, "").OpenConnector(t)
	request := conformance.NewRequest(t, connector, "zebra")
	rows := conformance.ListMatches(t, connector, request)
	require.Len(t, rows, 1)
	assert.JSONEq(t, string(conformance.ListMatches(t, connector, request)[0].JSON), string(rows[0].JSON))
	assert.Equal(t, "14", string(rows[0].GetValue("size")))
}

func TestFileNameMatchesAcrossInvisibleDifferences(t *testing.T) {
	t.Parallel()
	bucket := startBucket(t, map[string][]byte{"İSTANBUL.txt": []byte("zebra"), "kick\u00adback.txt": []byte("zebra")})
	conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{"name:istanbul": "İSTANBUL.txt", "kickback": "kick\u00adback.txt"})
}
