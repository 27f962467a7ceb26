package opensearch

import (
	"encoding/json"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/keyset"
)

// searchParameters makes a closed index under a pattern a failure. By default its documents are left out.
const searchParameters = "allow_partial_search_results=false&allow_no_indices=false&expand_wildcards=open,closed" +
	"&filter_path=timed_out,_shards,_clusters,hits.hits._source,hits.hits.fields,hits.hits.sort"

// timeFormat renders a doc value in RFC 3339, whatever the format of the field.
const timeFormat = "strict_date_optional_time_nanos"

func (c *connector) buildSearch(m *mapping, request source.PageRequest, after *keyset.Key) (object, error) {
	direction, missingTimes := "asc", "_first"
	if request.Order == source.OrderNewest {
		direction, missingTimes = "desc", "_last"
	}
	// A document without an id comes first, so that it fails the walk instead of being skipped.
	sort := []object{{m.sortPath: object{"order": direction, "mode": "min", "missing": "_first", "unmapped_type": m.getIDType()}}}
	var searchAfter []any
	if request.Order != source.OrderSource {
		path := c.findPath(keyset.TimeField)
		field := m.fieldByPath[path]
		if !field.isDate() {
			return nil, source.Errorf(api.SourceInvalidResponse, "%q is not a date of the same type in every index", path)
		}
		timeSort := object{"order": direction, "mode": "min", "missing": missingTimes, "unmapped_type": field.typeName}
		if field.typeName == "date_nanos" {
			// This type has no negative values, and OpenSearch never answers a search that resumes from one.
			timeSort["missing"] = 0
		}
		sort = []object{{path: timeSort}, sort[0]}
		if after != nil {
			searchAfter = append(searchAfter, after.Time)
		}
	}
	body := object{
		"size":             keyset.CountRequestedRows(request),
		"query":            object{"bool": object{"filter": c.buildQuery(m, request.Filter)}},
		"sort":             sort,
		"track_total_hits": false,
	}
	if after != nil {
		body["search_after"] = append(searchAfter, m.formatID(after.ID))
	}
	c.addProjection(body, m)
	return body, nil
}

func (m *mapping) getIDType() string {
	if m.hasIntegerID {
		return "long"
	}
	return "keyword"
}

func (m *mapping) formatID(id string) any {
	if m.hasIntegerID {
		return json.Number(id)
	}
	return id
}

// hasIndexedTime is true for a member that is read from doc values. A row then shows the instant by which the
// cluster sorts and filters, and not the text of _source, which may be in any format and have more digits.
func (m *mapping) hasIndexedTime(member member) bool {
	return member.isTime && m.fieldByPath[member.path].isDate()
}

func (c *connector) addProjection(body object, m *mapping) {
	var paths []string
	docValues := []object{}
	for _, member := range c.members {
		if m.hasIndexedTime(member) {
			docValues = append(docValues, object{"field": member.path, "format": timeFormat})
		} else {
			paths = append(paths, member.path)
		}
	}
	body["_source"], body["docvalue_fields"] = paths, docValues
	if paths == nil {
		body["_source"] = false
	}
}
