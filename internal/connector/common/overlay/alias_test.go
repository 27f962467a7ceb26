package overlay

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// partyConnector has fields that name people, and serves rows without a filter.
type partyConnector struct {
	stubConnector
	rows []string
}

func (*partyConnector) Capabilities() source.Capabilities {
	return source.Capabilities{MaxRowBytes: 1 << 10, Schema: query.Schema{
		{Name: "author", Type: query.Keyword},
		{Name: "cc", Type: query.Text},
		{Name: "from", Type: query.Keyword},
		{Name: "from_name", Type: query.Text},
		{Name: "owner", Type: query.Keyword},
		{Name: "parties", Type: query.Keyword, Traits: query.TraitParticipant},
		{Name: "parties_name", Type: query.Text, Traits: query.TraitParticipant},
		{Name: "state", Type: query.Keyword},
	}}
}

func (c *partyConnector) FetchPage(_ context.Context, _ source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	var row source.Row
	for _, text := range c.rows {
		if _, err := row.Parse([]byte(text)); err != nil {
			return source.Cursor{}, err
		}
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	return source.Cursor{}, nil
}

func TestAliasFindsWhatItsFieldFinds(t *testing.T) {
	values := []string{
		"dana@north.example", "Dana Weiss <dana@north.example>", "bob@south.example; dana@north.example", "Weiss, Dana", "Dana Weiss", "dana",
		"Bob Lee", "/O=NORTH/CN=DANA",
	}
	random, inner := rand.New(rand.NewPCG(3, 1)), new(partyConnector)
	for index := range 60 {
		row := fmt.Sprintf(`{"id":"%d"`, index)
		for _, field := range inner.Capabilities().Schema {
			row += fmt.Sprintf(",%q:%q", field.Name, values[random.IntN(len(values))])
		}
		inner.rows = append(inner.rows, row+"}")
	}
	wrapped, err := wrapConnector(t, inner, "participants: [owner]\n"+
		"aliases: {custodian: owner, writer: from, to: parties, copied: cc, sender: author, status: state}")
	require.NoError(t, err)
	for alias, field := range map[string]string{"custodian": "owner", "writer": "from", "to": "parties", "copied": "cc", "sender": "author", "status": "state"} {
		for _, value := range []string{"dana@north.example", `"Dana Weiss"`, "dana", "Dana*", "*north.example", `~"dana wei*"`, `regex("weiss")`} {
			for _, operator := range []string{"", "NOT "} {
				expected := listMatchingIDs(t, wrapped, operator+field+":"+value)
				assert.Equal(t, expected, listMatchingIDs(t, wrapped, operator+alias+":"+value), "%s%s:%s", operator, alias, value)
			}
		}
		assert.NotEmpty(t, listMatchingIDs(t, wrapped, alias+":dana@north.example"))
	}
}

// The position in an unordered source holds a hash of the bytes of a row.
func TestWalkOfFormat6GetsNoDerivedAlias(t *testing.T) {
	const stored = `{"id":"1","from":"dana@north.example","from_name":"Dana"`
	wrapped, err := wrapConnector(t, &partyConnector{rows: []string{stored + "}"}}, "aliases: {writer: from}")
	require.NoError(t, err)
	for revision, expected := range map[source.RuleRevision]string{
		source.RuleRevisionFormat6: stored + `,"writer":"dana@north.example"}`,
		source.RuleRevisionCurrent: stored + `,"writer":"dana@north.example","writer_name":"Dana"}`,
	} {
		var actual string
		_, err = wrapped.FetchPage(t.Context(), source.PageRequest{RuleRevision: revision}, func(row *source.Row) error {
			actual = string(row.JSON)
			return nil
		})
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}
