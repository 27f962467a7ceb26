package plan

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxScopeHash keeps Source.ScopeHash within two bytes of an encoded plan.
const maxScopeHash = 1<<14 - 1

// hashScope returns the Source.ScopeHash of a source with capabilities.
func hashScope(capabilities *source.Capabilities) int {
	scopes := capabilities.SettingHashes.ListScopes()
	if len(scopes) == 0 {
		return 0
	}
	return reduceScope(scopes[0])
}

func reduceScope(scope uint64) int { return int(scope%maxScopeHash) + 1 }

// GetScopeHash returns the hash of the scope in which the walk began, or zero if that is unknown.
func (s *Source) GetScopeHash() int { return cmp.Or(s.ScopeHash, s.RestoredScopeHash) }

// checkScope returns a source_reconfigured error unless a source with capabilities has the scope in which the walk began.
func (s *Source) checkScope(capabilities *source.Capabilities) *source.Error {
	isPinned := func(scope uint64) bool { return reduceScope(scope) == s.GetScopeHash() }
	if s.GetScopeHash() == 0 || slices.ContainsFunc(capabilities.SettingHashes.ListScopes(), isPinned) {
		return nil
	}
	return source.Errorf(api.SourceReconfigured, "its url, its account, a constant parameter or its scope_id changed; "+
		"if it has the same rows, set scope_id to the value that `fedsearch check` prints for the earlier entry")
}

// CloneWithoutScopes returns a copy of sources in which neither they nor their fallbacks have a ScopeHash.
func CloneWithoutScopes(sources []Source) []Source {
	cloned := slices.Clone(sources)
	for index := range cloned {
		cloned[index].ScopeHash, cloned[index].Fallbacks = 0, CloneWithoutScopes(cloned[index].Fallbacks)
	}
	return cloned
}
