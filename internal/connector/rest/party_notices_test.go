package rest

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

func TestSearchByAddressNamesAPresetWithoutAddresses(t *testing.T) {
	t.Parallel()
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if writer.Header().Set("X-Total-Count", "0"); request.URL.Query().Has("page") {
			return []object{}
		}
		return object{"issues": []object{}, "result": []object{}, "total_count": 0, "isLast": true}
	})
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		hasNotice := func(entry, text string) bool {
			page, err := openEngine(openConnector(t, server.url, entry)).Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: text})
			require.NoError(t, err)
			defer page.Release()
			return slices.ContainsFunc(page.Notices, func(notice api.SourceFailure) bool { return notice.Code == "no_addresses" && notice.Source == "s00" })
		}
		for _, preset := range []string{"redmine", "gitea", "servicenow"} {
			for text, expected := range map[string]bool{
				"participants:dana@north.example": true, "dana@north.example": true, "fee OR assignee:@north.example": true, "-author:*@north.example": true,
				"participants:dweiss": false, "text:dana@north.example author:dweiss": false, "fee": false, `"price @ 5"`: false,
			} {
				assert.Equal(t, expected, hasNotice(presetEntries[preset], text), "%s: %s", preset, text)
			}
		}
		assert.False(t, hasNotice(presetEntries["jira"], "author:dana@north.example"))
		assert.False(t, hasNotice(presetEntries["gitea"]+"response: {fields: {author: user.email}}", "author:dana@north.example"))
	})
}
