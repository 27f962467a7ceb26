package gateway

import (
	"fmt"
	"net/url"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A token has no source.StreamFormat for a source that it has not read, and with a frontier it has no space for one. The printed entry
// therefore holds the hashes of the settings, the node's plan or catalog pins them, and such a stream sends them back.

func formatSettingHash(hash uint64) string {
	if hash == 0 {
		return ""
	}
	return fmt.Sprintf("%08x", uint32(hash^hash>>32))
}

// hashKeySettings returns the hash of the settings that decide the keys of a time order in scope.
func (u *upstream) hashKeySettings(scope uint64) string {
	capabilities := &u.capabilities
	return formatSettingHash(xxh3.Hash(fmt.Appendf(nil, "%q %d %d %q",
		plan.GetPositionFormat(capabilities, iterator.Method{Class: iterator.ClassSeekable}),
		capabilities.SettingHashes.HashStream(source.OrderOldest, source.Ordering{}), scope, capabilities.GatewaySettings)))
}

// hashField returns the hash of the settings that decide the matches in the field with this name.
func (u *upstream) hashField(name string) uint64 {
	hash := u.capabilities.SettingHashes.HashField(name, false)
	if u.hasMarkupDisabled(name) {
		hash += xxh3.HashString("markup: false")
	}
	return hash
}

// hasMarkupDisabled reports whether the field with this name, or the target of that alias, has the setting `markup: false`.
func (u *upstream) hasMarkupDisabled(name string) bool {
	return slices.Contains(u.plainTextFields, name)
}

// listPlainTextFields returns upstream.plainTextFields for entry and its connector.
func listPlainTextFields(entry *config.Source, connector source.Connector) (names []string) {
	for _, field := range entry.Fields {
		if field.Type == query.Text && field.Traits&query.TraitMarkup == 0 {
			names = append(names, field.Name)
		}
	}
	for alias, target := range overlay.GetAliases(connector) {
		if slices.Contains(names, target) {
			names = append(names, alias)
		}
	}
	return names
}

// dependsOnLaterSetting reports whether the walk began with token format 6, and reads a field with a setting that this format does not pin.
// The setting may have had its default on the first page.
func (s *siteStream) dependsOnLaterSetting() bool {
	if s.asked.RuleRevision != source.RuleRevisionFormat6 || !s.asked.UsesContract {
		return false
	}
	earlierHashes := s.definition.Capabilities.SettingHashes
	return slices.ContainsFunc(s.listFilterFields(), func(name string) bool { return s.upstream.hashField(name) != earlierHashes.HashField(name, false) })
}

func (u *upstream) listScopes() []uint64 {
	if scopes := u.capabilities.SettingHashes.ListScopes(); len(scopes) > 0 {
		return scopes
	}
	return []uint64{0}
}

// formatSettings returns source.Capabilities.GatewaySettings for the entry of u.
func (u *upstream) formatSettings() string {
	hashes := url.Values{source.GatewayStreamKey: {u.hashKeySettings(u.listScopes()[0])}}
	for _, field := range u.capabilities.Schema {
		if hash := u.hashField(field.Name); hash != 0 {
			hashes.Set(field.Name, formatSettingHash(hash))
		}
	}
	if u.capabilities.KeyNeedsStreamFormat() {
		return hashes.Encode() + source.GatewayFormatSuffix
	}
	return hashes.Encode()
}

// checkEntrySettings returns a source_reconfigured error if a setting that the stream depends on differs from the entry
// that the walk has pinned.
func (s *siteStream) checkEntrySettings() error {
	if s.asked.GatewaySettings == "" {
		return nil
	}
	target := s.upstream
	pinned, err := url.ParseQuery(s.asked.GatewaySettings)
	isPinnedScope := func(scope uint64) bool { return target.hashKeySettings(scope) == pinned.Get(source.GatewayStreamKey) }
	isChangedField := func(name string) bool {
		earlierHash := s.definition.Capabilities.SettingHashes.HashField(name, false)
		return formatSettingHash(target.hashField(name)) != pinned.Get(name) &&
			(s.asked.RuleRevision != source.RuleRevisionFormat6 || formatSettingHash(earlierHash) != pinned.Get(name))
	}
	if err != nil || !slices.ContainsFunc(target.listScopes(), isPinnedScope) ||
		slices.ContainsFunc(s.listFilterFields(), isChangedField) {
		return source.Errorf(api.SourceReconfigured, "its settings differ from those in the entry that the search has pinned; "+
			"undo the change, or replace the entry with the one that --print-sources prints, update the catalog if there is one, and restart the source")
	}
	s.definition.GatewaySettings = target.capabilities.GatewaySettings // A further gateway checks its own.
	return nil
}
