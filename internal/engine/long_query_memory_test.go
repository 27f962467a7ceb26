package engine

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

const (
	longQuerySourceCount = 60
	longQueryMemoryLimit = 128 << 20
)

func buildLongQuery() string {
	terms := []string{matchQuery}
	for index := range 700 {
		terms = append(terms, fmt.Sprintf("tag:u%d.first.last.sub.example.com", index))
	}
	return strings.Join(terms, " OR ")
}

// requireBoundedAdmission calls admit until it is refused, and expects that before the filters of the admitted requests take a sixth
// of the memory. It then expects an admission after a release.
func requireBoundedAdmission[Result interface{ Release() }](t *testing.T, admit func() (Result, error)) {
	t.Helper()
	var admitted []Result
	result, err := admit()
	for ; err == nil; result, err = admit() {
		admitted = append(admitted, result)
		require.Less(t, len(admitted)*longQuerySourceCount*len(buildLongQuery()), longQueryMemoryLimit/6)
	}
	requireProblem(t, err, api.CodeOverloaded, "")
	for _, held := range admitted {
		held.Release()
	}
	result, err = admit()
	require.NoError(t, err)
	result.Release()
}

func TestExplanationsOfALongQueryLeaseTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newLimitedEngine(t, newTestSources(longQuerySourceCount, 2, func(int, *testSource) {}), longQueryMemoryLimit)
		requireBoundedAdmission(t, func() (*Explanation, error) {
			return node.Explain(t.Context(), Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{Query: buildLongQuery()}})
		})
	})
}

func TestPagesOfALongQueryLeaseTheMemoryOfTheirFilters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newLimitedEngine(t, newTestSources(longQuerySourceCount, 2, func(int, *testSource) {}), longQueryMemoryLimit)
		requireBoundedAdmission(t, func() (*Page, error) {
			return node.Search(t.Context(), Caller{}, &api.SearchRequest{Query: buildLongQuery(), PageSize: new(200)})
		})
	})
}
