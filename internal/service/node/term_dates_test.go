package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestTermOfAReportCountsTheFilesThatItsSearchFinds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for index := range 12 {
		message := fmt.Sprintf("From: dana@north.example\r\nDate: 1 Mar %d 08:00:00 +0000\r\nSubject: invoice\r\n\r\n%s\r\n", 2019+index%3, []string{"kickback", "fee"}[index%2])
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%d.eml", index)), []byte(message), 0o600))
	}
	node := newProcess(t, authNone+fmt.Sprintf("sources:\n  - {name: files, type: directory, path: %q, aliases: {date: time}}\n", directory)).start()
	datedTerms := []string{"time>=2019-01-01 time<2020-01-01", "name:1* time<2021-01-01", "NOT time<2022-01-01", "date>=2020-01-01 date<2021-01-01"}
	for _, scope := range []string{"*", "time>=2020-01-01", "time<2021-01-01"} {
		for _, terms := range [][]string{append(datedTerms, "name:*"), append(datedTerms, "invoice", "kickback time<2020-01-01")} {
			for _, counted := range node.mustCount(api.SearchRequest{Query: scope, Terms: terms}).CountsByTerm {
				queryText := fmt.Sprintf("(%s) (%s)", scope, counted.Term)
				assert.Equal(t, node.mustCount(api.SearchRequest{Query: queryText}).Count, counted.Count, queryText)
			}
		}
	}
	assert.EqualValues(t, 4, node.mustCount(api.SearchRequest{Query: datedTerms[0]}).Count)
}
