package engine

import (
	"regexp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// addressPattern matches an at sign that touches a name or a domain, in the text of a predicate.
var addressPattern = regexp.MustCompile(`[^\s"]@|@[^\s"]`)

// listAddressNotices returns one api.SourceNoAddresses notice for each set of sources in which the query compares an address with a
// field that has none.
func (w *openedWalk) listAddressNotices() (notices []api.SourceFailure) {
	var details, addressFields []string
	var boundSchema query.Schema
	namesByDetail := map[string][]string{}
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || !bound.hasOwnNotices || planned.IsEmpty {
			continue
		}
		noticeIndex := slices.IndexFunc(bound.capabilities.Notices, func(notice source.Notice) bool {
			if _, isRead := planned.Schema.Find(notice.Field); !isRead || notice.Code != api.SourceNoAddresses {
				return false
			}
			if !slices.Equal(boundSchema, planned.Schema) {
				boundSchema, addressFields = planned.Schema, listAddressFields(w.token.Plan.Query.Bind(planned.Schema))
			}
			return slices.Contains(addressFields, notice.Field)
		})
		if noticeIndex < 0 {
			continue
		}
		detail := bound.capabilities.Notices[noticeIndex].Detail
		if namesByDetail[detail] == nil {
			details = append(details, detail)
		}
		namesByDetail[detail] = append(namesByDetail[detail], planned.Name)
	}
	for _, detail := range details {
		notices = append(notices, newSharedNotice(api.SourceNoAddresses, detail, namesByDetail[detail]))
	}
	return notices
}

// listAddressFields returns the fields that filter compares with an address or a domain.
func listAddressFields(filter query.Filter) (names []string) {
	filter.MapPredicates(func(leaf query.Filter) query.Filter {
		if !slices.Contains(names, leaf.Predicate.Field) && addressPattern.MatchString(leaf.String()) {
			names = append(names, leaf.Predicate.Field)
		}
		return leaf
	})
	return names
}
