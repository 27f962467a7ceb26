package pinning_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

func TestAnotherAccountOfARESTSourceVoidsItsPositions(t *testing.T) {
	formatEntry := func(credentials string) string {
		return entryByType["rest"] + "\ncredentials: {allow_plaintext: true, " + credentials + "}"
	}
	isRefused := func(before, after string) bool {
		built, err := plan.Build("*", api.OrderInterleave, []plan.Input{{Name: "a", Connector: openEntry(t, "rest", before)}})
		require.NoError(t, err)
		return built.CheckSource(0, new(openEntry(t, "rest", after).Capabilities())) != nil
	}
	const oauth2 = "oauth2: {token_url: 'http://127.0.0.1:1/token', "
	dana, lee := formatEntry("basic: {username: dana, password: first}"), formatEntry("basic: {username: lee, password: first}")
	assert.True(t, isRefused(dana, lee))
	assert.True(t, isRefused(dana, formatEntry("bearer: {token: first}")))
	assert.True(t, isRefused(formatEntry(oauth2+"client_id: a, client_secret: a}"), formatEntry(oauth2+"client_id: b, client_secret: a}")))
	assert.False(t, isRefused(formatEntry(oauth2+"client_id: a, client_secret: a}"), formatEntry(oauth2+"client_id: a, client_secret: b}")))
	assert.False(t, isRefused(dana, formatEntry("basic: {username: Dana, password: second}")))
	assert.False(t, isRefused(formatEntry("basic: {username: key1, password: X}"), formatEntry("basic: {username: key2, password: X}")), "a key as the name")
	for _, format := range []string{
		"username: 1971800d4d82861d8f2c1651fea4d21%d, password: api_token", "username: ghp_Ab3dEf6hIj9kLm2nOp5qRs8%d, password: x-oauth-basic",
		"username: SK1971800d4d82861d8f2c165%d, password: secret%[1]d",
	} {
		assert.False(t, isRefused(formatEntry(fmt.Sprintf("basic: {"+format+"}", 1)), formatEntry(fmt.Sprintf("basic: {"+format+"}", 2))), format)
	}
	for _, format := range []string{"legal_hold_integration_0%d", "reader20240301%d@north.example", "svc%d"} {
		format = "basic: {username: " + format + ", password: first}"
		assert.True(t, isRefused(formatEntry(fmt.Sprintf(format, 1)), formatEntry(fmt.Sprintf(format, 2))), format)
	}

	declaration := "\nscope_id: " + pinning.GetScopeID(parseEntry(t, "rest", dana))
	assert.False(t, isRefused(dana, dana+declaration))
	assert.False(t, isRefused(dana, lee+declaration))
	assert.False(t, isRefused(dana, dana+"\nscope_id: cases"))
	// An entry without an account pins what every entry did in token format 6.
	assert.False(t, isRefused(entryByType["rest"], dana))
	assert.False(t, isRefused(entryByType["rest"], lee+declaration+"\n"))
}
