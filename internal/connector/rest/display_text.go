package rest

import (
	"html"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

var (
	// technicalMemberPattern matches the members of a Jira object that its page does not show.
	technicalMemberPattern = regexp.MustCompile(`^(self|id|type|.*Id|.*Urls?|_links|timeZone|accountType|colorName)$`)
	// mentionPattern captures the name in Jira's HTML for a mention.
	mentionPattern = regexp.MustCompile(`<a [^<>]*class="user-hover[ "][^<>]*>([^<]+)`)
	// inlineNodeTypes are the nodes of Atlassian Document Format that continue a line.
	inlineNodeTypes = []string{"text", "mention", "emoji", "inlineCard", "status", "date", "mediaInline"}
)

func isDocumentTree(found gjson.Result) bool {
	return found.IsObject() && found.Get("type").Str == "doc" && found.Get("content").IsArray()
}

// readDocumentTree returns the text of a tree in Atlassian Document Format, followed by the targets of its links.
func readDocumentTree(root gjson.Result) string {
	var text, links strings.Builder
	var readNode func(node gjson.Result)
	readNode = func(node gjson.Result) {
		text.WriteString(node.Get("text").Str)
		for _, name := range []string{"text", "title", "alt", "url"} {
			if shown := node.Get("attrs." + name).Str; shown != "" {
				text.WriteString(" " + shown + " ")
			}
		}
		for _, target := range node.Get("marks.#.attrs.href").Array() {
			links.WriteString("\n" + target.Str)
		}
		for _, child := range node.Get("content").Array() {
			readNode(child)
		}
		if !slices.Contains(inlineNodeTypes, node.Get("type").Str) {
			text.WriteByte('\n')
		}
	}
	readNode(root)
	return strings.TrimSpace(text.String()) + links.String()
}

// listCustomValues implements the path "@jira_custom_values". It returns the texts and numbers that the custom fields of an issue show.
func listCustomValues(fields, _ string) string {
	var values []string
	for name, found := range gjson.Parse(fields).ForEach {
		if strings.HasPrefix(name.Str, "customfield_") {
			values = appendShownValues(values, found)
		}
	}
	return formatArray(values)
}

// hasAssetReferences implements the path "@jira_has_assets". It is true if a custom field holds objects of Assets, of which the API gives only ids.
func hasAssetReferences(fields, _ string) string {
	for name, found := range gjson.Parse(fields).ForEach {
		if strings.HasPrefix(name.Str, "customfield_") && found.Type == gjson.JSON &&
			slices.ContainsFunc(found.Array(), func(element gjson.Result) bool { return element.Get("objectId").Exists() }) {
			return "true"
		}
	}
	return "false"
}

// appendShownValues appends the JSON strings of the scalars in found.
func appendShownValues(values []string, found gjson.Result) []string {
	switch {
	case isDocumentTree(found):
		return append(values, formatString(readDocumentTree(found)))
	case found.Type == gjson.JSON:
		for name, member := range found.ForEach {
			if !technicalMemberPattern.MatchString(name.Str) {
				values = appendShownValues(values, member)
			}
		}
	case getScalarText(found) != "":
		return append(values, formatString(getScalarText(found)))
	}
	return values
}

// listMentions implements the path "@jira_mentions". It returns the names of the people whom the HTML strings in rendered mention.
func listMentions(rendered, _ string) string {
	var names []string
	for _, value := range appendShownValues(nil, gjson.Parse(rendered)) {
		for _, found := range mentionPattern.FindAllStringSubmatch(gjson.Parse(value).Str, -1) {
			names = append(names, formatString(html.UnescapeString(found[1])))
		}
	}
	slices.Sort(names)
	return formatArray(slices.Compact(names))
}

// listDisplayValues implements the path "@display_values:NAME,NAME". It returns what a ServiceNow form shows for each column of record,
// except those that excludedNames lists.
func listDisplayValues(record, excludedNames string) string {
	var values []string
	excluded := strings.Split(excludedNames, ",")
	for name, column := range gjson.Parse(record).ForEach {
		if column.IsObject() {
			column = column.Get("display_value")
		}
		if text := getScalarText(column); text != "" && text != "true" && text != "false" && !slices.Contains(excluded, name.Str) {
			values = append(values, formatString(text))
		}
	}
	return formatArray(values)
}
