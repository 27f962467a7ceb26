package match

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const (
	// addressOpeners follow a display name.
	addressOpeners = `<(["”`
	// accountDelimiters lie between a login and its domain or scheme, as in CORP\dana and user:dana.
	accountDelimiters = `\/:=`
	// loginMarks surround a login in quotes or in a mention, as in @dana and [~dana].
	loginMarks = "'‘’@~*`"
)

// newLoginTest returns the OR of predicates, which have query.OpLogin.
func newLoginTest(predicates []*query.Predicate, buffers *normalizer) scalarTest {
	foldedLogins := make(map[string]bool, len(predicates))
	for _, predicate := range predicates {
		foldedLogins[string(foldConstant(predicate, predicate.Value, buffers))] = true
	}
	testParties := func(text []byte, buffers *normalizer) truthValue {
		isLogin := func(word string) bool { return foldedLogins[string(foldConstant(predicates[0], word, buffers))] }
		rest := string(text)
		result := toTruthValue(isLogin(rest))
		for rest != "" && result != truthTrue {
			party, delimiter := rest, rune(0)
			if index := strings.IndexAny(rest, query.PartyDelimiters); index >= 0 {
				party = rest[:index]
				delimiter, _ = utf8.DecodeRuneInString(rest[index:])
				rest = rest[utf8.RuneLen(delimiter):]
			}
			rest = rest[len(party):]
			result = max(result, testParty(party, strings.ContainsRune(addressOpeners, delimiter), isLogin))
		}
		return result
	}
	return func(text []byte, buffers *normalizer) truthValue {
		result := testParties(text, buffers)
		if repaired, isChanged := fold.Repair(nil, text); isChanged {
			result = max(result, testParties(repaired, buffers))
		}
		return result
	}
}

// testParty tests text, which has no query.PartyDelimiters. A login that stands among other words is no match if it is written like a part
// of a name, as in "Dana Lee" and "Lee, Dana <ADDRESS>". It is a possible match if the words may be further logins, and so is a
// login inside an account of another system, such as dana@host and dana/NORTH.
func testParty(text string, precedesAddress bool, isLogin func(string) bool) truthValue {
	result, items := truthFalse, strings.Split(strings.Trim(text, ", "), ",")
	for _, item := range items {
		words := strings.Fields(item)
		for _, word := range words {
			word = strings.TrimRight(strings.Trim(word, loginMarks), ".")
			if !isLogin(word) && !isLogin(word+".") && !isLogin(word[strings.LastIndexAny(word, accountDelimiters)+1:]) {
				result = max(result, toPossibility(slices.ContainsFunc(strings.FieldsFunc(word, isOutsideLogin), isLogin)))
				continue
			}
			first, _ := utf8.DecodeRuneInString(word)
			isAlphabetic := !strings.ContainsFunc(word, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsMark(character) })
			mayBeNamePart := isAlphabetic && (precedesAddress || !unicode.IsLower(first))
			switch {
			case len(words) == 1 && (len(items) == 1 || !mayBeNamePart):
				return truthTrue
			case !mayBeNamePart || len(words) == 1 && (!precedesAddress || unicode.IsLower(first)):
				result = truthUnknown
			}
		}
	}
	return result
}

func isOutsideLogin(character rune) bool {
	return !query.IsWordCharacter(character) && !unicode.IsMark(character) && !strings.ContainsRune("._-'’", character)
}
