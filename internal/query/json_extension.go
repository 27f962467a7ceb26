package query

import (
	"encoding/json"
	"fmt"
	"slices"
)

// A gateway applies every predicate, so its protocol extends the native one by those that have a Superset.

// jsonExtension holds what such a predicate has besides its field, operator and value.
type jsonExtension struct {
	Type           string          `json:"type"`
	IsLenient      bool            `json:"lenient,omitempty"`
	IgnoresAccents bool            `json:"ignores_accents,omitempty"`
	Pattern        *jsonPattern    `json:"pattern,omitempty"`
	Superset       json.RawMessage `json:"superset"`
}

type jsonPattern struct {
	Kind     string        `json:"kind"`
	Text     string        `json:"text,omitempty"`
	Operands []jsonPattern `json:"operands,omitempty"`
	Distance int           `json:"distance,omitempty"`
}

var (
	patternKindNames         = []string{PatternTerm: "term", PatternOr: "or", PatternNear: "near", PatternBefore: "before", PatternSequence: "sequence"}
	extensionOperatorsByType = map[FieldType][]Operator{
		Keyword: {OpEqual, OpPrefix, OpPattern, OpIdentical, OpLogin, OpRegex, OpSample},
		Text:    {OpMatch, OpMatchPrefix, OpPattern, OpRegex},
	}
)

// DecodeGatewayFilter is DecodeFilter for a filter that may hold predicates with a Superset.
func DecodeGatewayFilter(data []byte, schema Schema) (Filter, error) {
	return filterDecoder{schema: schema, acceptsExtensions: true, acceptsTermList: true}.decodeFilter(data)
}

func (p *Predicate) appendExtension(buffer []byte) []byte {
	extension := jsonExtension{Type: p.Type.String(), IsLenient: p.IsLenient, IgnoresAccents: p.IgnoresAccents, Superset: p.Superset.AppendJSON(nil)}
	if p.Pattern != nil {
		extension.Pattern = new(encodePattern(*p.Pattern))
	}
	encoded, _ := json.Marshal(extension) // It holds only strings, integers and valid JSON.
	return append(append(buffer, `,"extension":`...), encoded...)
}

func encodePattern(pattern Pattern) jsonPattern {
	encoded := jsonPattern{Kind: patternKindNames[pattern.Kind], Text: pattern.Text, Distance: pattern.Distance}
	for _, operand := range pattern.Operands {
		encoded.Operands = append(encoded.Operands, encodePattern(operand))
	}
	return encoded
}

func (j *jsonPattern) convertPattern(depth int) (_ Pattern, isValid bool) {
	kind := slices.Index(patternKindNames, j.Kind)
	if kind < 0 || depth > maxFilterDepth || j.Distance < 0 || j.Distance > MaxDistance {
		return Pattern{}, false
	}
	pattern := Pattern{Kind: PatternKind(kind), Text: j.Text, Distance: j.Distance}
	for _, operand := range j.Operands {
		converted, isValid := operand.convertPattern(depth + 1)
		if !isValid {
			return Pattern{}, false
		}
		pattern.Operands = append(pattern.Operands, converted)
	}
	switch pattern.Kind {
	case PatternTerm:
		return pattern, len(j.Operands) == 0
	case PatternOr, PatternSequence:
		return pattern, len(j.Operands) > 0
	default:
		return pattern, len(j.Operands) == 2
	}
}

func (d filterDecoder) convertExtendedPredicate(j *jsonFilter) (Filter, error) {
	field, isDeclared := d.schema.Find(j.Field)
	if !isDeclared && j.Field != IDField {
		return Filter{}, newUndeclaredFieldError(j.Field)
	}
	extension := j.Extension
	superset, err := filterDecoder{schema: d.schema, acceptsWordSearch: true}.decodeFilter(extension.Superset)
	if err != nil {
		return Filter{}, err
	}
	fieldType, _ := ParseFieldType(extension.Type) // An invalid type has no operators.
	predicate := Predicate{
		Field: j.Field, Type: fieldType, Operator: j.Operator, ReadsMarkup: field.hasMarkup(),
		IsLenient: extension.IsLenient, IgnoresAccents: extension.IgnoresAccents, Superset: &superset,
	}
	var isValid bool
	predicate.Value, isValid = j.Value.(string)
	isValid = isValid && d.acceptsExtensions && superset.Kind != KindFalse &&
		slices.Contains(extensionOperatorsByType[fieldType], j.Operator) && (j.Operator == OpPattern) == (extension.Pattern != nil)
	if isValid && extension.Pattern != nil {
		predicate.Pattern = new(Pattern)
		*predicate.Pattern, isValid = extension.Pattern.convertPattern(0)
	}
	if !isValid || !predicate.hasValidValue() {
		return Filter{}, fmt.Errorf("filter extension is invalid for field %q", j.Field)
	}
	return NewFilter(predicate), nil
}

func (p *Predicate) hasValidValue() (isValid bool) {
	switch p.Operator {
	case OpRegex:
		_, err := ParseRegex(p.Value)
		return err == nil
	case OpSample:
		_, isValid = ParseSample(p.Value)
		return isValid
	default:
		return true
	}
}

// SplitRangeBounds returns the conjuncts of f whose predicates all have IsRangeBound, and the others.
func (f Filter) SplitRangeBounds() (bounds, others Filter) {
	conjuncts := []Filter{f}
	if f.Kind == KindAnd {
		conjuncts = f.Children
	}
	var boundOperands, otherOperands []Filter
	for _, conjunct := range conjuncts {
		if conjunct.hasQueryTerm() {
			otherOperands = append(otherOperands, conjunct)
		} else {
			boundOperands = append(boundOperands, conjunct)
		}
	}
	return And(boundOperands...), And(otherOperands...)
}

func (f Filter) hasQueryTerm() bool {
	return f.Kind == KindTermList || f.Kind == KindPredicate && !f.Predicate.IsRangeBound ||
		slices.ContainsFunc(f.Children, Filter.hasQueryTerm)
}
