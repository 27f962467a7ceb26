package match

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
)

// keywordTerminator ends a keyword, so that equality is a prefix match too. It cannot occur in UTF-8.
const keywordTerminator = 0xFF

// newKeywordTest returns the OR of predicates that canMerge.
func newKeywordTest(predicates []*query.Predicate, buffers *normalizer) scalarTest {
	var test scalarTest
	switch predicates[0].Operator {
	case query.OpIdentical:
		test = newIdentityTest(predicates)
	case query.OpLogin:
		return newLoginTest(predicates, buffers)
	case query.OpPattern:
		test = newGlobTest(predicates, buffers)
	default:
		test = newNeedleTest(predicates, buffers)
	}
	if predicates[0].IgnoresAccents {
		test = removeAccentsBefore(test)
	}
	if predicates[0].IsLenient {
		test = acceptMailboxes(test)
	}
	return test
}

func foldConstant(predicate *query.Predicate, text string, buffers *normalizer) []byte {
	return buffers.foldKeyword(buffers.removeAccentsIf(predicate.IgnoresAccents, []byte(text)))
}

func removeAccentsBefore(test scalarTest) scalarTest {
	return func(text []byte, buffers *normalizer) truthValue {
		return test(buffers.removeAccentsIf(true, text), buffers)
	}
}

// acceptMailboxes also applies test to each name and address of a value such as Name <address>, Name <address>.
func acceptMailboxes(test scalarTest) scalarTest {
	return func(text []byte, buffers *normalizer) truthValue {
		result := test(text, buffers)
		if result == truthFalse && hasDelimitedAddress(text) {
			result = testAddresses(test, text, buffers)
		}
		for result == truthFalse && bytes.Contains(text, []byte(">")) {
			var mailbox []byte
			mailbox, text, _ = bytes.Cut(text, []byte(">"))
			if name, address, ok := bytes.Cut(mailbox, []byte("<")); ok {
				result = max(test(address, buffers), test(bytes.Trim(name, `",; `), buffers))
			}
		}
		return result
	}
}

// addressDelimiters can surround an address: in a list, beside a comment, in brackets or quotes, or after "mailto:".
// The PostgreSQL connector's mailboxExpression must find each of them.
const addressDelimiters = ",;:<>()[]\" \t\r\n"

// hasDelimitedAddress reports whether text may have an address that is not the whole of it.
func hasDelimitedAddress(text []byte) bool {
	return bytes.IndexByte(text, '@') >= 0 &&
		(text[0] == '\'' || text[len(text)-1] == '\'' || bytes.ContainsAny(text, addressDelimiters))
}

// testAddresses applies test to each address in text. An address may itself start with an apostrophe, so it is tested
// with and without the apostrophes that Outlook writes around it.
func testAddresses(test scalarTest, text []byte, buffers *normalizer) truthValue {
	for len(text) > 0 {
		start := bytes.LastIndexAny(text, addressDelimiters) + 1
		if item := text[start:]; bytes.Contains(item, []byte("@")) {
			unquoted := bytes.Trim(item, "'")
			if test(item, buffers) == truthTrue || len(unquoted) < len(item) && test(unquoted, buffers) == truthTrue {
				return truthTrue
			}
		}
		text = text[:max(start-1, 0)]
	}
	return truthFalse
}

func newNeedleTest(predicates []*query.Predicate, buffers *normalizer) scalarTest {
	needles := make(needleSet, len(predicates))
	// Bit i is set if a keyword may start with a byte whose low five bits, the same in both ASCII cases, are i.
	var initials uint32
	for index, predicate := range predicates {
		keyword := foldConstant(predicate, predicate.Value, buffers)
		initials |= 1 << (keyword[0] % 32)
		if len(keyword) == 1 {
			initials = math.MaxUint32
		}
		if predicate.Operator == query.OpPrefix {
			keyword = keyword[:len(keyword)-1]
		}
		needles[index].text = string(keyword)
	}
	needles.buildIndex()
	return func(text []byte, buffers *normalizer) truthValue {
		// Only a character that is not ASCII can change the one before it.
		if len(text) >= 2 && text[0]|text[1] < utf8.RuneSelf && initials>>(text[0]%32)&1 == 0 {
			return truthFalse
		}
		return toTruthValue(needles.findLongestPrefix(buffers.foldKeyword(text)) >= 0)
	}
}

func newIdentityTest(predicates []*query.Predicate) scalarTest {
	isAccepted := make(map[string]bool, len(predicates))
	for _, predicate := range predicates {
		isAccepted[predicate.Value] = true
	}
	return func(text []byte, _ *normalizer) truthValue { return toTruthValue(isAccepted[string(text)]) }
}

func newGlobTest(predicates []*query.Predicate, buffers *normalizer) scalarTest {
	globs := make([]*glob, len(predicates))
	for index, predicate := range predicates {
		globs[index] = compileKeywordGlob(predicate, buffers)
	}
	matchAny := func(folded []byte) bool {
		return slices.ContainsFunc(globs, func(candidate *glob) bool {
			return bytes.Contains(folded, candidate.longest) && candidate.matchAt(folded, 0) >= 0
		})
	}
	return func(text []byte, buffers *normalizer) truthValue {
		replaced := replaceSharpS(text)
		return toTruthValue(matchAny(buffers.foldKeyword(text)) || replaced != nil && matchAny(buffers.foldKeyword(replaced)))
	}
}
