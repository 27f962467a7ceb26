package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// requireChangedConstantRefused changes a constant that the query reads at the gateway, after the first page.
func requireChangedConstantRefused(t *testing.T, earlierValue, laterValue string) {
	mail := serveCorpus(t)
	earlier := newRoutedEngine(t, mail.merge(entrySettings{"constants.site": earlierValue}).formatYAML(t), true)
	later := newRoutedEngine(t, mail.merge(entrySettings{"constants.site": laterValue}).formatYAML(t), true)
	first := fetchPage(t, earlier, api.SearchRequest{Query: "NOT site:x", PageSize: new(3)})
	_, _, err := readRemainingRows(t, later, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(100)})
	require.True(t, isReconfigured(err), "the changed constant is not refused: %v", err)
}

func TestGatewayRefusesASettingWithAnotherHash(t *testing.T) {
	requireChangedConstantRefused(t, "site96", "site97")
}

// These two values are the first of a series whose stream formats have the same 16 bits of a hash.
func TestGatewayRefusesASettingWithTheSameShortHash(t *testing.T) {
	knownbug.Run(t, "the changed constant is not refused: <nil>", func(t *testing.T) { requireChangedConstantRefused(t, "site96", "site186") })
}
