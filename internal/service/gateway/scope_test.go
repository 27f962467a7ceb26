package gateway_test

import (
	"context"
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestScopeIsThatOfTheGatewayAndNotOfItsEntry(t *testing.T) {
	entry := "name: files\ntype: s3\nurl: " + s3mock.Start(t).URL + "\nprefix: "
	earlier, current := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	node := newEngine(t, strings.Replace(earlier.entry, earlier.url, current.url, 1))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	assert.Contains(t, node.FetchSources(cancelled, engine.Caller{}).Sources[0].Scope, "alpha/", "before any reply")

	var exported []api.ExportedSource
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*"}, func(page *engine.Page) error {
		exported = page.ExportedSources
		return nil
	}))
	require.Len(t, exported, 1)
	assert.Contains(t, exported[0].Scope, "beta/")
	for _, ctx := range []context.Context{t.Context(), cancelled} {
		assert.Equal(t, exported[0].Scope, node.FetchSources(ctx, engine.Caller{}).Sources[0].Scope)
	}
}

func TestFirstCheckpointStatesTheScopesOfTheSourcesWithRemainingRows(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("beta/1.txt", []byte("invoice"))
	entry := "name: files\ntype: s3\nurl: " + bucket.URL + "\nprefix: "
	earlier, current := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	long := serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": 11_000, "mean_row_bytes": 250}), "")
	node := newEngine(t, strings.Replace(earlier.entry, earlier.url, current.url, 1), entry+"dropped/", long)
	var checkpoint api.ExportLine
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*", DropSources: []string{"b"}}, func(page *engine.Page) error {
		if checkpoint.PageToken != "" || page.IsHeartbeat {
			return nil
		}
		lines := strings.Split(strings.TrimSpace(string(page.AppendExportLines(nil))), "\n")
		return json.Unmarshal([]byte(lines[len(lines)-1]), &checkpoint)
	}))
	assert.Len(t, checkpoint.ScopeBySource, 1)
	assert.Contains(t, checkpoint.ScopeBySource["a"], "beta/")
}

func TestIMAPScopeInTheWordsOfAnEarlierReleaseIsNoFault(t *testing.T) {
	remote := startGateway(t, "", "name: mail\ntype: imap\nurl: imaps://mail.invalid/*\nusername: u\npassword: p\n"+
		"mailboxes: [dana, erin]\nexclude_folders: [Trash, Junk]")
	printedScope := regexp.MustCompile(`scope: .*`)
	earlierEntry := regexp.MustCompile(` +(marker_page_size|max_file_memory_bytes|file_limit|max_text_bytes|text_fields|setting|max_bytes):.*\n| +fields: \[.*\n`).ReplaceAllString(remote.entry, "")
	earlierEntry = regexp.MustCompile(`traits: .*`).ReplaceAllStringFunc(earlierEntry, func(line string) string {
		return regexp.MustCompile(`\d+`).ReplaceAllStringFunc(line, func(digits string) string {
			traits, err := strconv.Atoi(digits)
			require.NoError(t, err)
			return strconv.Itoa(traits &^ int(query.TraitLenientFilter))
		})
	})
	earlierEntry = regexp.MustCompile(`\w+: 0, |, \w+: 0\b`).ReplaceAllString(earlierEntry, "")
	for scope, isFault := range map[string]bool{
		"all folders, except Trash, Junk, of 2 listed mailboxes on mail.invalid":                 false,
		"all folders, except Trash, of 2 listed mailboxes on mail.invalid":                       true,
		"all folders, except Trash, Junk, of 3 listed mailboxes on mail.invalid":                 true,
		"all folders, except Junk, Trash, of 2 listed mailboxes (list 00000000) on mail.invalid": true,
	} {
		diagnoser, _ := source.As[source.Diagnoser](openConnector(t, printedScope.ReplaceAllString(earlierEntry, "scope: "+scope)))
		findings := diagnoser.Diagnose(t.Context(), nil)
		require.Len(t, findings, 1)
		assert.Equal(t, isFault, findings[0].IsFault, scope)
	}
}
