package pinning_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

const fields = "fields: {subject: {type: text}, owner: {type: keyword}, time: {type: time}}\n"

var entryByType = map[string]string{
	"directory":  "path: /mnt/cases",
	"gateway":    fields + "url: http://127.0.0.1:1/mail\nmax_cursor_bytes: 20\nsortable: true",
	"imap":       "url: imap://127.0.0.1:1/INBOX\nusername: dana\npassword: first\nsortable: true",
	"mysql":      fields + "dsn: mysql://reader:first@127.0.0.1:1/cases\ntable: tickets\nid_column: id",
	"native":     fields + "url: http://127.0.0.1:1\nsortable: true\nconstants: {site: paris}",
	"opensearch": fields + "url: http://127.0.0.1:1\nindex: cases\nid_field: id\npaths: {}",
	"postgres":   fields + "dsn: postgres://reader:first@127.0.0.1:1/cases\ntable: tickets\nid_column: id\ncolumns: {}",
	"rest": `fields: {subject: {type: text}, owner: {type: keyword, pushdown: inexact}, time: {type: time}}
url: http://127.0.0.1:1
request: {path: /rows, headers: {X-Tenant-Secret: first}, query: {page: "{page}", sort: "{order}", owner: "{owner.eq}", apiKey: first}}
orders: {source: id, oldest: asc, newest: desc}
paging: {type: page}
response: {rows: rows}`,
	"s3": "url: http://127.0.0.1:1/cases\ncredentials: {access_key_id: id, secret_access_key: first}",
}

func parseEntry(t *testing.T, sourceType, entry string) *config.Source {
	t.Helper()
	settings, err := config.ParseSource("name: a\ntype: " + sourceType + "\n" + entry)
	require.NoError(t, err)
	return settings
}

func openEntry(t *testing.T, sourceType, entry string) source.Connector {
	t.Helper()
	connector, err := registry.Open(parseEntry(t, sourceType, entry), source.Environment{FleetSize: 1, Timeout: time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connector.Close()) })
	return connector
}

// listSettings returns the paths of the settings that structType declares under keys.
func listSettings(structType reflect.Type, keys []string) (paths [][]string) {
	if structType.Kind() == reflect.Pointer {
		structType = structType.Elem()
	}
	if structType.Kind() != reflect.Struct {
		return [][]string{keys}
	}
	for field := range structType.Fields() {
		switch name, flag, _ := strings.Cut(field.Tag.Get("yaml"), ","); {
		case flag == "inline":
			paths = append(paths, listSettings(field.Type, keys)...)
		case name != "" && name != "-":
			paths = append(paths, listSettings(field.Type, append(slices.Clip(keys), name))...)
		}
	}
	if paths == nil {
		return [][]string{keys}
	}
	return paths
}

func TestEverySettingIsPinnedOrHarmless(t *testing.T) {
	for _, sourceType := range registry.ListTypes() {
		require.Contains(t, entryByType, sourceType)
		connector := openEntry(t, sourceType, entryByType[sourceType])
		for {
			wrapper, isWrapper := connector.(interface{ Unwrap() source.Connector })
			if !isWrapper {
				break
			}
			connector = wrapper.Unwrap()
		}
		options, exists := reflect.Indirect(reflect.ValueOf(connector)).Type().FieldByName("options")
		require.True(t, exists, "%T has no field options", connector)
		for _, keys := range append(listSettings(options.Type, nil), listSettings(reflect.TypeFor[config.Source](), nil)...) {
			assert.True(t, pinning.IsClassified(sourceType, keys), "table.go does not list the setting %s of type %s", strings.Join(keys, "."), sourceType)
		}
	}
	assert.False(t, pinning.IsClassified("rest", []string{"paging", "new_setting"}))
}

