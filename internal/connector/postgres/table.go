package postgres

import (
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// isTableColumn selects the columns of the table in pg_attribute a.
	isTableColumn = `a.attrelid = coalesce(to_regclass($1), to_regclass($2)) AND a.attnum > 0 AND NOT a.attisdropped`

	// columnFingerprint changes whenever the description of the column a does, and is much cheaper to plan and to run. A type cannot change
	// its base type, so the OID of a user's type stands for it. The other OIDs are left out, since they can differ behind one pooler.
	columnFingerprint = `concat_ws(' ', a.attrelid::regclass, a.attname, a.attnotnull, format_type(a.atttypid, a.atttypmod),
  CASE WHEN a.atttypid >= 16384 THEN a.atttypid END, current_setting('DateStyle'),
  CASE WHEN a.attcollation NOT IN (0, 100) THEN (SELECT to_jsonb(c) - '{oid,collowner,collnamespace}'::text[] FROM pg_collation c WHERE oid = a.attcollation) END,
  (SELECT hashtextextended((to_jsonb(d) - '{oid,datdba,dattablespace,datfrozenxid,datminmxid}'::text[])::text, 0) FROM pg_database d WHERE datname = current_database()))`
)

// describeColumns returns one column a row, as JSON. Domains and arrays are resolved, at any depth, to their base type.
const describeColumns = `
SELECT json_build_object(
  'Table', a.attrelid::regclass::text,
  'Name', a.attname,
  'Fingerprint', ` + columnFingerprint + `,
  'IsNullable', NOT a.attnotnull,
  'IsArray', base.is_array,
  'IsComposite', base.typtype = 'c',
  'TypeName', base.typname,
  'DeclaredType', format_type(a.atttypid, a.atttypmod),
  'Collation', ` + describeCollation + `,
  'HiddenOperators', ` + describeOperators + `,
  'IsDeterministic', coalesce(c.collisdeterministic, true),
  'HasUnicodeTrigrams', (SELECT datctype NOT IN ('C', 'POSIX') FROM pg_database WHERE datname = current_database()))
FROM pg_attribute a
CROSS JOIN LATERAL (
  WITH RECURSIVE chain AS (
    SELECT NULL::oid AS type_oid, NULL::name AS typname, NULL::"char" AS typtype, FALSE AS is_array, a.atttypid AS next_type
    UNION ALL
    SELECT t.oid, t.typname, t.typtype, is_array OR t.typcategory = 'A', CASE WHEN t.typtype = 'd' THEN t.typbasetype WHEN t.typcategory = 'A' THEN t.typelem END
    FROM chain JOIN pg_type t ON t.oid = next_type)
  SELECT * FROM chain WHERE next_type IS NULL) AS base
LEFT JOIN pg_collation c ON c.oid = a.attcollation
WHERE ` + isTableColumn

// tableChangedColumn names the column of a row that verifyColumns returns only if the table lacks one of the fingerprints in $3.
const (
	tableChangedColumn = "fedsearch_table_changed"
	verifyColumns      = `SELECT TRUE AS ` + tableChangedColumn + ` WHERE NOT ARRAY(SELECT ` + columnFingerprint +
		` FROM pg_attribute a WHERE ` + isTableColumn + `) @> $3::text[]`
)

// column is one row of describeColumns.
type column struct {
	// Table is quoted and qualified as needed.
	Table string
	Name  string
	// Fingerprint is the result of columnFingerprint.
	Fingerprint string
	// TypeName is the type of the column, or of its elements.
	TypeName string
	// DeclaredType is the type of the column as SQL writes it.
	DeclaredType                                      string
	IsNullable, IsArray, IsComposite, IsDeterministic bool
	// Collation is the result of describeCollation.
	Collation string
	// HiddenOperators is the result of describeOperators.
	HiddenOperators map[string]string
	// HasUnicodeTrigrams is false if pg_trgm takes only ASCII for letters.
	HasUnicodeTrigrams bool
}

func (c column) quoteName() string { return pgx.Identifier{c.Name}.Sanitize() }

func (c column) hasType(names ...string) bool { return slices.Contains(names, c.TypeName) }

func (c column) isInteger() bool { return c.hasType("int2", "int4", "int8") }

func (c column) isTemporal() bool { return c.hasType("timestamptz", "timestamp", "date") }

func (c column) isText() bool { return c.hasType("text", "varchar") }

// hasOrderedValues is true if the server orders the values as record.CompareIDs orders their text.
func (c column) hasOrderedValues() bool { return (c.isInteger() || c.hasType("uuid")) && !c.IsArray }

// table is the configured table, resolved against the catalog.
type table struct {
	id     column
	fields []field
	schema query.Schema
	// compareIDs is nil unless the ids have a known order.
	compareIDs  func(left, right string) int
	locale      locale
	maxRowBytes int
	// verification follows each statement that relies on this description, whose locks keep the table from changing meanwhile.
	verification statement
	// changeCount is that of the connector before the table was described.
	changeCount int64
}

// locale holds the settings of the database that decide how text is converted.
type locale struct {
	serverEncoding, clientEncoding string
	// isDayFirst is true if 01/03/2024 is the first of March.
	isDayFirst bool
	// isYearFirst is true if the server refuses that text.
	isYearFirst bool
}

func (l locale) isUTF8() bool { return l.serverEncoding == "UTF8" }

