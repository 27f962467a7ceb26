package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestReadingsOfAnHTMLFieldAreReserved(t *testing.T) {
	row := `{"id": 1, "body": "` + strings.Repeat("a<del>b</del> ", 10_000) + `"}`
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [`+row+`]}`)
	opened := openConnector(t, mock.url, cursorPaging+"response: {rows: rows, html_fields: [body]}\n"+commonEntry)
	_, _, err := fetchRows(t, opened, source.PageRequest{Memory: new(memoryBudget(4 * len(row)))})
	require.Same(t, errNoMemory, err)
	rows, _, err := fetchRows(t, opened, source.PageRequest{Memory: new(memoryBudget(20 * len(row)))})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}
