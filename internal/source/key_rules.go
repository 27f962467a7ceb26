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

// KeyRulesTruncatedTime is KeyRulesCurrent, except that PostgreSQL truncates a text time instead of rounding it, and that IMAP reads
// a clock after a word in a Date header. Only a source whose time has query.TraitLenientFilter gets it.
const KeyRulesTruncatedTime KeyRules = "truncated_time"

// KeyRulesIndexedKeywords is KeyRulesCurrent, except that OpenSearch omits the documents without an indexed keyword, as it did for token format 4.
// The turns of an interleave depend on the rows that a source sends, so a stored token needs the same ones.
const KeyRulesIndexedKeywords KeyRules = "indexed_keywords"

// HasCurrentTieOrder is true for KeyRulesCurrent, and for its variants that only a connector tells apart.
func (r KeyRules) HasCurrentTieOrder() bool { return r != KeyRulesFormat1 && r != KeyRulesFormat3 }
