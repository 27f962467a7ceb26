package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	header      = "token_key_file: token.keys\nauth: {mode: none}\n"
	sourceList  = "sources:\n  - name: mail\n    type: native\n"
	minimalText = header + sourceList
)

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "fedsearch.yaml")
	require.NoError(t, os.WriteFile(path, []byte(minimalText), 0o600))
	loaded, err := Load(path)
	require.NoError(t, err)

	assert.Equal(t, "127.0.0.1:8080", loaded.Listen)
	assert.Equal(t, filepath.Join(directory, "token.keys"), loaded.TokenKeyFile)
	assert.EqualValues(t, 512<<20, loaded.MemoryLimit)
	assert.Equal(t, 5*time.Second, loaded.SourceTimeout)
	assert.Equal(t, 1, loaded.FleetSize)
	assert.Empty(t, loaded.AuditLog)
	mail := loaded.Sources[0]
	assert.Equal(t, 1<<20, mail.MaxRowBytes)
	assert.Equal(t, HedgingLate, mail.Hedging)
	assert.Equal(t, filepath.Join(directory, "ca.pem"), mail.ResolvePath("ca.pem"))
	assert.Equal(t, []string{filepath.Join(directory, "ca.pem")}, mail.ListResolvedPaths())
}

func TestEncodingsGiveTheSameConfiguration(t *testing.T) {
	text := header + "memory_limit: 1 GiB\n" + sourceList +
		"    max_page_size: 0100\n    hedging: OFF\n    fields:\n      größe: {type: Number}\n      body: {type: text, pushdown: inexact}\n"
	encodeUTF16 := func(endianness unicode.Endianness) string {
		encoded, err := unicode.UTF16(endianness, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for name, variant := range map[string]string{
		"plain": text, "BOM": "\uFEFF" + text, "CRLF": strings.ReplaceAll(text, "\n", "\r\n"), "markers": "---\n" + text + "---\n",
		"UTF-16LE": encodeUTF16(unicode.LittleEndian), "UTF-16BE": encodeUTF16(unicode.BigEndian),
	} {
		parsed, err := parseConfig("f.yaml", []byte(variant), nil)
		require.NoError(t, err, name)
		assert.EqualValues(t, 1<<30, parsed.MemoryLimit, name)
		assert.Equal(t, 100, parsed.Sources[0].MaxPageSize, name)
		assert.Equal(t, HedgingOff, parsed.Sources[0].Hedging, name)
		assert.Equal(t, query.Schema{
			{Name: "body", Type: query.Text, Pushdown: query.PushdownInexact, Traits: query.TraitMarkup}, {Name: "größe", Type: query.Number},
		}, parsed.Sources[0].Fields, name)
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	const oidc = "token_key_file: k\n" + sourceList + "auth:\n  mode: oidc\n  client_id: c\n"
	for _, test := range []struct{ text, expected string }{
		{"", "f.yaml: the file is empty"},
		{header + "a: b: c\n", "f.yaml:3: invalid YAML"},
		{header + "sources:\n\t- a\n", "line 4 is indented with a tab"},
		{"listen:\u00A0a\n" + minimalText, "line 1 has a no-break space"},
		{"```yaml\n" + minimalText, "line 1 is a Markdown code fence"},
		{header + "fleet_size:2\n" + sourceList, "line 3 has no space after its colon"},
		{header + "# Z\xfcrich in Windows-1252\n" + sourceList, "line 3 is not UTF-8"},
		{strings.Join(strings.Split(minimalText, ""), "\x00") + "\x00", "line 1 is not UTF-8"},
		{header + "\x1a", "line 3 has a control character"},
		{header + "log_level: ｄｅｂｕｇ\n" + sourceList, "expected one of: debug, info"},
		{minimalText + "---\nlisten: x\n", "unexpected text after the first YAML document"},
		{header + "fleetsize: 2\n" + sourceList, `f.yaml:3: unknown key "fleetsize"; did you mean "fleet_size"?`},
		{header + "auth: {mode: none}\n", `f.yaml:3: duplicate key "auth", first set on line 2`},
		{header + "source_timeout: 5\n" + sourceList, "f.yaml:3: source_timeout: expected a duration with a unit"},
		{header + "memory_limit: 1,5GiB\n" + sourceList, "f.yaml:3: memory_limit: expected a size"},
		{header + "memory_limit: 512\n" + sourceList, "memory_limit: 512 bytes is out of range"},
		{header + "fleet_size: 1.5\n" + sourceList, "fleet_size: expected an integer"},
		{header + "fleet_size: 0\n" + sourceList, "fleet_size: 0 is out of range"},
		{header + "listen: 8080\n" + sourceList, `listen: invalid address "8080"`},
		{header + "listen: “:80”\n" + sourceList, "listen: the value starts with a curly quote"},
		{header + "tls: {cert_file: c}\n" + sourceList, "tls: cert_file and key_file must be set together"},
		{header, "sources: expected a list of 1 to 1000 sources"},
		{header + "sources: [" + strings.Repeat("a,", 1001) + "]", "sources: expected a list of 1 to 1000 sources"},
		{"token_key_file: k\n" + sourceList, "auth.mode: a value is required; expected one of: none, oidc"},
		{"auth: {mode: none}\n" + sourceList, "token_key_file: a value is required"},
		{"token_key_file: k\nauth: {mode: none, grants: {}}\n", "auth.grants: this key has no effect in mode none"},
		{oidc + "  issuer: http://login.example\n", "f.yaml:8: auth.issuer: expected an https URL"},
		{oidc + "  grants: {legal: ['[']}\n", `auth.grants.legal: invalid source pattern "["`},
		{minimalText + "  - {name: Mail, type: native}\n", `f.yaml:6: source "Mail": name: duplicate source name, first used on line 4`},
		{minimalText + "  - {name: a/b}\n", `f.yaml:6: sources.name: invalid source name "a/b"`},
		{minimalText + "    max_page_size: 10001\n", `f.yaml:6: source "mail": max_page_size: 10001 is out of range`},
		{minimalText + "    fields: {a: {type: keywrod}}\n", `fields.a.type: field type "keywrod" is not keyword, text, number or time`},
		{minimalText + "    hedging: erly\n", `hedging: unknown value "erly"; did you mean "early"?`},
		{minimalText + "    fields: {a: {type:text}}\n", `fields.a: a space must follow the colon after "type"`},
		{minimalText + "    password: ${FEDSEARCH_UNSET}\n", "f.yaml:6: sources.password: the environment variable FEDSEARCH_UNSET is not set"},
		{minimalText + "    ${HOME}: a\n", "${NAME} is expanded only in values"},
		{minimalText + "    exclude_folders:\n      - !Private\n", "f.yaml:7: sources.exclude_folders: YAML reads a value that starts with ! as a tag"},
		{"a: &a [*a]\n", "levels of nesting"},
	} {
		_, err := parseConfig("f.yaml", []byte(test.text), nil)
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestAliasExpansionIsBounded(t *testing.T) {
	var text strings.Builder
	text.WriteString("a0: &a0 [x]\n")
	for level := range 12 {
		fmt.Fprintf(&text, "a%d: &a%[1]d [%s]\n", level+1, strings.Repeat(fmt.Sprintf("*a%d,", level), 10))
	}
	_, err := parseConfig("f.yaml", []byte(text.String()), nil)
	require.ErrorContains(t, err, "exceeds 500000 values")
}

func TestMergeKeysShareSettings(t *testing.T) {
	parsed, err := parseConfig("f.yaml", []byte(header+`sources:
  - &first {name: b, type: native, max_page_size: 7, sortable: true}
  - {<<: *first, name: a, max_page_size: 9}
`), nil)
	require.NoError(t, err)
	assert.Equal(t, "a", parsed.Sources[0].Name)
	assert.Equal(t, 9, parsed.Sources[0].MaxPageSize)
	assert.True(t, parsed.Sources[0].Sortable)
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(minimalText + "    fields: {a: &t {type: text}, b: {<<: *t}}\n    url: http://u:${HOME}@h\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := parseConfig("f.yaml", data, nil); err != nil {
			var configError *Error
			require.ErrorAs(t, err, &configError)
		}
	})
}
