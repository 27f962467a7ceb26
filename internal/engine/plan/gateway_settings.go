package plan

import "github.com/fedsearch/fedsearch/internal/source"

// A source behind a gateway has no source.StreamFormat until the walk has read it. Until then its entry stands for the gateway's file: the
// upper bits of Source.FormatHash cover source.Capabilities.GatewaySettings, and the gateway compares those with its own.

// The lowest gatewayHashShift bits of Source.FormatHash do not depend on the gateway's settings. The gatewayHashWidth bits above them do,
// and so a change goes unnoticed with a probability of 2^-gatewayHashWidth.
const gatewayHashShift, gatewayHashWidth = 12, 20

// hashGatewaySettings returns the part of planned.FormatHash for gatewaySettings. It is zero only for an entry of release 0.7.0 or earlier.
func (p *Plan) hashGatewaySettings(planned *Source, gatewaySettings string) uint32 {
	hashes := source.GatewayHashes(gatewaySettings)
	if !hashes.IsComplete() || p.RuleRevision == source.RuleRevisionFormat6 {
		return 0
	}
	names := make([]string, len(planned.Schema))
	for index, field := range planned.Schema {
		names[index] = field.Name
	}
	hash := hashes.HashStream(planned.Method.Order, planned.Method.Ordering, names)
	return uint32(max(hash&(1<<gatewayHashWidth-1), 1)) << gatewayHashShift
}

// differsOnlyInGatewaySettings reports whether planned, whose FormatHash is not that of capabilities, is valid all the same. Either its
// stream format covers the gateway's settings, or one of the two entries lacks them.
func (p *Plan) differsOnlyInGatewaySettings(planned *Source, capabilities *source.Capabilities) bool {
	if !capabilities.AppliesWholeFilter || p.RuleRevision == source.RuleRevisionFormat6 {
		return false
	}
	bare := *capabilities
	bare.GatewaySettings = ""
	difference := p.hashFormat(planned, &bare) ^ planned.FormatHash
	isCompared := planned.IsUnread && source.GatewayHashes(capabilities.GatewaySettings).IsComplete()
	return difference == 0 || !isCompared && difference&(1<<gatewayHashShift-1) == 0
}

// selectGatewaySettings returns the settings that the gateway must have for planned, or "" if its stream format is enough.
func (p *Plan) selectGatewaySettings(planned *Source, capabilities *source.Capabilities) string {
	isPinned := planned.IsUnread && p.RuleRevision != source.RuleRevisionFormat6 && planned.GatewaySettings == "" &&
		(planned.IsCurrent || p.hashFormat(planned, capabilities) == planned.FormatHash)
	if isPinned && p.HasProgress && source.GatewayHashes(capabilities.GatewaySettings).IsComplete() {
		return capabilities.GatewaySettings
	}
	return planned.GatewaySettings
}
