package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestEntryWithoutNullKeysStillSuppliesSortKeys(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler()) // No request needs the source.
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	const fields = "fields: {time: {type: time}}}"
	for _, upstream := range []string{
		"{name: a, type: postgres, dsn: 'postgres://" + address + "/a', table: a, id_column: id, " + fields,
		"{name: a, type: opensearch, url: 'http://" + address + "', index: a, id_field: id, " + fields,
		"{name: a, type: imap, url: 'imap://" + address + "/INBOX', username: a, password: b, sortable: true}",
	} {
		printed := startGateway(t, "", upstream).entry
		earlier := regexp.MustCompile(` +null_keys: .*\n`).ReplaceAllString(printed, "")
		require.NotEqual(t, printed, earlier)
		for _, entry := range []string{printed, earlier} {
			connector := openConnector(t, entry)
			assert.True(t, new(connector.Capabilities()).SuppliesSortKeys(), entry)
			diagnoser, _ := source.As[source.Diagnoser](connector)
			for _, finding := range diagnoser.Diagnose(t.Context(), nil) {
				assert.False(t, finding.IsFault, finding.Message)
			}
		}
	}
}
