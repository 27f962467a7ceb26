package overlay

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

const testSettings = "constants: {custodian: Dana, unit: 17}\naliases: {status: state, subject: title}\nparticipants: [owner]"

var testRows = []string{
	`{"id":"1","state":"open","title":"wire transfer","owner":"dana@north.example"}`,
	`{"id":"2","state":"closed","title":"lunch","custodian":"undeclared"}`,
	`{"id":"3","status":"open","unsearched_fields":["owner"]}`,
}

// stubConnector serves testRows in one page, and records the filters that it gets.
type stubConnector struct {
	conjunctionsOnly bool
	filters          []string
}

func (c *stubConnector) Capabilities() source.Capabilities {
	return source.Capabilities{ConjunctionsOnly: c.conjunctionsOnly, MaxRowBytes: len(testRows[0]), Schema: query.Schema{
		{Name: "amount", Type: query.Number},
		{Name: "owner", Type: query.Keyword},
		{Name: "state", Type: query.Keyword, Pushdown: query.PushdownExact},
		{Name: "title", Type: query.Text, Pushdown: query.PushdownInexact},
	}}
}

func (c *stubConnector) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.filters = append(c.filters, request.Filter.String())
	var row source.Row
	for _, text := range testRows {
		_, err := row.Parse([]byte(text))
		if err == nil && match.Compile(request.Filter).Match(&row.Record) {
			err = yield(&row)
		}
		if err != nil {
			return source.Cursor{}, err
		}
	}
	return source.Cursor{}, nil
}

func (c *stubConnector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	filter := query.NewFilter(query.Predicate{Field: query.IDField, Type: query.Keyword, Operator: query.OpEqual, Value: id})
	_, err := c.FetchPage(ctx, source.PageRequest{Filter: filter}, yield)
	return err
}

func (*stubConnector) OpenContent(context.Context, string) (*source.Content, error) {
	return &source.Content{FileName: "original"}, nil
}

func (*stubConnector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if predicate.Field == "state" && predicate.Operator == query.OpPrefix {
		return query.PushdownNone
	}
	return query.PushdownExact
}

func (*stubConnector) KeepWarm(context.Context) {}

func (*stubConnector) Close() error { return nil }

func wrapConnector(t *testing.T, inner source.Connector, entry string) (source.Connector, error) {
	t.Helper()
	settings, err := config.ParseSource("name: tickets\ntype: native\n" + entry)
	require.NoError(t, err)
	return Wrap(settings, inner)
}

func listMatchingIDs(t *testing.T, wrapped source.Connector, queryText string) (ids []string) {
	t.Helper()
	parsed, err := query.Parse(queryText)
	require.NoError(t, err)
	capabilities := wrapped.Capabilities()
	pushed, residual := query.Split(parsed.Bind(capabilities.Schema), func(predicate *query.Predicate) query.Pushdown {
		field, _ := capabilities.Schema.Find(predicate.Field)
		return min(field.Pushdown, wrapped.(source.PredicateClassifier).ClassifyPredicate(predicate))
	}, capabilities.ConjunctionsOnly)
	_, err = wrapped.FetchPage(t.Context(), source.PageRequest{Filter: pushed, Residual: residual}, func(row *source.Row) error {
		assert.LessOrEqual(t, len(row.JSON), capabilities.MaxRowBytes)
		if match.Compile(residual).Match(&row.Record) {
			ids = append(ids, string(row.ID))
		}
		return nil
	})
	require.NoError(t, err)
	return ids
}

func TestQueriesReadConstantsAndAliases(t *testing.T) {
	for _, testCase := range []struct {
		queryText                    string
		conjunctionsOnly             bool
		expectedIDs, expectedFilters []string
	}{
		{"custodian:dana unit:17", false, []string{"1", "2", "3"}, []string{""}},
		{"custodian:dana status:open", false, []string{"1"}, []string{"state:open"}},
		{"custodian:bob OR subject:lunch", false, []string{"2"}, []string{"title:lunch"}},
		{"status:op*", false, []string{"1"}, []string{""}},
		{"custodian:(bob OR dana)", true, []string{"1", "2", "3"}, []string{""}},
		{"custodian:bob lunch", false, nil, nil},
		{"-custodian:dana", false, nil, nil},
		{"custodian:(bob OR carol)", true, nil, nil},
	} {
		inner := &stubConnector{conjunctionsOnly: testCase.conjunctionsOnly}
		wrapped, err := wrapConnector(t, inner, testSettings)
		require.NoError(t, err)
		assert.Equal(t, testCase.expectedIDs, listMatchingIDs(t, wrapped, testCase.queryText), testCase.queryText)
		assert.Equal(t, testCase.expectedFilters, inner.filters, testCase.queryText)
	}
}

