package query

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	matterSchema = Schema{
		{Name: "amount", Type: Number}, {Name: "custodian", Type: Keyword, Pushdown: PushdownExact}, {Name: "from", Type: Keyword},
		{Name: "from_name", Type: Text}, {Name: "text", Type: Text, Pushdown: PushdownExact},
	}
	matterDirectory = Directory{SourceNames: []string{"mail-de", "mail-fr", "tickets"}, FindPerson: func(name string) ([]string, error) {
		if strings.EqualFold(name, "dana") {
			return []string{"dweiss", `D WITH {"x`}, nil
		}
		return nil, errors.New("unknown person")
	}}
)

func resolveQuery(text string, schemas ...Schema) (*Query, error) {
	parsed, err := Parse(text)
	if err == nil {
		err = parsed.Check(schemas)
	}
	if err != nil {
		return nil, err
	}
	return parsed.Resolve(matterDirectory, schemas)
}

func TestGrammar6BindsEquallyAfterAToken(t *testing.T) {
	const dana = `custodian:dweiss OR from:dweiss OR from_name:dweiss OR custodian:"D WITH {\"x" OR custodian:"WITH {\"x D" OR ` +
		`custodian:"{\"x D WITH" OR custodian:"WITH {\"x, D" OR custodian:"{\"x, D WITH" OR ` +
		`from:"D WITH {\"x" OR from:"D WITH {\"x" OR from_name:"D WITH {\"x"`
	for text, expected := range map[string]string{
		`source:mail-de`: "", `source:MAIL-*`: "", `source:m?il*e`: "", `source:tickets`: "NOT *", `source:tickets,mail-de`: "",
		`-source:mail-de OR text:a`:                   "text:a",
		`sample:5% OR sample:0.5%/x`:                  "sample:5% OR sample:0.5%/x",
		`regex("\d{3}\\x")`:                           `from_name:regex("\d{3}\\x") OR text:regex("\d{3}\\x")`,
		`text:(a REGEX( "say \"b\" <b@c.example>" ))`: `text:a AND text:regex("say \"b\" <b@c.example>")`,
		`-from:regex(“a@b\.example, c@d\.example”)`:   `NOT from:regex("a@b\.example, c@d\.example")`,
		`id:regex("^1")`:                              `id:regex("^1")`,
		`text:regex ("a")`:                            `text:regex AND (from_name:a OR text:a)`,
		`person:Dana`:                                 dana,
		`person:x WITH {"x":["a@b.example"]}`:         "custodian:a@b.example OR from:a@b.example OR from_name:a@b.example",
	} {
		parsed, err := resolveQuery(text, matterSchema)
		require.NoError(t, err, text)
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err, text)
		assert.True(t, IsStoredAs(text, stored.GetText()), text)
		filter := stored.ForSource("mail-de").Bind(stored.SelectFields(matterSchema))
		assert.Equal(t, expected, filter.String(), text)
		assert.Equal(t, parsed.ForSource("mail-de").Bind(matterSchema), filter, text)
		assert.Equal(t, filter, mustTransfer(t, parsed).ForSource("mail-de").Bind(matterSchema), text)
	}
}

func TestGrammar6Errors(t *testing.T) {
	for text, expected := range map[string]string{
		`a source:mail-d`: `unknown source "mail-d"; did you mean "mail-de"? at position 10`, `source:chat*`: "unknown source",
		`person:bob`: "unknown person", `person:da*`: "expected a name", `source>a`: "apply only to numbers",
		`sample:5`: "such as 5%", `sample:101%`: "from 0% to 100%", `sample:5%/`: "such as 5%", `sample:0,5%`: "such as 5%",
		`regex("(a")`: "missing closing )", `regex("a(?=b)")`: "invalid RE2 pattern", `regex("")`: "empty", `regex("a\")`: "unclosed quote",
		`regex("a"b")`: "missing )", `~regex("a")`: "~ does not apply", `amount:regex("1")`: "only to keywords and text",
		`a W/5 regex("b")`: "cannot be an operand", `regex("a{900}b{900}c{900}")`: "instructions", `a WITH {"a":1]}`: "must end the query",
		`regex("` + strings.Repeat("a", MaxPatternBytes+1) + `")`: "exceeds the limit",
	} {
		_, err := resolveQuery(text, matterSchema)
		assert.ErrorContains(t, err, expected, text)
	}
}

func TestEarlierGrammarsKeepTheirReadingOfNewNames(t *testing.T) {
	for text, expected := range map[string]string{
		`text:regex("a")`: "text:regex AND (from_name:a OR text:a)", `source:mail-de`: "NOT *", `sample:100%`: "NOT *", `person:dana`: "NOT *",
	} {
		stored, err := Grammar5.Parse(text)
		require.NoError(t, err)
		assert.Equal(t, expected, stored.ForSource("mail-de").Bind(matterSchema).String())
	}
}

func TestDeclaredFieldPrecedesEachNewName(t *testing.T) {
	own := Schema{{Name: "person", Type: Keyword}, {Name: "sample", Type: Keyword}, {Name: "source", Type: Keyword}}
	parsed, err := resolveQuery(`source:web sample:blood person:bob,dana`, own, matterSchema)
	require.NoError(t, err)
	assert.Equal(t, `source:web AND sample:blood AND (person:bob OR person:dana OR person:"bob,dana")`, parsed.ForSource("web").Bind(own).String())
	assert.Equal(t, KindFalse, parsed.ForSource("tickets").Bind(matterSchema).Kind)
}

func TestSourceThatTheQueryExcludesLacksNoField(t *testing.T) {
	parsed := mustParse(t, "source:tickets amount>5")
	assert.Empty(t, parsed.ForSource("mail-de").DescribeMismatch(nil))
	assert.Equal(t, `it has no field "amount"`, parsed.ForSource("tickets").DescribeMismatch(nil))
	assert.Equal(t, parsed.GetSourceKey("mail-de"), parsed.GetSourceKey("mail-fr"))
	assert.NotEqual(t, parsed.GetSourceKey("mail-de"), parsed.GetSourceKey("tickets"))
}

func TestTermListPushesItsUnionAndStaysInTheResidual(t *testing.T) {
	report := mustParse(t, "custodian:a").WithTerms([]*Query{mustParse(t, "text:b"), mustParse(t, "text:(c W/2 d)"), mustParse(t, "x:1")})
	filter := report.Bind(report.SelectFields(matterSchema))
	pushed, residual := Split(filter, classifyBy(matterSchema), false)
	assert.Equal(t, "custodian:a AND (text:b OR (text:c AND text:d))", pushed.String())
	assert.Len(t, residual.GetListedTerms(), 3)
	assert.Equal(t, []string{"custodian", "text"}, residual.ListFields())
	assert.Equal(t, KindFalse, residual.AssumeValues(func(name string) bool { return name == "text" }, false).Kind)

	assert.Equal(t, filter, mustTransfer(t, report).Bind(matterSchema))
}

func FuzzGrammar6(f *testing.F) {
	for _, seed := range []string{`person:dana regex("a\"@") "B" <b@c.example>`, `sample:5%/x source:m*`, `person:x WITH {"x":["y"]}`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := resolveQuery(text, matterSchema)
		if err != nil || len(parsed.GetText()) > MaxBytes {
			return
		}
		stored, err := parsed.GetGrammar().Parse(parsed.GetText())
		require.NoError(t, err)
		filter := parsed.ForSource("tickets").Bind(matterSchema)
		require.Equal(t, filter, stored.ForSource("tickets").Bind(matterSchema))
		require.NoError(t, filter.Validate())
	})
}
