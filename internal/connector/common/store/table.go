package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// TableOptions holds the keys of a source that reads one table of an SQL database.
type TableOptions struct {
	Options `yaml:",inline"`

	DSN      string `yaml:"dsn"`
	Table    string `yaml:"table"`
	IDColumn string `yaml:"id_column"`
	// Columns maps a member of a row to its column. A member that is not a field is returned but not searched.
	Columns map[string]string `yaml:"columns"`
	// RowSecurity accepts that policies hide rows. By default a table whose policies apply to the user cannot be read.
	RowSecurity bool          `yaml:"row_security"`
	Proxy       network.Proxy `yaml:"proxy"`
}

// TableMember is one member of a row, other than its id.
type TableMember struct {
	Name, ColumnName string
	// FieldType is zero for a member that is not a field.
	FieldType query.FieldType
}

// Validate checks the keys, apart from the syntax of DSN.
func (o *TableOptions) Validate(settings *config.Source) error {
	for _, required := range [][2]string{{"dsn", o.DSN}, {"table", o.Table}, {"id_column", o.IDColumn}} {
		if required[1] == "" {
			return settings.Errorf(required[0], "a value is required")
		}
	}
	if _, ok := o.Columns["id"]; ok {
		return settings.Errorf("columns.id", "the member \"id\" always holds id_column")
	}
	if field, ok := settings.Fields.Find("id"); ok && field.Type == query.Time {
		return settings.Errorf("fields.id", "the field \"id\" cannot have the type time")
	}
	return nil
}

// ListMembers returns the fields, then the other members of Columns.
func (o *TableOptions) ListMembers(fields query.Schema) []TableMember {
	var members []TableMember
	for _, field := range fields {
		columnName := cmp.Or(o.Columns[field.Name], field.Name)
		if field.Name == "id" {
			columnName = o.IDColumn
		}
		members = append(members, TableMember{Name: field.Name, ColumnName: columnName, FieldType: field.Type})
	}
	for _, name := range slices.Sorted(maps.Keys(o.Columns)) {
		if _, isField := fields.Find(name); !isField {
			members = append(members, TableMember{Name: name, ColumnName: cmp.Or(o.Columns[name], name)})
		}
	}
	return members
}

// ChargeLargestRow returns a yield that charges memory, which may be nil, for a driver and a RowBuilder that each hold
// one row at a time.
func ChargeLargestRow(memory source.MemoryAccount, yield func(*source.Row) error) func(*source.Row) error {
	chargedByteCount := 0
	return func(row *source.Row) error {
		if growth := 2*len(row.JSON) - chargedByteCount; growth > 0 && memory != nil {
			if err := memory.Reserve(growth); err != nil {
				return err
			}
			chargedByteCount += growth
		}
		return yield(row)
	}
}

// SQLOperators holds the comparison operators of SQL.
var SQLOperators = map[query.Operator]string{
	query.OpEqual: "=", query.OpLess: "<", query.OpLessOrEqual: "<=", query.OpGreater: ">", query.OpGreaterOrEqual: ">=",
}
