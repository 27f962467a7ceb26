package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func parseGrant(list string) error {
	_, err := parseConfig("f.yaml", []byte(`token_key_file: k
sources: [{name: mail-de, type: native}, {name: mail-fr, type: native}, {name: tickets, type: native}]
auth:
  mode: oidc
  issuer: https://login.example
  client_id: c
  grants:
    legal: `+list+"\n"), nil)
	return err
}

func TestGrantWithAnIneffectiveExclusionIsRefused(t *testing.T) {
	t.Setenv("FEDSEARCH_EMPTY", "")
	for list, expected := range map[string]string{
		`["*", -mail-frr]`:          `f.yaml:8: auth.grants.legal: invalid source pattern "-mail-frr": the exclusion matches no configured source; did you mean "mail-fr"?`,
		`["*", -Mail-FR]`:           `did you mean "mail-fr"?`,
		`["*", "- mail-fr"]`:        "matches no configured source",
		`["*", "-mail-fr,tickets"]`: "matches no configured source",
		`["*", "-", mail-fr]`:       "matches no configured source",
		`["*", "!chat-*"]`:          "matches no configured source",
		`["*", "-mail-[z-a]*"]`:     "matches no configured source",
		`["*", "-mail-[!]"]`:        "expected a name with",
		`["*", "-mail-[f"]`:         "expected a name with",
		`["*", " -mail-fr"]`:        "no source name can match it",
		`["*", "^mail-fr"]`:         "no source name can match it",
		`["*", _mail-fr]`:           "no source name can match it",
		`["*", NOT mail-fr]`:        "no source name can match it",
		`["*", "\uFF0Dmail-fr"]`:    "no source name can match it",
		`["*", tickets -mail-fr]`:   "no source name can match it",
		`["*", !mail-fr ]`:          "YAML reads a value that starts with ! as a tag",
		`["*", -retired]`:           "if the source is retired, remove the exclusion",
		`["*", ! mail-fr]`:          "as a tag",
		`["*", "–tickets", "${FEDSEARCH_EMPTY}", ! mail-fr]`: "as a tag",
		"\r\n    - mail-*\r\n    - !\tmail-fr":               "f.yaml:10: auth.grants.legal: YAML reads a value that starts with ! as a tag",
		`["*", !mail-fr, tickets]`:                           "as a tag",
		"\n    - mail-*\n    - !mail-fr":                     "f.yaml:10: auth.grants.legal: YAML reads a value that starts with ! as a tag",
	} {
		assert.ErrorContains(t, parseGrant(list), expected, list)
	}
}

func TestGrantThatAnUpgradeWouldWidenIsRefused(t *testing.T) {
	assert.ErrorContains(t, parseGrant(`["mail-[!f]*"]`), `releases differ in whether it grants "mail-de"; write [^`)
}

func TestUnambiguousGrantOpens(t *testing.T) {
	t.Setenv("FEDSEARCH_EMPTY", "")
	for _, list := range []string{
		``, `[]`, `["*"]`, `[retired, "future-*", "mail-[a-z]?", "a.b_c", 2024, !!str 7]`, `[tickets, "${FEDSEARCH_EMPTY}"]`, `['mail\-de']`,
		`["mail-*", -mail-fr]`, `["*", "!mail-[!f]*"]`, `["mail-[^f]*"]`, `["mail-[!f]*", mail-de]`, `[tickets, -mail-fr]`,
		`[! '*']`, `[tickets] # ! mail-fr`,
	} {
		assert.NoError(t, parseGrant(list), list)
	}
}
