package rest

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// gjson keeps its modifiers in a map without a lock, so they must be added before any path is evaluated.
func init() {
	gjson.AddModifier("graph_parties", listGraphParties)
	gjson.AddModifier("positive_integers", selectPositiveIntegers)
	gjson.AddModifier("trim_angle_brackets", trimAngleBrackets)
}

// trimAngleBrackets implements the path "@trim_angle_brackets". It leaves a value other than a string unchanged.
func trimAngleBrackets(json, _ string) string {
	if parsed := gjson.Parse(json); parsed.Type == gjson.String {
		return formatString(strings.Trim(parsed.Str, "<> "))
	}
	return json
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
