package gateway_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
)

// A position gives the same rows after any change of a setting, or is refused with source_reconfigured. Package pinning checks that the
// settings of the other types are classified, since their connectors need servers.

// changeEffect says whether a change may be refused.
type changeEffect uint8

const (
	// harmless is never refused, and pinned may be. safeToAdd may be refused only when it is undone.
	harmless changeEffect = iota
	safeToAdd
	pinned
)

// settingChange is applied in both directions.
type settingChange struct {
	effect changeEffect
	// common is part of the entry before and after.
	changed, common entrySettings
	// isAtGateway is true for the top-level settings of a gateway's file, and isAtNode for those that a node adds to a printed entry.
	isAtGateway, isAtNode bool
}

var (
	seekable = entrySettings{"fields.time.pushdown": "exact"}

	mailChanges = []settingChange{
		{effect: safeToAdd, changed: entrySettings{"fields.from.pushdown": "exact", "fields.text.pushdown": "exact"}},
		{effect: safeToAdd, changed: entrySettings{"fields.from.pushdown": "inexact", "fields.text.pushdown": "inexact"}, common: seekable},
		{effect: safeToAdd, changed: entrySettings{"fields.from.pushdown": "exact"}, common: entrySettings{"cursor_type": "keyset"}},
		{effect: safeToAdd, changed: entrySettings{"fields.from.pushdown": "exact"}, common: seekable.merge(entrySettings{"fields.from.pushdown": "inexact"})},
		{effect: safeToAdd, changed: seekable},
		{effect: safeToAdd, changed: entrySettings{"fields.note.type": "text"}, common: seekable},
		{effect: pinned, changed: entrySettings{"fields.text.markup": false}},
		{effect: pinned, changed: entrySettings{"fields.text.markup": false}, common: seekable},
		{effect: pinned, changed: entrySettings{"fields.text.type": "keyword", "fields.from.type": "text"}, common: seekable},
		{effect: harmless, changed: entrySettings{"participants": []string{"owner"}}, common: seekable},
		{effect: pinned, changed: entrySettings{"constants.site": "lyon"}, common: seekable},
		{effect: pinned, changed: entrySettings{"aliases.body": "subject"}, common: seekable},
		{effect: pinned, changed: entrySettings{"sortable": false}},
		{effect: pinned, changed: entrySettings{"ordered_by": "amount"}},
		{effect: pinned, changed: entrySettings{"ordered_by": nil}},
		{effect: pinned, changed: entrySettings{"cursor_type": "offset"}},
		{effect: pinned, changed: entrySettings{"cursor_type": "keyset"}},
		{effect: pinned, changed: entrySettings{"loop_guard": "run_ahead"}, common: entrySettings{"ordered_by": nil}},
		{effect: harmless, changed: entrySettings{"max_page_size": 7}},
		{effect: harmless, changed: entrySettings{"fixed_page_size": true}},
		{effect: harmless, changed: entrySettings{"read_mode": "sequential"}, common: seekable},
		{effect: safeToAdd, changed: entrySettings{"null_keys": "none"}, common: entrySettings{"fields.time.pushdown": "inexact"}},
		{effect: pinned, changed: entrySettings{"null_keys": "last"}, common: entrySettings{"fields.time.pushdown": "inexact", "null_keys": "none"}},
		{effect: harmless, common: seekable, changed: entrySettings{
			"max_cursor_bytes": 40, "max_id_bytes": 12, "max_row_bytes": "2MiB", "max_empty_replies": 50, "limits.max_concurrency": 50,
			"compression": "off", "count": false, "projection": true, "max_connections": 20, "credentials.bearer.token": "test",
		}},
		{effect: harmless, isAtGateway: true, changed: entrySettings{
			"max_scan_requests": 4, "memory_limit": "256MiB", "source_timeout": "2m", "log_level": "warn", "drain_delay": "0s",
		}},
		{effect: harmless, isAtNode: true, changed: entrySettings{"participants": []string{"owner"}, "count": false, "keyed": true}, common: seekable},
		{effect: pinned, isAtNode: true, changed: entrySettings{"aliases.sender": "owner", "constants.team": "legal"}, common: seekable},
	}
	fileChanges = []settingChange{
		{effect: pinned, changed: entrySettings{"document_dates": false}},
		{effect: pinned, changed: entrySettings{"prefix": "mail/1"}},
		{effect: pinned, changed: entrySettings{"constants.site": "lyon"}},
		{effect: safeToAdd, changed: entrySettings{"max_file_bytes": "1MiB"}, common: entrySettings{"max_file_bytes": "100KiB"}},
		{effect: harmless, changed: entrySettings{"region": "eu-west-1", "requester_pays": true, "max_page_size": 7}, common: entrySettings{
			"credentials.access_key_id": "test", "credentials.secret_access_key": "test",
		}},
	}
)