func TestChangeVoidsOnlyThePositionsThatDependOnIt(t *testing.T) {
	const interleave, newest = api.OrderInterleave, api.OrderNewest
	for _, test := range []struct {
		sourceType, before, after, query string
		order                            api.Order
		isRefused                        bool
	}{
		{"imap", "dana", "lee", "*", interleave, true},
		{"imap", "dana", "dana*master", "*", interleave, false},
		{"native", "paris", "lyon", "site:paris", interleave, true},
		{"native", "paris", "lyon", "owner:ann", interleave, false},
		{"native", "owner: {type: keyword}, ", "", "owner:ann", interleave, true},
		{"opensearch", "paths: {}", "paths: {owner: author}", "owner:ann", interleave, true},
		{"opensearch", "paths: {}", "paths: {owner: author}", "zebra", interleave, false},
		{"postgres", "columns: {}", "columns: {subject: title}", "zebra", interleave, true},
		{"postgres", "columns: {}", "columns: {subject: subject, note: remark}", "zebra", interleave, false},
		{"postgres", "/cases", "/archive", "*", interleave, true},
		{"rest", "type: page", "type: page, first_page: 0", "*", interleave, true},
		{"rest", "type: page", "type: page, first_page: 1", "*", interleave, false},
		{"rest", "type: page", "type: page, key_type: string", "*", interleave, true},
		{"rest", "newest: desc", "newest: updated", "*", newest, true},
		{"rest", "newest: desc", "newest: updated", "*", interleave, false},
		{"rest", "apiKey", `like: "{owner.prefix}", apiKey`, "owner:an*", interleave, true},
		{"rest", "apiKey", `like: "{owner.prefix}", apiKey`, "zebra", interleave, false},
		{"rest", "apiKey", "sort_key: updated, apiKey", "*", interleave, true},
		{"rest", "rows: rows", "rows: rows, html_fields: [subject]", "zebra", interleave, true},
		{"s3", "/cases", "/files", "*", interleave, true},
		{"s3", "http://127.0.0.1:1/cases", "https://cases.s3.eu-west-1.example", "*", interleave, false},
	} {
		entry := entryByType[test.sourceType]
		require.Contains(t, entry, test.before)
		failure := checkChange(t, test.sourceType, strings.Replace(entry, test.before, test.after, 1), test.query, test.order)
		assert.Equal(t, test.isRefused, failure != nil, "%+v", test)
	}
}

func TestPasswordsAddressesAndLimitsVoidNoPosition(t *testing.T) {
	for sourceType, entry := range entryByType {
		if sourceType == "rest" {
			entry += "\nscope_id: " + pinning.GetScopeID(parseEntry(t, sourceType, entry))
		}
		changed := strings.NewReplacer("first", "second", "127.0.0.1:1", "localhost:2").Replace(entry) + "\nlimits: {max_concurrency: 3}\nmax_row_bytes: 2MiB"
		assert.Nil(t, checkChange(t, sourceType, changed, "zebra", api.OrderInterleave), sourceType)
	}
}

// checkChange plans a search of the entry of sourceType, and returns the failure of its resumption with changedEntry.
func checkChange(t *testing.T, sourceType, changedEntry, queryText string, order api.Order) *source.Error {
	t.Helper()
	built, err := plan.Build(queryText, order, []plan.Input{{Name: "a", Connector: openEntry(t, sourceType, entryByType[sourceType])}})
	require.NoError(t, err)
	changed := openEntry(t, sourceType, changedEntry)
	return built.CheckSource(0, new(changed.Capabilities()))
}

