//go:build connectors

package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestTermReportOnATableEqualsTheCountsOfItsTermsOnEveryRoute(t *testing.T) {
	t.Parallel()
	server, rows := testserver.StartPostgres(t), testserver.GenerateCorpus(0, 3000)
	server.LoadCorpus(t, "documents", rows)
	entry := fmt.Sprintf("name: documents\ntype: postgres\ndsn: %s\ntable: documents\nid_column: id\n%s", server.FormatDSN("postgres"), testserver.CorpusFieldsYAML)
	sources := "sources:\n  - " + strings.ReplaceAll(strings.TrimSpace(entry), "\n", "\n    ") + "\n"
	words := strings.Fields(strings.ReplaceAll(rows[0].Text, ",", ""))
	pushedTerms := []string{"zebra", words[0], words[1] + " W/2 " + words[2], words[3] + " amount>500", "absent"}
	const scope = "NOT sample:50% amount>10"
	var expected []api.TermCounts
	for index, node := range append(startPeers(t, 2, authNone+sources), startPeers(t, 1, authNone+printGatewaySources(t, sources))...) {
		for listIndex, terms := range [][]string{pushedTerms[:2], pushedTerms, {`regex("z.bra")`, "-zebra", "source:documents"}} {
			report := node.mustCount(api.SearchRequest{Query: scope, Terms: terms})
			require.NotContains(t, report.CountsByCustodian, "")
			assert.Equal(t, node.mustCount(api.SearchRequest{Query: scope + " (" + strings.Join(terms, " OR ") + ")"}).Count, report.Count)
			for _, counted := range report.CountsByTerm {
				assert.Equal(t, node.mustCount(api.SearchRequest{Query: scope + " " + counted.Term}).Count, counted.Count, counted.Term)
			}
			if index == 0 {
				expected = append(expected, report.TermCounts)
			}
			assert.Equal(t, expected[listIndex], report.TermCounts, "node %d", index)
		}
	}
}
