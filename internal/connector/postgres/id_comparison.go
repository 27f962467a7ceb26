package postgres

import (
	"fmt"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
)

// ORDER BY takes the default operator class of a type, wherever that is installed, while < and > are looked up in search_path.
// Outside it, a citext would be sorted without regard to case and compared as text.

// describeOperators returns the names of the operators of that class for the type base, as a JSON object with the keys "<" and ">". It is
// null if they are those of the catalog or have those names. A name is empty if the user may not use its schema.
const describeOperators = `(SELECT json_object_agg(symbol, CASE WHEN has_schema_privilege(o.oprnamespace, 'USAGE')
    THEN format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname) ELSE '' END)
  FROM pg_opclass oc JOIN pg_am am ON am.oid = oc.opcmethod AND am.amname = 'btree'
  JOIN pg_amop ao ON ao.amopfamily = oc.opcfamily AND ao.amoplefttype = oc.opcintype AND ao.amoprighttype = oc.opcintype
  JOIN (VALUES (1, '<'), (5, '>')) AS strategies(strategy, symbol) ON strategy = ao.amopstrategy
  JOIN pg_operator o ON o.oid = ao.amopopr
  WHERE oc.opcdefault AND oc.opcintype = base.type_oid AND NOT base.is_array AND NOT (o.oprname = symbol AND pg_operator_is_visible(o.oid)))`

// formatComparison compares two values of the column c with operator, which is "<" or ">", as ORDER BY does.
func (c column) formatComparison(left, operator, right string) string {
	switch name, isHidden := c.HiddenOperators[operator]; {
	case !isHidden:
		return fmt.Sprintf("%s %s %s", left, operator, right)
	case name != "":
		return fmt.Sprintf("%s %s %s", left, name, right)
	default:
		// Arrays compare by the operator class without naming it, but no index serves that. coalesce gives both the same type.
		return fmt.Sprintf("ARRAY[coalesce(%[1]s, %[3]s)] %[2]s ARRAY[coalesce(%[3]s, %[1]s)]", left, operator, right)
	}
}

// formatIDOrder returns the expression for the keyset.IDOrder of a row among those in order.
func (t *table) formatIDOrder(order string) string {
	if t.compareIDs != nil {
		return fmt.Sprintf("%d::int2", keyset.IDUnordered)
	}
	id := "t." + t.id.quoteName()
	previous := fmt.Sprintf("(lag(%s) OVER (ORDER BY %s))", id, order)
	return fmt.Sprintf("CASE WHEN row_number() OVER (ORDER BY %s) = 1 THEN %d WHEN %s THEN %d WHEN %s THEN %d ELSE %d END::int2",
		order, keyset.IDUnordered, t.id.formatComparison(id, ">", previous), keyset.IDGreater,
		t.id.formatComparison(id, "<", previous), keyset.IDLess, keyset.IDEqual)
}
