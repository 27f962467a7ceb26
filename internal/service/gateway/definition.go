package gateway

import (
	"cmp"
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// isEmpty reports whether the filter rejects every row, so that the source need not be asked.
func isEmpty(definition *stream.Definition) bool {
	connector := definition.Connector
	if definition.Capabilities.AppliesWholeFilter { // The last gateway applies the constants, and states the format of an empty stream.
		return definition.Pushed.Kind == query.KindFalse
	}
	return overlay.RejectsAllRows(definition.Pushed, connector) || overlay.RejectsAllRows(definition.Residual, connector)
}

// applyOverlays returns connector with the fields that the entries in front of the gateway add.
func applyOverlays(connector source.Connector, name string, overlays []site.Overlay) (_ source.Connector, err error) {
	buildMap := func(elements []site.NamedValue) map[string]string {
		valueByName := map[string]string{}
		for _, element := range elements {
			valueByName[element.Name] = element.Value
		}
		return valueByName
	}
	for _, added := range overlays {
		settings := &config.Source{
			Name: name, Constants: buildMap(added.Constants), Aliases: buildMap(added.Aliases), Participants: added.Participants,
		}
		if connector, err = overlay.Wrap(settings, connector); err != nil {
			return nil, source.Errorf(api.SourceReconfigured, "the constants, aliases or participants of the engine's entry "+
				"do not fit the fields of the source; replace the entry with the one that --print-sources prints")
		}
	}
	return connector, nil
}

// define sets the definition and the start of s. The source gets the requests that the node would send it.
func (s *siteStream) define(ctx context.Context) error {
	target := s.upstream
	s.format, _ = s.asked.StreamFormat.SplitParts()
	limits := plan.ContentLimits{MaxFileBytes: s.asked.MaxFileBytes, MaxTextBytes: s.asked.MaxTextBytes}
	if failure := cmp.Or(limits.CheckFileLimit(target.capabilities.FileLimit), s.checkCapabilities()); failure != nil {
		return failure
	}
	connector, err := applyOverlays(target.connector, target.name, s.asked.Overlays)
	if err != nil {
		return err
	}
	filter := &s.reply.filters[s.asked.FilterIndex]
	split, err := filter.divide(s.asked.Conditions, connector)
	if err != nil {
		return err
	}
	var planned plan.Source
	declared := target.policy.GetDeclaredLimits()
	planned.SetLimits(declared.RequestsPerSecond, declared.MaxConcurrency)
	s.maxReplyCount = min(planned.MaxReplies, merge.MaxReplies)
	defineStream := func(method iterator.Method, isGuarded bool) *stream.Definition {
		definition := plan.DefineUnfilteredStream(connector, method, isGuarded)
		definition.SetFilters(split.pushed, split.residual, split.getMatcher)
		definition.Rules, definition.OmitsContent, definition.PinnedQuery = s.asked.Rules, s.asked.OmitsContent, filter.getPinnedQuery()
		if s.asked.RuleRevision == source.RuleRevisionFormat6 {
			definition.Capabilities.SettingHashes = definition.Capabilities.SettingHashes.OmitLaterSettings()
		}
		definition.Capabilities.ReadsSequentially = definition.Capabilities.ReadsSequentially || s.asked.ReadsSequentially
		definition.HasTightQuota, definition.MaxConcurrency = planned.HasTightQuota, planned.MaxConcurrency
		if s.hasEarlierKeys(method) {
			definition.KeyRules = source.KeyRulesFormat3
		}
		if definition.Capabilities.ReportsStreamFormat {
			definition.FormatPin = s.newFormatPin()
		}
		return definition
	}
	method, err := s.openContinuation(ctx, connector, defineStream)
	if err != nil {
		return err
	}
	s.definition = defineStream(method, s.wrapping.IsGuarded)
	s.adoptWindow()
	if !target.isGateway() && s.asked.RuleRevision != source.RuleRevisionFormat6 {
		s.adaptations = s.appendOverlayFields(filter.describeAdaptations(s.definition.Capabilities.Schema), filter.PinnedSchema)
	}
	s.lacksGuard = s.dependsOnLaterSetting()
	return s.checkEntrySettings()
}

func (s *siteStream) checkCapabilities() *source.Error {
	capabilities := &s.upstream.capabilities
	switch {
	case s.asked.Method.Order != source.OrderSource && !capabilities.Sortable:
		return source.Errorf(api.SourceReconfigured, "the source is not sortable in the gateway's configuration")
	case len(s.asked.Locators) > 0 && !capabilities.HasLocators:
		return source.Errorf(api.SourceReconfigured, "the source has no locators in the gateway's configuration")
	}
	return nil
}

// adoptWindow aligns the requests with the turns of the node. The cursors of fixed pages depend on their size, and a key does not.
func (s *siteStream) adoptWindow() {
	definition := s.definition
	if s.asked.Window == definition.Window || s.asked.Window == 0 || s.isWrapped {
		return
	}
	if definition.Capabilities.FixedPageSize && definition.Class == iterator.ClassSeekable {
		s.start.Continuation.Hint = ""
	}
	if !definition.Capabilities.FixedPageSize {
		definition.Window = min(definition.Window, s.asked.Window)
	}
}
