package config

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type testCredentials struct {
	Password string `yaml:"password"`
}

type testOptions struct {
	Credentials testCredentials `yaml:",inline"`
	URL         string          `yaml:"url"`
	Port        int             `yaml:"port"`
	Timeout     time.Duration   `yaml:"timeout"`
	Size        ByteSize        `yaml:"size"`
	Nested      *testOptions    `yaml:"nested"`
	Body        map[string]any  `yaml:"body"`
}

func decodeTestOptions(t *testing.T, text string) (testOptions, error) {
	t.Helper()
	source, err := ParseSource("name: mail\ntype: native\n" + text)
	if err != nil {
		return testOptions{}, err
	}
	options := testOptions{Port: 80}
	err = source.DecodeOptions(&options)
	return options, err
}

func TestDecodeOptions(t *testing.T) {
	options, err := decodeTestOptions(t, "sortable: true\ntimeout: 2s\nsize: 2KiB\npassword: 007\nnested: {url: u}\nbody: {a: [1, b]}")
	require.NoError(t, err)
	assert.Equal(t, testOptions{
		Credentials: testCredentials{Password: "007"}, Port: 80, Timeout: 2 * time.Second, Size: 2048,
		Nested: &testOptions{URL: "u"}, Body: map[string]any{"a": []any{1, "b"}},
	}, options)

	_, err = decodeTestOptions(t, "sortabel: true")
	require.EqualError(t, err, `source.yaml:3: source "mail": unknown key "sortabel"; did you mean "sortable"?`)
	_, err = decodeTestOptions(t, "nested:\n  uri: u")
	require.EqualError(t, err, `source.yaml:4: source "mail": nested: unknown key "uri"; did you mean "url"?`)
}

func TestEnvironmentValuesStayText(t *testing.T) {
	for _, secret := range []string{"p@ss/w#rd?%41 +:&", "null", "a: {b}\n- 'c\"", "${HOME}", "*alias", "0x10"} {
		t.Setenv("SECRET", secret)
		t.Setenv("PORT", "5432")
		options, err := decodeTestOptions(t,
			"nested: {password: ${SECRET}, url: $${SECRET}} # ${UNSET}\nport: ${PORT}\nurl: postgres://reader:${SECRET}@db:${PORT}/tickets")
		require.NoError(t, err)
		assert.Equal(t, secret, options.Nested.Credentials.Password)
		assert.Equal(t, "${SECRET}", options.Nested.URL)
		assert.Equal(t, 5432, options.Port)
		parsed, err := url.Parse(options.URL)
		require.NoError(t, err)
		assert.Equal(t, url.UserPassword("reader", secret), parsed.User)
		assert.Equal(t, "db:5432", parsed.Host)
	}
}

func TestErrorsOmitValues(t *testing.T) {
	t.Setenv("SECRET", "hunter2")
	for _, text := range []string{"port: ${SECRET}", "timeout: ${SECRET}", "size: ${SECRET}", "nested: ${SECRET}", "nested: {password:hunter2}"} {
		_, err := decodeTestOptions(t, text)
		require.Error(t, err, text)
		assert.NotContains(t, err.Error(), "hunter2")
	}
}

func TestDigestDependsOnValuesOnly(t *testing.T) {
	computeDigest := func(text string) [32]byte {
		source, err := ParseSource(text)
		require.NoError(t, err)
		return source.ComputeDigest()
	}
	original := computeDigest("{name: a, type: native, url: u}")
	assert.Equal(t, original, computeDigest("# comment\nname: a\ntype: native\nurl: 'u'\n"))
	assert.NotEqual(t, original, computeDigest("{name: a, type: native, url: v}"))
}

func TestShellExpansionsAreRefused(t *testing.T) {
	for _, text := range []string{"${NAME:-dana}", "${NAME-dana}", "${NAME:?}"} {
		_, err := ParseSource("name: mail\ntype: native\nurl: " + text)
		require.ErrorContains(t, err, "only ${NAME} is replaced", text)
		options, err := decodeTestOptions(t, "url: $"+text)
		require.NoError(t, err)
		assert.Equal(t, text, options.URL)
	}
}

func TestPasswordInAKeywordDSNIsQuoted(t *testing.T) {
	t.Setenv("SECRET", `a b'c\d`)
	source, err := ParseSource("name: tickets\ntype: postgres\ndsn: host=db password=${SECRET} user=reader")
	require.NoError(t, err)
	var options struct {
		DSN string `yaml:"dsn"`
	}
	require.NoError(t, source.DecodeOptions(&options))
	assert.Equal(t, `host=db password='a b\'c\\d' user=reader`, options.DSN)
}

func TestPasswordInAMultilineDSNIsQuoted(t *testing.T) {
	t.Setenv("SECRET", "a b")
	source, err := ParseSource("name: tickets\ntype: postgres\ndsn: |\n  host=db\n  password = ${SECRET}\n  sslpassword=${SECRET}\n")
	require.NoError(t, err)
	var options struct {
		DSN string `yaml:"dsn"`
	}
	require.NoError(t, source.DecodeOptions(&options))
	assert.Contains(t, options.DSN, "host=db\npassword = 'a b'\nsslpassword='a b'")
}
