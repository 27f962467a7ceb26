package match

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Summary is what a count keeps of a match.
type Summary struct {
	// Time and Custodian are JSON values, or nil.
	Time, Custodian []byte
	// TermIndexes lists, sorted, the terms that the row matches or may match.
	TermIndexes []int
	// IsWithheld is true if the row has query.UnsearchedFieldsMember.
	IsWithheld bool

	row record.Record
}

func isObject(value []byte) bool { return bytes.HasPrefix(value, []byte("{")) }

// SummarizeRow returns what a count needs of row, which m has accepted, for Summary.Parse. That is a JSON object, or only the value
// of the time if there is nothing else to say. m may be nil. The result does not point into row.
func (m *Matcher) SummarizeRow(row *record.Record) []byte {
	rowTime, withheldNames := row.GetValue("time"), ListUnsearchedFields(row)
	hasTerms := m != nil && m.termList != nil
	if !hasTerms && len(withheldNames) == 0 && !isObject(rowTime) {
		return slices.Clone(rowTime)
	}
	const overheadBytes = 64
	summary := append(make([]byte, 0, overheadBytes+len(rowTime)), `{"terms":[`...)
	var custodian []byte
	if hasTerms {
		for position, index := range m.listRowTerms(row, withheldNames) {
			if position > 0 {
				summary = append(summary, ',')
			}
			summary = strconv.AppendInt(summary, int64(index), 10)
		}
		if name := m.termList.filter.GetCustodianField(); name != "" {
			custodian = row.GetValue(name)
		}
	}
	summary = append(summary, ']')
	if rowTime != nil {
		summary = append(append(summary, `,"time":`...), rowTime...)
	}
	if custodian != nil {
		summary = append(append(summary, `,"custodian":`...), custodian...)
	}
	if len(withheldNames) > 0 {
		summary = append(summary, `,"withheld":true`...)
	}
	return append(summary, '}')
}

// listRowTerms returns, sorted, the indexes of the terms that row may match at any of its times for which m accepts it.
func (m *Matcher) listRowTerms(row *record.Record, withheldNames []string) []int {
	terms := m
	if len(withheldNames) > 0 {
		terms = Compile(m.termList.filter.MapListedTerms(func(listed query.Filter) query.Filter {
			return listed.AssumeValues(func(name string) bool { return slices.Contains(withheldNames, name) }, true)
		})).WithGuard(m.guard)
	}
	indexes, rowTime := terms.appendTermIndexes(nil, row), row.GetValue("time")
	for otherTime := range record.IterateScalars(row.GetValue(query.TimesMember)) {
		retimed := record.Record{ID: row.ID, Members: slices.Clone(row.Members)}
		for index := range retimed.Members {
			if bytes.Equal(retimed.Members[index].Value, rowTime) { // An alias of the time changes with it.
				retimed.Members[index].Value = otherTime
			}
		}
		if m.Match(&retimed) {
			indexes = terms.appendTermIndexes(indexes, &retimed)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (m *Matcher) appendTermIndexes(indexes []int, row *record.Record) []int {
	if m.termList == nil { // No term can match.
		return indexes
	}
	state := m.startEvaluation(row, GetReadings(row))
	defer state.release()
	m.startExactPass(state)
	for _, index := range m.termList.listCandidates(state) {
		if m.termList.terms[index].evaluate(state) != truthFalse {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Parse sets s from the result of SummarizeRow for a list of termCount terms, or for no list if that is 0. s then points into text.
func (s *Summary) Parse(text []byte, termCount int) (isValid bool) {
	row := &s.row
	s.TermIndexes = s.TermIndexes[:0]
	if !isObject(text) {
		s.Time, s.Custodian, s.IsWithheld = text, nil, false
		return termCount == 0
	}
	if _, err := row.ParseFields(text); err != nil {
		return false
	}
	for scalar := range record.IterateScalars(row.GetValue("terms")) {
		index, err := strconv.Atoi(string(scalar))
		if err != nil || index < 0 || index >= termCount {
			return false
		}
		s.TermIndexes = append(s.TermIndexes, index)
	}
	s.Time, s.Custodian, s.IsWithheld = row.GetValue("time"), row.GetValue("custodian"), row.GetValue("withheld") != nil
	return len(s.TermIndexes) > 0 || termCount == 0
}

// AppendCustodians appends the distinct custodians in the JSON value of a row's field. It omits the local part of an address that
// precedes it, which is only another name by which a query finds that mailbox.
func AppendCustodians(names []string, value []byte) []string {
	for scalar := range record.IterateScalars(value) {
		name := record.FormatValue(scalar)
		isListed := func(earlier string) bool { return earlier == name || strings.HasPrefix(earlier, name+"@") }
		if name != "" && !slices.ContainsFunc(names, isListed) {
			names = append(names, name)
		}
	}
	return names
}
