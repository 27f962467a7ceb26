package native_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestClientThatHasReadAReplacedTokenIsNotShared(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "gateway.token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("first"), 0o600))
	openClient := func(beforeFileRead func(string)) site.Client {
		subject := conformance.NewSubject(t, native.OpenGateway, "name: mail\ntype: gateway\nmax_cursor_bytes: 20\nurl: http://127.0.0.1:1/mail\n"+
			"replica_urls: [http://127.0.0.1:2/mail]\ncredentials: {bearer: {token_file: "+tokenPath+"}}")
		subject.Settings.BeforeFileRead = beforeFileRead
		return site.FindMember(subject.OpenConnector(t)).Client
	}
	readCount := 0
	interrupted := openClient(func(string) {
		if readCount++; readCount == 2 { // The first replica has the first token by now.
			require.NoError(t, os.WriteFile(tokenPath, []byte("second"), 0o600))
		}
	})
	require.Equal(t, 2, readCount)
	reloaded := openClient(nil)
	assert.NotSame(t, interrupted, reloaded)
	assert.Same(t, reloaded, openClient(nil))
}
