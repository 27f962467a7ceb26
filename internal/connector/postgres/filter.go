package postgres

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// maxNumberLength keeps a literal within the range of the type numeric.
const maxNumberLength = 1000

// timeDomain holds the times that formatOutput shows.
var timeDomain = store.MicrosecondDomain

func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	switch {
	case store.IsRowID(c.capabilities.Schema, predicate):
		return store.ClassifyRowID(predicate)
	case predicate.Type == query.Number && len(predicate.Value) > maxNumberLength:
		return query.PushdownNone
	case !isSearch(predicate) && !isLenientKeyword(predicate):
		return query.PushdownExact
	case formatRegexp(predicate) != "":
		return query.PushdownInexact
	default:
		return query.PushdownNone
	}
}

// isSearch is true for a predicate that takes a regular expression.
func isSearch(predicate *query.Predicate) bool {
	return predicate.Type != query.Number && predicate.Type != query.Time && store.ListExactSpellings(predicate) == nil
}

// hasSearch reports whether filter has a predicate for which the server may scan many rows.
func hasSearch(filter query.Filter) bool {
	return filter.Kind == query.KindPredicate && isSearch(filter.Predicate) || slices.ContainsFunc(filter.Children, hasSearch)
}

// filterFormatter writes the condition of one statement.
type filterFormatter struct {
	table       *table
	statement   *statement
	regexpCount int
	// byteCostByField holds the work that the searches written so far do for each byte of a field.
	byteCostByField map[string]float64
	// repairCostByField holds the further work for each byte of a text that is repaired, or of a keyword with mailboxExpression.
	repairCostByField map[string]float64
	// markupCostByField holds the further work for each byte of a text that has markup.
	markupCostByField map[string]float64
	// isFormat1 selects the superset that source.PageRequest.NeedsFormat1Rows asks for.
	isFormat1 bool
	// hasOmittedSearch is true if a search was written as TRUE.
	hasOmittedSearch bool
	// isIndexCondition selects a superset that indexes serve: it accepts every keyword with mailboxExpression.
	isIndexCondition bool
	// isNegated is true under an odd number of NOTs.
	isNegated bool
}

func (t *table) newFormatter(s *statement) *filterFormatter {
	return &filterFormatter{
		table: t, statement: s,
		byteCostByField: map[string]float64{}, repairCostByField: map[string]float64{}, markupCostByField: map[string]float64{},
	}
}

func (f *filterFormatter) formatFilter(filter query.Filter) string {
	switch filter.Kind {
	case query.KindTrue:
		return "TRUE"
	case query.KindFalse:
		return "FALSE"
	case query.KindNot:
		return f.formatNegation(filter.Children[0])
	case query.KindAnd:
		conditions := make([]string, len(filter.Children))
		for index, child := range filter.Children {
			conditions[index] = f.formatFilter(child)
		}
		return "(" + strings.Join(conditions, " AND ") + ")"
	case query.KindOr:
		if f.isFormat1 {
			return f.formatDisjunction(filter.Children)
		}
		return f.formatDisjunction(store.FlattenDisjunction(filter.Children))
	default:
		return f.formatDisjunction([]query.Filter{filter})
	}
}

// formatNegation accepts null: a predicate on it is false, where SQL's NOT would give null.
func (f *filterFormatter) formatNegation(operand query.Filter) string {
	if predicate := operand.Predicate; predicate != nil && predicate.Type == query.Time {
		// An index finds the rows without a time only by this form.
		if field := f.table.findField(predicate.Field); field.isPlain() && timeDomain.ComputeRange(predicate) == (store.TimeRange{}) {
			return "(t." + field.column.quoteName() + " IS NULL)"
		}
	}
	f.isNegated = !f.isNegated
	defer func() { f.isNegated = !f.isNegated }()
	return "(" + f.formatFilter(operand) + " IS NOT TRUE)"
}

