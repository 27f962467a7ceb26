package rest

import (
	"strconv"

	"github.com/tidwall/gjson"
)

// gjson keeps its modifiers in a map without a lock, so they must be added before any path is evaluated.
func init() {
	gjson.AddModifier("graph_parties", listGraphParties)
	gjson.AddModifier("graph_lacks_address", lacksGraphAddress)
	gjson.AddModifier("jira_custom_values", listCustomValues)
	gjson.AddModifier("jira_has_assets", hasAssetReferences)
	gjson.AddModifier("jira_parties", listJiraParties)
	gjson.AddModifier("jira_lacks_address", lacksJiraAddress)
	gjson.AddModifier("jira_mentions", listMentions)
	gjson.AddModifier("display_values", listDisplayValues)
	gjson.AddModifier("positive_integers", selectPositiveIntegers)
}

// selectPositiveIntegers implements the path "@positive_integers". It keeps the numbers and strings of array that are one.
func selectPositiveIntegers(array, _ string) string {
	var selected []string
	for _, element := range gjson.Parse(array).Array() {
		if number, err := strconv.ParseUint(getScalarText(element), 10, 32); err == nil && number > 0 {
			selected = append(selected, element.Raw)
		}
	}
	return formatArray(selected)
}