func TestParameterOfADeclaredScopeIsPinnedUnlessItIsACredentialOrALimit(t *testing.T) {
	isRefused := func(sourceType, original, before, after string) bool {
		entry := entryByType[sourceType] + map[string]string{"rest": "\nscope_id: cases"}[sourceType]
		require.Contains(t, entry, original)
		earlier := openEntry(t, sourceType, strings.Replace(entry, original, before, 1))
		built, err := plan.Build("*", api.OrderInterleave, []plan.Input{{Name: "a", Connector: earlier}})
		require.NoError(t, err)
		changed := openEntry(t, sourceType, strings.Replace(entry, original, after, 1))
		return built.CheckSource(0, new(changed.Capabilities())) != nil
	}
	for expected, names := range map[bool]string{
		true:  "status spaceKey project_key filter[key] search_fields searchFields sort_fields user ticket bypass",
		false: "key api-key apiKey2 hapikey access_token passwd passphrase user_pwd alf_ticket orders_api_key timeout count page[size] fields",
	} {
		for name := range strings.FieldsSeq(names) {
			assert.Equal(t, expected, isRefused("rest", "apiKey: first", `"`+name+`": 1`, `"`+name+`": 2`), "%s in request.query", name)
			assert.Equal(t, expected, isRefused("rest", ":1", ":1/?"+name+"=1", ":1/?"+name+"=2"), "%s in url", name)
		}
	}
	for name, expected := range map[string]bool{
		"client_id": true, "credit_limit": true, "filter[token]": true, "where[count]": true,
		"serviceKey": false, "AWSAccessKeyId": false, "admin_key": false, "sysparm_limit": false, "page[limit]": false,
	} {
		assert.Equal(t, expected, isRefused("rest", "apiKey: first", `"`+name+`": 1`, `"`+name+`": 2`), name)
	}
	assert.False(t, isRefused("rest", "apiKey: first", "client_id: a, client_secret: a", "client_id: b, client_secret: b"))
	assert.False(t, isRefused("rest", ":1", ":1/?client_id=a&client_secret=a", ":1/?client_id=b&client_secret=b"))
	for name, expected := range map[string]bool{"X-Tenant-ID": true, "orgId": true, "X-Project-Key": true, "X-Org-Api-Key": false, "User-Agent": false} {
		assert.Equal(t, expected, isRefused("rest", "X-Tenant-Secret: first", name+": a", name+": b"), "header %s", name)
	}
	const post = "method: POST, path: /rows, body: "
	assert.True(t, isRefused("rest", "path: /rows", post+"{sort: [time, id]}", post+"{sort: [id, time]}"))
	assert.False(t, isRefused("rest", "path: /rows", post+"{status: [new, open]}", post+"{status: [open, new]}"))
	assert.True(t, isRefused("rest", "path: /rows", post+"{multi_match: {fields: [title]}}", post+"{multi_match: {fields: [body]}}"))
	assert.True(t, isRefused("rest", "path: /rows", post+"{term: {size: 1}}", post+"{term: {size: 2}}"))
	for option, expected := range map[string]bool{"-csearch_path": true, "-c%20Search_Path": true, "--search-path": true, "-cwork_mem": false} {
		prefix := "/cases?options=" + option + "%3D"
		assert.Equal(t, expected, isRefused("postgres", "/cases", prefix+"100", prefix+"200"), option)
	}
}

func TestProjectInAnAddressOrUnderTheNameOfACredentialIsPinned(t *testing.T) {
	for name, change := range map[string][2]string{"path": {":1", ":1/projects/beta"}, "parameter": {"apiKey: first", "folder_token: beta"}} {
		t.Run(name, func(t *testing.T) {
			assert.NotNil(t, checkChange(t, "rest", strings.Replace(entryByType["rest"], change[0], change[1], 1), "*", api.OrderInterleave))
		})
	}
}

// isURLChangeRefused reports whether a search of entry is refused once the end of its url has changed from before to after.
func isURLChangeRefused(t *testing.T, entry, before, after string) bool {
	t.Helper()
	built, err := plan.Build("*", api.OrderInterleave, []plan.Input{{Name: "a", Connector: openEntry(t, "rest", strings.Replace(entry, ":1", ":1"+before, 1))}})
	require.NoError(t, err)
	changed := openEntry(t, "rest", strings.Replace(entry, ":1", ":1"+after, 1))
	return built.CheckSource(0, new(changed.Capabilities())) != nil
}

// isFormat5ChangeRefused is isURLChangeRefused for a token of format 5, and also changes the host.
func isFormat5ChangeRefused(t *testing.T, entry, before, after string) bool {
	t.Helper()
	earlier := openEntry(t, "rest", strings.Replace(entry, ":1", ":1"+before, 1))
	hashes := earlier.Capabilities().SettingHashes
	hashes.Scope = hashes.Format5Scope
	built, err := plan.Build("*", api.OrderInterleave, []plan.Input{{Name: "a", Connector: earlier}})
	require.NoError(t, err)
	changed := openEntry(t, "rest", strings.Replace(entry, "127.0.0.1:1", "localhost:2"+after, 1))
	failure := built.CheckSource(0, new(changed.Capabilities()))
	built.Sources[0].ScopeHash = 0
	require.Nil(t, built.CheckSource(0, new(changed.Capabilities())), "the plan of an earlier release")
	return failure != nil
}

