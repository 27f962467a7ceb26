package rest

import (
	"net/http"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestOtherReadingsOfAFieldArePossibleMatches(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [
		{"id": 1, "title": "<p>a wire<br>transfer<sup>1</sup> by CORP\\tsmith"},
		{"id": 2, "title": "https://filter.example/v2/url?u=https-3A__files.north-2Dstar.example_offer"},
		{"id": 3, "title": "Smith"}]}`)
	opened := openConnector(t, mock.url, cursorPaging+"response: {rows: rows, html_fields: [title]}\n"+titleEntry)
	conformance.CheckSearches(t, opened, map[string]string{
		`title:"wire transfer by corp smith"`: "1", "files.north-star.example": "2", "smith": "1 3", "NOT smith": "1 2",
	})
}
