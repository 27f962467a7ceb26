package match

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
)

// unreadableAddressPattern matches an address that Exchange has encapsulated, a distinguished name of Exchange or
// Notes, and an X.400 address that starts with its country or with a name. None of them tells the party's mail address.
var unreadableAddressPattern = regexp.MustCompile(`(?i)(^|[\s<"',;:\[])(IMCEA[a-z0-9]+-\S*@|` +
	`/o=[^/]+/(ou|cn)=|cn=[^/]+/ou?=|c=[a-z]{2};\s*a(dmd)?=|[gs]=[^@]+;\s*c=[a-z]{2}\b)`)

// IsUnreadableAddress reports whether value names a party by something other than a mail address.
func IsUnreadableAddress(value string) bool { return hasUnreadableAddress([]byte(value)) }

func hasUnreadableAddress(text []byte) bool {
	// The tests before the pattern reject nearly every value, and much faster.
	mayBeEncapsulated := bytes.IndexByte(text, '-') >= 0 && (bytes.Contains(text, []byte("IMCEA")) || bytes.Contains(text, []byte("mcea")))
	return (mayBeEncapsulated || bytes.IndexByte(text, '=') >= 0) && unreadableAddressPattern.Match(text)
}

// hasAddressCondition reports whether an unknown mail address may satisfy one of the keyword predicates.
func hasAddressCondition(predicates []*query.Predicate) bool {
	return predicates[0].IsLenient && slices.ContainsFunc(predicates, isAddressCondition)
}

func isAddressCondition(predicate *query.Predicate) bool {
	return predicate.Operator == query.OpPattern || strings.Contains(predicate.Value, "@") ||
		predicate.Operator == query.OpPrefix && !strings.Contains(predicate.Value, " ")
}

// acceptUnreadableAddresses makes test a possible match for a value with an unreadable address.
func acceptUnreadableAddresses(test scalarTest) scalarTest {
	return func(text []byte, buffers *normalizer) truthValue {
		if result := test(text, buffers); result != truthFalse {
			return result
		}
		return toPossibility(hasUnreadableAddress(text))
	}
}
