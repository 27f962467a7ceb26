package mysql

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// column is a row of SHOW FULL COLUMNS.
type column struct {
	name, typeName, collation string
	// declaredLength is the number after the name of the type, or 0.
	declaredLength int
	// isIndexed is true if an index starts with the column, or the primary key has it. A view never shows that.
	isNullable, isIndexed bool
}

var typePattern = regexp.MustCompile(`^(\w*)(?:\((\d+)\))?`)

func parseColumn(values [][]byte) column {
	typeParts := typePattern.FindSubmatch(values[1])
	declaredLength, _ := strconv.Atoi(string(typeParts[2])) // No number counts as 0.
	return column{
		name: string(values[0]), typeName: strings.ToLower(string(typeParts[1])), declaredLength: declaredLength,
		collation: string(values[2]), isNullable: string(values[3]) == "YES", isIndexed: len(values[4]) > 0,
	}
}

func (c column) hasType(names ...string) bool { return slices.Contains(names, c.typeName) }

func (c column) isInteger() bool {
	return c.hasType("tinyint", "smallint", "mediumint", "int", "bigint")
}

func (c column) isExactNumber() bool { return c.isInteger() || c.hasType("decimal") }

func (c column) isTemporal() bool { return c.hasType("date", "datetime", "timestamp") }

func (c column) isText() bool {
	return c.hasType("char", "varchar", "tinytext", "text", "mediumtext", "longtext")
}

func (c column) isBinary() bool {
	return c.hasType("binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob", "geometry", "point", "vector")
}

// mayHoldJSON includes the type for which JSON is an alias in MariaDB.
func (c column) mayHoldJSON() bool {
	return c.hasType("json") || (c.hasType("longtext") && c.collation == "utf8mb4_bin")
}

func (c column) quoteName() string { return quoteIdentifier(c.name) }

// formatText returns the expression of the text that a row shows and a search reads.
func (c column) formatText() string {
	switch {
	case c.isBinary():
		return c.quoteName()
	case c.hasType("bit"):
		return "CONVERT(" + c.quoteName() + " + 0 USING utf8mb4) COLLATE utf8mb4_bin"
	default:
		return "CONVERT(" + c.quoteName() + " USING utf8mb4) COLLATE utf8mb4_bin"
	}
}

// computeStreamFormat returns a format that is equal for id columns that sort their values alike.
func (c column) computeStreamFormat() source.StreamFormat {
	switch {
	case c.isExactNumber():
		return source.NewStreamFormat("numeric")
	case c.isText():
		return source.NewStreamFormat("text " + c.collation)
	default:
		return source.NewStreamFormat(c.typeName)
	}
}

