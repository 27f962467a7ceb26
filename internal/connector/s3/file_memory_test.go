package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestFileThatCannotFitIsListedAndNotRefused(t *testing.T) {
	const memoryLimit = 32 << 20
	open := func(settings *config.Source, environment source.Environment) (source.Connector, error) {
		environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(memoryLimit, false)
		return Open(settings, environment)
	}
	buildText := func(byteCount int) string { return strings.Repeat("wire,fee\n", byteCount/9) + "kickback" }
	for _, test := range []struct {
		content       []byte
		expectedParts string
	}{
		{[]byte(buildText(memoryLimit / 8)), ""},
		{[]byte(buildText(memoryLimit / 4)), `["a: too large"]`},
		{[]byte(buildText(memoryLimit * 3 / 4)), `["a: too large"]`},
		{filesample.BuildZIP("b.csv", buildText(memoryLimit*3/4)), `["a/b.csv: too large"]`},
	} {
		bucket := startBucket(t, map[string][]byte{"a": test.content})
		connector := conformance.NewSubject(t, open, "name: files\ntype: s3\nurl: "+bucket.URL).OpenConnector(t)
		request := conformance.NewRequest(t, connector, "kickback")
		var account limitedAccount
		account.remainingBytes.Store(memoryLimit / 2)
		request.Memory = &account
		rows := conformance.ReadRows(t, connector, request)
		require.Len(t, rows, 1)
		assert.Equal(t, test.expectedParts, string(rows[0].GetValue(query.UnsearchablePartsField)))
		assert.Equal(t, test.expectedParts == "", strings.Contains(string(rows[0].JSON), "kickback"))
	}
}

func TestRowsFollowTheFileMemoryOfTheRequest(t *testing.T) {
	text := strings.Repeat("wire,fee\n", 50_000) + "kickback"
	for _, content := range [][]byte{[]byte(text), []byte("<html><p>" + text), filesample.BuildZIP("b.csv", text)} {
		bucket := startBucket(t, map[string][]byte{"a": content})
		conformance.CheckFileMemory(t, "kickback", func(maxFileMemoryBytes int) source.Connector {
			return openWithFileMemory(t, bucket.URL, maxFileMemoryBytes)
		})
	}
}

// The requests of a search that began before token format 4 have no MaxFileMemoryBytes.
func TestTokenWithoutAFileMemoryBoundGivesTheSameRowsOnEveryNode(t *testing.T) {
	knownbug.Run(t, `(?s)Not equal.*large\.txt`, func(t *testing.T) {
		bucket := startBucket(t, map[string][]byte{"large.txt": []byte(strings.Repeat("wire,fee\n", 50_000) + "kickback")})
		searchIDs := func(maxFileMemoryBytes int) []string {
			return conformance.SearchIDs(t, openWithFileMemory(t, bucket.URL, maxFileMemoryBytes), "kickback")
		}
		assert.Equal(t, searchIDs(32<<20), searchIDs(128<<10))
	})
}

func openWithFileMemory(t *testing.T, bucketURL string, maxFileMemoryBytes int) source.Connector {
	return conformance.NewSubject(t, func(settings *config.Source, environment source.Environment) (source.Connector, error) {
		environment.MaxFileMemoryBytes = maxFileMemoryBytes
		return Open(settings, environment)
	}, "name: files\ntype: s3\nurl: "+bucketURL).OpenConnector(t)
}
