package plan

import "github.com/fedsearch/fedsearch/internal/source"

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