func TestOptionalInterfacesSeeTheAddedFields(t *testing.T) {
	wrapped, err := wrapConnector(t, new(stubConnector), testSettings)
	require.NoError(t, err)
	reader, _ := source.As[source.RecordReader](wrapped)
	var fields, reparsedCustodian string
	require.NoError(t, reader.FetchRecord(t.Context(), "2", func(row *source.Row) error {
		var reparsed source.Row
		_, err := reparsed.Parse(row.JSON)
		fields, reparsedCustodian = string(row.AppendFields(nil)), string(reparsed.GetValue("custodian"))
		return err
	}))
	assert.Equal(t, `{"state":"closed","title":"lunch","custodian":"Dana","unit":"17","status":"closed","subject":"lunch"}`, fields)
	assert.Equal(t, `"Dana"`, reparsedCustodian)

	content, err := reader.OpenContent(t.Context(), "2")
	require.NoError(t, err)
	assert.Equal(t, "original", content.FileName)
	_, isWarmer := source.As[source.Warmer](wrapped)
	assert.True(t, isWarmer)

	counter, _ := source.As[source.Counter](wrapped)
	otherCustodian := query.NewFilter(query.Predicate{Field: "custodian", Type: query.Keyword, Operator: query.OpEqual, Value: "bob"})
	count, err := counter.CountRows(t.Context(), otherCustodian)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Exact: true}, count)
	_, err = counter.CountRows(t.Context(), query.Filter{})
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestWrapRejectsInvalidSettings(t *testing.T) {
	for entry, expected := range map[string]string{
		"constants: {State: a}":                  `source.yaml:3: source "tickets": constants.State: the source already has a field "State"`,
		"constants: {id: a}":                     `already has a field "id"`,
		"constants: {time: a}":                   `cannot be named "time"`,
		`constants: {a: ""}`:                     "the value is empty",
		"aliases: {subject: titel}":              `no field "titel"; did you mean "title"?`,
		"constants: {a: b}\naliases: {a: title}": `already has a field "a"`,
		"participants: [author]":                 `no field "author"`,
		"participants: [amount]":                 "expected keyword or text",
	} {
		_, err := wrapConnector(t, new(stubConnector), entry)
		assert.ErrorContains(t, err, expected)
	}
}

func TestAliasOfAnUnsearchedFieldMayMatch(t *testing.T) {
	wrapped, err := wrapConnector(t, &stubConnector{}, "aliases: {author: owner}")
	require.NoError(t, err)
	assert.Equal(t, []string{"1", "3"}, listMatchingIDs(t, wrapped, "author:dana@north.example"))
}

func TestConstantLosesItsLineEnd(t *testing.T) {
	t.Setenv("CUSTODIAN", "dana\r")
	wrapped, err := wrapConnector(t, &stubConnector{}, "constants:\n  custodian: ${CUSTODIAN}\n  unit: >\n    legal\n")
	require.NoError(t, err)
	assert.Len(t, listMatchingIDs(t, wrapped, "custodian:dana unit:legal"), len(testRows))
}

func TestTranslateFilterPassesEveryOverlay(t *testing.T) {
	inner := &stubConnector{}
	middle, err := Wrap(&config.Source{Aliases: map[string]string{"status": "state"}}, inner)
	require.NoError(t, err)
	outer, err := Wrap(&config.Source{Constants: map[string]string{"country": "de"}}, middle)
	require.NoError(t, err)
	newEquality := func(field, value string) query.Filter {
		return query.NewFilter(query.Predicate{Field: field, Type: query.Keyword, Operator: query.OpEqual, Value: value})
	}
	filter := query.And(newEquality("country", "de"), newEquality("status", "open"))
	assert.Equal(t, newEquality("state", "open").String(), TranslateFilter(filter, outer, inner).String())
}
