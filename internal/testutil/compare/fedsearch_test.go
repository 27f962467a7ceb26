//go:build connectors

package compare

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func (e *environment) startFedsearchOnOpenSearch(b *testing.B) product {
	keysFormat := "type: opensearch, url: 'http://%s', index: %s, id_field: id"
	switch {
	case e.sourceCount > baseSourceCount:
		keysFormat += ", limits: {max_concurrency: 32}" // The links have two file descriptors for each connection.
	case e.isUneven:
		keysFormat += ", limits: {max_concurrency: 300}" // Every page needs the largest sources, for which the default is 128.
	}
	return e.startFedsearch(b, e.openSearch.Instance, keysFormat)
}

func (e *environment) startFedsearchOnPostgres(b *testing.B) product {
	return e.startFedsearch(b, e.postgres.Instance,
		"type: postgres, dsn: 'postgres://postgres@%s/postgres?sslmode=disable', table: %s, id_column: id")
}

// startFedsearch starts one node. keysFormat takes the address and the name of a source.
func (e *environment) startFedsearch(b *testing.B, sources *testserver.Instance, keysFormat string) product {
	sourceLinks, node := e.startLinks(b, sources.Address()), testserver.NewInstance(b, "engine")
	binary := *binaryPath
	if binary == "" {
		binary = testserver.BuildBinary(b)
		keysFormat += ", ordered_by: id"
	}
	configuration := "token_key_file: token.keys\nauth: {mode: none}\nmemory_limit: 4GiB\nsource_timeout: 30s\nsources:\n"
	for index, proxy := range sourceLinks {
		name := e.formatSourceName(index)
		configuration += fmt.Sprintf("- {name: %s, max_cursor_bytes: 9, %s, %s}\n",
			name, fmt.Sprintf(keysFormat, proxy.Addr(), name), testserver.CorpusFieldsYAML)
	}
	node.WriteFile("token.keys", token.GenerateKey())
	configurationPath := node.WriteFile("fedsearch.yaml", configuration)
	if e.sourceCount > baseSourceCount {
		node.RunProgram(binary, "catalog", "--config", configurationPath)
	}
	node.StartServer(node.NewHTTPProbe("/readyz"), binary, "serve", "--config", configurationPath, "--listen", node.Address())
	nodeClient, err := client.New("http://"+node.Address(), client.Options{HTTPClient: httpClient, MaxAttempts: 1})
	require.NoError(b, err)

	return product{
		links: sourceLinks, sources: sources, coordinator: node, startTokens: e.listStartTokens(b, nodeClient),
		fetchPage: func(ctx context.Context, next position) ([]testserver.CorpusRow, string, error) {
			page, err := nodeClient.Search(ctx, api.SearchRequest{PageToken: next.token, PageSize: new(pageSize)})
			if err != nil {
				return nil, "", err
			}
			rows := make([]testserver.CorpusRow, len(page.Rows))
			for index, row := range page.Rows {
				if rows[index].ID, err = strconv.ParseInt(row.ID, 10, 64); err != nil {
					return nil, "", err
				}
				if err := json.Unmarshal(row.Fields, &rows[index]); err != nil {
					return nil, "", err
				}
			}
			return rows, page.NextPageToken, nil
		},
	}
}

func (e *environment) listStartTokens(b *testing.B, nodeClient *client.Client) []string {
	tokens := make([]string, startCount)
	request := api.SearchRequest{Query: cmp.Or(e.word, "*"), Order: api.OrderOldest}
	for index := range tokens {
		// A token holds a forecast for a next page of its own page's size, so each start follows a page of pageSize.
		for _, size := range []int{e.startInterval - pageSize, pageSize} {
			request.PageSize = &size
			page, err := nodeClient.Search(b.Context(), request)
			require.NoError(b, err)
			require.Len(b, page.Rows, size)
			tokens[index], request = page.NextPageToken, api.SearchRequest{PageToken: page.NextPageToken}
		}
	}
	return tokens
}
