//go:build connectors

package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// formatCompanyEntry returns the entry of a source that reads mailboxes as the master user.
func formatCompanyEntry(server *testserver.Dovecot, mailboxes ...string) string {
	return server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes: [" + strings.Join(mailboxes, ", ") + "]\n"
}

func listNoticeDetails(t *testing.T, node *engine.Engine, caller engine.Caller, text string) (details []string) {
	page, err := node.Search(t.Context(), caller, &api.SearchRequest{Query: text})
	require.NoError(t, err)
	for _, notice := range page.Notices {
		require.Equal(t, api.SourceUnknownValue, notice.Code)
		details = append(details, notice.Detail)
	}
	return details
}

func TestUnlistedCustodianIsReported(t *testing.T) {
	const typo = `no listed mailbox has the custodian "dana.wiess"; did you mean "dana.weiss"?`
	entry := formatCompanyEntry(testserver.StartDovecot(t), "dana.weiss@north.example", "lee") + "constants: {region: emea}"
	for path, node := range openBothPaths(t, entry) {
		for text, expected := range map[string][]string{
			"word custodian:dana.wiess":             {typo},
			"custodian:(lee OR dana.wiess)":         {typo},
			"-custodian:dana.wiess":                 {typo},
			"custodian:zacharias":                   {`no listed mailbox has the custodian "zacharias"`},
			"region:emae":                           {`no source that lists its values has the region "emae"; did you mean "emea"?`},
			"custodian:DANA.weiss region:EMEA":      nil,
			"custodian:da*":                         nil,
			"custodian:@north.example":              nil,
			"custodian:dana.weiss@north.example":    nil,
			"dana.wiess OR participants:dana.wiess": nil,
		} {
			assert.Equal(t, expected, listNoticeDetails(t, node, engine.Caller{}, text), "%s: %s", path, text)
		}
	}
}

func TestCustodianNoticeUsesOnlyReadableSources(t *testing.T) {
	server := testserver.StartDovecot(t)
	node := newEngine(t, formatCompanyEntry(server, "dana"), formatCompanyEntry(server, "margaret"))
	assert.Empty(t, listNoticeDetails(t, node, engine.Caller{}, "custodian:margaret"))
	restricted := engine.Caller{CanRead: func(name string) bool { return name == formatSourceName(0) }}
	assert.Equal(t, []string{`no listed mailbox has the custodian "margret"`}, listNoticeDetails(t, node, restricted, "custodian:margret"))
}

func TestExportNamesThousandsOfMailboxes(t *testing.T) {
	mailboxes := make([]string, 5000)
	for index := range mailboxes {
		mailboxes[index] = fmt.Sprintf("person%04d@north.example", index)
	}
	for path, node := range openBothPaths(t, formatCompanyEntry(testserver.StartDovecot(t), mailboxes...)) {
		var exported []api.ExportedSource
		require.NoError(t, node.Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "custodian:person0007"}, func(page *engine.Page) error {
			exported = page.ExportedSources
			return nil
		}))
		require.Len(t, exported, 1)
		assert.Equal(t, mailboxes, exported[0].Mailboxes, path)
		assert.Contains(t, exported[0].Scope, "person0049@north.example and 4950 more> (list ", path)
	}
}
