package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestGatewaysWithDifferentMemoryLimitsGiveTheSameRows(t *testing.T) {
	knownbug.Run(t, `(?s)Not equal.*large\.txt`, func(t *testing.T) {
		bucket := s3mock.Start(t)
		bucket.Put("large.txt", []byte(strings.Repeat("lorem ipsum\n", 1<<20)+"invoice"))
		searchIDs := func(memoryLimit string) []string {
			remote := startGateway(t, "source_timeout: 1m\nmemory_limit: "+memoryLimit, "name: files\ntype: s3\nurl: "+bucket.URL)
			return conformance.SearchIDs(t, openConnector(t, remote.entry), "invoice")
		}
		assert.Equal(t, searchIDs("256MiB"), searchIDs("64MiB"))
	})
}