// unchangedSettings lists the settings that the test cannot change, by the reason why no position depends on them.
var unchangedSettings = map[string]string{
	"it decides how a process is reached":       "url replica_urls tls proxy http2 hedging warm_connections listen debug_listen auth peers peer_key_file",
	"it identifies the entry":                   "name type path",
	"it is replaced with each printed entry":    "upstream sources",
	"it needs a program, and pinning covers it": "ocr",
}

// listYAMLKeys returns the keys of the structs with these names in a package. Some are unexported, so it reads the source.
func listYAMLKeys(t *testing.T, directory string, typeNames ...string) (keys []string) {
	paths, err := filepath.Glob(filepath.Join("../..", directory, "*.go"))
	require.NoError(t, err)
	foundCount := 0
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			spec, isType := node.(*ast.TypeSpec)
			if !isType || !slices.Contains(typeNames, spec.Name.Name) {
				continue
			}
			foundCount++
			for _, field := range spec.Type.(*ast.StructType).Fields.List {
				if field.Tag == nil {
					continue
				}
				if key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("yaml"), ","); key != "" && key != "-" {
					keys = append(keys, key)
				}
			}
		}
	}
	require.Equal(t, len(typeNames), foundCount, "%s lacks one of %v", directory, typeNames)
	return keys
}

func TestEverySettingIsChangedOrExempt(t *testing.T) {
	covered := strings.Fields(strings.Join(slices.Collect(maps.Values(unchangedSettings)), " "))
	for _, change := range slices.Concat(mailChanges, fileChanges) {
		for path := range change.changed {
			keys := strings.Split(path, ".")
			if covered = append(covered, keys[0]); keys[0] == "fields" {
				covered = append(covered, keys[2])
			}
		}
	}
	for _, key := range slices.Concat(
		listYAMLKeys(t, "config", "Source", "sourceEntry", "fieldEntry", "Gateway"), listYAMLKeys(t, "transport/httpsource", "Options"),
		listYAMLKeys(t, "connector/native", "options"), listYAMLKeys(t, "connector/s3", "options"), listYAMLKeys(t, "connector/directory", "options"),
	) {
		assert.Contains(t, covered, key, "classify the setting in package pinning, and add a settingChange for it")
	}
}

// deployment is one state of the settings.
type deployment struct {
	direct        string
	inner, outer  *runningGateway
	nodeAdditions string
}

func startDeployment(t *testing.T, entry entrySettings, change *settingChange, isChanged bool) *deployment {
	entry, keys, additions := entry.merge(change.common), entrySettings{"source_timeout": "1m"}, entrySettings{}
	switch {
	case !isChanged:
	case change.isAtGateway:
		keys = keys.merge(change.changed)
	case change.isAtNode:
		additions = change.changed
	default:
		entry = entry.merge(change.changed)
	}
	started := &deployment{direct: entry.formatYAML(t), nodeAdditions: additions.formatYAML(t)}
	started.inner = startGateway(t, keys.formatYAML(t), started.direct)
	started.outer = startGateway(t, keys.formatYAML(t), started.inner.entry)
	return started
}

