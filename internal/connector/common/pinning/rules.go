package pinning

import (
	"net/url"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// rule adds a setting to the hashes of the streams that depend on it. Tokens store the result, so a rule must not change for a
// setting that a release has.
type rule func(*hasher, setting)

// ignoreHarmless is the rule of a setting that decides no order, key or match.
func ignoreHarmless(*hasher, setting) {}

// ignorePinnedByPlan is the rule of a setting that source.Capabilities.CursorFormat holds, or that plan.Plan.CheckSource compares.
func ignorePinnedByPlan(*hasher, setting) {}

func pinForAllStreams(h *hasher, s setting) { h.Common += s.computeHash() }

func pinForTimeOrders(h *hasher, s setting) { h.TimeOrders += s.computeHash() }

func (h *hasher) hasPreset() bool {
	return slices.ContainsFunc(h.values, func(value config.Value) bool { return value.Keys[0] == "preset" })
}

// pinUnlessDefault returns pinForAllStreams for a setting that has defaultText unless a preset gives it another.
func pinUnlessDefault(defaultText string) rule {
	return func(h *hasher, s setting) {
		if h.hasPreset() || s.Text != defaultText {
			pinForAllStreams(h, s)
		}
	}
}

// pinForFieldInKey is the rule of a mapping whose keys are the names of fields.
func pinForFieldInKey(h *hasher, s setting) { h.ValueByField[s.subkeys[0]] += s.computeHash() }

// pinFieldPath is pinForFieldInKey for a value whose default is the name of its field.
func pinFieldPath(h *hasher, s setting) {
	if s.Text != s.subkeys[0] && s.Text != "" {
		pinForFieldInKey(h, s)
	}
}

// pinForFieldInValue is the rule of a list of the names of fields.
func pinForFieldInValue(h *hasher, s setting) {
	s.Index = 0
	h.ValueByField[s.Text] += s.computeHash()
}

// pinForFields returns the rule of a setting that fills the fields with these names.
func pinForFields(names ...string) rule {
	return func(h *hasher, s setting) {
		for _, name := range names {
			h.ValueByField[name] += s.computeHash()
		}
	}
}

// pinDocumentDates pins the setting since token format 7. It decides which objects a predicate on the time matches.
func pinDocumentDates(h *hasher, s setting) {
	var isEnabled bool
	if yaml.Unmarshal([]byte(s.Text), &isEnabled) == nil && !isEnabled && s.Text != "" {
		hash := xxh3.HashString("document_dates: false")
		h.ValueByField[source.TimeField] += hash
		h.LaterByField[source.TimeField] += hash
	}
}

var pinForAttachments = pinForFields(email.FieldAttachments, email.FieldAttachmentText)

func (h *hasher) addToTimeFields(hashByField map[string]uint64, s setting) {
	for _, field := range h.capabilities.Schema {
		if field.Type == query.Time && field.Traits&query.TraitAlias == 0 {
			hashByField[field.Name] += s.computeHash()
		}
	}
}

func pinForTimeValues(h *hasher, s setting) { h.addToTimeFields(h.ValueByField, s) }

func pinForTimePushdown(h *hasher, s setting) { h.addToTimeFields(h.PushdownByField, s) }

func pinForPushdownInKey(h *hasher, s setting) { h.PushdownByField[s.subkeys[0]] += s.computeHash() }

func pinForAnyPushdown(h *hasher, s setting) {
	for _, field := range h.capabilities.Schema {
		h.PushdownByField[field.Name] += s.computeHash()
	}
}

// pinDetail pins a setting under details.NAME for the fields that this detail fills.
func pinDetail(h *hasher, s setting) {
	const fieldsIndex, nameIndex = 2, 3
	isFieldPath := func(keys []string) bool {
		return len(keys) > nameIndex && slices.Equal(keys[:fieldsIndex], s.Keys[:fieldsIndex]) && keys[fieldsIndex] == "fields"
	}
	switch s.Keys[min(fieldsIndex, len(s.Keys)-1)] {
	case "total", "total_is_estimate":
	case "attachments", "attachment_lists":
		pinForAttachments(h, s)
	case "unsearchable":
		pinForFields(query.UnsearchablePartsField)(h, s)
	case "fields":
		h.ValueByField[s.Keys[nameIndex]] += s.computeHash()
	default:
		for _, value := range h.values {
			if isFieldPath(value.Keys) {
				h.ValueByField[value.Keys[nameIndex]] += s.computeHash()
			}
		}
	}
}

// pinSupplement pins a setting under supplement like that of a detail.
func pinSupplement(h *hasher, s setting) {
	for _, value := range h.values {
		isFieldPath := len(value.Keys) > 2 && value.Keys[0] == "supplement" && value.Keys[1] == "fields"
		if isFieldPath && (!slices.Contains(s.subkeys, "fields") || slices.Equal(s.Keys, value.Keys)) {
			h.ValueByField[value.Keys[2]] += s.computeHash()
		}
	}
}

var (
	// predicatePlaceholderPattern matches a placeholder such as {owner.eq}, and captures the field.
	predicatePlaceholderPattern = regexp.MustCompile(`\{([A-Za-z_][\w.-]*)\.\w+\}`)
	solePlaceholderPattern      = regexp.MustCompile(`^\{[\w-]+\}$`)
)

// pinPredicates pins a template for the fields whose predicates fill it, and reports whether it has any. It is sent only with those.
func pinPredicates(h *hasher, s setting) bool {
	matches := predicatePlaceholderPattern.FindAllStringSubmatch(s.Text, -1)
	for _, match := range matches {
		h.PushdownByField[match[1]] += s.computeHash()
	}
	return len(matches) > 0
}

// pinParameter is the rule of a template in the query, the body or the filter clauses of a REST request.
func pinParameter(h *hasher, s setting) {
	if !sortNamePattern.MatchString(normalizeName(s.subkeys...)) { // The order of any other list has no effect.
		s.Index = 0
	}
	switch {
	case pinPredicates(h, s), solePlaceholderPattern.MatchString(s.Text):
	case !isHarmlessParameter(s, h.values):
		pinForAllStreams(h, s)
	case resourceTokenPattern.MatchString(normalizeName(s.subkeys...)):
		h.Format5Scope += s.computeHash()
	}
}

// pinURLParameters pins the query of a REST source's url, which every request has, as if request.query held it, and the scope in its path.
func pinURLParameters(h *hasher, s setting) {
	address, err := url.Parse(s.Text)
	if err != nil { // The connector has refused such a url.
		return
	}
	if !h.hasPreset() { // The url of a preset is the root of its server.
		pinScopeSegments(h, address.EscapedPath())
	}
	for name, values := range address.Query() {
		for index, text := range values {
			pinParameter(h, setting{Value: config.Value{Keys: []string{"request", "query", name}, Index: index, Text: text}, subkeys: []string{name}})
		}
	}
}

// pinHeader takes a constant header for a credential, unless it sorts or selects rows, or is Prefer, by which some APIs select the form
// of their ids.
func pinHeader(h *hasher, s setting) {
	if name := normalizeName(s.subkeys[0]); !pinPredicates(h, s) && (name == "prefer" || sortNamePattern.MatchString(name) || scopeHeaderPattern.MatchString(name)) {
		pinParameter(h, s)
	}
}
