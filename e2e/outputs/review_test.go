package outputs

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// The files of a ticket belong to its comment here, so a row lists them only if its query reads attachments.
func TestProductionOfUnchangedTaggedRowsHasEveryRowOfTheirSearch(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	f.configuration = regexp.MustCompile(`\}\n +files: .*`).ReplaceAllLiteralString(f.configuration,
		`, attachment_lists: {path: "/projects/{project}/tickets/{parent.id}/files", ids: "#.id"}}`)
	serverURL := f.startNode(t).String()
	for _, queryText := range []string{"*", "kickback", "source:c subject:wire", "source:c attachment_text:note3"} {
		request := api.SearchRequest{Query: queryText, Order: api.OrderInterleave}
		searched, tagged := newJob(t, f, request), newJob(t, f, request)
		searched.serverURL, tagged.serverURL = serverURL, serverURL
		tagged.tagEveryRow()
		expected, actual := searched.runExport("VOL1.dat"), tagged.runExport("VOL1.dat")
		require.Empty(t, expected.Failure+actual.Failure)
		assert.ElementsMatch(t, expected.Rows, actual.Rows, queryText)
		assert.Equal(t, expected.Manifest.IncompleteReasons, actual.Manifest.IncompleteReasons, queryText)
	}
}

func TestRerunOfTaggedRowsThatAreStillWithheldKeepsTheManifest(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	tagged := newJob(t, f, api.SearchRequest{Query: "source:c", Order: api.OrderInterleave})
	tagged.tagEveryRow()
	f.sourceFaults.setFault(fault{resource: "/projects/1/tickets/3/comments", kind: faultForbidden})
	for _, fileName := range []string{"rows.jsonl", "VOL1.dat"} {
		expected := tagged.runExport(fileName)
		require.Empty(t, expected.Failure)
		require.NotZero(t, expected.Manifest.UnsearchedRowCount)
		assert.Equal(t, expected, tagged.runExport(fileName), fileName)
	}
}
