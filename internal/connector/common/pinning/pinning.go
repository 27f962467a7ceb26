// Package pinning classifies every setting of every connector by the positions that depend on it, and hashes the pinned ones.
//
// It reads the entry as the operator wrote it, so a change of a preset or of a default in a later release voids no position.
package pinning

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

type connector struct {
	source.Connector
	capabilities source.Capabilities
}

func (c *connector) Unwrap() source.Connector { return c.Connector }

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

// Wrap returns inner with the source.Capabilities.SettingHashes of settings, or inner itself if all of them are zero.
func Wrap(settings *config.Source, inner source.Connector) source.Connector {
	h := hasher{
		SettingHashes: source.SettingHashes{ValueByField: map[string]uint64{}, PushdownByField: map[string]uint64{}, LaterByField: map[string]uint64{}},
		capabilities:  inner.Capabilities(), values: settings.ListValues(),
	}
	for _, value := range h.values {
		if apply, keyCount := findRule(settings.Type, value.Keys); apply != nil {
			apply(&h, setting{Value: value, subkeys: value.Keys[keyCount:]})
		}
	}
	if namer, hasName := source.As[source.DatasetNamer](inner); hasName {
		h.Common += xxh3.HashString(namer.GetDatasetName())
	}
	if user, canRecognize := source.As[ocr.User](inner); canRecognize && user.GetRecognizer() != nil {
		for _, name := range []string{email.FieldAttachmentText, email.FieldText, query.UnsearchablePartsField} {
			h.ValueByField[name] += xxh3.HashString(user.GetRecognizer().GetVersion())
		}
	}
	targetByAlias := overlay.GetAliases(inner)
	for _, alias := range slices.Sorted(maps.Keys(targetByAlias)) {
		_, isDeclared := settings.Aliases[alias]
		h.addAlias(alias, targetByAlias[alias], isDeclared)
	}
	if strings.HasPrefix(h.capabilities.CursorFormat, "rest time ") { // Such a source serves its own order as "oldest".
		h.Common += h.TimeOrders + h.ValueByField[source.TimeField]
	}
	if settings.Type == "rest" {
		h.CanHaveScope = true
		scopeID, derivedID := GetScopeID(settings), deriveAccountScopeID(h.values)
		h.Scope, h.AddressScope = xxh3.HashString(scopeID), xxh3.HashString(derivedID)
		for _, id := range []string{scopeID, derivedID} {
			if earlierID := RemoveAccountHash(id); earlierID != id {
				h.Format6Scopes = append(h.Format6Scopes, xxh3.HashString(earlierID))
			}
		}
	}
	if !h.CanHaveScope && cmp.Or(h.Common, h.TimeOrders) == 0 && len(h.ValueByField)+len(h.PushdownByField) == 0 {
		return inner
	}
	h.capabilities.SettingHashes = new(h.SettingHashes)
	return &connector{Connector: inner, capabilities: h.capabilities}
}

// HashPartitionDiscovery hashes the settings by which a REST entry selects the partitions that it discovers. It is 0 without any.
func HashPartitionDiscovery(settings *config.Source) (hash uint64) {
	values := settings.ListValues()
	for _, value := range values {
		switch strings.Join(value.Keys[:min(3, len(value.Keys))], ".") {
		case "partitions.list.path", "partitions.list.rows":
			hash += setting{Value: value}.computeHash()
		case "partitions.list.query":
			if parameter := (setting{Value: value, subkeys: value.Keys[3:]}); !isHarmlessParameter(parameter, values) {
				hash += parameter.computeHash()
			}
		}
	}
	return hash
}

// IsClassified reports whether the setting at the path keys, in an entry of sourceType, is listed as pinned or as harmless.
func IsClassified(sourceType string, keys []string) bool {
	apply, _ := findRule(sourceType, keys)
	return apply != nil
}

// findRule returns the rule of the shortest prefix of keys that has one, and the length of that prefix.
func findRule(sourceType string, keys []string) (_ rule, keyCount int) {
	for index := range keys {
		path := strings.Join(keys[:index+1], ".")
		for _, ruleByPath := range []map[string]rule{commonRuleByPath, ruleByPathByType[sourceType]} {
			if apply := ruleByPath[path]; apply != nil {
				return apply, index + 1
			}
		}
	}
	return nil, 0
}

// hasher sums the hashes of an entry's settings, so their order in the file has no effect.
type hasher struct {
	source.SettingHashes
	capabilities source.Capabilities
	values       []config.Value
}

// addAlias gives alias the hashes of target. No entry of release 0.7.0 has an alias that is not declared.
func (h *hasher) addAlias(alias, target string, isDeclared bool) {
	h.ValueByField[alias] += h.ValueByField[target]
	if !isDeclared {
		h.ValueByField[alias] += xxh3.HashString(target)
		h.LaterByField[alias] = h.ValueByField[alias]
	} else if hash := h.LaterByField[target]; hash != 0 {
		h.LaterByField[alias] = hash
	}
	if remote := source.GatewayHashes(h.capabilities.GatewaySettings); remote.IsComplete() {
		h.capabilities.GatewaySettings = string(remote.AddHash(source.GatewayCommonKey+alias, remote.GetFieldHash(target)))
	}
}

// setting is one scalar of an entry.
type setting struct {
	config.Value
	// subkeys are the keys that follow the path of its rule.
	subkeys []string
}

func (s setting) computeHash() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %d %q", s.Keys, s.Index, s.Text))
}
