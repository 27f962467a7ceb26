package imap

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// A name in exclude_folders that matches nothing may be mistyped, or may be meant for another mailbox. Searching a folder with nearly
// that name could disclose it, and leaving it out could lose its mail. So it is withheld like a refused folder.

// minEditedLength is the length from which one differing letter suggests a typing error. Shorter names, such as Junk and June, often differ so.
const minEditedLength = 5

// withholdSimilarFolders divides covered, which holds the folders of the source among listed, into those to read and those to withhold.
func (c *connector) withholdSimilarFolders(listed, covered []listEntry) (remaining []listEntry, withheld []folder) {
	unmatchedNames := c.listUnmatchedExclusions(listed)
	for _, entry := range covered {
		if slices.ContainsFunc(unmatchedNames, entry.isNearlyWithin) {
			entry.withholdingCause = causeSimilarName
			withheld = append(withheld, entry.folder)
		} else {
			remaining = append(remaining, entry)
		}
	}
	return remaining, withheld
}

func (c *connector) listUnmatchedExclusions(listed []listEntry) []string {
	return slices.DeleteFunc(slices.Clone(c.options.ExcludeFolders), func(name string) bool {
		return slices.ContainsFunc(listed, func(entry listEntry) bool { return entry.isWithin(name) })
	})
}

// isNearlyWithin is isWithin for a name that may be mistyped, have other delimiters, or lack the prefix that mail clients do not show.
func (e listEntry) isNearlyWithin(name string) bool {
	splitPath := func(path string) []string {
		return strings.FieldsFunc(strings.ToLower(norm.NFC.String(strings.TrimSpace(path))), func(character rune) bool {
			return character == '/' || strings.ContainsRune(e.delimiter, character)
		})
	}
	parts, excluded := splitPath(e.name), []rune(strings.Join(splitPath(strings.TrimSuffix(name, "*")), "/"))
	for length := 1; length <= len(parts); length++ {
		hasHiddenPrefix := length > 1 && slices.Contains([]string{"inbox", "[gmail]", "[google mail]"}, parts[0])
		if isTypingError([]rune(strings.Join(parts[:length], "/")), excluded) ||
			hasHiddenPrefix && isTypingError([]rune(strings.Join(parts[1:length], "/")), excluded) {
			return true
		}
	}
	return false
}

// isTypingError reports whether left and right are equal but for one character, or the order of two adjacent ones, and no digit differs.
func isTypingError(left, right []rune) bool {
	allowsEdit := max(len(left), len(right)) >= minEditedLength
	for len(left) > 0 && len(right) > 0 && left[0] == right[0] {
		left, right = left[1:], right[1:]
	}
	for len(left) > 0 && len(right) > 0 && left[len(left)-1] == right[len(right)-1] {
		left, right = left[:len(left)-1], right[:len(right)-1]
	}
	switch {
	case slices.ContainsFunc(slices.Concat(left, right), unicode.IsDigit):
		return false
	case len(left) == 2 && len(right) == 2:
		return left[0] == right[1] && left[1] == right[0]
	case allowsEdit:
		return len(left) <= 1 && len(right) <= 1
	default:
		return len(left)+len(right) == 0
	}
}
