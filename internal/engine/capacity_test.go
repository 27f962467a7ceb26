package engine

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var allOrders = []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}

const (
	givenNames = `aaliyah abdul adaeze agnieszka ahmed aiko alejandro amara anders anjali arjun astrid beatriz bjorn bogdan camille carlos
		chidi chloe cristina daisuke darius deepak dmitri eilidh elena emeka enrique esther fatima femi finn francesca gabriel giulia
		goran gustav hamza hannah haruto helga hiroshi ibrahim imogen ingrid isabel ivan jacques jamal javier jiwoo joanna jorge kamala
		karim katarzyna kenji kwame lars laszlo leila liam lucia magnus maria mateo mehmet mei miguel nadia naveen niamh nikolai noah
		olga oluwaseun omar orla pablo pedro priya quentin rafael rashid rebecca rohan sakura samuel sergei siobhan sofia sven tariq
		thomas ursula valentina wei xavier yusuf zofia`
	familyNames = `abernathy adeyemi alvarez andersson babic bakker banerjee bianchi bondarenko brennan castillo chaudhry chen costa
		dasilva delacroix dimitrov dubois edwards eriksen esposito farouk fernandez fischer fitzgerald fujimoto gallagher garcia
		goldberg gupta haddad hakimi hansen hoffmann horvath huang ibanez ito ivanova jankowski jensen johansson kaplan kapoor khan kim
		kovacs kowalczyk kruger lambert larsen lefebvre lindqvist lopez macdonald marchetti mbeki mendoza moreau muller nakamura nguyen
		nielsen novak obrien okafor oliveira ozturk papadakis park patel petrov quinn rahman ramirez reddy romano rossi santos schmidt
		schneider silva singh sokolov suzuki takahashi thompson tran ueda vanderberg vargas virtanen wagner walsh wojcik xu yamamoto
		yilmaz zhang zimmermann`
	mailDomains = `northwind contoso fabrikam adatum litware proseware tailspin wingtip woodgrove lucerne margie trey alpine coho
		fourthcoffee humongous lamna munson relecloud southridge vanarsdel wideworld bellows nodpub firstup`
)

// The connectors of these entries are opened only for their capabilities, which takes no request.
const (
	postgresEntry   = `type: postgres, dsn: "postgres://127.0.0.1/unused", table: rows, id_column: id`
	openSearchEntry = `type: opensearch, url: "http://127.0.0.1", index: rows, id_field: id`
	gatewayEntry    = `type: gateway, url: "http://127.0.0.1/a", sortable: true, keyed: true, max_cursor_bytes: 34`
)

// buildAddressQuery returns a query for the rows with isMatch that lists 100 e-mail addresses of about 26 characters. No
// given name and no family name occurs twice.
func buildAddressQuery() string {
	random, given, family := newRandom(1), strings.Fields(givenNames), strings.Fields(familyNames)
	terms, familyIndexes := []string{"hit"}, random.Perm(len(family))
	for index, givenIndex := range random.Perm(len(given)) {
		terms = append(terms, fmt.Sprintf("%s%s%s%s@%s.%s", given[givenIndex], pick(random, ".", ".", "_", ""), family[familyIndexes[index]],
			pick(random, "", "", "", fmt.Sprint(random.IntN(100))), pick(random, strings.Fields(mailDomains)...), pick(random, "com", "com", "de", "co.uk", "fr", "net")))
	}
	return "tag:(" + strings.Join(terms, " OR ") + ")"
}

// copyCapabilities gives a source the capabilities of the connector of entry.
func copyCapabilities(t *testing.T, entry string) func(*testSource) {
	settings, err := config.ParseSource("{name: a, fields: {tag: {type: keyword}, text: {type: text}, time: {type: time}}, " + entry + "}")
	require.NoError(t, err)
	connector, err := registry.Open(settings, source.Environment{FleetSize: 1, Timeout: testTimeout})
	require.NoError(t, err)
	defer func() { require.NoError(t, connector.Close()) }()
	capabilities := connector.Capabilities()
	return func(created *testSource) {
		created.capabilities = capabilities
		if created.capabilities.Schema = slices.Clone(capabilities.Schema); created.capabilities.Schema[0].Name != "tag" {
			index := slices.IndexFunc(capabilities.Schema, func(field query.Field) bool { return field.Name == "tag" })
			created.capabilities.Schema[0], created.capabilities.Schema[index] = capabilities.Schema[index], capabilities.Schema[0]
		}
	}
}

