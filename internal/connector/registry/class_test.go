package registry_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// No test sends a request to these addresses.
const (
	httpURL        = "url: 'http://127.0.0.1:1', "
	timeField      = "fields: {time: {type: time}}"
	undeclaredTime = "fields: {time: {type: time, pushdown: inexact}}"
	pushedTime     = "null_keys: none, fields: {time: {type: time, pushdown: inexact}}"
	timeOrders     = "orders: {source: asc, oldest: asc, newest: desc}, "
	nativeEntry    = "type: native, " + httpURL
	restEntry      = "type: rest, credentials: {bearer: {token: test}}, " + httpURL
)

func formatBucketEntry(address string) string {
	return "type: s3, url: '" + address + "', credentials: {access_key_id: a, secret_access_key: test}"
}

// formatRESTEntry returns an entry whose request has a parameter for each placeholder.
func formatRESTEntry(paging string, placeholders ...string) string {
	var parameters []string
	for _, name := range placeholders {
		parameters = append(parameters, fmt.Sprintf("%s: '{%[1]s}'", name))
	}
	return fmt.Sprintf("%spaging: {type: %s}, request: {query: {%s}}, ", restEntry, paging, strings.Join(parameters, ", "))
}

func newEngine(t *testing.T, entry string, sourceCount int) *engine.Engine {
	keys, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	options := engine.Options{Keys: keys, Limiter: limiter.New(64<<20, prometheus.NewRegistry())}
	for index := range sourceCount {
		subject := conformance.NewSubject(t, registry.Open, fmt.Sprintf("{name: s%02d, %s}", index, entry))
		options.Sources = append(options.Sources, &engine.Source{
			Name: subject.Settings.Name, Connector: subject.OpenConnector(t),
			Policy: scheduler.New(subject.Settings, source.Environment{Timeout: time.Minute}, scheduler.NewMetrics(nil)),
		})
	}
	created, err := engine.New(options)
	require.NoError(t, err)
	return created
}

func explainOrder(t *testing.T, node *engine.Engine, order api.Order) (*engine.Explanation, error) {
	return node.Explain(t.Context(), engine.Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{Query: "*", Order: order}})
}

func TestPositionClassOfEveryConnector(t *testing.T) {
	const cursor, link = "cursor, next: next", "link, next: next, link_parameter: after"
	// Each value holds the classes in the orders interleave, oldest and newest.
	for entry, expected := range map[string]string{
		nativeEntry + timeField:                                                       "unordered refused refused",
		nativeEntry + "ordered_by: id, " + timeField:                                  "ordered refused refused",
		nativeEntry + "ordered_by: -time, " + pushedTime:                              "seekable refused refused",
		nativeEntry + "sortable: true, " + timeField:                                  "unordered ordered ordered",
		nativeEntry + "sortable: true, " + pushedTime:                                 "seekable seekable seekable",
		nativeEntry + "sortable: true, " + undeclaredTime:                             "ordered ordered ordered",
		nativeEntry + "sortable: true, read_mode: sequential, " + pushedTime:          "ordered ordered ordered",
		nativeEntry + "sortable: true, fields: {time: {type: time, pushdown: exact}}": "seekable seekable seekable",

		"type: postgres, dsn: 'postgres://reader:test@127.0.0.1:1/a', table: a, id_column: id, " + timeField: "seekable seekable seekable",
		"type: opensearch, index: a, id_field: id, " + httpURL + timeField:                                   "seekable seekable seekable",
		"type: imap, url: 'imap://127.0.0.1:1/INBOX', username: a, password: test, sortable: true":           "seekable seekable seekable",
		formatBucketEntry("http://127.0.0.1:1/a"):                                                            "seekable refused refused",

		restEntry + "preset: gitea, variables: {owner: a, repository: b}": "ordered refused refused",
		restEntry + "preset: graph_mail, variables: {mailbox: a}":         "seekable seekable seekable",
		restEntry + "preset: graph_mail, variables: {mailbox: '*'}":       "seekable seekable seekable",
		restEntry + "preset: jira":                                        "seekable seekable seekable",
		restEntry + "preset: jira, constants: {country: de}":              "seekable seekable seekable",
		restEntry + "preset: redmine":                                     "seekable seekable seekable",
		restEntry + "preset: servicenow":                                  "seekable refused refused",

		formatRESTEntry(cursor, "cursor") + timeField:                                                                                          "unordered refused refused",
		formatRESTEntry(cursor, "cursor", "order") + timeOrders + timeField:                                                                    "unordered ordered ordered",
		formatRESTEntry(cursor, "cursor", "order", "time.from") + timeOrders + pushedTime:                                                      "seekable seekable ordered",
		formatRESTEntry(cursor, "cursor", "order", "time.from", "time.to") + timeOrders + pushedTime:                                           "seekable seekable seekable",
		formatRESTEntry(link, "cursor", "order", "time.from", "time.to") + timeOrders + pushedTime:                                             "seekable seekable seekable",
		formatRESTEntry("offset", "offset", "order", "time.from", "time.to") + timeOrders + pushedTime:                                         "seekable seekable seekable",
		formatRESTEntry("page", "page", "time.to") + "ordered_by: -time, " + pushedTime:                                                        "seekable refused refused",
		formatRESTEntry("time", "offset", "order", "time.from", "time.to") + timeOrders + pushedTime:                                           "seekable seekable seekable",
		formatRESTEntry("keyset", "key") + timeField:                                                                                           "seekable refused refused",
		formatRESTEntry(cursor, "cursor", "rank.gte") + "null_keys: none, ordered_by: rank, fields: {rank: {type: number, pushdown: inexact}}": "seekable refused refused",
	} {
		node := newEngine(t, entry, 1)
		var classes []string
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
			explanation, err := explainOrder(t, node, order)
			if err != nil {
				classes = append(classes, "refused")
			} else {
				classes = append(classes, explanation.Sources[0].PositionClass)
			}
		}
		assert.Equal(t, expected, strings.Join(classes, " "), entry)
	}
}

func TestSixtySourcesWithLongCursorsFitInEveryOrder(t *testing.T) {
	node := newEngine(t, restEntry+"preset: jira", 60)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		explanation, err := explainOrder(t, node, order)
		require.NoError(t, err)
		for _, explained := range explanation.Sources {
			require.Equal(t, api.StatusActive, explained.Status, order)
		}
	}
}
