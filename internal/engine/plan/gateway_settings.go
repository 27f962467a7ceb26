package plan

import (
	"net/url"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A source behind a gateway has no source.StreamFormat until the walk has read it. Until then its entry stands for the gateway's file: the
// upper bits of Source.FormatHash cover source.Capabilities.GatewaySettings, and the gateway compares those with its own.

// gatewayHashShift is the number of bits of Source.FormatHash that do not depend on the gateway's settings.
const gatewayHashShift = FormatHashWidth / 2

// hashGatewaySettings returns the part of planned.FormatHash for gatewaySettings. entryHashes are those of the node's entry.
func (p *Plan) hashGatewaySettings(planned *Source, gatewaySettings string, entryHashes *source.SettingHashes) uint64 {
	if gatewaySettings == "" || p.RuleRevision == source.RuleRevisionFormat6 {
		return 0
	}
	hashByName, _ := url.ParseQuery(gatewaySettings) // The gateway refuses a malformed value.
	hash := xxh3.HashString(hashByName.Get(source.GatewayStreamKey))
	for _, field := range planned.Schema {
		if field.Traits&query.TraitAlias != 0 && entryHashes.HashField(field.Name, false) != 0 { // Its target may be any field.
			return xxh3.HashString(gatewaySettings) << gatewayHashShift
		}
		hash = xxh3.HashStringSeed(hashByName.Get(field.Name), hash)
	}
	return hash << gatewayHashShift
}

// differsOnlyInGatewaySettings reports whether planned, whose FormatHash is not that of capabilities, is valid all the same. Either its
// stream format covers the gateway's settings, or the walk began under an entry without them.
func (p *Plan) differsOnlyInGatewaySettings(planned *Source, capabilities *source.Capabilities) bool {
	if !capabilities.AppliesWholeFilter || p.RuleRevision == source.RuleRevisionFormat6 {
		return false
	}
	bare := *capabilities
	bare.GatewaySettings = ""
	difference := p.hashFormat(planned, &bare) ^ planned.FormatHash
	return difference == 0 || !planned.IsUnread && difference&(1<<gatewayHashShift-1) == 0
}

// selectGatewaySettings returns the settings that the gateway must have for planned, or "" if its stream format is enough.
func (p *Plan) selectGatewaySettings(planned *Source, capabilities *source.Capabilities) string {
	isPinned := planned.IsUnread && p.RuleRevision != source.RuleRevisionFormat6 && planned.GatewaySettings == "" &&
		(planned.IsCurrent || p.hashFormat(planned, capabilities) == planned.FormatHash)
	if isPinned && p.HasProgress {
		return capabilities.GatewaySettings
	}
	return planned.GatewaySettings
}
