package match

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"golang.org/x/text/currency"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// maxUnguardedScalarBytes keeps the tests of ordinary values from queueing for a slot.
	maxUnguardedScalarBytes = 4 << 10
	// scalarByteCost is the cost of unquoting, folding and testing one byte, in the unit of sliceCost.
	scalarByteCost = 2
)

// scalarTest tests the text of one string, number or boolean, whatever its JSON type: sources quote large numbers,
// and send identifiers and flags unquoted.
type scalarTest func(text []byte, buffers *normalizer) truthValue

// scalarNode is true if test accepts the field's value, or any element of it.
type scalarNode struct {
	field               string
	test                scalarTest
	readsUnparsedValues bool
	isAddressCondition  bool
	// unknownCause replaces causeUnreadableValue in a mark.
	unknownCause string
	// extraPassCount is the number of times that test reads a text after the first.
	extraPassCount int
}

func (n *scalarNode) evaluate(state *evaluation) truthValue {
	result := n.testValue(state.getValue(n.field), state)
	if n.readsUnparsedValues && result != truthTrue {
		result = max(result, n.testValue(GetUnparsedValues(&state.row)[n.field], state))
	}
	if state.readings == nil || !n.isAddressCondition || result != truthFalse {
		return result
	}
	readings := state.readings.readings[n.field]
	return toPossibility(readings.LacksAddress || slices.ContainsFunc(readings.Addresses, func(address string) bool {
		return n.test([]byte(address), &state.normalizer) != truthFalse
	}))
}

// GetUnparsedValues returns the member query.UnparsedValuesMember of row, or nil.
func GetUnparsedValues(row *record.Record) map[string]json.RawMessage {
	value := row.GetValue(query.UnparsedValuesMember)
	if value == nil {
		return nil
	}
	var valueByField map[string]json.RawMessage
	_ = json.Unmarshal(value, &valueByField) // A value of another shape is the source's own member.
	return valueByField
}

func (n *scalarNode) testValue(value []byte, state *evaluation) truthValue {
	result, isCostly := truthFalse, len(value)*(1+n.extraPassCount) > maxUnguardedScalarBytes
	for scalar := range record.IterateScalars(value) {
		if isCostly && !state.guard.admitWork(len(scalar)*(1+n.extraPassCount)*scalarByteCost) {
			return truthUnknown
		}
		result = max(result, n.test(state.normalizer.unquoteScalar(scalar), &state.normalizer))
		if result == truthTrue {
			break
		}
	}
	return result
}

func newNumberTest(predicate *query.Predicate) scalarTest {
	constant, _ := parseDecimal([]byte(predicate.Value))
	accepted := listAcceptedOrders(predicate.Operator)
	return func(text []byte, _ *normalizer) truthValue {
		value, ok := parseDecimal(text)
		// A text without a digit, such as n/a, stands for a missing number.
		if !ok && predicate.IsLenient && bytes.ContainsAny(text, "0123456789") {
			value, ok = parseFormattedNumber(text)
			if !ok {
				return truthUnknown
			}
		}
		return toTruthValue(ok && accepted[compareDecimals(&value, &constant)+1])
	}
}

// formattedNumberPattern accepts a sign, a currency sign or code, and digits in the groups of English or Swiss usage.
var formattedNumberPattern = regexp.MustCompile(`^\s*([-+]?)(?:\p{Sc}|[A-Z]{3})? ?([-+]?)(\d*|[1-9]\d{0,2}(?:[,' ]\d{3})+)(\.\d+)? ?(?:\p{Sc}|[A-Z]{3})?\s*$`)

var (
	unitPattern = regexp.MustCompile(`\p{Sc}|([A-Z]{3})`)
	// ambiguousPointPattern accepts a number whose point can group its digits.
	ambiguousPointPattern = regexp.MustCompile(`^\D*[1-9]\d{0,2}\.\d{3}\D*$`)
)

// isAmbiguousAmount is true for €1.250, and for a code that is no currency and so can be a factor, as in 5 MIO.
func isAmbiguousAmount(text []byte) bool {
	return slices.ContainsFunc(unitPattern.FindAllSubmatch(text, -1), func(unit [][]byte) bool {
		_, err := currency.ParseISO(string(unit[1]))
		return unit[1] != nil && err != nil || ambiguousPointPattern.Match(text)
	})
}

// parseFormattedNumber parses an amount such as $1,250.00.
func parseFormattedNumber(text []byte) (value decimal, ok bool) {
	parts := formattedNumberPattern.FindSubmatch(text)
	if parts == nil || isAmbiguousAmount(text) {
		return decimal{}, false
	}
	digits := slices.DeleteFunc(slices.Clone(parts[3]), func(current byte) bool { return current < '0' })
	return parseDecimal(slices.Concat(parts[1], parts[2], []byte("0"), digits, parts[4]))
}

func newTimeTest(predicate *query.Predicate) scalarTest {
	accepted := listAcceptedOrders(predicate.Operator)
	return func(text []byte, _ *normalizer) truthValue {
		if value, ok := record.ParseRFC3339(text); ok || !predicate.IsLenient {
			return toTruthValue(ok && accepted[value.Compare(predicate.Time)+1])
		}
		value, ok, err := record.ParseTimeValue(text)
		if err != nil {
			return truthUnknown
		}
		return toTruthValue(ok && accepted[value.Compare(predicate.Time)+1])
	}
}

func toTruthValue(isTrue bool) truthValue {
	if isTrue {
		return truthTrue
	}
	return truthFalse
}

// listAcceptedOrders says whether operator accepts a value that is less than, equal to and greater than its constant.
func listAcceptedOrders(operator query.Operator) [3]bool {
	return [3]bool{
		operator == query.OpLess || operator == query.OpLessOrEqual,
		operator != query.OpLess && operator != query.OpGreater,
		operator == query.OpGreater || operator == query.OpGreaterOrEqual,
	}
}
