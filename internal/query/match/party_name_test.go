package match

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/query"
)

func TestNameAcrossTwoPartiesIsNoCertainMatch(t *testing.T) {
	for value, expected := range map[string]truthValue{
		"Bob Weiss, Dana Lee": truthUnknown, "Lee, Dana; Weiss, Bob": truthUnknown, "Lee, Dana, Weiss, Bob": truthUnknown, "Bob Weiss|Dana Lee": truthUnknown,
		"Bob Weiss\nDana Lee": truthUnknown, `"Bob Weiss", "Dana Lee"`: truthUnknown, "Bob Weiss，Dana Lee": truthUnknown, "Bob Weiss & Dana Lee": truthUnknown,
		"Bob Weiss <dana@x.example>": truthUnknown, "Bob Weiss / Dana Lee": truthUnknown,
		"van Berg, Dana, Weiss, Bob": truthUnknown, "van Berg, Dana, Weiss, Bob, Ann Lee": truthUnknown, "Bob Weiss\rDana Lee": truthUnknown,
		`"Bob Weiss" "Dana Lee"`: truthUnknown, "Bob Weiss (Dana Lee)": truthUnknown, "Weiss, dana@x.example": truthUnknown,
		"Bob Weiss\n  Dana Lee": truthUnknown, "Weiss,\r\n Dana": truthTrue, `"Weiss, Dana" (Legal)`: truthTrue, "Weiss, Dana dw@x.example": truthTrue,
		"Weiss, Dana": truthTrue, "Lee, Bob; Weiss, Dana M.": truthTrue, "Lee, Bob, Weiss, Dana": truthTrue, "Bob Lee, Weiss, Dana": truthTrue,
		"b@y.example, Weiss, Dana <dw@x.example>": truthTrue, "Bob Lee, Dana Weiss": truthTrue, "Bob Weiss, Dana Lee, Dana Weiss": truthTrue,
		"Bob Lee <b@y.example>, dana.weiss@x.example": truthTrue, "Dr. Weiss, Dana": truthTrue, "Dana\r\n Weiss": truthTrue,
		"Bob Lee, Dana King": truthFalse,
	} {
		for _, field := range []string{"to", "cc"} {
			for _, text := range []string{field + `:"Dana Weiss"`, field + `:"Weiss, Dana"`, field + `:"Dan* Weiss"`, `participants:"Dana Weiss"`, `person:d WITH {"d":["Dana Weiss"]}`} {
				assert.Equal(t, expected, evaluateValue(t, bindToPartySchema(t, query.LatestGrammar, text), field, value), "%s on %q", text, value)
			}
		}
	}
}

func TestNameWithItsOwnPunctuationIsACertainMatch(t *testing.T) {
	for text, value := range map[string]string{
		`to:"Gabriel Garcia Marquez"`: "Lee, Bob; Garcia Marquez, Gabriel", `to:"Weiss & Lee"`: "Weiss & Lee Ltd", `to:"Dana Weiss (Legal)"`: "Dana Weiss (Legal)",
		`cc:"Bob Lee, Dana Weiss"`: "Bob Lee, Dana Weiss", `text:"Weiss Dana"`: "Bob Weiss, Dana Lee",
	} {
		field, _, _ := strings.Cut(text, ":")
		assert.Equal(t, truthTrue, evaluateValue(t, bindToPartySchema(t, query.LatestGrammar, text), field, value), text)
	}
	assert.Equal(t, truthTrue, evaluateValue(t, bindToPartySchema(t, query.Grammar6, `cc:"Dana Weiss"`), "cc", "Bob Weiss, Dana Lee"), "a stored search keeps its rows")
}

func TestNegatedNameIsNotLeftToTheSource(t *testing.T) {
	filter := bindToPartySchema(t, query.LatestGrammar, `NOT cc:"Dana Weiss"`)
	pushed, _ := query.Split(filter, func(*query.Predicate) query.Pushdown { return query.PushdownExact }, false)
	assert.Equal(t, query.KindTrue, pushed.Kind)
}

func TestTaggedAddressInAColumnIsAPossibleMatch(t *testing.T) {
	for value, expected := range map[string]truthValue{
		"dana+legal@north.example": truthUnknown, "Dana <DANA+a+b@north.example>": truthUnknown, "b+c@y.example; dana+@north.example": truthUnknown,
		"dana+legal@north.example, dana@north.example": truthTrue, "dana+legal@south.example": truthFalse, "bob+dana@north.example": truthFalse,
	} {
		for _, text := range []string{"to:dana@north.example", "dana@north.example", "to:(x*, dana@north.example)", `person:d WITH {"d":["dana@north.example"]}`} {
			assert.Equal(t, expected, evaluateValue(t, bindToPartySchema(t, query.LatestGrammar, text), "to", value), "%s on %s", text, value)
		}
	}
	assert.Equal(t, truthFalse, evaluateValue(t, bindToPartySchema(t, query.Grammar6, "to:dana@north.example"), "to", "dana+legal@north.example"))
}
