package gateway

import (
	"cmp"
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

// dependsOnLaterSetting reports whether the position of s is guarded only as release 0.7.0 did, and s reads a field with a setting that this
// release does not pin. The setting may have had its default on the first page.
func (s *siteStream) dependsOnLaterSetting() bool {
	pinned := source.GatewayHashes(s.asked.GatewaySettings)
	isAtEarlierFrontier := pinned != "" && !pinned.IsComplete() && s.format == 0 && s.asked.Start.Continuation != iterator.Continuation{}
	if !s.asked.UsesContract || s.asked.RuleRevision != source.RuleRevisionFormat6 && !isAtEarlierFrontier {
		return false
	}
	earlierHashes := s.upstream.capabilities.SettingHashes.OmitLaterSettings()
	return slices.ContainsFunc(s.listFilterFields(), func(name string) bool { return s.upstream.hashField(name) != earlierHashes.HashField(name, false) })
}

// listSettings returns source.Capabilities.GatewaySettings for the entry of u, and then for the other scopes that keep a position.
func (u *upstream) listSettings() (settings []source.GatewayHashes) {
	scopes := u.capabilities.SettingHashes.ListScopes()
	if len(scopes) == 0 {
		scopes = []uint64{0}
	}
	for _, scope := range scopes {
		settings = append(settings, u.completeSettings(u.formatEarlierSettings(scope), scope))
	}
	return settings
}

func (u *upstream) getPositionFormat() string {
	return plan.GetPositionFormat(&u.capabilities, iterator.Method{Class: iterator.ClassSeekable})
}

// formatEarlierSettings returns the settings that release 0.7.0 prints in scope. Catalogs store them, so they must not change.
func (u *upstream) formatEarlierSettings(scope uint64) source.GatewayHashes {
	capabilities := &u.capabilities
	if !capabilities.Sortable || capabilities.KeyNeedsStreamFormat() {
		return ""
	}
	hashes := capabilities.SettingHashes.OmitLaterSettings()
	values := url.Values{source.GatewayEarlierStreamKey: {formatSettingHash(xxh3.Hash(fmt.Appendf(nil, "%q %d %d %q", u.getPositionFormat(),
		hashes.HashStream(source.OrderOldest, source.Ordering{}), scope, source.GatewayHashes(capabilities.GatewaySettings).GetEarlierPart())))}}
	for _, field := range capabilities.Schema {
		if hash := hashes.HashField(field.Name, false); hash != 0 {
			values.Set(field.Name, formatSettingHash(hash))
		}
	}
	return source.GatewayHashes(values.Encode())
}

// completeSettings returns settings with its second part, unless u is a gateway whose entry lacks that.
func (u *upstream) completeSettings(settings source.GatewayHashes, scope uint64) source.GatewayHashes {
	inner := source.GatewayHashes(u.capabilities.GatewaySettings)
	if u.isGateway() && !inner.IsComplete() {
		return settings
	}
	combineHashes := func(own uint64, innerHash string) string {
		if innerHash != "" {
			own += xxh3.HashString(innerHash)
		}
		return formatSettingHash(own)
	}
	hashes := cmp.Or(u.capabilities.SettingHashes, &source.SettingHashes{})
	common := xxh3.Hash(fmt.Appendf(nil, "%q %d %d", u.getPositionFormat(), hashes.Common, scope))
	settings = settings.AddHash(source.GatewayCommonKey, combineHashes(common, inner.GetHash(source.GatewayCommonKey)))
	settings = settings.AddHash(source.GatewayTimeOrdersKey, combineHashes(hashes.TimeOrders, inner.GetHash(source.GatewayTimeOrdersKey)))
	for _, field := range u.capabilities.Schema {
		if hash := combineHashes(u.hashField(field.Name), inner.GetFieldHash(field.Name)); hash != settings.GetHash(field.Name) {
			settings = settings.AddHash(source.GatewayCommonKey+field.Name, hash)
		}
	}
	if u.capabilities.KeyNeedsStreamFormat() {
		settings = settings.AddHash(source.GatewayFormatKey, "1")
	}
	return settings
}

// checkEntrySettings returns a source_reconfigured error if a setting that the stream depends on differs from the entry
// that the walk has pinned.
func (s *siteStream) checkEntrySettings() error {
	pinned, method := source.GatewayHashes(s.asked.GatewaySettings), &s.asked.Method
	if pinned == "" {
		return nil
	}
	names := s.listFilterFields()
	isPinned := func(current source.GatewayHashes) bool {
		if pinned.IsComplete() && current.IsComplete() {
			return current.HashStream(method.Order, method.Ordering, names) == pinned.HashStream(method.Order, method.Ordering, names)
		}
		isChanged := func(key string) bool { return current.GetHash(key) != pinned.GetHash(key) }
		return !isChanged(source.GatewayEarlierStreamKey) && !slices.ContainsFunc(names, isChanged)
	}
	if !slices.ContainsFunc(s.upstream.settings, isPinned) {
		return source.Errorf(api.SourceReconfigured, "its settings differ from those in the entry that the search has pinned; "+
			"undo the change, or replace the entry with the one that --print-sources prints, update the catalog if there is one, and restart the source")
	}
	switch inner := s.upstream.capabilities.GatewaySettings; { // A further gateway checks its own, unless the stream format covers them.
	case pinned.IsComplete():
		s.definition.GatewaySettings = inner
	case s.format&innerFormatFlag == 0:
		s.definition.GatewaySettings = string(source.GatewayHashes(inner).GetEarlierPart())
	}
	return nil
}
