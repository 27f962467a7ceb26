package objectstore

import (
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A file has several times: that of its upload, and the dates that it states. It matches if the whole query holds for one
// of them, and its row has that one as its time. So the two bounds of a range apply to the same date, NOT excludes a file
// only if all its times are in the range, and the engine and a gateway apply the query to the row as to any other.

// memberUploadTime is in a row whose time is a date of the file.
const memberUploadTime = "upload_time"

func isTimeField(name string) bool { return name == source.TimeField }

// timeSelector finds the times of a file for which a query can hold. It is safe for concurrent use.
type timeSelector struct {
	// residual reads a whole row. possible reads what a listing gives, and anyTime that without its time.
	residual, possible, anyTime *match.Matcher
	// timePredicates holds one matcher for each predicate on the time.
	timePredicates []*match.Matcher
	// hasDatedTerms is true if a term of a report reads the time, so that the first time for which residual holds does not suffice.
	hasDatedTerms bool
}

// newTimeSelector returns nil if residual does not read the time.
func newTimeSelector(residual query.Filter) *timeSelector {
	if !slices.ContainsFunc(residual.ListFields(), isTimeField) {
		return nil
	}
	possible := residual.AssumeValues(isContentField, true)
	s := &timeSelector{residual: match.Compile(residual), possible: match.Compile(possible), anyTime: match.Compile(possible.AssumeAnyValue(isTimeField, true))}
	if terms, hasTerms := residual.FindTermList(); hasTerms {
		s.hasDatedTerms = slices.ContainsFunc(terms.ListFields(), isTimeField)
	}
	residual.MapPredicates(func(leaf query.Filter) query.Filter {
		if isTimeField(leaf.Predicate.Field) {
			s.timePredicates = append(s.timePredicates, match.Compile(leaf))
		}
		return leaf
	})
	return s
}

// listCandidates returns the first of dates for each distinct outcome of the predicates on the time, other than that of uploadTime.
func (s *timeSelector) listCandidates(uploadTime time.Time, dates []time.Time) (candidates []time.Time) {
	isSeen := map[string]bool{}
	var row record.Record
	for index, date := range slices.Concat([]time.Time{uploadTime}, dates) {
		_ = rowfit.Document{ID: "time", Time: date}.Encode(&row) // Any time is valid.
		outcomes := make([]byte, len(s.timePredicates))
		for predicateIndex, predicate := range s.timePredicates {
			if predicate.Match(&row) {
				outcomes[predicateIndex] = 1
			}
		}
		if index > 0 && !date.IsZero() && !isSeen[string(outcomes)] {
			candidates = append(candidates, date)
		}
		isSeen[string(outcomes)] = true
	}
	return candidates
}

// buildTimedRow builds the row of document, whose time is that of the upload. If the query fails for that time, the row has the
// first date of result for which it holds. If there is none and a date may be missing, the row names its time as unsearchable, so
// that it counts as unread.
func (o *operation) buildTimedRow(document rowfit.Document, result *extract.Result, row *record.Record) error {
	if o.times != nil && o.times.hasDatedTerms {
		times := rowfit.Member{Name: query.TimesMember}
		for _, date := range o.times.listCandidates(document.Time, result.Dates) {
			times.Values = append(times.Values, date.UTC().Format(time.RFC3339Nano))
		}
		document.Members = append(slices.Clip(document.Members), times)
	}
	if err := document.BuildRow(row, o.capabilities.MaxRowBytes, o.Residual); err != nil || o.times == nil || o.times.residual.Match(row) {
		return err
	}
	uploadTime := document.Time
	document.Members = append(slices.Clip(document.Members),
		rowfit.Member{Name: memberUploadTime, Values: []string{uploadTime.UTC().Format(time.RFC3339Nano)}, IsScalar: true})
	for _, document.Time = range o.times.listCandidates(uploadTime, result.Dates) {
		if err := document.BuildRow(row, o.capabilities.MaxRowBytes, o.Residual); err != nil || o.times.residual.Match(row) {
			return err
		}
	}
	if result.MissingDateReason == "" || result.MissingDateReason.IsMedia() && o.RuleRevision == source.RuleRevisionFormat6 {
		return nil
	}
	index := slices.IndexFunc(document.Members, func(member rowfit.Member) bool { return member.Name == query.UnsearchablePartsField })
	document.Members[index].Values = slices.Concat([]string{result.MissingDateReason.FormatPart(source.TimeField)}, result.UnsearchableParts)
	return document.BuildRow(row, o.capabilities.MaxRowBytes, o.Residual)
}

// listDownloadedFields returns the fields that are unknown if the store withholds the content of e.
func (e *entry) listDownloadedFields() []string {
	if e.needsDates {
		return append(slices.Clip(downloadedFields), source.TimeField)
	}
	return downloadedFields
}