func makeSeekable(cursorBytes int) func(*testSource) {
	return func(created *testSource) {
		created.setTimePushdown(query.PushdownExact)
		created.setCursorBytes(cursorBytes)
	}
}

// newNamedSources returns sources whose names do not compress, and whose rows have times in microseconds, hours apart.
func newNamedSources(sourceCount, rowCount int, configure func(*testSource)) []*testSource {
	random := newRandom(2)
	sources := newTestSources(sourceCount, rowCount, func(index int, created *testSource) {
		created.name = generateWord(index)
		makeIDsDistinct(index, created)
		latest := baseTime
		for row := range created.rows {
			latest = latest.Add(time.Duration(1+random.Int64N(10*3600e6)) * time.Microsecond)
			created.rows[row].time = latest
		}
		configure(created)
	})
	slices.SortFunc(sources, func(left, right *testSource) int { return strings.Compare(left.name, right.name) })
	return sources
}

func TestSixtySeekableSourcesFitWithAHundredAddresses(t *testing.T) {
	if testing.Short() {
		t.Skip("evaluates 100 terms on each row; scripts/test runs it without the race detector")
	}
	text := buildAddressQuery()
	for name, configure := range map[string]func(*testSource){
		"150-byte cursors":   makeSeekable(150),
		"1,000-byte cursors": makeSeekable(1000),
		"postgres":           copyCapabilities(t, postgresEntry),
		"opensearch":         copyCapabilities(t, openSearchEntry),
	} {
		for _, order := range allOrders {
			t.Run(name+", "+string(order), func(t *testing.T) {
				t.Parallel()
				sources := newNamedSources(60, 600, configure)
				node, request := newTestEngine(t, sources), api.SearchRequest{Query: text, Order: order, PageSize: new(330)}
				opened := requireOpened(t, node, request)
				require.Zero(t, opened.token.Plan.SlotBudget)
				var names []string
				for request.Query != "" || request.PageToken != "" {
					page := requirePage(t, node, request)
					require.Empty(t, page.DeferredSources)
					require.Empty(t, page.UnverifiedSources)
					names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
				}
				require.Equal(t, mergeReference(sources, opened.token.Plan), names)
			})
		}
	}
}

func TestSixtyKeyedGatewaysFitWithAHundredAddresses(t *testing.T) {
	sources := newNamedSources(60, 60, copyCapabilities(t, gatewayEntry))
	node := newTestEngine(t, sources)
	for _, order := range allOrders {
		request := api.SearchRequest{Query: buildAddressQuery(), Order: order, PageSize: new(330)}
		walkPlan := requireOpened(t, node, request).token.Plan
		require.Zero(t, walkPlan.SlotBudget)
		require.Equal(t, mergeReference(sources, walkPlan), requireWalk(t, node, request))
	}
}

// maxSourceCounts holds the most sources that the query "*" covers, if their names do not compress.
type maxSourceCounts struct {
	// unreduced counts sources of which none is deferred or loses its key.
	unreduced, undeferred, accepted int
}

func measureMaxSourceCounts(t *testing.T, order api.Order, configure func(*testSource)) maxSourceCounts {
	sources := newNamedSources(500, 0, configure)
	node := newTestEngine(t, sources)
	openWalk := func(sourceCount int) (*openedWalk, error) {
		request := api.SearchRequest{Query: "*", Order: order}
		for _, each := range sources[:sourceCount] {
			request.Sources = append(request.Sources, each.name)
		}
		return node.openWalk(Caller{}, &request)
	}
	findMaxCount := func(isValid func(*plan.Plan) bool) int {
		return sort.Search(len(sources), func(index int) bool {
			opened, err := openWalk(index + 1)
			if err != nil {
				require.ErrorContains(t, err, string(api.CodeTokenBudgetExceeded))
			}
			return err != nil || !isValid(opened.token.Plan)
		})
	}
	isUnordered := func(planned plan.Source) bool { return planned.Method.Class == iterator.ClassUnordered }
	single, err := openWalk(1)
	require.NoError(t, err)
	return maxSourceCounts{
		unreduced: findMaxCount(func(walkPlan *plan.Plan) bool {
			return walkPlan.SlotBudget == 0 && slices.ContainsFunc(walkPlan.Sources, isUnordered) == isUnordered(single.token.Plan.Sources[0])
		}),
		undeferred: findMaxCount(func(walkPlan *plan.Plan) bool { return walkPlan.SlotBudget == 0 }),
		accepted:   findMaxCount(func(*plan.Plan) bool { return true }),
	}
}

