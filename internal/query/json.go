package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/record"
)

// maxFilterDepth bounds a decoded filter. Each parenthesis of a query adds an OR and an AND, a term two levels,
// and a term report two more.
const maxFilterDepth = 2*MaxDepth + 6

var operatorsByType = map[FieldType][]Operator{
	Keyword: {OpEqual, OpPrefix},
	Text:    {OpMatch, OpMatchPrefix},
	Number:  {OpEqual, OpLess, OpLessOrEqual, OpGreater, OpGreaterOrEqual},
	Time:    {OpEqual, OpLess, OpLessOrEqual, OpGreater, OpGreaterOrEqual},
}

// AppendJSON appends f in the native source protocol: null for KindTrue, and an empty "or" for KindFalse.
// The result is exact only for a pushed filter without IsLenientAtSource. The stream formats in tokens depend on it.
func (f Filter) AppendJSON(buffer []byte) []byte {
	switch f.Kind {
	case KindTrue:
		return append(buffer, "null"...)
	case KindPredicate:
		return f.Predicate.appendJSON(buffer)
	case KindNot:
		return append(f.Children[0].AppendJSON(append(buffer, `{"not":`...)), '}')
	case KindAnd:
		buffer = append(buffer, `{"and":[`...)
	case KindTermList:
		buffer = append(buffer, `{"terms":[`...)
	case KindOr, KindFalse:
		buffer = append(buffer, `{"or":[`...)
	}
	for index, child := range f.Children {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = child.AppendJSON(buffer)
	}
	return append(buffer, "]}"...)
}

func (p *Predicate) appendJSON(buffer []byte) []byte {
	buffer = record.AppendString(append(buffer, `{"field":`...), p.Field)
	buffer = record.AppendString(append(buffer, `,"op":`...), string(p.Operator))
	if p.IsLenientAtSource && p.Superset == nil {
		buffer = append(buffer, `,"lenient":true`...)
	}
	buffer = append(buffer, `,"value":`...)
	if p.Type == Number {
		return append(append(buffer, p.Value...), '}')
	}
	return append(record.AppendString(buffer, p.Value), '}')
}

// jsonFilter is a filter in the native source protocol. A nil pointer is true.
type jsonFilter struct {
	And      []*jsonFilter `json:"and"`
	Or       []*jsonFilter `json:"or"`
	Not      *jsonFilter   `json:"not"`
	Field    string        `json:"field"`
	Operator Operator      `json:"op"`
	Value    any           `json:"value"`
}

// filterDecoder converts filters over schema.
type filterDecoder struct{ schema Schema }

// DecodeFilter is the inverse of AppendJSON. Empty data is KindTrue. Its errors never hold a predicate's value.
func DecodeFilter(data []byte, schema Schema) (Filter, error) {
	return filterDecoder{schema: schema}.decodeFilter(data)
}

func (d filterDecoder) decodeFilter(data []byte) (Filter, error) {
	if len(data) == 0 {
		return Filter{}, nil
	}
	if !json.Valid(data) {
		return Filter{}, errors.New("filter is not valid JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	var root *jsonFilter
	if err := decoder.Decode(&root); err != nil {
		return Filter{}, fmt.Errorf("decode filter: %w", err)
	}
	return d.convertFilter(root, 0)
}

func (d filterDecoder) convertFilter(j *jsonFilter, depth int) (Filter, error) {
	switch {
	case j == nil:
		return Filter{}, nil
	case depth > maxFilterDepth:
		return Filter{}, fmt.Errorf("filter nesting exceeds %d levels", maxFilterDepth)
	case j.countForms() != 1:
		return Filter{}, errors.New(`filter must have exactly one of "and", "or", "not" and "field"`)
	case j.Field != "":
		return d.convertPredicate(j)
	case j.Not != nil:
		operand, err := d.convertFilter(j.Not, depth+1)
		return negate(operand), err
	}
	return d.convertOperands(j, depth)
}

func (d filterDecoder) convertOperands(j *jsonFilter, depth int) (Filter, error) {
	kind, children := KindAnd, j.And
	if j.Or != nil {
		kind, children = KindOr, j.Or
	}
	operands := make([]Filter, len(children))
	for index, child := range children {
		var err error
		operands[index], err = d.convertFilter(child, depth+1)
		if err != nil {
			return Filter{}, err
		}
	}
	return combine(kind, operands...), nil
}

func (j *jsonFilter) countForms() (formCount int) {
	for _, isSet := range []bool{j.And != nil, j.Or != nil, j.Not != nil, j.Field != ""} {
		if isSet {
			formCount++
		}
	}
	return formCount
}

func newUndeclaredFieldError(name string) error {
	return fmt.Errorf("filter field %q is not declared", name)
}

func (d filterDecoder) convertPredicate(j *jsonFilter) (Filter, error) {
	field, ok := d.schema.Find(j.Field)
	if !ok {
		return Filter{}, newUndeclaredFieldError(j.Field)
	}
	if !slices.Contains(operatorsByType[field.Type], j.Operator) {
		return Filter{}, fmt.Errorf("filter operator %q does not apply to %s field %q", j.Operator, field.Type, field.Name)
	}
	predicate := new(field.newPredicate())
	predicate.Operator = j.Operator
	predicate.Value, ok = j.Value.(string)
	switch field.Type {
	case Keyword, Text:
		if field.Traits&TraitRowID != 0 && j.Operator != OpEqual {
			predicate.Superset = &Filter{}
		}
	case Number:
		number, _ := j.Value.(json.Number)
		predicate.Value = formatNumber(string(number))
		ok = predicate.Value != ""
	case Time:
		parsed := parseInstant(predicate.Value)
		ok = parsed != nil
		if ok {
			predicate.Value = parsed.text
			predicate.Time = parsed.time
		}
	}
	if !ok {
		return Filter{}, fmt.Errorf("filter value is invalid for %s field %q", field.Type, field.Name)
	}
	return Filter{Kind: KindPredicate, Predicate: predicate}, nil
}
