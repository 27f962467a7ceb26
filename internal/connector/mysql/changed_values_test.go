//go:build connectors

package mysql

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// checkWalks expects that each query finds the ids that are separated by spaces, directly and through a gateway.
func checkWalks(t *testing.T, connector source.Connector, idsByQuery map[string]string) {
	for text, ids := range idsByQuery {
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: text}, strings.Fields(ids))
	}
}

// testCutValues has values above the defaults of group_concat_max_len in both servers, and one above max_allowed_packet.
func (f fixture) testCutValues(t *testing.T) {
	f.Execute(t, `CREATE TABLE comments (ticket int, number int, body mediumtext);
		INSERT INTO comments VALUES (1, 1, REPEAT('filler ', 200)), (1, 2, 'zebra'), (2, 1, REPEAT('filler ', 160000)), (2, 2, 'zebra'), (3, 1, 'other');
		CREATE VIEW joined AS SELECT ticket AS id, GROUP_CONCAT(body SEPARATOR ' ') AS body FROM comments GROUP BY ticket;
		CREATE VIEW repeated AS SELECT d AS id, REPEAT('zebra ', 1 + 20000000 * (d = 3)) AS body FROM digits`)
	const keys = "fields: {body: {type: text, markup: false}}"
	conformance.CheckSearches(t, f.newSubject(t, "joined", keys).OpenConnector(t), map[string]string{"zebra": "1 2"})
	repeated := f.newSubject(t, "repeated", keys).OpenConnector(t)
	conformance.RequireFailure(t, repeated, conformance.NewRequest(t, repeated, "zebra"), api.SourceInvalidResponse, "max_allowed_packet")
}

func (f fixture) testFloats(t *testing.T) {
	f.Execute(t, `CREATE TABLE amounts (id int PRIMARY KEY, amount float, price float(10, 2));
		INSERT INTO amounts VALUES (1, 1234567, 12.5), (2, 10000.25, NULL), (3, 999999.5, NULL), (4, 0.1, NULL), (5, 1e20, NULL), (6, -1.2345678e-20, NULL),
		(7, NULL, NULL)`)
	connector := f.newSubject(t, "amounts", "columns: {label: amount}\nfields: {amount: {type: number}, label: {type: keyword}, price: {type: keyword}}").
		OpenConnector(t)
	checkWalks(t, connector, map[string]string{
		"amount:1234567": "1", "amount:10000.25": "2", "amount<1000000": "2 3 4 6", "amount:0.1": "4", "amount>1234567": "5",
		"label:10000.25": "2", "label:1e20": "5", "label:-1.2345678e-20": "6", "price:12.50": "1",
	})
	stored := conformance.ReadRows(t, connector, source.PageRequest{RuleRevision: source.RuleRevisionFormat6})
	assert.Contains(t, string(stored[0].JSON), "1234570", "a stored walk keeps its rows")
}

func (f fixture) testBooleans(t *testing.T) {
	for index, columnType := range []string{"boolean", "bit(1)"} {
		table := fmt.Sprint("flags", index)
		f.Execute(t, fmt.Sprintf("CREATE TABLE %s (id int PRIMARY KEY, flag %s, KEY (flag)); INSERT INTO %[1]s VALUES (1, TRUE), (2, FALSE), (3, NULL)", table, columnType))
		for _, fieldType := range []string{"keyword", "text"} {
			checkWalks(t, f.newSubject(t, table, "fields: {flag: {type: "+fieldType+"}}").OpenConnector(t), map[string]string{
				"flag:true": "1", "flag:FALSE": "2", "flag:1": "1", "NOT flag:true": "2 3", "flag:true OR flag:0": "1 2",
			})
		}
	}
}

func (f fixture) testDoubleEncoding(t *testing.T) {
	f.Execute(t, `CREATE TABLE names_latin1 (id int PRIMARY KEY, name varchar(40), KEY (name)) CHARACTER SET latin1;
		INSERT INTO names_latin1 VALUES (1, BINARY 'Müller'), (2, 'Müller'), (3, BINARY 'MÜLLER'), (4, BINARY 'Иван'), (5, 'NESTLÉ’S'), (6, BINARY 'wire’s fee'),
			(7, CONCAT(BINARY 'Müller M', X'c3'));
		CREATE TABLE names_converted (id int PRIMARY KEY, name varchar(40), KEY (name)) CHARACTER SET utf8mb4;
		INSERT INTO names_converted SELECT * FROM names_latin1`)
	for _, table := range []string{"names_latin1", "names_converted"} {
		text := f.newSubject(t, table, "fields: {name: {type: text}}").OpenConnector(t)
		checkWalks(t, text, map[string]string{"müller": "1 2 3 7", "иван": "4", "nestlé": "5", `"wire's fee"`: "6", "NOT müller": "1 3 4 5 6 7"})
		keyword := f.newSubject(t, table, "fields: {name: {type: keyword}}").OpenConnector(t)
		checkWalks(t, keyword, map[string]string{"name:müller": "1 2 3", "name:мü* OR name:ива*": "4", "name:NESTLÉ’S": "5"})

		request := conformance.NewRequest(t, keyword, "name:müller")
		request.RuleRevision = source.RuleRevisionFormat6
		require.Equal(t, []string{"2"}, conformance.ListIDs(conformance.ReadRows(t, keyword, request)), "a stored walk keeps its rows")
	}
}