// TestMaxSourceCounts asserts the figures that the docs state.
func TestMaxSourceCounts(t *testing.T) {
	for _, current := range []struct {
		name                  string
		configure             func(*testSource)
		interleave, timeOrder maxSourceCounts
	}{
		{"seekable", makeSeekable(24), maxSourceCounts{122, 137, 279}, maxSourceCounts{122, 126, 126}},
		{"seekable, 1,000-byte cursors", makeSeekable(1000), maxSourceCounts{122, 122, 182}, maxSourceCounts{122, 122, 122}},
		{"postgres", copyCapabilities(t, postgresEntry), maxSourceCounts{131, 131, 278}, maxSourceCounts{123, 123, 123}},
		{"keyed gateway", copyCapabilities(t, gatewayEntry), maxSourceCounts{133, 133, 278}, maxSourceCounts{125, 125, 125}},
		{"ordered", func(created *testSource) { created.setOrderedByID(true) }, maxSourceCounts{75, 75, 278}, maxSourceCounts{68, 68, 68}},
		{"unordered", func(*testSource) {}, maxSourceCounts{75, 75, 279}, maxSourceCounts{68, 68, 68}},
	} {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			assert.Equal(t, current.interleave, measureMaxSourceCounts(t, api.OrderInterleave, current.configure))
			assert.Equal(t, current.timeOrder, measureMaxSourceCounts(t, api.OrderNewest, current.configure))
		})
	}
}

// addScope extends configure so that each source has another scope.
func addScope(configure func(*testSource)) func(*testSource) {
	random := newRandom(1)
	return func(created *testSource) {
		configure(created)
		created.capabilities.SettingHashes = &source.SettingHashes{Scope: random.Uint64(), CanHaveScope: true}
	}
}

func TestFullTokenWithoutScopeHashesListsItsSourcesAsUnverified(t *testing.T) {
	node := newTestEngine(t, newNamedSources(60, 60, addScope(makeSeekable(24))))
	request := api.SearchRequest{Order: api.OrderOldest}
	for queryText, expectedCount := range map[string]int{"*": 0, findLongestQuery(node, request): 60} {
		request.Query = queryText
		first := requirePage(t, node, request)
		require.Len(t, first.UnverifiedSources, expectedCount)
		require.Len(t, requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken}).UnverifiedSources, expectedCount)
	}
}

func TestScopeHashesLowerNoSourceCount(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		for _, configure := range []func(*testSource){makeSeekable(24), makeSeekable(1000), func(*testSource) {}} {
			expected, actual := measureMaxSourceCounts(t, order, configure), measureMaxSourceCounts(t, order, addScope(configure))
			assert.Equal(t, expected.unreduced, actual.unreduced, "unreduced sources in %s", order)
			assert.Equal(t, expected.accepted, actual.accepted, "accepted sources in %s", order)
		}
		node := newTestEngine(t, newNamedSources(60, 0, addScope(makeSeekable(24))))
		for _, planned := range requireOpened(t, node, api.SearchRequest{Query: buildAddressQuery(), Order: order}).token.Plan.Sources {
			require.Equal(t, iterator.ClassSeekable, planned.Method.Class)
		}
	}
	node := newTestEngine(t, newNamedSources(100, 0, addScope(func(*testSource) {})))
	deferring := requireOpened(t, node, api.SearchRequest{Query: "*"}).token.Plan
	require.Positive(t, deferring.SlotBudget)
	require.NotZero(t, deferring.Sources[0].ScopeHash, "ScopeHash in a walk that defers sources in any case")
}
