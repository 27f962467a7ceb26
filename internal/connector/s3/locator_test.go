package s3

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestRequestsForLocatedRows(t *testing.T) {
	bucket := s3mock.Start(t)
	for index := range 300 {
		content := []byte([]string{"zebra", "okapi", "okapi"}[index%3])
		bucket.Put(fmt.Sprintf("short/%d/%04d.%s", index/30, index, []string{"txt", "csv"}[index%2]), content)
		bucket.Put(fmt.Sprintf("long/%x.txt", sha256.Sum256(fmt.Append(nil, index))), content)
	}
	for _, test := range []struct {
		settings, queryText         string
		listingCount, downloadCount int
	}{
		{"prefix: short/", "zebra", 0, 50},
		{"prefix: short/", "*", 4, 0},
		{"prefix: short/", "extension:csv", 8, 0},
		{"prefix: long/", "zebra", 3, 50},
		{"prefix: long/\nlimits: {max_concurrency: 8}", "zebra", 1, 50},
		{"prefix: long/", "*", 1, 0},
	} {
		connector := newSubject(t, bucket, test.settings).OpenConnector(t)
		request := conformance.NewRequest(t, connector, test.queryText)
		rows := conformance.ListMatches(t, connector, request)[5:55]
		bucket.ListingCount.Store(0)
		bucket.DownloadCount.Store(0)
		conformance.CheckLocators(t, connector, request, rows, rows)
		assert.EqualValues(t, test.listingCount, bucket.ListingCount.Load(), test)
		assert.EqualValues(t, test.downloadCount, bucket.DownloadCount.Load(), test)
		assert.LessOrEqual(t, len(rows[0].Locator), 12, test)
	}
}

func TestLocatorsGiveTheCurrentObjects(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"deleted": []byte("zebra"), "empty": nil, "kept": []byte("zebra"), "replaced": []byte("zebra"),
		"too large now": []byte("zebra"), "unusual//key": []byte("zebra"), "zebra.png": []byte("image")})
	connector := newSubject(t, bucket, "").OpenConnector(t)
	request := conformance.NewRequest(t, connector, "size<100 NOT okapi")
	located := conformance.ListMatches(t, connector, request)
	require.Len(t, located, 7)
	bucket.Delete("deleted")
	for range 3000 {
		bucket.Put("replaced", []byte("another zebra"))
	}
	bucket.Put("too large now", make([]byte, 100))
	expected := conformance.ListMatches(t, connector, request)
	require.Len(t, expected, 5)
	for index, row := range expected {
		expected[index].Locator = located[slices.Index(conformance.ListIDs(located), string(row.ID))].Locator
	}
	conformance.CheckLocators(t, connector, request, located, expected)
}

func FuzzLocator(f *testing.F) {
	bucket := startBucket(f, map[string][]byte{"legal/a": []byte("zebra"), "payroll/a": []byte("zebra")})
	connector := newSubject(f, bucket, "prefix: legal/").OpenConnector(f)
	intercept(bucket, func(_ http.ResponseWriter, request *http.Request) bool {
		request.URL.Path = path.Clean(request.URL.Path)
		return false
	})
	for _, locator := range []string{"", "\x01", "\x80", "a\x00\x00", "a\x00\x40", "../payroll/a\x00\xd0", "../payroll/a\x00\x00"} {
		f.Add(locator)
	}
	f.Fuzz(func(t *testing.T, locator string) {
		request := conformance.NewRequest(t, connector, "zebra")
		request.Locators = []string{locator}
		rows, _, _ := conformance.FetchRows(t.Context(), connector, request)
		assert.Subset(t, []string{"legal/a"}, conformance.ListIDs(rows))
	})
}
