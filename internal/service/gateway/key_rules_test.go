package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// The members that the nodes of each token format add to a request for a new walk.
const (
	format1Members = `"progress_markers":true`
	format3Members = format1Members + `,"any_order":true,"max_cursor_bytes":29`
	format4Members = format3Members + `,"key_rules":""`
)

// defineTimeKeyset returns the exchange of a request for a keyset in a time order. cursor is JSON.
func defineTimeKeyset(t *testing.T, members, cursor string) *exchange {
	body := fmt.Sprintf(`{"order":"oldest","cursor":%s,%s}`, cursor, members)
	asked, err := decodeRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/mail/search", strings.NewReader(body)))
	require.NoError(t, err)
	x := &exchange{upstream: describeUpstream(source.CursorKeyset, false), request: asked}
	require.NoError(t, x.defineStream())
	return x
}

func resolveKeyRules(t *testing.T, members, cursor string) (source.KeyRules, *cursorCodec) {
	x := defineTimeKeyset(t, members, cursor)
	return x.definition.KeyRules, x.codec
}

func formatCursorJSON(codec *cursorCodec) string {
	text, _ := codec.encode(position.Position{Hint: position.Hint{Cursor: longestCursor}})
	return `"` + text + `"`
}

// buildEarlierCursor returns a keyset cursor as all gateways before token format 4 wrote it.
func buildEarlierCursor(t *testing.T) string {
	_, codec := resolveKeyRules(t, format3Members, "null")
	codec.formatValue = hashFormat1(&codec.definition)
	return formatCursorJSON(codec)
}

func TestStreamKeepsItsKeyRulesAcrossAnUpgrade(t *testing.T) {
	for _, testCase := range []struct {
		members, cursor string
		expected        source.KeyRules
	}{
		{format1Members, "null", source.KeyRulesFormat1},
		{format1Members, buildEarlierCursor(t), source.KeyRulesFormat1},
		{format3Members, buildEarlierCursor(t), source.KeyRulesFormat3},
		{format4Members, buildEarlierCursor(t), source.KeyRulesFormat3},
		{format4Members, "null", source.KeyRulesCurrent},
	} {
		for requestIndex := range 3 {
			rules, codec := resolveKeyRules(t, testCase.members, testCase.cursor)
			assert.Equal(t, testCase.expected, rules, "request %d with %s", requestIndex, testCase.members)
			testCase.cursor = formatCursorJSON(codec)
		}
	}
}

func TestStreamFormatCarriesTheKeyRulesToARequestWithoutCursor(t *testing.T) {
	for cursor, expected := range map[string]source.KeyRules{"null": source.KeyRulesCurrent, buildEarlierCursor(t): source.KeyRulesFormat3} {
		format := defineTimeKeyset(t, format4Members, cursor).computeStreamFormat()
		x := defineTimeKeyset(t, fmt.Sprintf(`%s,"stream_format":%d`, format4Members, format), "null")
		assert.Equal(t, expected, x.definition.KeyRules)
		assert.Equal(t, format, x.computeStreamFormat())
	}
}

func TestCursorOfFirstGatewayKeepsItsKeyRulesUnderALaterNode(t *testing.T) {
	knownbug.Run(t, `actual  : "format3"`, func(t *testing.T) {
		rules, _ := resolveKeyRules(t, format3Members, buildEarlierCursor(t))
		assert.Equal(t, source.KeyRulesFormat1, rules)
	})
}

func TestRequestWithoutCursorOrFormatKeepsTheKeyRulesOfAnEarlierGateway(t *testing.T) {
	knownbug.Run(t, `expected: "format3"`, func(t *testing.T) {
		nextPageRules, _ := resolveKeyRules(t, format4Members, buildEarlierCursor(t))
		previousPageRules, _ := resolveKeyRules(t, format4Members, "null")
		assert.Equal(t, nextPageRules, previousPageRules)
	})
}
