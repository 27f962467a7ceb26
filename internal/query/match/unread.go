package match

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// ListUnreadReasons returns the distinct reasons in the member unsearchable_parts of row, which m has rejected, if row might have
// matched had those parts been readable. A reason is what follows the last ": " of an element. m may be nil.
func (m *Matcher) ListUnreadReasons(row *record.Record) (reasons []string) {
	parts := row.GetValue(query.UnsearchablePartsField)
	if m == nil || parts == nil {
		return nil
	}
	for part := range record.IterateScalars(parts) {
		text := record.FormatValue(part)
		reason := text
		if index := strings.LastIndex(text, ": "); index >= 0 {
			reason = text[index+len(": "):]
		}
		if text != "" && !strings.HasSuffix(text, query.PossibleMatchSuffix) && !slices.Contains(reasons, reason) {
			reasons = append(reasons, reason)
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	// An element such as "amount" or "header: unknown charset" names other fields than those of the content.
	unreadFields := m.listUnreadFields(parts)
	key := strings.Join(unreadFields, "\x00")
	cached, isCached := m.bestCaseMatchers.Load(key)
	if !isCached {
		isUnread := func(name string) bool { return slices.Contains(unreadFields, name) }
		// An unread time replaces that of the row, where unread text only adds to a field.
		isUnreadTime := func(name string) bool {
			return isUnread(name) && slices.Contains(m.listFields(), query.Field{Name: name, Type: query.Time})
		}
		bestCase := m.filter.AssumeAnyValue(isUnreadTime, true).AssumeValues(isUnread, true)
		cached, _ = m.bestCaseMatchers.LoadOrStore(key, Compile(bestCase))
	}
	if bestCase, _ := cached.(*Matcher); !bestCase.WithGuard(m.guard).Match(row) {
		return nil
	}
	return reasons
}

// listUnreadFields returns the fields of the filter that may lack values because of parts.
func (m *Matcher) listUnreadFields(parts []byte) (names []string) {
	var namedFields []string
	hasUnreadHeader := false
	for part := range record.IterateScalars(parts) {
		name, _, _ := strings.Cut(record.FormatValue(part), ": ")
		namedFields = append(namedFields, name)
		hasUnreadHeader = hasUnreadHeader || name == "header"
	}
	for _, field := range m.listFields() {
		if slices.Contains(namedFields, field.Name) || isContentField(field) || hasUnreadHeader && field.Type == query.Text {
			names = append(names, field.Name)
		}
	}
	return names
}

// isContentField is false for the fields that describe a message or a file, which no part of its content can extend.
func isContentField(field query.Field) bool {
	if strings.HasPrefix(field.Name, "parties") { // A file may hold messages.
		return true
	}
	return field.Type == query.Text && !query.IsParticipantName(field.Name) && !strings.HasPrefix(field.Name, "other_parties") &&
		!slices.Contains([]string{"subject", "name", "title", "attachments"}, field.Name)
}

// appendFields appends the distinct names and types that the predicates of filter read.
func appendFields(fields []query.Field, filter query.Filter) []query.Field {
	if filter.Kind == query.KindPredicate {
		if field := (query.Field{Name: filter.Predicate.Field, Type: filter.Predicate.Type}); !slices.Contains(fields, field) {
			return append(fields, field)
		}
	}
	for _, child := range filter.Children {
		fields = appendFields(fields, child)
	}
	return fields
}
