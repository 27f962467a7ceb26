// Package rowfit builds a row of bounded size from a document of any size.
//
// A refusal of a large document would block every walk through its source, and a plain cut would lose matches. So the
// row keeps the start of each member, and the passages that decide the query.
package rowfit

import (
	"cmp"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/heapgate"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// markBytes is the space in a row for the element of unsearchable_parts that marks a possible match in one field.
const markBytes = 128

// EstimateMemory returns the bytes that a document with textBytes of text takes while its row is built.
func EstimateMemory(textBytes int) int { return textBytes + min(2*textBytes, 16*match.WindowBytes) }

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
	// HoldsAddresses is true if the values are the addresses of parties, and LacksAddress if one of those parties has none.
	HoldsAddresses, LacksAddress bool
	// Guard, unless nil, bounds the matching of the values. BuildRow returns its error.
	Guard *match.Guard

	// NewContent sets these. alternatives is indexed like Values. isPlainWindow spares a second scan of the parts of Values that have
	// no encoded text.
	alternatives  [][]reading.Alternative
	isPlainWindow map[string]bool
	// boundaries divide Values into the texts that a term must lie in.
	boundaries []match.Boundary
}

func (m Member) exceedsMaxBytes() bool { return m.MaxBytes > 0 && m.countBytes() > m.MaxBytes }

func (m Member) countBytes() (byteCount int) {
	for _, value := range m.Values {
		byteCount += len(value)
	}
	return byteCount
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

	// readings is set by BuildRow.
	readings match.Readings
}

// BuildRow writes a row of at most maxRowBytes for which residual has the same match.Result as for the whole document.
// A shortened row has the member "truncated". It fails only if the passages alone exceed maxRowBytes. The row of a term report
// is never delivered and must decide each term, so it keeps all passages, and may exceed maxRowBytes by them.
func (d Document) BuildRow(row *record.Record, maxRowBytes int, residual query.Filter) error {
	err := d.fitRow(row, maxRowBytes, residual)
	return cmp.Or(d.getGuardError(), err)
}

// findGuard returns the first Guard of the members, or nil.
func (d Document) findGuard() *match.Guard {
	for index := range d.Members {
		if guard := d.Members[index].Guard; guard != nil {
			return guard
		}
	}
	return nil
}

func (d Document) getGuardError() (err error) {
	for index := range d.Members {
		err = cmp.Or(d.Members[index].Guard.Err(), err)
	}
	return err
}

func (d Document) fitRow(row *record.Record, maxRowBytes int, residual query.Filter) error {
	for _, member := range d.Members {
		member.AddReadings(&d.readings, residual)
	}
	if _, hasTerms := residual.FindTermList(); hasTerms {
		return d.reduceMembers(maxRowBytes, residual).encode(row, false)
	}
	if len(d.readings.Encode()) > maxRowBytes/4 {
		d.readings = d.readings.DropPassages()
	}
	maxRowBytes -= markBytes * len(d.readings)
	d = d.reduceMembers(maxRowBytes, residual)
	if err := d.getGuardError(); err != nil {
		return err
	}
	if err := d.encode(row, false); err != nil || (len(row.JSON) <= maxRowBytes && !slices.ContainsFunc(d.Members, Member.exceedsMaxBytes)) {
		return err
	}
	matcher := match.Compile(residual).WithGuard(d.findGuard())
	result := matcher.Evaluate(row)
	passages := make([][]string, len(d.Members))
	if err := d.encodeShortened(row, maxRowBytes, passages); err != nil || matcher.Evaluate(row) == result {
		return err
	}
	for index, member := range d.Members {
		passages[index] = member.findPassages(residual)
	}
	if err := d.encodeShortened(row, maxRowBytes, passages); err != nil || matcher.Evaluate(row) == result {
		return err
	}
	return newOverlongError(maxRowBytes)
}

// reduceMembers returns a document that gives the same row as d, and that is small enough to be encoded whole.
func (d Document) reduceMembers(maxRowBytes int, filter query.Filter) Document {
	d.Members = slices.Clone(d.Members)
	for index, member := range d.Members {
		if member.IsText {
			d.Members[index].Values = member.ReduceValues(maxRowBytes, filter)
		}
	}
	return d
}

// ReduceTexts returns values unless they are far longer than keptBytes. Otherwise it returns more than their first
// keptBytes, and the passages that give each predicate of filter on field the value that it has for all of them.
func ReduceTexts(field string, values []string, keptBytes int, filter query.Filter) []string {
	return Member{Name: field, Values: values, IsText: true}.ReduceValues(keptBytes, filter)
}

// ReduceValues is ReduceTexts for the values of a member that IsText.
func (m Member) ReduceValues(keptBytes int, filter query.Filter) []string {
	if m.countBytes() <= keptBytes+match.WindowBytes {
		return m.Values
	}
	return slices.Concat(m.cutValues(keptBytes+match.PassageBytes), m.findPassages(filter))
}

func newOverlongError(maxRowBytes int) error {
	return source.Errorf(api.SourceOverlongPage, "the values that the query needs of one row exceed max_row_bytes %d", maxRowBytes)
}

// Encode writes the whole document. Of its readings it writes only which members lack an address.
func (d Document) Encode(row *record.Record) error {
	for _, member := range d.Members {
		if member.LacksAddress {
			d.readings.AddUnknownAddress(member.Name)
		}
	}
	return d.encode(row, false)
}

func (d Document) encode(row *record.Record, isTruncated bool) error {
	const memberOverheadBytes, bytesPerEscape = 32, 32
	var builder record.Builder
	byteCount := len(d.ID)
	for _, member := range d.Members {
		byteCount += memberOverheadBytes + member.countBytes()
	}
	if byteCount > match.WindowBytes {
		heapgate.WaitForCollector(2 * byteCount) // Escapes can double it.
	}
	builder.Grow(byteCount + byteCount/bytesPerEscape)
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
	if readings := d.readings.Encode(); readings != nil {
		builder.AddJSON(query.ReadingsMember, readings)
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
	shortened := Document{ID: d.ID, Time: d.Time, Members: slices.Clone(d.Members), readings: d.readings}
	for maxMemberBytes := maxRowBytes; ; {
		for index, member := range d.Members {
			// No phrase matches across the elements of an array, as it could across a separator in one string.
			values := slices.Concat(member.cutValues(min(maxMemberBytes, cmp.Or(member.MaxBytes, maxMemberBytes))), passages[index])
			shortened.Members[index].Values = appendPossiblePassages(values, d.readings[member.Name])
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
			return append(m.Values[:index:index], value[:match.FindWordBoundary(value, max(0, maxBytes))])
		}
		if len(value) > maxBytes {
			return m.Values[:index]
		}
		maxBytes -= len(value) + separatorBytes
	}
	return m.Values
}

// findPassages returns, for each predicate of filter that the member satisfies, the first value or passage that does.
func (m Member) findPassages(filter query.Filter) []string {
	finder := match.NewPassageFinder(m.Name, filter, true)
	finder.Guard = m.Guard
	return finder.ListPassages(m.splitAtBoundaries().Values, m.IsText)
}