func (t *table) findField(name string) field {
	return t.fields[slices.IndexFunc(t.fields, func(f field) bool { return f.name == name })]
}

// selectTimeRule returns t or, with isTruncated, a copy in which no field rounds its time.
func (t *table) selectTimeRule(isTruncated bool) *table {
	if !isTruncated {
		return t
	}
	copied := *t
	copied.fields = slices.Clone(t.fields)
	for index := range copied.fields {
		copied.fields[index].roundsTime = false
	}
	return &copied
}

var exponentPattern = regexp.MustCompile(`-?[\d.]*\de[-+]\d+`)

// selectFloatFormat returns a copy of t whose fields have the exponentTerms for which filter searches them.
func (t *table) selectFloatFormat(filter query.Filter) *table {
	copied := *t
	copied.fields = slices.Clone(t.fields)
	for index, field := range t.fields {
		if field.column.hasType("float4", "float8") {
			copied.fields[index].exponentTerms = listExponentTerms(filter, field.name)
		}
	}
	return &copied
}

func listExponentTerms(filter query.Filter, fieldName string) (terms []string) {
	if filter.Kind == query.KindPredicate && filter.Predicate.Field == fieldName {
		for _, term := range exponentPattern.FindAllString(strings.ToLower(filter.Predicate.Value), -1) {
			switch filter.Predicate.Operator {
			case query.OpEqual:
				terms = append(terms, term)
			case query.OpMatch:
				terms = append(terms, term, "%."+term, "-"+term)
			default:
				terms = append(terms, "%"+term+"%")
			}
		}
	}
	for _, child := range filter.Children {
		terms = append(terms, listExponentTerms(child, fieldName)...)
	}
	return terms
}

func (s *session) describeTable(ctx context.Context) (*table, error) {
	options := s.connector.options
	describe := statement{text: describeColumns}
	exactName, foldedName := parseName(options.Table)
	describe.bind(exactName.Sanitize())
	describe.bind(foldedName.Sanitize())
	columns := columnSet{}
	changeCount := s.connector.changeCount.Load()
	var fingerprints []string
	err := s.execute(ctx, func(values [][]byte) error {
		var described column
		if json.Unmarshal(values[0], &described) != nil {
			return source.Errorf(api.SourceInvalidResponse, "the description of a column is malformed")
		}
		columns[described.Name] = described
		fingerprints = append(fingerprints, described.Fingerprint)
		return nil
	}, describe)
	if err != nil {
		return nil, err
	}
	if len(columns) == 0 {
		return nil, source.Errorf(api.SourceInvalidResponse, "table %q does not exist", options.Table)
	}

	t := &table{schema: s.connector.capabilities.Schema, locale: locale{
		serverEncoding: s.getSetting("server_encoding"), clientEncoding: s.getClientEncoding(),
		isDayFirst:  strings.Contains(s.getSetting("DateStyle"), "DMY"),
		isYearFirst: strings.Contains(s.getSetting("DateStyle"), "YMD"),
	}}
	t.changeCount, t.maxRowBytes = changeCount, s.connector.capabilities.MaxRowBytes
	t.verification = statement{text: verifyColumns, parameters: describe.parameters}
	t.verification.bindArray(fingerprints)
	t.id, err = columns.findColumn(options.IDColumn)
	if err != nil {
		return nil, err
	}
	if t.id.hasOrderedValues() {
		t.compareIDs = record.CompareIDs
	} else if options.OrderedBy != "" {
		return nil, source.Errorf(api.SourceInvalidResponse, "ordered_by needs an id_column of an integer type or uuid, not %s", t.id.TypeName)
	}
	for _, member := range s.connector.members {
		described, err := columns.findColumn(member.columnName)
		if err != nil {
			return nil, err
		}
		if member.fieldType == query.Time && !described.isTemporal() && !described.hasType("text", "varchar", "json", "jsonb") {
			return nil, source.Errorf(api.SourceInvalidResponse, "field %q is a time, but its column has the type %s; "+
				"convert it in a view", member.name, described.TypeName)
		}
		t.fields = append(t.fields, field{member: member, column: described, locale: t.locale, roundsTime: member.name == source.TimeField})
	}
	return t, nil
}

var namePartPattern = regexp.MustCompile(`"(?:[^"]|"")+"|[^.]+`)

// parseName splits a qualified name. Parts without quotes are taken as written in exact, and in lower case, as SQL
// reads them, in folded.
func parseName(name string) (exact, folded pgx.Identifier) {
	for _, part := range namePartPattern.FindAllString(name, -1) {
		if len(part) > 2 && part[0] == '"' && part[len(part)-1] == '"' {
			part = strings.ReplaceAll(part[1:len(part)-1], `""`, `"`)
			exact = append(exact, part)
			folded = append(folded, part)
		} else {
			exact, folded = append(exact, part), append(folded, strings.ToLower(part))
		}
	}
	return exact, folded
}

// columnSet holds the columns of a table by name.
type columnSet map[string]column

func (s columnSet) findColumn(name string) (column, error) {
	exact, folded := parseName(name)
	for _, candidate := range []pgx.Identifier{exact, folded} {
		if found, ok := s[strings.Join(candidate, ".")]; ok {
			return found, nil
		}
	}
	return column{}, source.Errorf(api.SourceInvalidResponse, "column %q does not exist%s",
		name, suggest.FormatHint(name, slices.Sorted(maps.Keys(s))))
}
