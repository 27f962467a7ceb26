package config

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/namepattern"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
)

// grantPatternSyntax matches the patterns whose literal characters can occur in a source name.
var grantPatternSyntax = regexp.MustCompile(`^(?:[A-Za-z0-9*?\\]|\[.+\])(?:[A-Za-z0-9*?\\._-]|\[.+\])*$`)

// validateGrants refuses a grant that could give wider access than its author intended. If previous is not nil, it narrows that
// grant instead: refusing a reload would keep serving the sources and the grants that the file withdraws.
func (c *Config) validateGrants(grants element, previous *Config) error {
	sourceNames := c.ListSourceNames()
	for _, group := range slices.Sorted(maps.Keys(c.Auth.Grants)) {
		list := namepattern.Parse(c.Auth.Grants[group])
		for index, entry := range list {
			if reason := findGrantFault(list, entry, sourceNames); reason != "" {
				err := grants.find(group).errorf("invalid source pattern %q: %s", c.Auth.Grants[group][index], reason)
				if previous == nil || !entry.IsExclusion {
					return err
				}
				c.GrantError = errors.Join(c.GrantError, err)
				grantedBefore := SelectGranted(previous.Auth.Grants[group], previous.ListSourceNames())
				c.Auth.Grants[group] = slices.DeleteFunc(SelectGranted(c.Auth.Grants[group], sourceNames), func(name string) bool { return !slices.Contains(grantedBefore, name) })
				break
			}
		}
	}
	return nil
}

// SelectGranted returns the elements of sourceNames that a group with patterns may read.
func SelectGranted(patterns, sourceNames []string) []string {
	selection := namepattern.Parse(patterns)
	if !slices.ContainsFunc(selection, func(entry namepattern.Entry) bool { return !entry.IsExclusion }) {
		return nil // Selects would take such a list for all other sources.
	}
	return slices.DeleteFunc(slices.Clone(sourceNames), func(name string) bool { return !selection.Selects(name) })
}

// ListSourceNames returns the names of Sources.
func (c *Config) ListSourceNames() []string {
	names := make([]string, len(c.Sources))
	for index := range c.Sources {
		names[index] = c.Sources[index].Name
	}
	return names
}

// findGrantFault returns why entry, an element of list, is refused, or "". An inclusion may name a source that is not configured.
func findGrantFault(list namepattern.List, entry namepattern.Entry, sourceNames []string) string {
	switch {
	case entry.IsExclusion && !slices.ContainsFunc(sourceNames, entry.Matches):
		return "the exclusion matches no configured source" + suggest.FormatHint(entry.Pattern, sourceNames) + " (if the source is retired, remove the exclusion)"
	case entry.IsExclusion || entry.Pattern == "": // An environment variable can be empty.
		return ""
	case !grantPatternSyntax.MatchString(entry.Pattern):
		return "no source name can match it; write one name, pattern or exclusion such as -mail-fr in each element"
	case !strings.Contains(entry.Pattern, "[!"):
		return ""
	}
	// Releases up to 0.4.0 read the ! as a member of the class, so an upgrade would widen a stored grant.
	for _, name := range sourceNames {
		matchesLiterally := func(other namepattern.Entry) bool {
			isMatch, _ := path.Match(other.Pattern, name) // A malformed pattern matches nothing.
			return isMatch && !other.IsExclusion
		}
		if entry.Matches(name) && list.Selects(name) && !slices.ContainsFunc(list, matchesLiterally) {
			return fmt.Sprintf("releases differ in whether it grants %q; write [^ to negate the class, or remove the ! to grant its characters", name)
		}
	}
	return ""
}
