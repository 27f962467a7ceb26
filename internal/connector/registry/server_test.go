//go:build connectors

package registry_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestExtremeIDsOfPostgreSQL(t *testing.T) {
	server := testserver.StartPostgres(t)
	for typeName, ids := range map[string][]string{"numeric": extremeIDs, "bigint": extremeIDs[1:8], "integer": extremeIDs[2:5]} {
		server.Execute(t, fmt.Sprintf("CREATE TABLE of_%s (id %[1]s PRIMARY KEY); INSERT INTO of_%[1]s VALUES ('%s')", typeName, strings.Join(ids, "'), ('")))
		entry := fmt.Sprintf("type: postgres, dsn: '%s', table: of_%s, id_column: id", server.FormatDSN("postgres"), typeName)
		assert.Equal(t, ids, walkRowByRow(t, entry))
	}
}
