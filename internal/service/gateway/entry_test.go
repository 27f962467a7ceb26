package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestPrintedEntryKeepsAScopeWithTheSyntaxOfAVariable(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(store.Close)
	for prefix, expected := range map[string]string{
		"$${tenant}/": "${tenant}/", "$${tenant:-north}/": "${tenant:-north}/", "$$${tenant}/$${year}": "$${tenant}/${year}", "US$/${1}/${": "US$/${1}/${",
	} {
		running := startGateway(t, "", "{name: files, type: s3, url: '"+store.URL+"/records', prefix: '"+prefix+"'}")
		describer, canDescribe := source.As[source.ScopeDescriber](openConnector(t, running.entry))
		require.True(t, canDescribe)
		assert.Contains(t, describer.DescribeScope(), strconv.Quote(expected))
	}
}
