// Package namepattern interprets a list of sources: names, patterns such as mail-*, and exclusions such as -mail-fr.
// A source name starts with a letter or a digit and holds none of *?[, so the forms cannot be confused.
package namepattern

import (
	"path"
	"slices"
	"strings"
)

// exclusionPrefixes holds the minus sign, its typographic forms, and the exclamation mark.
const exclusionPrefixes = "-!‐‑–—−"

// negatedClassReplacer converts a shell's negated class for path.Match, which requires a leading hyphen to be escaped.
var negatedClassReplacer = strings.NewReplacer("[!-", `[^\-`, "[!", "[^")

// Entry is one element of a list.
type Entry struct {
	// Pattern has the syntax of path.Match. As in a shell, [!a-z] is a negated class too.
	Pattern     string
	IsExclusion bool
}

// List selects the names that match an entry and no exclusion, whatever the order of the entries. If it has only
// exclusions, or is empty, it selects every other name.
type List []Entry

// Parse returns the list of texts.
func Parse(texts []string) List {
	list := make(List, len(texts))
	for index, text := range texts {
		pattern := strings.TrimLeft(text, exclusionPrefixes)
		list[index] = Entry{Pattern: pattern, IsExclusion: len(pattern) < len(text)}
	}
	return list
}

// IsName reports whether the entry selects one source by its name.
func (e Entry) IsName() bool { return !e.IsExclusion && !strings.ContainsAny(e.Pattern, "*?[") }

// IsWellFormed reports whether the pattern has valid syntax.
func (e Entry) IsWellFormed() bool {
	_, err := path.Match(negatedClassReplacer.Replace(e.Pattern), "")
	return err == nil
}

// Matches reports whether the pattern matches name. A malformed pattern matches nothing.
func (e Entry) Matches(name string) bool {
	isMatch, _ := path.Match(negatedClassReplacer.Replace(e.Pattern), name)
	return isMatch
}

// Selects reports whether the list selects name.
func (l List) Selects(name string) bool {
	if slices.ContainsFunc(l, func(entry Entry) bool { return entry.IsExclusion && entry.Matches(name) }) {
		return false
	}
	return !slices.ContainsFunc(l, func(entry Entry) bool { return !entry.IsExclusion }) ||
		slices.ContainsFunc(l, func(entry Entry) bool { return entry.Matches(name) })
}
