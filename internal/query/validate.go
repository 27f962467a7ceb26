package query

import (
	"errors"
	"slices"
)

// engineOperatorsByType lists the operators of a predicate that has a Superset.
var engineOperatorsByType = map[FieldType][]Operator{
	Keyword: {OpEqual, OpPrefix, OpPattern, OpIdentical, OpLogin, OpRegex, OpSample},
	Text:    {OpMatch, OpMatchPrefix, OpPattern, OpRegex},
}

// Validate returns an error unless f, which another process has sent, keeps the invariants of a Filter and has no KindTermList.
// The error quotes nothing of f.
func (f Filter) Validate() error {
	if !f.isValid(0, true) {
		return errors.New("the filter is malformed")
	}
	return nil
}

func (f Filter) isValid(depth int, acceptsSuperset bool) bool {
	if depth > maxFilterDepth || (f.Kind == KindPredicate) != (f.Predicate != nil) ||
		slices.ContainsFunc(f.Children, func(child Filter) bool { return child.Kind <= KindFalse || !child.isValid(depth+1, acceptsSuperset) }) {
		return false
	}
	switch f.Kind {
	case KindTrue, KindFalse:
		return len(f.Children) == 0
	case KindAnd, KindOr:
		return len(f.Children) > 0
	case KindNot:
		return len(f.Children) == 1
	case KindPredicate:
		return len(f.Children) == 0 && f.Predicate.hasValidOperator(acceptsSuperset) && f.Predicate.hasValidValue()
	default:
		return false
	}
}

func (p *Predicate) hasValidOperator(acceptsSuperset bool) bool {
	switch {
	case (p.Operator == OpPattern) != (p.Pattern != nil):
		return false
	case p.Superset == nil:
		return slices.Contains(operatorsByType[p.Type], p.Operator) ||
			!acceptsSuperset && p.Type == Keyword && slices.Contains(operatorsByType[Text], p.Operator) // TraitWordSearch adds these.
	}
	return acceptsSuperset && p.Superset.Kind != KindFalse && p.Superset.isValid(0, false) && slices.Contains(engineOperatorsByType[p.Type], p.Operator)
}

func (p *Predicate) hasValidValue() (isValid bool) {
	switch {
	case p.Operator == OpRegex:
		_, err := ParseRegex(p.Value)
		return err == nil
	case p.Operator == OpSample:
		_, isValid = ParseSample(p.Value)
		return isValid
	case p.Operator == OpPattern:
		return p.Pattern.isValid(0)
	case p.Type == Number: // Connectors write a number and a time without quoting them.
		return p.Value != "" && formatNumber(p.Value) == p.Value
	case p.Type == Time:
		return parseInstant(p.Value) != nil
	default:
		return true
	}
}

func (p Pattern) isValid(depth int) bool {
	if depth > maxFilterDepth || p.Distance < 0 || p.Distance > MaxDistance ||
		slices.ContainsFunc(p.Operands, func(operand Pattern) bool { return !operand.isValid(depth + 1) }) {
		return false
	}
	switch p.Kind {
	case PatternTerm:
		return len(p.Operands) == 0
	case PatternOr, PatternSequence:
		return len(p.Operands) > 0
	case PatternNear, PatternBefore, PatternChain:
		return len(p.Operands) == 2
	default:
		return false
	}
}
