package apiclient

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// partlyStoppedFleet answers for the hosts whose names begin with "running".
type partlyStoppedFleet struct{}

func (partlyStoppedFleet) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(request.URL.Host, "running") {
		return nil, errors.New("connection refused")
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"rows":[],"complete":true}`))}, nil
}

func TestRequestsOfAdjacentStoppedNodesSpreadOverTheOthers(t *testing.T) {
	const groupSize, requestCount = 10, 1000
	var nodeURLs []string
	for _, state := range []string{"stopped", "running"} {
		for index := range groupSize {
			nodeURLs = append(nodeURLs, fmt.Sprintf("http://%s-%d.invalid", state, index))
		}
	}
	client := New(nodeURLs, Timeouts{Attempt: time.Minute, Page: time.Minute}, partlyStoppedFleet{})
	countByNode := map[string]int{}
	for range requestCount {
		reply := client.Search(t.Context(), &api.SearchRequest{})
		require.Empty(t, reply.Failure)
		countByNode[reply.Node]++
	}
	require.Len(t, countByNode, groupSize)
	for node, count := range countByNode {
		require.Less(t, count, 3*requestCount/groupSize, node)
	}
}
