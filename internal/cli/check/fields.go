package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxPredicateBytes bounds the value that is sent back to the source in a filter.
const maxPredicateBytes = 200

// checkFields compares each declared field with the values that records hold for it.
func (p *prober) checkFields(records []record.Record) {
	for _, field := range p.settings.Fields {
		var presentCount, invalidCount int
		for index := range records {
			switch value := records[index].GetValue(field.Name); {
			case isBlank(value):
			case hasValueOfType(value, field.Type):
				presentCount++
			default:
				presentCount++
				invalidCount++
			}
		}
		const invalidFormat = "field %q is not of type %s in %d of the %d sampled rows that have it; such rows pass every comparison with it, and are marked in unsearchable_parts"
		switch change := fmt.Sprintf("fields.%s.type", field.Name); {
		case presentCount == 0:
			p.addAdvice("fields."+field.Name, "field %q has no value in %d sampled rows%s", field.Name, len(records), p.suggestMember(field.Name, records))
		case invalidCount == presentCount:
			p.addFault(change, invalidFormat, field.Name, field.Type, invalidCount, presentCount)
		case invalidCount > 0:
			p.addAdvice(change, invalidFormat, field.Name, field.Type, invalidCount, presentCount)
		}
	}
}

func isBlank(value []byte) bool { return record.FormatValue(value) == "" || string(value) == "[]" }

// isUnreadable reports whether row has a value for field, and none of its type. A connector may drop such a value, and name its field instead.
func isUnreadable(row *record.Record, field query.Field) bool {
	value, isDropped := row.GetValue(field.Name), bytes.Contains(row.GetValue(query.UnsearchablePartsField), record.AppendString(nil, field.Name))
	return !hasValueOfType(value, field.Type) && (!isBlank(value) || isDropped)
}

// hasValueOfType reports whether a predicate of fieldType can be true for value.
func hasValueOfType(value []byte, fieldType query.FieldType) bool {
	for scalar := range record.IterateScalars(value) {
		text := record.FormatValue(scalar)
		if _, isTime, _ := record.ParseTimeValue([]byte(text)); isTime && fieldType == query.Time {
			return true
		}
		if fieldType == query.Keyword || fieldType == query.Text || fieldType == query.Number && isNumber(text) {
			return true
		}
	}
	return false
}

func isNumber(text string) bool {
	var number json.Number
	return json.Unmarshal([]byte(text), &number) == nil && number != ""
}

// suggestMember names the member of the rows that a field without values was probably meant to be.
func (p *prober) suggestMember(fieldName string, records []record.Record) string {
	undeclared := map[string]bool{}
	for index := range records {
		for _, member := range records[index].Members {
			if _, isDeclared := p.settings.Fields.Find(string(member.Name)); !isDeclared {
				undeclared[string(member.Name)] = true
			}
		}
	}
	hint := suggest.FormatHint(fieldName, slices.Sorted(maps.Keys(undeclared)))
	if !strings.HasSuffix(hint, "?") { // A list of all members could hold keys that are data.
		return ""
	}
	return hint
}

// checkPushdown filters by one sampled value of each field for which the configuration declares pushdown.
func (p *prober) checkPushdown(ctx context.Context, records []record.Record) {
	for _, field := range p.settings.Fields {
		// A gateway filters with the engine's own code. `check --gateway` examines the source behind it.
		if field.Pushdown == query.PushdownNone || p.capabilities.AppliesWholeFilter {
			continue
		}
		p.checkMailboxes(field.Name, records)
		if value, ok := selectValue(field, records); ok {
			// checkFields has reported the unreadable values, which neither match nor fail a predicate.
			p.checkPredicate(ctx, field, value, slices.DeleteFunc(slices.Clone(records), func(row record.Record) bool { return isUnreadable(&row, field) }))
		}
	}
}

// mailboxPattern accepts Name <address>, and a list of addresses.
var mailboxPattern = regexp.MustCompile(`(?s)<.*@.*>|@.*[,;\s].*@`)

