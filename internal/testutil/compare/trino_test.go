//go:build connectors

package compare

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// trinoConfiguration raises the limits that 60 catalogs exceed. With the default internal queues, 10 queries fail.
const trinoConfiguration = `coordinator=true
node-scheduler.include-coordinator=true
http-server.http.port=%d
http-server.log.enabled=false
discovery.uri=http://127.0.0.1:%[1]d
web-ui.enabled=false
plugin.dir=%s
query.stage-count-warning-threshold=150
query.execution-policy=all-at-once
task.max-worker-threads=512
task.min-drivers=1024
exchange.client-threads=64
scheduler.http-client.max-connections-per-server=4000
scheduler.http-client.max-requests-queued-per-destination=16384
exchange.http-client.max-connections-per-server=2000
exchange.http-client.max-requests-queued-per-destination=16384
`

// trinoCatalog turns off query.reuse-connection, with which planning opens the connections one after another.
const trinoCatalog = `connector.name=postgresql
connection-url=jdbc:postgresql://%s/postgres?sslmode=disable&gssEncMode=disable&assumeMinServerVersion=15
connection-user=postgres
metadata.cache-ttl=24h
metadata.cache-missing=true
statistics.enabled=false
dynamic-filtering.enabled=false
query.reuse-connection=false
`

func (e *environment) startTrino(b *testing.B) product {
	prefix := testserver.FindCondaPrefix(b, "trino-server")
	home := filepath.Join(prefix, "opt", "trino-server")
	sourceLinks, server := e.startLinks(b, e.postgres.Address()), testserver.NewInstance(b, "trino")
	plugins := server.MakeDirectory("plugin")
	require.NoError(b, os.Symlink(filepath.Join(home, "plugin", "postgresql"), filepath.Join(plugins, "postgresql")))
	server.WriteFile("etc/config.properties", fmt.Sprintf(trinoConfiguration, server.Port, plugins))
	for index, proxy := range sourceLinks {
		server.WriteFile("etc/catalog/"+e.formatSourceName(index)+".properties", fmt.Sprintf(trinoCatalog, proxy.Addr()))
	}
	readTable := func(index int) error {
		_, err := queryTrino(b.Context(), server, fmt.Sprintf("SELECT * FROM %s.public.%[1]s LIMIT 1", e.formatSourceName(index)))
		return err
	}
	// Without node.bind-ip the server listens on every interface.
	server.StartServer(func() error { return readTable(0) }, filepath.Join(prefix, "bin", "java"), "-cp", filepath.Join(home, "lib", "*"),
		"-Xms8g", "-Xmx8g", "-Djdk.attach.allowAttachSelf=true", "-Djava.net.preferIPv4Stack=true", "-Duser.timezone=UTC",
		"-Dconfig=etc/config.properties", "-Dnode.environment=benchmark", "-Dnode.id=trino", "-Dnode.bind-ip=127.0.0.1",
		"-Dnode.internal-address=127.0.0.1", "-Dnode.external-address=127.0.0.1", "io.trino.server.TrinoServer")
	// This fills the cache of each catalog's metadata.
	var group errgroup.Group
	for index := range e.sourceCount {
		group.Go(func() error { return readTable(index) })
	}
	require.NoError(b, group.Wait())

	return product{links: sourceLinks, sources: e.postgres.Instance, coordinator: server, fetchPage: func(ctx context.Context, next position) ([]testserver.CorpusRow, string, error) {
		var branches []string
		last := "TIMESTAMP '" + next.last.Time.Format("2006-01-02 15:04:05.000000") + " UTC'"
		for index := range e.sourceCount {
			// An OR of the two ranges would keep the LIMIT from being pushed down.
			for _, condition := range []string{fmt.Sprintf("time = %s AND id > %d", last, next.last.ID), "time > " + last} {
				branches = append(branches, fmt.Sprintf("SELECT * FROM %s.public.%[1]s WHERE %s", e.formatSourceName(index), condition))
			}
		}
		data, err := queryTrino(ctx, server,
			fmt.Sprintf("SELECT * FROM (%s) ORDER BY time, id LIMIT %d", strings.Join(branches, " UNION ALL "), pageSize))
		rows := make([]testserver.CorpusRow, len(data))
		for index := range rows {
			row, timeText := &rows[index], ""
			decodeErr := json.Unmarshal(data[index], &[]any{&row.ID, &timeText, &row.Custodian, &row.Amount, &row.Text})
			var parseErr error
			row.Time, parseErr = time.Parse("2006-01-02 15:04:05 MST", timeText)
			err = errors.Join(err, decodeErr, parseErr)
		}
		return rows, "", err
	}}
}

// queryTrino returns each row as a JSON array.
func queryTrino(ctx context.Context, server *testserver.Instance, statement string) (rows []json.RawMessage, err error) {
	method, address := http.MethodPost, "http://"+server.Address()+"/v1/statement"
	for address != "" {
		var reply struct {
			NextURI string
			Data    []json.RawMessage
			Error   *struct{ Message string }
		}
		if err := fetchJSON(ctx, method, address, statement, http.Header{"X-Trino-User": {"benchmark"}}, &reply); err != nil {
			return nil, err
		}
		if reply.Error != nil {
			return nil, errors.New(reply.Error.Message)
		}
		rows, method, address, statement = append(rows, reply.Data...), http.MethodGet, reply.NextURI, ""
	}
	return rows, nil
}
