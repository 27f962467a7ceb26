package ledger

import "regexp"

// idRemarkPattern matches the result of source.FormatIDRemark.
var idRemarkPattern = regexp.MustCompile(`#ids:([0-9a-f]{8})`)

// SplitIDHash separates the hash of the settings that define the ids of a source from its scope. idHash is empty if the source has
// no such setting, and in a scope that version 0.7.0 has stated. Two scopes therefore differ by it only if both have one.
func SplitIDHash(scope string) (description, idHash string) {
	match := idRemarkPattern.FindStringSubmatch(scope)
	if match == nil {
		return scope, ""
	}
	return idRemarkPattern.ReplaceAllString(scope, ""), match[1]
}