// checkMailboxes reports a keyword that names people, and whose values the source compares as a whole although they are not single addresses.
func (p *prober) checkMailboxes(fieldName string, records []record.Record) {
	field, _ := p.capabilities.Schema.Find(fieldName)
	isParticipant := field.Traits&query.TraitParticipant != 0 || query.IsParticipantName(fieldName)
	hasMailbox := func(row record.Record) bool {
		for scalar := range record.IterateScalars(row.GetValue(fieldName)) {
			if mailboxPattern.MatchString(record.FormatValue(scalar)) {
				return true
			}
		}
		return false
	}
	mayCompareWholeValues := field.Traits&query.TraitLenientFilter == 0 || p.settings.Type == "rest"
	if field.Type == query.Keyword && isParticipant && mayCompareWholeValues && slices.ContainsFunc(records, hasMailbox) {
		p.addFault(fmt.Sprintf("fields.%s.pushdown: none", fieldName),
			"field %q holds values such as Name <address> or a list of addresses, which a filter for one address omits", fieldName)
	}
}

func (p *prober) checkPredicate(ctx context.Context, field query.Field, value string, records []record.Record) {
	filter, err := buildPredicate(field, value)
	if err != nil {
		return // A value that no query can hold says nothing about pushdown.
	}
	change := fmt.Sprintf("fields.%s.pushdown: ", field.Name)
	start, err := p.readStream(ctx, filter, source.OrderSource)
	if err != nil {
		p.addFailure(fmt.Sprintf("filtering by field %q", field.Name), strings.TrimSuffix(change+"none, or "+p.suggestCursorChange(), ", or "), err)
		return
	}
	matcher := match.Compile(filter)
	isLost := func(sampled record.Record) bool {
		return matcher.Match(&sampled) && !start.matchingIDs[string(sampled.ID)]
	}
	_, residual := plan.SplitFilter(filter, p.capabilities.Schema, p.connector)
	switch extraCount := start.rowCount - len(start.matchingIDs); {
	case start.isComplete && slices.ContainsFunc(records, isLost):
		p.addFault(change+"none", "a filter on field %q omits rows that match it", field.Name)
	case extraCount > 0 && residual.Kind == query.KindTrue:
		p.addFault(change+"inexact", "a filter on field %q returned %d rows, of which %d do not match it", field.Name, start.rowCount, extraCount)
	case p.checkOmissions(ctx, field, filter, records):
	case len(start.matchingIDs) > 0 && (field.Type == query.Keyword || field.Type == query.Text):
		p.checkLetterCase(ctx, field, value)
	}
}

// checkLetterCase filters again by value, which has matches, in the other letter case.
func (p *prober) checkLetterCase(ctx context.Context, field query.Field, value string) {
	changed := strings.ToUpper(value)
	if changed == value {
		changed = strings.ToLower(value)
	}
	filter, err := buildPredicate(field, changed)
	if err != nil || changed == value || match.FoldText(changed) != match.FoldText(value) {
		return
	}
	if start, err := p.readStream(ctx, filter, source.OrderSource); err == nil && start.isComplete && len(start.matchingIDs) == 0 {
		p.addAdvice(fmt.Sprintf("fields.%s.pushdown: none", field.Name),
			"the source matches field %q in one letter case only, so a query in another case misses rows", field.Name)
	}
}

// selectValue returns a value, or for a text field a word, that records hold for field.
func selectValue(field query.Field, records []record.Record) (value string, ok bool) {
	for index := range records {
		for scalar := range record.IterateScalars(records[index].GetValue(field.Name)) {
			if value, ok = formatOperand(field, scalar); ok {
				return value, true
			}
		}
	}
	return "", false
}

func formatOperand(field query.Field, scalar []byte) (value string, isUsable bool) {
	value = record.FormatValue(scalar)
	if field.Type == query.Text {
		// The longest word is unlikely to be a stop word.
		value = slices.MaxFunc(append(match.SplitWords(value), ""), func(left, right string) int { return len(left) - len(right) })
	}
	return value, value != "" && len(value) <= maxPredicateBytes && hasValueOfType(scalar, field.Type)
}

func buildPredicate(field query.Field, value string) (query.Filter, error) {
	if field.Type == query.Text {
		return buildComparison(field, query.OpMatch, value)
	}
	return buildComparison(field, query.OpEqual, value)
}

func buildComparison(field query.Field, operator query.Operator, value string) (query.Filter, error) {
	predicate := map[string]any{"field": field.Name, "op": operator, "value": value}
	if field.Type == query.Number {
		predicate["value"] = json.Number(value)
	}
	encoded, err := json.Marshal(predicate)
	if err != nil {
		return query.Filter{}, err
	}
	return query.DecodeFilter(encoded, query.Schema{field})
}
