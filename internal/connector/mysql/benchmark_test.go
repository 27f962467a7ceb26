//go:build connectors

package mysql

import (
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// BenchmarkSearch reads all matches among a million rows of 330 bytes.
func BenchmarkSearch(b *testing.B) {
	f := fixture{testserver.StartMariaDB(b, "--innodb-buffer-pool-size=1G")}
	f.Execute(b, createNumbers+`; CREATE TABLE large (id int PRIMARY KEY, status varchar(9), body text, KEY (status));
		INSERT INTO large SELECT 10 * n + d, IF(n % 500 = 0, 'Open', 'closed'),
		CONCAT(REPEAT('The quarterly report was sent to Zürich on time, as agreed. ', 5), IF(n % 500 = 0, 'wire transfer', 'wire cutter'))
		FROM numbers, digits ORDER BY 1`)
	connector := f.newSubject(b, "large", "fields: {status: {type: keyword}, body: {type: text}}").OpenConnector(b)
	for text, rowCount := range map[string]int{"*": 1_000_000, "status:open": 2000, "transfer": 2000, `"wire transfer"`: 2000} {
		b.Run(text, func(b *testing.B) { conformance.BenchmarkSearch(b, connector, text, rowCount) })
	}
}
