//go:build connectors

package compare

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// httpClient keeps a connection for each client.
var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * startCount, DisableCompression: true}}

var jsonHeader = http.Header{"Content-Type": {"application/json"}}

func fetchJSON(ctx context.Context, method, address, body string, header http.Header, target any) error {
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = header
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %.400s", response.StatusCode, reply)
	}
	return json.Unmarshal(reply, target)
}

// startCrossClusterSearch makes a page one round trip, in which every cluster sends a page of whole documents.
func (e *environment) startCrossClusterSearch(b *testing.B) product {
	return e.connectClusters(b, true)
}

// startCrossClusterPhases makes a page three round trips, in the last of which only the documents of the page are fetched.
func (e *environment) startCrossClusterPhases(b *testing.B) product {
	return e.connectClusters(b, false)
}

// connectClusters makes each index a remote cluster of the coordinator.
func (e *environment) connectClusters(b *testing.B, minimizesRoundTrips bool) product {
	sourceLinks, coordinator := e.startLinks(b, e.openSearch.TransportAddress), e.coordinator
	remotes, removals := map[string]any{}, map[string]any{}
	var indexes []string
	for index, proxy := range sourceLinks {
		alias := fmt.Sprintf("%.1s%d", strconv.FormatBool(minimizesRoundTrips), index)
		remotes[alias] = map[string]any{"mode": "proxy", "proxy_address": proxy.Addr().String(), "proxy_socket_connections": 1}
		removals[alias+".*"] = nil
		indexes = append(indexes, alias+":"+e.formatSourceName(index))
	}
	applySettings := func(remotes map[string]any) {
		settings, err := json.Marshal(map[string]any{"transient": map[string]any{"cluster.remote": remotes}})
		require.NoError(b, err)
		require.NoError(b, fetchJSON(context.Background(), http.MethodPut, "http://"+coordinator.Address()+"/_cluster/settings",
			string(settings), jsonHeader, new(any)))
	}
	applySettings(remotes)
	b.Cleanup(func() { applySettings(removals) })
	// Without the last two parameters, the phases would query 5 shards of a node at a time, after a further round trip.
	address := fmt.Sprintf("http://%s/%s/_search?ccs_minimize_roundtrips=%t&allow_partial_search_results=false&filter_path=hits.hits._source"+
		"&max_concurrent_shard_requests=%d&pre_filter_shard_size=%[4]d", coordinator.Address(), strings.Join(indexes, ","), minimizesRoundTrips, e.sourceCount+1)
	clause := `{"match_all": {}}`
	if e.word != "" {
		clause = fmt.Sprintf(`{"bool": {"filter": {"term": {"text": %q}}}}`, e.word)
	}

	return product{links: sourceLinks, sources: e.openSearch.Instance, coordinator: coordinator.Instance, fetchPage: func(ctx context.Context, next position) (rows []testserver.CorpusRow, _ string, err error) {
		var reply struct {
			Hits struct {
				Hits []struct {
					Source testserver.CorpusRow `json:"_source"`
				}
			}
		}
		body := fmt.Sprintf(`{"size": %d, "query": %s, "sort": ["time", "id"], "track_total_hits": false, "search_after": [%d, %d]}`,
			pageSize, clause, next.last.Time.UnixMilli(), next.last.ID)
		err = fetchJSON(ctx, http.MethodPost, address, body, jsonHeader, &reply)
		for _, hit := range reply.Hits.Hits {
			rows = append(rows, hit.Source)
		}
		return rows, "", err
	}}
}
