package native

import (
	"context"
	"encoding/json"
	"time"

	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// GatewayValuesPath is the endpoint that lists the values of a field in all sources of a gateway.
	GatewayValuesPath = "_values"
	// GatewayScopesPath is the endpoint that states their scopes.
	GatewayScopesPath = "_scopes"
	// maxSummaryBytes holds about 400,000 mailboxes.
	maxSummaryBytes = 32 << 20
	summaryTimeout  = 5 * time.Second
)

// fetchSummaries returns the reply of the endpoint at path, by the name of each source at the gateway. The sources of a
// site share a request that is in flight, so the caller must not modify the result.
func fetchSummaries[T any](ctx context.Context, client *siteClient, path string, body []byte) (map[string]T, error) {
	results := client.summaryFetches.DoChan(path+string(body), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), summaryTimeout)
		defer cancel()
		var summaryByName map[string]T
		response, err := client.postToAnyReplica(ctx, identityHeader, body, path)
		if err != nil {
			return summaryByName, err
		}
		defer response.Body.Close()
		encoded, err := httpsource.BufferBody(response, maxSummaryBytes, nil)
		if err == nil {
			err = json.Unmarshal(encoded, &summaryByName)
		}
		return summaryByName, err
	})
	select {
	case result := <-results:
		return result.Val.(map[string]T), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
