package query

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
)

var gatewaySchema = Schema{
	{Name: "amount", Type: Number},
	{Name: "from", Type: Keyword, Pushdown: PushdownInexact, Traits: TraitWordSearch},
	{Name: "from_name", Type: Text, Pushdown: PushdownInexact},
	{Name: "text", Type: Text, Traits: TraitMarkup},
	{Name: "time", Type: Time},
	{Name: "to", Type: Keyword},
	{Name: UnsearchablePartsField, Type: Text},
}

var gatewayQueries = []string{
	"~zürich", "*back", `(a OR b*) NEAR/3 "c d" PRE/2 e?f`, "participants:@example.com", `from:"Dana Weiss"`, `"Dana Weiss"`, "from:da*na",
	"id:A1", "id:a*", "NOT unsearchable:true", "to:~josé*", `"<a>&b"*`, "amount>=1.50 time:2024-03-01", `regex("a+") sample:5%`,
	"to:Dana Weiss <dana@example.com>; Lee <lee@example.com>",
}

// mustTransfer returns parsed as a gateway receives it.
func mustTransfer(t *testing.T, parsed *Query) *Query {
	t.Helper()
	received, err := new(parsed.Serialize()).Parse()
	require.NoError(t, err)
	return received
}

func TestSerializedQueryBindsUnchanged(t *testing.T) {
	var terms []*Query
	for _, text := range gatewayQueries {
		parsed := mustParse(t, text)
		bound := parsed.ForSource("mail").Bind(gatewaySchema)
		assert.Equal(t, bound, mustTransfer(t, parsed).ForSource("mail").Bind(gatewaySchema), text)
		assert.Equal(t, bound, bound.AdaptTo(gatewaySchema, true), text)
		require.NoError(t, bound.Validate(), text)
		terms = append(terms, parsed)
	}
	report := mustParse(t, "*").WithTerms(terms)
	assert.Equal(t, report.ForSource("mail").Bind(gatewaySchema), mustTransfer(t, report).ForSource("mail").Bind(gatewaySchema))
}

// A gateway binds the query itself, so Serialized must carry any new field on which Bind depends.
func TestEveryFieldOfAQueryIsSerialized(t *testing.T) {
	const carried, parsed, sentForEachFilter = "rewrittenText grammar identifiersByName listedTerms", "root terms termCount notes hasBuiltinName", "sourceName"
	var names []string
	for field := range reflect.TypeFor[Query]().Fields() {
		names = append(names, field.Name)
	}
	assert.ElementsMatch(t, strings.Fields(carried+" "+parsed+" "+sentForEachFilter), names)
}

func TestMalformedSerializedQueryIsRefused(t *testing.T) {
	valid := Serialized{Grammar: Grammar2, Text: "secret"}
	for _, invalid := range []Serialized{
		{Text: "secret"}, {Grammar: LatestGrammar + 1, Text: "secret"}, {Grammar: Grammar2, Text: "(secret"},
		{Grammar: Grammar2, Text: "*", ListedTerms: []Serialized{{Grammar: Grammar2, Text: "*", ListedTerms: []Serialized{valid}}}},
	} {
		_, err := invalid.Parse()
		require.Error(t, err, "%+v", invalid)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestMalformedFilterIsRefused(t *testing.T) {
	_, err := DecodeFilter([]byte(`{"field":"text","op":"match","value":"a","extension":{"type":"text"}}`), gatewaySchema)
	require.Error(t, err, "the native protocol has no extension")
	buildPattern := func(pattern *Pattern, superset *Filter) Filter {
		return NewFilter(Predicate{Field: "text", Type: Text, Operator: OpPattern, Pattern: pattern, Superset: superset})
	}
	valid := buildPattern(&Pattern{}, &Filter{})
	require.NoError(t, valid.Validate())
	for index, invalid := range []Filter{
		{Kind: KindNot}, {Kind: KindOr}, {Kind: KindPredicate}, {Kind: KindTrue, Children: []Filter{valid}},
		{Kind: KindAnd, Children: []Filter{valid, {}}}, {Kind: KindTermList, Children: []Filter{valid, valid}},
		buildPattern(nil, &Filter{}), buildPattern(&Pattern{}, nil), buildPattern(&Pattern{}, &valid), buildPattern(&Pattern{}, &Filter{Kind: KindFalse}),
		buildPattern(&Pattern{Kind: 9}, &Filter{}), buildPattern(&Pattern{Distance: -1}, &Filter{}),
		buildPattern(&Pattern{Kind: PatternNear, Operands: []Pattern{{}}}, &Filter{}),
		NewFilter(Predicate{Type: Number, Operator: OpPattern, Pattern: &Pattern{}, Superset: &Filter{}}),
		NewFilter(Predicate{Type: Number, Operator: OpEqual, Value: "1 OR 1"}), NewFilter(Predicate{Type: Time, Operator: OpLess, Value: "today"}),
		NewFilter(Predicate{Type: Text, Operator: OpRegex, Value: "(", Superset: &Filter{}}), NewFilter(Predicate{Type: Text, Operator: OpLess}),
	} {
		assert.Error(t, invalid.Validate(), index)
	}
}

func FuzzValidFilterCanBeDivided(f *testing.F) {
	for _, text := range gatewayQueries {
		parsed, err := Parse(text)
		require.NoError(f, err)
		f.Add(structcodec.Append(nil, new(parsed.Bind(gatewaySchema))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var filter Filter
		if _, err := structcodec.Decode(data, &filter); err != nil || filter.Validate() != nil {
			return
		}
		adapted := filter.AdaptTo(gatewaySchema, true)
		require.NoError(t, adapted.Validate())
		pushed, residual := Split(adapted, classifyBy(gatewaySchema), false)
		require.NotEmpty(t, pushed.AppendJSON([]byte(residual.String())))
	})
}
