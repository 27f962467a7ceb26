package rest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
)

// RunCheck returns the output of `fedsearch check` for the source with this YAML. check_command_test.go sets it.
var RunCheck func(t *testing.T, entry string) string

// entryBySettings maps the *config.Source of each connector of openConnector to its sourceEntry.
var entryBySettings sync.Map

func getEntry(opened source.Connector) sourceEntry {
	entry, _ := entryBySettings.Load(getBase(opened).settings)
	return entry.(sourceEntry)
}

func runCheckOf(t *testing.T, opened source.Connector) string {
	t.Helper()
	entry := getEntry(opened)
	return RunCheck(t, fmt.Sprintf("name: test\ntype: rest\nurl: %s\n%s", entry.address, entry.yaml))
}

// declareContract returns entry, whose request and response are in flow style, with maxResults and without a credentials check.
func declareContract(entry string, maxResults any) string {
	return strings.NewReplacer(
		"request: {", "request: {credentials_check: none, ", "response: {", fmt.Sprintf("response: {max_results: %v, ", maxResults),
	).Replace(entry)
}

func reopenDeclared(t *testing.T, opened source.Connector, maxResults any) source.Connector {
	return openConnector(t, getEntry(opened).address, declareContract(getEntry(opened).yaml, maxResults))
}

// isAlwaysUnverified reports whether every page of request lists a source as unverified. It ignores a failure.
func isAlwaysUnverified(t *testing.T, node *engine.Engine, request api.SearchRequest) bool {
	return !slices.Contains(listUnverifiedFlags(t, node, request), false)
}

// listUnverifiedFlags returns, for each page of request up to a failure, whether it lists a source as unverified.
func listUnverifiedFlags(t *testing.T, node *engine.Engine, request api.SearchRequest) (flags []bool) {
	for {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			return flags
		}
		flags, request = append(flags, len(page.UnverifiedSources) > 0), api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
		if request.PageToken == "" {
			return flags
		}
	}
}

// requireCapIsReported checks an undeclared API that serves only resultCap rows: each page is unverified, `fedsearch check` prints
// the declaration, and with that a walk in each of orders is refused by name.
func requireCapIsReported(t *testing.T, opened source.Connector, resultCap int, orders ...source.Order) {
	t.Helper()
	require.Contains(t, runCheckOf(t, opened), fmt.Sprintf("change response.max_results: %d", resultCap))
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		require.True(t, isAlwaysUnverified(t, openEngine(opened), api.SearchRequest{Query: "*"}))
	})
	for _, order := range orders {
		_, err := walkRows(t, reopenDeclared(t, opened, resultCap), source.PageRequest{Order: order})
		require.ErrorContains(t, err, fmt.Sprintf("result cap; response.max_results is %d", resultCap), order)
	}
}

// requireNoCapIsReported checks that `fedsearch check` finds no fault in an undeclared API, and prints the declaration none.
func requireNoCapIsReported(t *testing.T, opened source.Connector) {
	t.Helper()
	output := runCheckOf(t, opened)
	require.Contains(t, output, "change response.max_results: none")
	require.Contains(t, output, "faults: 0")
}

func TestEntryIsUnverifiedUntilItDeclaresItsCapAndItsCredentialsCheck(t *testing.T) {
	t.Parallel()
	server := startAPI(t, (&listAPI{rows: listRange(1, 130)}).serve)
	entry := offsetPaging + totalResponse + listEntry + "ordered_by: id\n"
	declared := declareContract(entry, "none")
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for text, isUnverified := range map[string]bool{
			entry: true, declared: false, declareContract(entry, 131): false, declareContract(entry, 0): true,
			strings.Replace(declared, "max_results: none, ", "", 1):       true,
			strings.Replace(declared, "credentials_check: none, ", "", 1): true,
		} {
			node, request := openEngine(openConnector(t, server.url, text)), api.SearchRequest{Query: "*", PageSize: new(50)}
			assert.Equal(t, walk{ids: formatIDs(listRange(1, 130))}, walkEngine(t, node, request, nil))
			assert.Equal(t, slices.Repeat([]bool{isUnverified}, 3), listUnverifiedFlags(t, node, request), text)
		}
	})
}

func TestPresetsDeclareTheirContract(t *testing.T) {
	for name, entry := range presetEntries {
		assert.True(t, getOptions(t, entry).isContractDeclared(), name)
		assert.Equal(t, source.NullKeysNone, getOptions(t, entry).getNullKeys(), name)
		assert.Equal(t, source.NullKeysUndeclared, getOptions(t, entry+"response: {fields: {time: due}}").getNullKeys(), name)
	}
}

func getOptions(t *testing.T, entry string) *options {
	loaded, err := loadOptions(parseSettings(t, "https://records.example", entry))
	require.NoError(t, err)
	return loaded
}

func TestCheckPrintsTheCredentialsCheck(t *testing.T) {
	t.Parallel()
	const entry = cursorPaging + plainResponse + listEntry
	const bearer, query = "credentials: {bearer: {token: valid}}", "/?api_key=valid"
	openAPI := func(publicPaths ...string) string {
		return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			isValid := request.Header.Get("Authorization") == "Bearer valid" || request.FormValue("api_key") == "valid"
			if !isValid && !slices.Contains(publicPaths, request.URL.Path) {
				writer.WriteHeader(http.StatusUnauthorized)
			}
			return object{"rows": listRange(1, 3)}
		}).url
	}
	guarded := strings.Replace(entry, "request: {", "request: {credentials_check: /me, ", 1)
	for _, test := range []struct{ address, entry, expected string }{
		{openAPI("/"), entry, "change request.credentials_check: none"},
		{openAPI(), entry + bearer, "change request.credentials_check: none"},
		{openAPI() + query, entry, "the API refuses a request without credentials"},
		{openAPI("/"), entry + bearer, "change request.credentials_check: a path"},
		{openAPI("/") + query, entry, "change request.credentials_check: a path"},
		{openAPI("/", "/me"), guarded + bearer, "fault: test: the API serves the path of request.credentials_check"},
	} {
		assert.Contains(t, runCheckOf(t, openConnector(t, test.address, test.entry)), test.expected)
	}
	assert.NotContains(t, runCheckOf(t, openConnector(t, openAPI("/"), guarded+bearer)), "credentials_check")
}

func TestCredentialsCheckSendsAKeyFromTheQuery(t *testing.T) {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.URL.Path == "/me" && request.FormValue("api_key") != "valid" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		return object{"rows": listRange(1, 3)}
	})
	for _, key := range []string{"valid", "revoked"} {
		entry := strings.Replace(cursorPaging, "request: {query: {", "request: {credentials_check: /me, query: {api_key: "+key+", ", 1)
		_, err := walkRows(t, openConnector(t, server.url, entry+plainResponse+listEntry), source.PageRequest{})
		assert.Equal(t, key == "revoked", source.IsAuthenticationFailure(err), err)
	}
}