// formatStaleEntry returns the entry that printer has printed, with the address of server.
func formatStaleEntry(printer, server *runningGateway) string {
	return strings.ReplaceAll(printer.entry, printer.url, server.url)
}

// routeChange holds the entry of a node before a change, and those that it may have after it.
type routeChange struct {
	before      string
	afterByName map[string]string
}

func listRouteChanges(t *testing.T, before, after *deployment) map[string]routeChange {
	staleOuter := startGateway(t, "source_timeout: 1m", formatStaleEntry(before.inner, after.inner))
	return map[string]routeChange{
		"direct": {before.direct, map[string]string{"reloaded": after.direct}},
		"gateway": {before.inner.entry + before.nodeAdditions, map[string]string{
			"stale": formatStaleEntry(before.inner, after.inner) + after.nodeAdditions, "printed again": after.inner.entry + after.nodeAdditions,
		}},
		"nested": {before.outer.entry + before.nodeAdditions, map[string]string{
			"stale": formatStaleEntry(before.outer, staleOuter) + after.nodeAdditions, "printed again": after.outer.entry + after.nodeAdditions,
		}},
	}
}

// storedWalk is a token after the first page, and the rows that follow it.
type storedWalk struct {
	request   api.SearchRequest
	pageToken string
	remaining []string
}

// listRowIDs removes the fields, to which a change may add.
func listRowIDs(rows []string) (ids []string) {
	for _, row := range rows {
		id, _, _ := strings.Cut(row, " {")
		ids = append(ids, id)
	}
	return ids
}

// startWalks returns the walks that node accepts, and that have a second page. Unless mayRefuse, a first page must not fail at a source.
func startWalks(t *testing.T, node *engine.Engine, texts []string, mayRefuse bool) (walks []storedWalk) {
	for _, text := range texts {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
			stored := storedWalk{request: api.SearchRequest{Query: "source:b " + text, Order: order, PageSize: new(3)}}
			page, err := node.Search(t.Context(), engine.Caller{}, new(stored.request))
			if err != nil {
				require.True(t, !strings.Contains(err.Error(), string(api.CodeSourceFailed)) || mayRefuse && isReconfigured(err), "%s: %v", text, err)
				continue
			}
			stored.pageToken = page.NextPageToken
			page.Release()
			rows, _, err := readRemainingRows(t, node, api.SearchRequest{PageToken: stored.pageToken, PageSize: new(40)})
			require.NoError(t, err, "%s in %s, without a change", text, order)
			if stored.remaining = listRowIDs(rows); len(rows) > 0 {
				walks = append(walks, stored)
			}
		}
	}
	return walks
}

func checkWalks(t *testing.T, node *engine.Engine, walks []storedWalk, mayRefuse bool, description string) {
	for _, stored := range walks {
		rows, _, err := readRemainingRows(t, node, api.SearchRequest{PageToken: stored.pageToken, PageSize: new(40)})
		description := fmt.Sprintf("%s: %s in %s", description, stored.request.Query, stored.request.Order)
		if err != nil {
			assert.True(t, mayRefuse && isReconfigured(err) && len(rows) == 0, "%s: %v", description, err)
		} else {
			assert.Equal(t, stored.remaining, listRowIDs(rows), description)
		}
	}
}

func checkChange(t *testing.T, before, after *deployment, texts []string, mayRefuse bool) {
	for route, change := range listRouteChanges(t, before, after) {
		for _, hasCatalog := range []bool{false, true} {
			if hasCatalog && route == "nested" || testing.Short() && (hasCatalog || route == "nested") {
				continue
			}
			var firstCatalog *catalog.Catalog
			startNode := func(entry string) (node *engine.Engine) {
				if !hasCatalog {
					return newEngine(t, entry, entry)
				}
				node, updated := newFrontierEngine(t, entry, firstCatalog)
				if firstCatalog == nil {
					firstCatalog = updated
				}
				return node
			}
			walks := startWalks(t, startNode(change.before), texts, false)
			require.NotEmpty(t, walks)
			for name, entry := range change.afterByName {
				node := startNode(entry)
				checkWalks(t, node, walks, mayRefuse, fmt.Sprintf("%s, %s, catalog %t", route, name, hasCatalog))
				if name == "stale" && !hasCatalog { // A walk that begins under a stale entry must reach its end too.
					startWalks(t, node, texts, mayRefuse)
				}
			}
		}
	}
}

