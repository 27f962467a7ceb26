//go:build connectors

package s3

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestMinIO(t *testing.T) {
	t.Parallel()
	server := testserver.StartMinIO(t)
	openEntry := func(t *testing.T, entry string) source.Connector {
		return conformance.NewSubject(t, Open, entry).OpenConnector(t)
	}
	documents := server.CreateBucket(t, "documents", buildDocumentObjects())
	t.Run("Conformance", func(t *testing.T) { conformance.Run(t, conformance.NewSubject(t, Open, documents)) })

	t.Run("DocumentDates", func(t *testing.T) {
		checkDocumentDates(t, openEntry(t, server.CreateBucket(t, "dated", buildDatedObjects())))
	})

	t.Run("LongKeys", func(t *testing.T) {
		for seed, shape := range [][2]int{{3, 240}, {8, 100}, {40, 20}} {
			keys, contentByKey := generateKeys(rand.New(rand.NewPCG(uint64(seed), 0)), 150, shape[0], shape[1]), map[string][]byte{}
			for _, key := range keys {
				contentByKey[key] = []byte("zebra")
			}
			bucket := fmt.Sprint("long", seed)
			connector := openEntry(t, server.CreateBucket(t, bucket, contentByKey))
			require.Equal(t, keys, conformance.SearchIDs(t, connector, "zebra"))
			unmarked, _ := walkWithChanges(t, connector, 1, func(string) {})
			require.Equal(t, keys, unmarked)
			unmarked, marked := walkWithChanges(t, connector, 2, func(lastKey string) {
				require.NoError(t, server.Send(http.MethodDelete, "/"+bucket+"/"+lastKey, "", nil))
			})
			require.Equal(t, keys, slices.Compact(slices.Sorted(slices.Values(slices.Concat(unmarked, marked)))))
		}
	})

	t.Run("UnusualKeys", func(t *testing.T) {
		keys := []string{"a b", "a!'()*,;=:@$", "a%20b", "a+b", "a-b", "a.b", "a/.hidden", "a/b", "a0", "a?x=1&y#z", "a~", "e\u0301", "é", "田/😀"}
		contentByKey := map[string][]byte{}
		for _, key := range keys {
			contentByKey[key] = []byte("zebra " + key)
		}
		connector := openEntry(t, server.CreateBucket(t, "unusual", contentByKey))
		unmarked, _ := walkWithChanges(t, connector, 1, func(string) {})
		require.Equal(t, keys, unmarked)
		for _, key := range keys {
			requireContent(t, connector, key, contentByKey[key])
			assert.Equal(t, []string{key}, conformance.SearchIDs(t, connector, `zebra id:"`+key+`"`))
		}
		for _, id := range []string{"../documents", "a//b", "/a", "a/..", strings.Repeat("x", 300)} {
			_, err := connector.(source.RecordReader).OpenContent(t.Context(), id)
			require.ErrorIs(t, err, source.ErrRecordNotFound, id)
			assert.Empty(t, conformance.SearchIDs(t, connector, `id:"`+id+`"`))
		}
	})

	t.Run("ResumedDownload", func(t *testing.T) {
		connector := openEntry(t, server.CreateBucket(t, "resumed", map[string][]byte{"a b": []byte("0123456789")}))
		content, err := connector.(source.RecordReader).OpenContent(t.Context(), "a b")
		require.NoError(t, err)
		require.NoError(t, content.Body.Close())
		require.NotNil(t, content.Resume)
		body, err := content.Resume(t.Context(), 4)
		require.NoError(t, err)
		defer body.Close()
		rest, err := io.ReadAll(body)
		require.NoError(t, err)
		assert.Equal(t, "456789", string(rest))
	})

	t.Run("SiblingsOfADirectory", func(t *testing.T) {
		keys := []string{"2024", "2024-a", "d/a/1", "d/a/2", "d/a/x/1", "d/a0", "d/a00", "d/b/1", "e" + strings.Repeat("x", 254) + "/1", "f"}
		for index := range 1200 {
			keys = append(keys, fmt.Sprintf("d/a-%04d", index))
		}
		contentByKey := map[string][]byte{}
		for _, key := range keys {
			contentByKey[key] = nil
		}
		slices.Sort(keys)
		connector := openEntry(t, server.CreateBucket(t, "siblings", contentByKey))
		rows := conformance.ReadRows(t, connector, source.PageRequest{})
		require.Equal(t, keys, conformance.ListIDs(rows))
		for index := len(keys) - 10; index < len(keys); index++ {
			for _, limit := range []int{1, objectstore.MaxListedCount} {
				request := source.PageRequest{Cursor: source.NewCursor(rows[index].Cursor), Limit: limit}
				require.Equal(t, keys[index+1:], conformance.ListIDs(conformance.ReadRows(t, connector, request)))
			}
		}
		unmarked, _ := walkWithChanges(t, openEntry(t, strings.Replace(documents, "documents", "siblings", 1)+"prefix: '2024'"), 1, func(string) {})
		assert.Equal(t, keys[:2], unmarked)
	})

	t.Run("RandomTree", func(t *testing.T) {
		random, contentByKey := rand.New(rand.NewPCG(1, 0)), map[string][]byte{}
		for len(contentByKey) < 400 {
			key := ""
			for range random.IntN(4) {
				key += []string{"a/", "a-/", "a b/", "a.a/", "aa/"}[random.IntN(5)]
			}
			contentByKey[key+[]string{"a0", "a-1", "a.txt", "a-0", "aa0", "b", "0"}[random.IntN(7)]] = nil
		}
		connector := openEntry(t, server.CreateBucket(t, "tree", contentByKey))
		for _, limit := range []int{1, 5, 50} {
			unmarked, _ := walkWithChanges(t, connector, limit, func(string) {})
			require.Equal(t, slices.Sorted(maps.Keys(contentByKey)), unmarked, "limit %d", limit)
		}
	})

	t.Run("Diagnose", func(t *testing.T) {
		versioned := server.CreateBucket(t, "versioned", map[string][]byte{"a": nil})
		require.NoError(t, server.Send(http.MethodPut, "/versioned", "versioning=", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")))
		listable := server.CreateBucket(t, "listable", map[string][]byte{"a": []byte("zebra")})
		require.NoError(t, server.Send(http.MethodPut, "/listable", "policy=", []byte(
			`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::listable"}]}`)))
		listable, _, _ = strings.Cut(listable, "credentials")
		assert.Empty(t, openEntry(t, documents).(source.Diagnoser).Diagnose(t.Context(), nil))
		for entry, expected := range map[string]string{
			strings.Replace(documents, testserver.MinIOSecretKey, "wrong", 1):   "check credentials.secret_access_key",
			strings.Replace(documents, testserver.MinIOAccessKeyID, "other", 1): "credentials.access_key_id",
			strings.Replace(documents, "/documents", "/absent", 1):              "no such bucket",
			strings.Replace(documents, "/documents", "", 1):                     "check that url names one",
			documents + "prefix: Absent/":                                       "no object has a key",
			documents + "max_file_bytes: 100":                                   "exceed max_file_bytes",
			versioned:                                                           "earlier versions",
			listable:                                                            "needs s3:GetObject",
		} {
			assert.Contains(t, fmt.Sprint(openEntry(t, entry).(source.Diagnoser).Diagnose(t.Context(), nil)), expected)
		}
		conformance.CheckSearches(t, openEntry(t, listable), map[string]string{`unsearchable_parts:"a: access denied"`: "a"})
	})
}
