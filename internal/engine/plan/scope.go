package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// maxScopeHash keeps Source.ScopeHash within two bytes of an encoded plan.
const maxScopeHash = 1<<14 - 1

// hashScope returns the Source.ScopeHash of a source with capabilities.
func hashScope(capabilities *source.Capabilities) int {
	hashes := capabilities.SettingHashes
	if hashes == nil || !hashes.CanHaveScope {
		return 0
	}
	return int(hashes.Scope%maxScopeHash) + 1
}

// CloneWithoutScopes returns a copy of sources in which neither they nor their fallbacks have a ScopeHash.
func CloneWithoutScopes(sources []Source) []Source {
	cloned := slices.Clone(sources)
	for index := range cloned {
		cloned[index].ScopeHash, cloned[index].Fallbacks = 0, CloneWithoutScopes(cloned[index].Fallbacks)
	}
	return cloned
}