func TestChangeOfASettingKeepsTheRowsOrIsRefused(t *testing.T) {
	t.Parallel()
	mailQueries := []string{
		"from:dana@north.example", `("wire transfer" OR kickback OR ~zurich)`, "site:paris NOT body:wire", "participants:lee@south.example time>=2024-01-09",
	}
	fileQueries := []string{"time<2024-02-01", "site:paris lorem"}
	for _, group := range []struct {
		entry   entrySettings
		changes []settingChange
		texts   []string
	}{{serveCorpus(t), mailChanges, mailQueries}, {serveCorpusFiles(t), fileChanges, fileQueries}} {
		for _, change := range group.changes {
			t.Run(strings.Join(slices.Sorted(maps.Keys(change.changed)), " "), func(t *testing.T) {
				t.Parallel()
				texts := group.texts
				if change.isAtNode {
					texts = append(slices.Clip(texts), "team:legal sender:dana@north.example")
				}
				original, changed := startDeployment(t, group.entry, &change, false), startDeployment(t, group.entry, &change, true)
				t.Run("applied", func(t *testing.T) { checkChange(t, original, changed, texts, change.effect == pinned) })
				t.Run("undone", func(t *testing.T) { checkChange(t, changed, original, texts, change.effect != harmless) })
			})
		}
	}
}

// The first page ends with the first row of source a, which is read directly and never changes.
func TestChangeIsNoticedBeforeASourceIsRead(t *testing.T) {
	t.Parallel()
	mail, files := serveCorpus(t), serveCorpusFiles(t)
	for name, test := range map[string]struct {
		entry, changed entrySettings
		text           string
		isRefused      bool
	}{
		"constant":                 {mail, entrySettings{"constants.site": "lyon"}, "site:paris", true},
		"alias target":             {mail, entrySettings{"aliases.body": "subject"}, "body:kickback", true},
		"markup":                   {mail, entrySettings{"fields.text.markup": false}, `"wire transfer"`, true},
		"document_dates":           {files, entrySettings{"document_dates": false}, "time<2024-02-01", true},
		"prefix":                   {files, entrySettings{"prefix": "mail/1"}, "*", true},
		"unread constant":          {mail, entrySettings{"constants.site": "lyon"}, "kickback", false},
		"added field and pushdown": {mail, entrySettings{"constants.team": "legal", "fields.text.pushdown": "exact"}, "kickback", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			change := &settingChange{changed: test.changed}
			before, after := startDeployment(t, test.entry, change, false), startDeployment(t, test.entry, change, true)
			for route, change := range listRouteChanges(t, before, after) {
				if route == "direct" {
					continue
				}
				request := api.SearchRequest{Query: test.text, PageSize: new(1)}
				original := newEngine(t, before.direct, change.before)
				resumed := api.SearchRequest{PageToken: fetchPage(t, original, request).NextPageToken, PageSize: new(100)}
				expected, _, err := readRemainingRows(t, original, resumed)
				require.NoError(t, err)
				for state, entry := range change.afterByName {
					node := newEngine(t, before.direct, entry)
					rows, _, err := readRemainingRows(t, node, resumed)
					if test.isRefused {
						require.True(t, isReconfigured(err), "%s, %s: %v", route, state, err)
					} else {
						require.NoError(t, err, "%s, %s", route, state)
						assert.Equal(t, listRowIDs(expected), listRowIDs(rows), "%s, %s", route, state)
					}
					restarted := resumed
					restarted.RestartSources = []string{"b"}
					_, _, err = readRemainingRows(t, node, restarted)
					require.NoError(t, err, "%s, %s, restarted", route, state)
				}
			}
		})
	}
}
