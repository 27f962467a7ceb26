package conformance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// ListMatches returns the rows of request that the engine would deliver.
func ListMatches(t testing.TB, connector source.Connector, request source.PageRequest) []Row {
	t.Helper()
	return selectRows(ReadRows(t, connector, request), request.Residual)
}

// CheckLocators checks that the locators of located, which request has given, fetch the rows of expected.
func CheckLocators(t testing.TB, connector source.Connector, request source.PageRequest, located, expected []Row) {
	t.Helper()
	for _, row := range located {
		require.NotEmpty(t, row.Locator, "the locator of row %s", row.ID)
		request.Locators = append(request.Locators, row.Locator)
	}
	fetched, next, err := FetchRows(t.Context(), connector, request)
	require.NoError(t, err)
	require.False(t, next.Valid)
	describeRows := func(rows []Row) (descriptions []string) {
		for _, row := range rows {
			descriptions = append(descriptions, string(row.JSON)+row.Locator)
		}
		slices.Sort(descriptions)
		return descriptions
	}
	require.Equal(t, describeRows(expected), describeRows(fetched))
}

// testLocators fetches consecutive rows and scattered ones, on a connector that has seen no request.
func (s *suite) testLocators(t *testing.T, order source.Order) {
	request := source.PageRequest{Order: order}
	rows := slices.DeleteFunc(ReadRows(t, s.OpenConnector(t), request), func(row Row) bool { return row.Locator == "" })
	require.NotEmpty(t, rows)
	for _, stride := range []int{1, 3, 40} {
		var located []Row
		for index := 0; index < len(rows) && len(located) < 50; index += stride {
			located = append(located, rows[index])
		}
		CheckLocators(t, s.OpenConnector(t), request, located, located)
	}
}
