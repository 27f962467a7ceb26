package source

// KeyRules selects how a connector derives the time of a row and orders rows of equal time. A walk keeps the rules of the release
// that began it, because a row whose key changes can pass its position. The gateway's protocol holds these values.
type KeyRules string

// The rules are named after the last token format that had them.
const (
	KeyRulesCurrent KeyRules = ""
	KeyRulesFormat3 KeyRules = "format3"
	KeyRulesFormat1 KeyRules = "format1"
)

// KeyRulesTruncatedTime is KeyRulesCurrent, except that PostgreSQL truncates a text time instead of rounding it. Only a source whose
// time has query.TraitLenientAtSource gets it.
const KeyRulesTruncatedTime KeyRules = "truncated_time"
