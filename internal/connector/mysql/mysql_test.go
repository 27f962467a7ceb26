package mysql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestRejectsInvalidSettings(t *testing.T) {
	const keys = "table: a, id_column: id, dsn: "
	conformance.CheckRejections(t, Open, map[string]string{
		"table: a, id_column: id":                              "dsn: a value is required",
		keys + "'reader:secret@tcp(db)/cases'":                 "expected mysql://user:password@host:port/database",
		keys + "'mysql://reader:secret#1@db/cases'":            "percent-encoded",
		keys + "'mysql://reader:secret@db'":                    "expected mysql://",
		keys + "'mysql://reader:secret@db/a?secret=1'":         "expected only the parameters sslmode",
		keys + "'mysql://reader:secret@db/a?sslmode=prefer'":   "expected sslmode to be",
		keys + "'mysql://reader:secret@db/a?sslrootcert=none'": "readable PEM files",
	})
}

func TestVerifiesTheCertificateOfARemoteServerByDefault(t *testing.T) {
	settings := conformance.NewSubject(t, Open, "{name: a, type: mysql}").Settings
	for dsn, expected := range map[string]string{
		"mysql://u@db.example/a": "verified", "mysql://u@[::1]:3307/a": "plain", "mysql://u@localhost/a?sslmode=verify-full": "verified",
		"mariadb://u@db.example/a?sslmode=require": "encrypted", "mysql://u@db.example/a?sslmode=disable": "plain",
	} {
		parsed, err := parseDSN(dsn, settings)
		require.NoError(t, err)
		assert.Equal(t, expected == "plain", parsed.servers[0].tls == nil, dsn)
		assert.Equal(t, expected == "encrypted", parsed.servers[0].tls != nil && parsed.servers[0].tls.InsecureSkipVerify, dsn)
	}
}

func TestParsesAListOfHosts(t *testing.T) {
	settings := conformance.NewSubject(t, Open, "{name: a, type: mysql}").Settings
	parsed, err := parseDSN("mysql://u:a@b,c@[::1]:3307,db.example/a", settings)
	require.NoError(t, err)
	assert.Equal(t, "a@b,c", parsed.password)
	require.Len(t, parsed.servers, 2)
	assert.Equal(t, server{host: "::1", hostPort: "[::1]:3307"}, parsed.servers[0])
	assert.Equal(t, "db.example:3306", parsed.servers[1].hostPort)
	assert.Equal(t, "db.example", parsed.servers[1].tls.ServerName)
	_, err = parseDSN("mysql://u@db.example,/a", settings)
	assert.ErrorContains(t, err, "expected mysql://")
}

func FuzzValue(f *testing.F) {
	f.Add([]byte(`{"a": [1, "x\"\ud800", null, {"b" : true}], "": ""}`))
	f.Add([]byte(" -007.50e3"))
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, typeName := range []string{"json", "set", "blob", "text", "date", "double"} {
			for _, fieldType := range []query.FieldType{0, query.Keyword, query.Number, query.Time} {
				converted := field{TableMember: store.TableMember{Name: "a", FieldType: fieldType}, column: column{typeName: typeName}}
				var builder store.RowBuilder
				builder.AddMember("a", converted.convertValue(value, &builder))
				require.NoError(t, builder.BuildRow("1", new(record.Record)))
			}
		}
	})
}