// formatUnparsedAlternative extends a comparison to the rows with a value that the server cannot cast, which rowReader
// tests. Its negation accepts them as it is.
func (f *filterFormatter) formatUnparsedAlternative(predicate *query.Predicate) string {
	if f.isNegated || !f.table.readsUnparsedValues(predicate) {
		return ""
	}
	return " OR " + f.table.findField(predicate.Field).formatUnreadableValue() + " IS NOT NULL"
}

func (t *table) readsUnparsedValues(predicate *query.Predicate) bool {
	return predicate.ReadsUnparsedValues() && t.findField(predicate.Field).isParsed()
}

// listUnparsedFields returns the fields of which filter compares the values that the server cannot cast.
func (t *table) listUnparsedFields(filter query.Filter) []field {
	return slices.DeleteFunc(slices.Clone(t.fields), func(candidate field) bool {
		return !candidate.isParsed() || !t.hasPredicate(filter, func(predicate *query.Predicate) bool {
			return predicate.Field == candidate.name && predicate.ReadsUnparsedValues()
		})
	})
}

// formatDisjunction merges the keywords and terms of each field, so that a list of 100 names reads a value once.
func (f *filterFormatter) formatDisjunction(operands []query.Filter) string {
	var conditions, ids []string
	spellingsByField, searchesByField := map[string][]string{}, map[string][]*query.Predicate{}
	lenientKeywordsByField, keywordWordsByField := map[string][]*query.Predicate{}, map[string][]*query.Predicate{}
	for _, operand := range operands {
		if predicate := operand.Predicate; predicate != nil && isLenientKeyword(predicate) {
			lenientKeywordsByField[predicate.Field] = append(lenientKeywordsByField[predicate.Field], predicate)
		}
		switch predicate := operand.Predicate; {
		case operand.Kind != query.KindPredicate:
			conditions = append(conditions, f.formatFilter(operand))
		case store.IsRowID(f.table.schema, predicate):
			ids = store.AppendKeys(ids, predicate.Value)
		case predicate.Type == query.Number:
			conditions = append(conditions, f.formatNumberComparison(predicate)+f.formatUnparsedAlternative(predicate))
		case predicate.Type == query.Time:
			conditions = append(conditions, f.formatTimeComparison(predicate)+f.formatUnparsedAlternative(predicate))
		case predicate.Type == query.Keyword && store.IsWordSearch(predicate):
			keywordWordsByField[predicate.Field] = append(keywordWordsByField[predicate.Field], predicate)
		case isSearch(predicate):
			searchesByField[predicate.Field] = append(searchesByField[predicate.Field], predicate)
		default:
			spellingsByField[predicate.Field] = append(spellingsByField[predicate.Field], store.ListExactSpellings(predicate)...)
		}
	}
	if ids != nil {
		conditions = append(conditions, f.formatIDs(ids))
	}
	for _, field := range f.table.fields {
		if spellings := spellingsByField[field.name]; spellings != nil {
			conditions = append(conditions, f.formatEquality(field, spellings))
		}
		if searches := searchesByField[field.name]; searches != nil {
			conditions = append(conditions, f.formatSearch(field, searches))
		}
		if searches := keywordWordsByField[field.name]; searches != nil {
			conditions = append(conditions, f.formatKeywordWordSearch(field, searches))
		}
		if keywords := lenientKeywordsByField[field.name]; keywords != nil {
			conditions = append(conditions, f.formatMailboxSearch(field, keywords))
		}
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (f *filterFormatter) formatNumberComparison(predicate *query.Predicate) string {
	field, constantType := f.table.findField(predicate.Field), "numeric"
	if _, err := strconv.ParseInt(predicate.Value, 10, 64); err == nil {
		// An index on an integer column serves only a comparison with an integer.
		constantType = "int8"
	}
	return field.formatAny(func(value string) string {
		comparison := fmt.Sprintf("%s %s %s::%s", value, store.SQLOperators[predicate.Operator], f.statement.bind(predicate.Value), constantType)
		if !field.column.isInteger() {
			// The server orders NaN and the infinities; to the engine they are not numbers.
			comparison += fmt.Sprintf(" AND %s * 0 <> 'NaN'", value)
		}
		return comparison
	})
}

func (f *filterFormatter) formatTimeComparison(predicate *query.Predicate) string {
	times := timeDomain.ComputeRange(predicate)
	if times.IsEmpty {
		return "FALSE"
	}
	bindTime := func(bound *time.Time) string {
		return f.statement.bind(bound.Format(time.RFC3339Nano)) + "::timestamptz"
	}
	return f.table.findField(predicate.Field).formatAny(func(value string) string {
		switch {
		case times.Low != nil && times.High != nil:
			return fmt.Sprintf("%s BETWEEN %s AND %s", value, bindTime(times.Low), bindTime(times.High))
		case times.Low != nil:
			return value + " >= " + bindTime(times.Low)
		case times.High != nil:
			return value + " <= " + bindTime(times.High)
		default:
			return value + " IS NOT NULL"
		}
	})
}

var (
	uuidPattern    = regexp.MustCompile(`^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$`)
	decimalPattern = regexp.MustCompile(`^-?[0-9]{1,500}(\.[0-9]{1,500})?$`)
)

// formatIDs compares in the type of the column where it can, so that the index applies. It leaves out each id that the
// server would refuse as a value of that type.
func (f *filterFormatter) formatIDs(ids []string) string {
	id := f.table.id
	value, arrayType := "t."+id.quoteName()+"::text", "text"
	isValid := func(text string) bool { return utf8.ValidString(text) && !strings.ContainsRune(text, 0) }
	switch {
	case id.IsArray:
	case id.isInteger():
		value = "t." + id.quoteName()
		arrayType = "int8"
		isValid = func(text string) bool {
			_, err := strconv.ParseInt(text, 10, 64)
			return err == nil
		}
	case id.hasType("uuid"):
		value, arrayType, isValid = "t."+id.quoteName(), id.TypeName, uuidPattern.MatchString
	case id.hasType("numeric"):
		value, arrayType, isValid = "t."+id.quoteName(), id.TypeName, decimalPattern.MatchString
	case id.hasType("bpchar"):
		value, arrayType = "t."+id.quoteName(), id.TypeName
	}
	ids = slices.DeleteFunc(ids, func(text string) bool { return !isValid(text) })
	if !f.table.locale.isUTF8() && !isASCII(strings.Join(ids, "")) {
		return f.formatEncodedEquality(f.table.formatIDHex(), ids)
	}
	return fmt.Sprintf("%s = ANY (%s::%s[])", value, f.statement.bindArray(ids), arrayType)
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// bindArray is bind for an array.
func (s *statement) bindArray(values []string) string {
	elements := make([]string, len(values))
	for index, value := range values {
		elements[index] = `"` + arrayElementEscaper.Replace(value) + `"`
	}
	return s.bind("{" + strings.Join(elements, ",") + "}")
}

// formatEquality relies on the collation "C", in which lower changes only ASCII letters.
func (f *filterFormatter) formatEquality(field field, spellings []string) string {
	if field.hasSecondDecoding {
		spellings = store.AppendDoubleEncodings(spellings)
	}
	return field.formatAny(func(value string) string {
		value = "lower(" + value + ` COLLATE "C")`
		if !f.table.locale.isUTF8() {
			return f.formatEncodedEquality(field.formatUTF8Hex(value), spellings)
		}
		return fmt.Sprintf("%s = ANY (%s::text[])", value, f.statement.bindArray(spellings))
	})
}

// formatEncodedEquality compares hexadecimal UTF-8, since the server refuses a parameter with a character that its
// encoding lacks.
func (f *filterFormatter) formatEncodedEquality(hexValue string, texts []string) string {
	encoded := make([]string, len(texts))
	for index, text := range texts {
		encoded[index] = hex.EncodeToString([]byte(text))
	}
	return fmt.Sprintf("%s = ANY (%s::text[])", hexValue, f.statement.bindArray(encoded))
}
