package client_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func TestIterationFailsIfItsLastPageLacksASource(t *testing.T) {
	for code, isError := range map[api.SourceCode]bool{api.SourceUnsupportedOrder: true, api.SourceDropped: false} {
		handler := apitest.NewHandler(1)
		handler.Intercept(apitest.Reply(api.Page{Rows: handler.Rows, PageInfo: api.PageInfo{
			PageToken: "a", StopReason: api.StopEnd, UnavailableSources: []api.SourceFailure{{Source: "files", Code: code}},
		}}))
		var errs []error
		for _, err := range newClient(t, handler, client.Options{}).IterateRows(t.Context(), zebraRequest) {
			errs = append(errs, err)
		}
		if !isError {
			assert.Equal(t, []error{nil}, errs)
			continue
		}
		require.Len(t, errs, 2)
		var problem *api.Problem
		require.ErrorAs(t, errs[1], &problem)
		assert.Equal(t, "files", problem.Sources[0].Source)
	}
}
