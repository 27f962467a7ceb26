// Package rowfit builds a row of bounded size from a document of any size.
//
// A refusal of a large document would block every walk through its source, and a plain cut would lose matches. So the
// row keeps the start of each member, and the passages that decide the query.
package rowfit

import (
	"cmp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// firstPassageBytes is the length of a passage, unless a phrase or a proximity term needs more.
const firstPassageBytes = 2 << 10

// Member is a member of a row that holds strings.
type Member struct {
	Name   string
	Values []string
	// IsText is true if a value may be cut between words. Other values are kept whole or left out.
	IsText bool
	// IsScalar is true if a single value is written as a string, and not as an array.
	IsScalar bool
	// IsNumber is true if the one value is a JSON number.
	IsNumber bool
	// IsAlwaysPresent is true if the member is written even without a value, as an empty array.
	IsAlwaysPresent bool
	// MaxBytes, unless 0, shortens the member even in a row that has space for it. Its passages do not count.
	MaxBytes int
}

func (m Member) exceedsMaxBytes() bool {
	byteCount := 0
	for _, value := range m.Values {
		byteCount += len(value)
	}
	return m.MaxBytes > 0 && byteCount > m.MaxBytes
}

// NewText returns a member that holds one text.
func NewText(name, text string) Member {
	return Member{Name: name, Values: []string{text}, IsText: true, IsScalar: true}
}

// Document is the content of a row.
type Document struct {
	ID string
	// Time is left out if it is zero.
	Time    time.Time
	Members []Member
}

// BuildRow writes a row of at most maxRowBytes that satisfies residual if and only if the whole document does. A
// shortened row has the member "truncated". It fails only if the passages alone exceed maxRowBytes.
func (d Document) BuildRow(row *record.Record, maxRowBytes int, residual query.Filter) error {
	d = d.reduceMembers(maxRowBytes, residual)
	if err := d.Encode(row); err != nil || (len(row.JSON) <= maxRowBytes && !slices.ContainsFunc(d.Members, Member.exceedsMaxBytes)) {
		return err
	}
	matcher := match.Compile(residual)
	isMatch := matcher.Match(row)
	passages := make([][]string, len(d.Members))
	if err := d.encodeShortened(row, maxRowBytes, passages); err != nil || matcher.Match(row) == isMatch {
		return err
	}
	for index, member := range d.Members {
		passages[index] = member.findPassages(residual)
	}
	if err := d.encodeShortened(row, maxRowBytes, passages); err != nil || matcher.Match(row) == isMatch {
		return err
	}
	return newOverlongError(maxRowBytes)
}

func newOverlongError(maxRowBytes int) error {
	return source.Errorf(api.SourceOverlongPage, "the values that the query needs of one row exceed max_row_bytes %d", maxRowBytes)
}

// Encode writes the whole document.
func (d Document) Encode(row *record.Record) error { return d.encode(row, false) }

func (d Document) encode(row *record.Record, isTruncated bool) error {
	var builder record.Builder
	builder.Reset(d.ID)
	if !d.Time.IsZero() {
		builder.AddTime(source.TimeField, d.Time)
	}
	for _, member := range d.Members {
		switch isSingle := len(member.Values) == 1; {
		case isSingle && member.IsNumber:
			builder.AddJSON(member.Name, []byte(member.Values[0]))
		case isSingle && member.IsScalar:
			builder.AddString(member.Name, member.Values[0])
		case member.IsAlwaysPresent || len(member.Values) > 0:
			builder.AddStrings(member.Name, member.Values)
		}
	}
	if isTruncated {
		builder.AddJSON("truncated", []byte("true"))
	}
	if builder.Finish(row) != nil {
		return source.Errorf(api.SourceInvalidResponse, "a document cannot be written as JSON")
	}
	return nil
}

// encodeShortened lowers one bound on the bytes of every member until the row fits, so the small members stay whole.
func (d Document) encodeShortened(row *record.Record, maxRowBytes int, passages [][]string) error {
	shortened := Document{ID: d.ID, Time: d.Time, Members: slices.Clone(d.Members)}
	for maxMemberBytes := maxRowBytes; ; {
		for index, member := range d.Members {
			// No phrase matches across the elements of an array, as it could across a separator in one string.
			shortened.Members[index].Values = slices.Concat(member.cutValues(min(maxMemberBytes, cmp.Or(member.MaxBytes, maxMemberBytes))), passages[index])
		}
		if err := shortened.encode(row, true); err != nil || len(row.JSON) <= maxRowBytes {
			return err
		}
		if maxMemberBytes == 0 {
			return newOverlongError(maxRowBytes)
		}
		// Escapes make a value longer in JSON, so the cut is in proportion.
		maxMemberBytes = min(maxMemberBytes*maxRowBytes/len(row.JSON), maxMemberBytes*49/50)
	}
}

// cutValues returns the first maxBytes of the values.
func (m Member) cutValues(maxBytes int) []string {
	const separatorBytes = len(`"",`)
	for index, value := range m.Values {
		if len(value) > maxBytes && m.IsText {
			return append(m.Values[:index:index], value[:findWordBoundary(value, max(0, maxBytes))])
		}
		if len(value) > maxBytes {
			return m.Values[:index]
		}
		maxBytes -= len(value) + separatorBytes
	}
	return m.Values
}

// findWordBoundary returns the last offset up to maxOffset that splits no word. In a run of letters that is longer
// than a word, as in a script without spaces, it returns the last that splits no character.
func findWordBoundary(text string, maxOffset int) int {
	const maxWordBytes = 256
	if maxOffset >= len(text) {
		return len(text)
	}
	for maxOffset > 0 && !utf8.RuneStart(text[maxOffset]) {
		maxOffset--
	}
	for offset := maxOffset; offset >= max(0, maxOffset-maxWordBytes); offset-- {
		if character := rune(text[offset]); offset == 0 || (character < utf8.RuneSelf && !query.IsWordCharacter(character)) {
			return offset
		}
	}
	return maxOffset
}

// listPredicates returns the predicates of filter on field. Those under NOT are included only with includesNegated.
func listPredicates(filter query.Filter, field string, includesNegated bool) []query.Filter {
	if filter.Kind == query.KindPredicate && filter.Predicate.Field == field {
		return []query.Filter{filter}
	}
	var predicates []query.Filter
	for _, child := range filter.Children {
		if includesNegated || filter.Kind != query.KindNot {
			predicates = append(predicates, listPredicates(child, field, includesNegated)...)
		}
	}
	return predicates
}

func encodeValue(field, value string) *record.Record {
	var row record.Record
	_ = Document{ID: "value", Members: []Member{NewText(field, value)}}.Encode(&row) // Any string is valid.
	return &row
}

// FindMatchingValues returns the indexes of the values that satisfy a predicate of filter on field, outside NOT.
func FindMatchingValues(field string, values []string, filter query.Filter) (indexes []int) {
	if len(values) == 0 {
		return nil
	}
	predicates := listPredicates(filter, field, false)
	if len(predicates) == 0 {
		return nil
	}
	matcher := match.Compile(query.Filter{Kind: query.KindOr, Children: append(predicates, predicates[0])})
	for index, value := range values {
		if len(value) > windowBytes {
			if len(findWindows(field, value, predicates)) > 0 {
				indexes = append(indexes, index)
			}
		} else if matcher.Match(encodeValue(field, value)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findPassages returns, for each predicate of filter that the member satisfies, the first value or passage that does.
func (m Member) findPassages(filter query.Filter) (passages []string) {
	var pending []*match.Matcher
	predicates := listPredicates(filter, m.Name, true)
	for _, predicate := range predicates {
		pending = append(pending, match.Compile(predicate))
	}
	for _, value := range m.listCandidates(predicates) {
		var satisfied []*match.Matcher
		satisfied, pending = partitionMatchers(pending, m.Name, value)
		if len(satisfied) > 0 && !m.IsText {
			passages = append(passages, value)
			satisfied = nil
		}
		// Consecutive passages overlap by half, so one of them holds any match of up to half their length.
		for passageBytes := firstPassageBytes; len(satisfied) > 0; passageBytes *= 8 {
			for rest := value; len(satisfied) > 0; rest = rest[findWordBoundary(rest, passageBytes/2):] {
				passage := rest[:findWordBoundary(rest, passageBytes)]
				var found []*match.Matcher
				found, satisfied = partitionMatchers(satisfied, m.Name, passage)
				if len(found) > 0 {
					passages = append(passages, passage)
				}
				if len(passage) == len(rest) {
					break
				}
			}
		}
	}
	return passages
}

func partitionMatchers(matchers []*match.Matcher, field, value string) (satisfied, unsatisfied []*match.Matcher) {
	if len(matchers) == 0 {
		return nil, nil
	}
	row := encodeValue(field, value)
	for _, matcher := range matchers {
		if matcher.Match(row) {
			satisfied = append(satisfied, matcher)
		} else {
			unsatisfied = append(unsatisfied, matcher)
		}
	}
	return satisfied, unsatisfied
}
