package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// fetchStreamFormat returns the format of the reply to request.
func fetchStreamFormat(t *testing.T, connector source.Connector, request source.PageRequest) source.StreamFormat {
	request.ReplyStreamFormat = new(source.StreamFormat)
	_, _, err := conformance.FetchRows(t.Context(), connector, request)
	require.NoError(t, err)
	require.NotZero(t, *request.ReplyStreamFormat)
	return *request.ReplyStreamFormat
}

func TestFetchPageRefusesAnotherStreamFormat(t *testing.T) {
	t.Parallel()
	entry := serveCases(t)
	connector := openConnector(t, startGateway(t, "", entry).entry)
	request := source.PageRequest{Order: source.OrderNewest}
	request.StreamFormat = fetchStreamFormat(t, connector, request)
	require.Equal(t, request.StreamFormat, fetchStreamFormat(t, connector, request))

	reconfigured := openConnector(t, startGateway(t, "", strings.ReplaceAll(entry, "created", "updated")).entry)
	conformance.RequireFailure(t, reconfigured, request, api.SourceReconfigured, "other settings")
}

// A walk reads the rows without a time by adding such a predicate to its filter.
func TestPredicateOnTheKeyKeepsTheStreamFormat(t *testing.T) {
	t.Parallel()
	connector := openConnector(t, startGateway(t, "", serveCases(t)).entry)
	request := source.PageRequest{Order: source.OrderNewest}
	request.StreamFormat = fetchStreamFormat(t, connector, request)
	request.Filter = conformance.BindQuery(t, "-time>=1900-01-01", connector.Capabilities().Schema)
	require.Equal(t, request.StreamFormat, fetchStreamFormat(t, connector, request))
}
