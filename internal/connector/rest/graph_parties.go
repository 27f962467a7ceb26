package rest

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// listGraphParties implements the path "@graph_parties", which the preset graph_mail uses. It turns a message of Microsoft
// Graph into an object with the member email.FieldOtherParties and its display names, as an IMAP source has them.
func listGraphParties(message, _ string) string {
	header := email.Header{}
	for _, field := range gjson.Get(message, "internetMessageHeaders").Array() {
		header.Add(field.Get("name").String(), field.Get("value").String())
	}
	people := email.NewPart(header, nil).ListOtherParties(gjson.Get(message, "body.content").String())
	valuesByName := map[string][]string{}
	for _, member := range people.ListMembers(email.FieldOtherParties) {
		if len(member.Values) > 0 {
			valuesByName[member.Name] = member.Values
		}
	}
	encoded, _ := json.Marshal(valuesByName) // Strings always encode.
	return string(encoded)
}

// lacksGraphAddress implements the path "@graph_lacks_address". It is true if parties, a recipient of Microsoft Graph or an array of
// them, has one with only a name. The matcher itself recognizes an address of Exchange, such as /O=NORTH/CN=DANA.
func lacksGraphAddress(parties, _ string) string {
	return strconv.FormatBool(slices.ContainsFunc(gjson.Parse(parties).Array(), func(party gjson.Result) bool {
		address, name := party.Get("emailAddress.address").Str, party.Get("emailAddress.name").Str
		return name != "" && (address == "" || address == name && !strings.Contains(address, "@"))
	}))
}