func TestTokenOfFormat5PinsOnlyTheScopeInAURL(t *testing.T) {
	for change, expected := range map[[2]string]bool{
		{"/projects/alpha", "/projects/beta"}:                     true,
		{"/projects/alpha", ""}:                                   true,
		{"/api/v4/groups/7/", "/api/v4/projects/7/"}:              true,
		{"/repos/north/alpha", "/repos/north/beta"}:               true,
		{"/Tenant/1/spaces/a", "/Tenant/2/spaces/a"}:              true,
		{"/?spreadsheetToken=a", "/?spreadsheetToken=b"}:          true,
		{"/projects/alpha", "/proxy/projects/alpha/"}:             false,
		{"/hook/first/projects/a", "/hook/second/projects/a"}:     false,
		{"/projects/api/v2", "/api/v3"}:                           false,
		{"/?project_token=first", "/?project_token=second"}:       false,
		{"/?folder_token=a&token=1", "/x?folder_token=a&token=2"}: false,
	} {
		assert.Equal(t, expected, isFormat5ChangeRefused(t, entryByType["rest"], change[0], change[1]), change)
	}
	assert.False(t, isFormat5ChangeRefused(t, "preset: redmine\nurl: http://127.0.0.1:1", "/sites/tracker", ""))
}

func TestScopeOfFormat5IgnoresSpellingAndAPIVersion(t *testing.T) {
	for change, expected := range map[[2]string]bool{
		{"/drive/v2beta", "/drive/v3"}:              false,
		{"/accounts/v1p1beta1", "/accounts/v1"}:     false,
		{"/repos/alpha/v1", "/repos/alpha/v2"}:      false,
		{"/v1/project/alpha", "/v2/Projects/alpha"}: false,
		{"/projects/a%2fb", "/projects/a%2Fb"}:      false,
		{"/users/a@b", "/users/a%40b"}:              false,
		{"/projects/a%2Fb", "/projects/a%2Fc"}:      true,
		{"/folders/aB", "/folders/Ab"}:              true,
		{"/projects/v2x", "/projects/v2g"}:          true,
		{"/repos/north/api", "/repos/north/rest"}:   true,
		{"/repository/alpha", "/repository/beta"}:   true,
		{"/repositories/a/b", "/repositories/a/c"}:  true,
		{"/companies/alpha", "/companies/beta"}:     true,
	} {
		assert.Equal(t, expected, isFormat5ChangeRefused(t, entryByType["rest"], change[0], change[1]), change)
	}
}

func TestAddressOrCredentialInTheFormOfAScopeIsNotPinned(t *testing.T) {
	for name, change := range map[string][2]string{
		"proxy prefix": {"", "/teams/legal"}, "version": {"/account/2.0", "/account/2.1"}, "credential": {"/?wiki_token=first", "/?wiki_token=second"},
	} {
		t.Run(name, func(t *testing.T) {
			assert.False(t, isURLChangeRefused(t, entryByType["rest"]+"\nscope_id: cases", change[0], change[1]))
			assert.True(t, isURLChangeRefused(t, entryByType["rest"], change[0], change[1]))
		})
	}
}

func TestProjectInAnUnlabelledSegmentOrAKeyIsPinned(t *testing.T) {
	assert.True(t, isURLChangeRefused(t, entryByType["rest"], "/alpha", "/beta"))
	assert.True(t, isURLChangeRefused(t, entryByType["rest"], "/?key=alpha", "/?key=beta"))
}

func TestWholeAddressIsPinnedAndNoCredential(t *testing.T) {
	entry := entryByType["rest"]
	for change, expected := range map[[2]string]bool{
		{"127.0.0.1", "localhost"}: true, {":1", ":2"}: true, {":1", ":1/v2"}: true, {"apiKey", "fields: title, apiKey"}: true,
		{"X-Tenant-Secret", "X-Library: a, X-Tenant-Secret"}: true, {"paging:", "scope_id: cases\npaging:"}: false,
		{":1", ":1/"}: false, {"first", "second"}: false, {"X-Tenant-Secret", "Authorization: a, Cookie: b, X-Tenant-Secret"}: false,
		{"paging:", "credentials: {bearer: {token: a}}\npaging:"}: false, {":1", ":1?access_token=a"}: false,
	} {
		failure := checkChange(t, "rest", strings.ReplaceAll(entry, change[0], change[1]), "*", api.OrderInterleave)
		assert.Equal(t, expected, failure != nil, change)
	}
}

func TestAnotherScopeIDVoidsAPosition(t *testing.T) {
	input := plan.Input{Name: "a", Connector: openEntry(t, "rest", entryByType["rest"]+"\nscope_id: north")}
	built, err := plan.Build("*", api.OrderInterleave, []plan.Input{input})
	require.NoError(t, err)
	changed := openEntry(t, "rest", entryByType["rest"]+"\nscope_id: south")
	assert.ErrorContains(t, built.CheckSource(0, new(changed.Capabilities())), "scope_id")
}
