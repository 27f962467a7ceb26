package postgres

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestInvalidConfiguration(t *testing.T) {
	const valid = "dsn: 'postgres://reader:secret@127.0.0.1/db', table: t, id_column: id"
	conformance.CheckRejections(t, Open, map[string]string{
		"table: t, id_column: id":                                                  "dsn",
		"dsn: 'host=127.0.0.1', id_column: id":                                     "table",
		"dsn: 'postgres://reader:secret%zz@127.0.0.1/db', table: t, id_column: id": "percent-encoded",
		valid + ", columns: {id: key}":                                             "always holds id_column",
		valid + ", sortable: true":                                                 `a field "time"`,
		valid + ", colums: {}":                                                     `"columns"`,
	})
}

func TestRemoteHostRequiresVerifiedTLS(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for dsn, isVerified := range map[string]bool{
		"postgres://reader:secret@db.example:5432/tickets":       true,
		"postgres://reader@db.example/tickets?connect_timeout=3": true,
		"postgresql://reader@127.0.0.1,db.example/tickets":       true,
		"host=db.example dbname=tickets":                         true,
		"postgres://reader@db.example/tickets?sslmode=disable":   false,
		"host=db.example dbname=tickets sslmode = require":       false,
		"postgres://reader@localhost/tickets":                    false,
		"postgres://reader@/tickets?host=/var/run/postgresql":    false,
	} {
		parsed, err := parseDSN(dsn)
		require.NoError(t, err, dsn)
		assert.Equal(t, "tickets", parsed.Database, dsn)
		assert.Equal(t, isVerified, parsed.TLSConfig != nil && !parsed.TLSConfig.InsecureSkipVerify, dsn)
	}
}

func TestSplitFilter(t *testing.T) {
	connector := conformance.NewSubject(t, Open,
		"name: test\ntype: postgres\ndsn: host=127.0.0.1\ntable: t\nid_column: id\n"+conformance.FieldsYAML).OpenConnector(t)
	for text, expected := range map[string][2]string{
		"custodian:José NOT amount>5":       {"custodian:José AND NOT amount>5", ""},
		"custodian:ali* NOT title:zebra":    {"custodian:ali*", "custodian:ali* AND NOT title:zebra"},
		"custodian:Việt":                    {"", "custodian:Việt"},
		"time>2024-03-01T08:00:00.0000001Z": {"time>2024-03-01T08:00:00.0000001Z", ""},
	} {
		pushed, residual := conformance.SplitFilter(connector, conformance.BindQuery(t, text, connector.Capabilities().Schema))
		assert.Equal(t, expected, [2]string{pushed.String(), residual.String()})
	}
}