func quoteIdentifier(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// qualifiedNamePattern matches a name with an optional database. A part that contains a dot is in backticks.
var qualifiedNamePattern = regexp.MustCompile("^(?:(?:`([^`]+)`|([^`.]+))\\.)?(?:`([^`]+)`|([^`.]+))$")

func quoteTableName(name string) string {
	switch parts := qualifiedNamePattern.FindStringSubmatch(name); {
	case parts == nil:
		return quoteIdentifier(name)
	case parts[1]+parts[2] == "":
		return quoteIdentifier(parts[3] + parts[4])
	default:
		return quoteIdentifier(parts[1]+parts[2]) + "." + quoteIdentifier(parts[3]+parts[4])
	}
}

// formatLiteral returns text as a string literal. It is hexadecimal, so no character of a query or a cursor is syntax.
// A parameter would cost a round trip, to prepare the statement.
func formatLiteral(text string) string { return "_utf8mb4 X'" + hex.EncodeToString([]byte(text)) + "'" }

// formatCollatedLiteral returns text in the collation of c, so that an index on c serves a comparison.
func (c column) formatCollatedLiteral(text string) string {
	charset, _, _ := strings.Cut(c.collation, "_")
	return "CONVERT(" + formatLiteral(text) + " USING " + quoteIdentifier(charset) + ") COLLATE " + quoteIdentifier(c.collation)
}

// field is a member with its column.
type field struct {
	store.TableMember
	column
	// These are set by selectReadings.
	hasExactFloat, hasBooleanWord, hasSecondDecoding bool
}

// table is the description of the table for one session.
type table struct {
	*connector
	quotedName string
	columns    []column
	id         column
	fields     []field
	isMariaDB  bool
}

func (c *connector) buildTable(columns []column, isMariaDB bool) (*table, error) {
	t := &table{connector: c, quotedName: quoteTableName(c.options.Table), columns: columns, isMariaDB: isMariaDB}
	var err error
	findColumn := func(name string) column {
		isNamed := func(candidate column) bool { return strings.EqualFold(candidate.name, strings.Trim(name, "`")) }
		if index := slices.IndexFunc(columns, isNamed); index >= 0 {
			return columns[index]
		}
		err = cmp.Or[error](err, source.Errorf(api.SourceInvalidResponse,
			"the table has no column %q that the user may read", name))
		return column{}
	}
	t.id = findColumn(c.options.IDColumn)
	for _, member := range c.members {
		t.fields = append(t.fields, field{TableMember: member, column: findColumn(member.ColumnName)})
	}
	if err != nil {
		return nil, err
	}
	return t, t.validateKeys()
}

// validateKeys checks the columns by which rows sort.
func (t *table) validateKeys() error {
	switch id := t.id; {
	case !id.isExactNumber() && !id.isText() && !id.hasType("binary", "varbinary", "uuid"):
		return source.Errorf(api.SourceInvalidResponse,
			"id_column has the type %s; expected an integer, a decimal, text, binary or uuid", id.typeName)
	case t.capabilities.OrdersTiesByID && !id.isInteger():
		return source.Errorf(api.SourceInvalidResponse, "ordered_by is id, but id_column has the type %s", id.typeName)
	case t.capabilities.Sortable && !t.findField(source.TimeField).isTemporal():
		return source.Errorf(api.SourceInvalidResponse, "the column of the field time has the type %s; expected DATE, "+
			"DATETIME or TIMESTAMP, so convert it in a view or a generated column", t.findField(source.TimeField).typeName)
	default:
		return nil
	}
}

// findField returns the zero value for an unknown name.
func (t *table) findField(name string) field {
	for _, candidate := range t.fields {
		if candidate.Name == name {
			return candidate
		}
	}
	return field{}
}

// isComparable reports whether the server compares the column with a number or a time as the engine does.
func (f field) isComparable() bool {
	return (f.FieldType == query.Number && f.isExactNumber()) || (f.FieldType == query.Time && f.isTemporal())
}

// formatIDText returns the expression of the id of a row.
func (t *table) formatIDText() string {
	value := t.id.quoteName()
	switch {
	case t.id.isBinary():
		return "LOWER(HEX(" + value + "))"
	case t.id.isExactNumber():
		// The sum drops the zeros of ZEROFILL.
		return "CONVERT(" + value + " + 0 USING utf8mb4)"
	default:
		return "CONVERT(" + value + " USING utf8mb4)"
	}
}

var (
	decimalPattern = regexp.MustCompile(`^-?[0-9]{1,65}(\.[0-9]{1,38})?$`)
	hexPattern     = regexp.MustCompile(`^([0-9a-fA-F]{2})*$`)
	uuidPattern    = regexp.MustCompile(`^[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}$`)
)

// formatIDLiteral is the inverse of formatIDText. It returns "" if id is no value of the column's type.
func (t *table) formatIDLiteral(id string) string {
	switch {
	case t.id.isExactNumber() && decimalPattern.MatchString(id):
		return id
	case t.id.isBinary() && hexPattern.MatchString(id):
		return "X'" + id + "'"
	case t.id.hasType("uuid") && uuidPattern.MatchString(id):
		return "'" + id + "'"
	case t.id.isText() && utf8.ValidString(id):
		return t.id.formatCollatedLiteral(id)
	default:
		return ""
	}
}

// getIDComparison returns the order of the ids, or nil if only the server knows it.
func (t *table) getIDComparison() func(left, right string) int {
	switch {
	case t.id.isInteger():
		return record.CompareIDs
	case t.id.isBinary():
		return strings.Compare
	default:
		return nil
	}
}
