package s3

import (
	"html"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestDecodesTheKeysOfEveryStore(t *testing.T) {
	allKeys := []string{"100%", "a b", "a!", "a%20b", "a%25", "a%2Bb", "a&b", "a+b", "a,b", "c++/x y", "z", "é"}
	keySets := slices.AppendSeq([][]string{allKeys, allKeys[1:]}, slices.Chunk(allKeys, 1))
	for name, encodeKey := range map[string]func(string) string{"form": url.QueryEscape, "path": url.PathEscape, "none": func(key string) string { return key }} {
		for _, encodingType := range []string{"url", "URL", ""} {
			t.Run(name+" declared as "+encodingType, func(t *testing.T) {
				for _, keys := range keySets {
					bucket := startBucket(t, nil)
					bucket.EncodeKey = func(key string) string { return html.EscapeString(encodeKey(key)) }
					bucket.EncodingType = encodingType
					for _, key := range keys {
						bucket.Put(key, []byte("zebra "+key))
					}
					subject := newSubject(t, bucket, "")
					require.Equal(t, keys, conformance.SearchIDs(t, subject.OpenConnector(t), "zebra unsearchable:false"))
					unmarked, _ := walkWithChanges(t, subject.OpenConnector(t), 1, func(string) {})
					require.Equal(t, keys, unmarked)
					requireContent(t, subject.OpenConnector(t), keys[0], []byte("zebra "+keys[0]))
				}
			})
		}
	}
}

func TestRejectsKeysOfAnUnknownEncoding(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"é": []byte("zebra")})
	bucket.EncodeKey = func(key string) string { return url.QueryEscape(url.QueryEscape(key)) }
	conformance.RequireFailure(t, newSubject(t, bucket, "").OpenConnector(t), source.PageRequest{}, api.SourceInvalidResponse, "unknown encoding")
}

func TestDeletionOfAProbedKeyDoesNotSelectAnEncoding(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"a b": []byte("zebra"), "a+b": []byte("zebra"), "c d": []byte("zebra")})
	intercept(bucket, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Get("prefix") != "" {
			bucket.Delete("a b")
		}
		return false
	})
	assert.Equal(t, []string{"a+b", "c d"}, conformance.SearchIDs(t, newSubject(t, bucket, "").OpenConnector(t), "zebra"))
}
