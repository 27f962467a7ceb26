package opensearch

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// The cluster cannot exclude an index from an alias or a data stream that is named without a wildcard. If one of its indexes has a read
// block, a search therefore names the others, and applies their filters itself. verifyIndexes notices a change of either.

// filterByIndex holds the readable indexes of an alias, each with the JSON of the alias's filter or "".
type filterByIndex map[string]string

// findBlockedAliases returns the aliases and data streams among the expressions of the setting index that have a blocked index. It omits one with
// search_routing, and one with a filter beside other expressions, since no query stands for those. The cluster then refuses the search.
func findBlockedAliases(indexSetting string, indexByName map[string]indexDescription) map[string]filterByIndex {
	found, expressions := map[string]filterByIndex{}, strings.Split(indexSetting, ",")
	for _, expression := range expressions {
		members, hasBlock, isReplaceable := filterByIndex{}, false, true
		for name, index := range indexByName {
			alias, isMember := index.Aliases[expression]
			if !isMember && (expression == "" || index.DataStream != expression) {
				continue
			}
			switch index.getUnreadableCause() {
			case causeReadBlock:
				hasBlock = true
			case "":
				members[name] = string(alias.Filter)
				isReplaceable = isReplaceable && alias.SearchRouting == "" && (alias.Filter == nil || len(expressions) == 1)
			}
		}
		if hasBlock && isReplaceable {
			found[expression] = members
		}
	}
	return found
}

// expandAliases replaces each blocked alias among expressions with its readable indexes.
func (u unreadableIndexes) expandAliases(expressions []string) (expanded []string) {
	for _, expression := range expressions {
		if members, isBlocked := u.membersByAlias[expression]; isBlocked {
			expanded = append(expanded, slices.Sorted(maps.Keys(members))...)
		} else {
			expanded = append(expanded, expression)
		}
	}
	return expanded
}

// addAliasFilters returns clause without the documents that the filters of the expanded aliases hide.
func (u unreadableIndexes) addAliasFilters(clause object) object {
	namesByFilter := map[string][]string{}
	for _, members := range u.membersByAlias {
		for _, name := range slices.Sorted(maps.Keys(members)) {
			if filter := members[name]; filter != "" {
				namesByFilter[filter] = append(namesByFilter[filter], name)
			}
		}
	}
	var hidden []object
	for _, filter := range slices.Sorted(maps.Keys(namesByFilter)) {
		hidden = append(hidden, object{"bool": object{"filter": object{"terms": object{"_index": namesByFilter[filter]}}, "must_not": json.RawMessage(filter)}})
	}
	if hidden == nil {
		return clause
	}
	return object{"bool": object{"filter": clause, "must_not": hidden}}
}

func (u unreadableIndexes) isEqual(other unreadableIndexes) bool {
	return maps.Equal(u.causeByName, other.causeByName) && maps.EqualFunc(u.membersByAlias, other.membersByAlias, maps.Equal)
}
