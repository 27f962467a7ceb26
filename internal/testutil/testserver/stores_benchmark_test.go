//go:build connectors

package testserver_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	rareWord, rareWordInterval = "okapi", 500
	// measuredPageCount bounds the pages of one walk.
	measuredPageCount = 12
)

// BenchmarkStoresAndTrackers measures next pages and reopened bookmarks in round trips, with default settings. If
// FEDSEARCH_BASELINE_BINARY names another build, it alternates between the two.
func BenchmarkStoresAndTrackers(b *testing.B) {
	corpus := testserver.GenerateCorpus(1, 200_000)
	for index := rareWordInterval / 2; index < len(corpus); index += rareWordInterval {
		corpus[index].Text += " " + rareWord
	}
	issues := listIssues(2000, func(index int) string { return corpus[index].Text })
	b.Run("minio", func(b *testing.B) {
		server := testserver.StartMinIO(b)
		numbered, hashed := map[string][]byte{}, map[string][]byte{}
		for index, row := range corpus[:5000] {
			content, extension := []byte("memo "+strings.Repeat(row.Text+"\n", 8)), []string{"txt", "csv", "log"}[index%3]
			numbered[fmt.Sprintf("cases/%03d/%05d.%s", index/200, index, extension)] = content
			hashed[fmt.Sprintf("%x.%s", sha256.Sum256(content), extension)] = content
		}
		benchmarkQueries(b, "numbered", server.Instance, server.CreateBucket(b, "numbered", numbered), "*", "extension:csv", "memo", rareWord)
		benchmarkQueries(b, "hashed", server.Instance, server.CreateBucket(b, "hashed", hashed), "*", "extension:csv", "memo", rareWord)
	})
	b.Run("opensearch", func(b *testing.B) {
		server := testserver.StartSizedOpenSearch(b, "-Xms2g -Xmx2g -XX:ActiveProcessorCount=4")
		server.LoadCorpus(b, "corpus", corpus)
		entry := fmt.Sprintf("name:\ntype: opensearch\nurl: http://%s\nindex: corpus\nid_field: id\n%s", server.Address(), testserver.CorpusFieldsYAML)
		benchmarkQueries(b, "corpus", server.Instance, entry, "custodian:"+corpus[0].Custodian, rareWord)
	})
	b.Run("gitea", func(b *testing.B) {
		server := testserver.StartGitea(b, issues)
		for number := 3; number <= len(issues); number += 3 {
			server.CreateComment(number, "Noted.")
		}
		benchmarkQueries(b, "issues", server.Instance, server.FormatEntry(), "*", rareWord)
	})
	b.Run("redmine", func(b *testing.B) {
		server := testserver.StartRedmine(b, issues)
		benchmarkQueries(b, "issues", server, fmt.Sprintf(redmineEntry, server.Address(), testserver.RedmineAPIKey), "*", rareWord)
	})
}

func benchmarkQueries(b *testing.B, name string, server *testserver.Instance, entry string, queries ...string) {
	f := newFederation()
	f.useDefaultTimeout()
	f.addSource(b, name, server, entry)
	f.buildFiles(b)
	binaryPaths := append(strings.Fields(os.Getenv("FEDSEARCH_BASELINE_BINARY")), f.binaryPath)
	for _, queryText := range queries {
		for _, f.binaryPath = range binaryPaths {
			b.Run(fmt.Sprint(name, "/", queryText, "/", filepath.Base(f.binaryPath)), func(b *testing.B) {
				for b.Loop() {
					measureWalk(b, f, queryText)
				}
			})
		}
	}
}

func measureWalk(b *testing.B, f *federation, queryText string) {
	samplesByStep := map[string][]float64{}
	search := func(step string, node *client.Client, request api.SearchRequest) *api.Page {
		startTime := time.Now()
		page, err := node.Search(b.Context(), request)
		require.NoError(b, err)
		samplesByStep[step] = append(samplesByStep[step], float64(time.Since(startTime))/float64(roundTrip))
		return page
	}
	node := f.startNode(b)
	pages := []*api.Page{search("first", node, api.SearchRequest{Query: queryText})}
	for len(pages) < measuredPageCount && pages[len(pages)-1].NextPageToken != "" {
		pages = append(pages, search("next", node, api.SearchRequest{PageToken: pages[len(pages)-1].NextPageToken}))
	}
	for _, page := range pages {
		require.Equal(b, page, search("bookmark", node, api.SearchRequest{PageToken: page.PageToken}))
	}
	search("restart", f.startNode(b), api.SearchRequest{PageToken: pages[len(pages)/3].PageToken})
	for step, samples := range samplesByStep {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2], step+"-median")
		if len(samples) > 1 {
			b.ReportMetric(samples[len(samples)-1], step+"-worst")
		}
	}
}
