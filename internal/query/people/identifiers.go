package people

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// An identifier that no row has is no error of a search, so a list of them is repaired or refused when the file is read.

const (
	// listSeparators divide identifiers, and never lie inside a name as a comma may.
	listSeparators = ";|；、"
	quotes         = "\"“”„‟«»'‘’‚`"
	doubleQuotes   = "\"“”„‟«»"
	bullets        = "•·▪◦‣●"
)

var (
	// schemePattern accepts the prefixes of Exchange's proxyAddresses and of links.
	schemePattern = regexp.MustCompile(`^(?i:smtp|mailto|sip|x500|x400):\s*`)
	// mailboxPattern captures an address before a mailbox, a display name without quotes, and the address in the brackets.
	mailboxPattern      = regexp.MustCompile(`(@[^\s,;<>\[\]]*)?(?:,? ?"[^"]*" ?|,? ?“[^”]*” ?|([^@<>\[\];|]*))[<\[]\s*((?i:mailto:|smtp:)?[^\s<>\[\]@]+@[^\s<>\[\]@]+)\s*[>\]]`)
	addressPattern      = regexp.MustCompile(`^[^\s@<>()\[\]:"]*@[\pL\pM\pN_.\p{Pd}]+$`)
	surnameFirstPattern = regexp.MustCompile(`^(?:\p{Ll}+ )*(?:\pL['’]|Ma?c)?\p{Lu}\p{Ll}+(?:-\pL+)?, \p{Lu}\p{Ll}+(?:[ -]\p{Lu}\p{Ll}*\.?)?$`)
	// directoryNamePattern accepts an LDAP, Exchange or X.400 name, whose separators are a part of it.
	directoryNamePattern = regexp.MustCompile(`^/?[A-Za-z]{1,6}=(?:[^@]*|[^@]*@[^@]*,\s?[A-Za-z]{1,6}=[^@]*)$`)
	// accountPattern accepts the accounts of Auth0 and SharePoint, of Matrix, with the scheme acct, of XMPP with a resource, at an address
	// literal, and of Notes. Their punctuation is a part of them too.
	accountPattern = regexp.MustCompile(`^(?:[^\s@,;|]+(?:\|[^\s@,;|]+)*\|[^\s,;|]+|@[^\s@,;:]+:[^\s@,;]+|acct:[^\s@,;]+@[^\s@,;]+|` +
		`[^\s@,;]+@(?:[^\s@,;/]+/[^\s@,;]+|\[[^\s@,;]+\])|[^@,;<>|/]*[^\s@,;<>|/](?:/[^\s@,;<>|/][^@,;<>|/]*)+@[^\s@,;<>|]+)$`)
	// providerPattern accepts the start of an account whose bars separate no identifiers: a provider of Auth0, or a claim of SharePoint.
	providerPattern = regexp.MustCompile(`^(?i:auth0|ad|adfs|waad|samlp|oidc|oauth2|email|sms|apple|facebook|github|linkedin|okta|twitter|windowslive|` +
		`google-[^|]*|[ic]:0[^|]*)\|`)
	// commentPattern captures an address and the display name in the parentheses after it.
	commentPattern = regexp.MustCompile(`(@[^\s,;<>()]+) ?\((\p{Lu}[\pL\pM ,.'’-]*)\)`)
	// loginPattern accepts one word that is not spelled as a name is.
	loginPattern = regexp.MustCompile(`^(?:\p{Lu}{2}[\pL\pM.-]*|\pL+\.\pL[\pL.-]*)$`)
	// nameSuffixPattern finds a department or a generation at the end of a name.
	nameSuffixPattern = regexp.MustCompile(`\([^()]*\)$|, \d(?:nd|rd|th)$`)
)

// splitIdentifiers returns the identifiers in one value of the file, without the punctuation that is pasted with them. isQuoted is
// true for a value in YAML quotes, and isFolded for one without them that spans several lines.
func splitIdentifiers(value string, isQuoted, isFolded bool) (identifiers []string, _ error) {
	value = strings.Join(strings.Fields(strings.Join(strings.FieldsFunc(value, fold.IsInvisible), "")), " ")
	if name := schemePattern.ReplaceAllString(value, ""); directoryNamePattern.MatchString(name) && !isFolded {
		return []string{name}, nil
	}
	if accountPattern.MatchString(value) && !isFolded && !strings.Contains(value, "*") {
		return append([]string{value}, splitAccount(value)...), nil
	}
	// As in a query, a display name beside an address is ignored.
	value = commentPattern.ReplaceAllStringFunc(value, removeComment)
	value = mailboxPattern.ReplaceAllStringFunc(value, removeDisplayName)
	for _, item := range strings.FieldsFunc(value, func(character rune) bool { return strings.ContainsRune(listSeparators, character) }) {
		added, err := splitItem(strings.Trim(item, " ,，"+bullets), isQuoted, isFolded)
		if err != nil {
			return nil, fmt.Errorf("%.80q %w", strings.TrimSpace(item), err)
		}
		identifiers = append(identifiers, added...)
	}
	if identifiers == nil {
		return nil, errors.New("expected a letter or a digit in each value")
	}
	return identifiers, nil
}

// splitAccount returns the parts of account, a match of accountPattern, that may be the items of a list with bars.
func splitAccount(account string) []string {
	parts := strings.Split(account, "|")
	switch last := parts[len(parts)-1]; {
	case len(parts) == 1:
		return nil
	case !providerPattern.MatchString(account):
		return slices.DeleteFunc(parts, func(part string) bool { return !strings.ContainsFunc(part, query.IsWordCharacter) })
	case addressPattern.MatchString(last):
		return []string{last}
	default:
		return nil
	}
}

// removeComment returns a match of commentPattern without its display name, or with its login as an item of its own. It returns the
// match itself if the name may be a list.
func removeComment(mailbox string) string {
	switch groups := commentPattern.FindStringSubmatch(mailbox); {
	case loginPattern.MatchString(groups[2]):
		return groups[1] + ";" + groups[2] + ";"
	case mayBeOneName(groups[2]):
		return groups[1] + ";"
	default:
		return mailbox
	}
}

// removeDisplayName returns a match of mailboxPattern without its display name. It returns the match itself if the name may be a list.
func removeDisplayName(mailbox string) string {
	groups := mailboxPattern.FindStringSubmatch(mailbox)
	if !mayBeOneName(strings.TrimLeft(groups[2], ", ")) {
		return mailbox
	}
	return groups[1] + ";" + groups[3] + ";"
}

// splitItem is splitIdentifiers for a text without listSeparators.
func splitItem(item string, isQuoted, isFolded bool) ([]string, error) {
	switch {
	case item == "":
		return nil, nil
	case strings.Contains(item, "*"):
		return nil, errors.New("has a wildcard; write each identifier in full")
	case strings.Contains(item, "@") && (!isQuoted || !strings.Contains(item, " @ ")):
		return splitAddresses(item)
	case isFolded:
		return nil, errors.New("spans several lines; write a comma after each identifier")
	}
	name := removeQuotes(item)
	switch {
	case !strings.ContainsFunc(name, query.IsWordCharacter):
		return nil, errors.New("has no letter or digit")
	case countDoubleQuotes(name)%2 != 0:
		return nil, errors.New(`has an unmatched quote; write a name with a comma in straight quotes, as in "Weiss, Dana"`)
	case name == item && !isQuoted && !mayBeOneName(name):
		return nil, errors.New("is either one name or several identifiers; put a name in quotes, or write each identifier as a value of its own")
	}
	return []string{name}, nil
}

func splitAddresses(item string) (addresses []string, _ error) {
	for _, word := range strings.FieldsFunc(item, func(character rune) bool { return strings.ContainsRune(" ,，"+bullets, character) }) {
		address := schemePattern.ReplaceAllString(strings.Trim(word, quotes), "")
		if address == "" {
			continue
		}
		if address = strings.TrimRight(strings.Trim(address, quotes), "."); !addressPattern.MatchString(address) {
			return nil, fmt.Errorf("has %.64q, which is no address; write each address, login or name as a value of its own", word)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// removeQuotes keeps an apostrophe at only one end of text, as in 't Hooft.
func removeQuotes(text string) string {
	if characters := []rune(text); len(characters) > 1 &&
		strings.ContainsRune(quotes, characters[0]) && strings.ContainsRune(quotes, characters[len(characters)-1]) {
		inner := strings.TrimSpace(string(characters[1 : len(characters)-1]))
		if countDoubleQuotes(inner) > 0 { // The text is a list of quoted values.
			return string(characters[1:])
		}
		return inner
	}
	return text
}

func countDoubleQuotes(text string) (quoteCount int) {
	for _, character := range text {
		if strings.ContainsRune(doubleQuotes, character) {
			quoteCount++
		}
	}
	return quoteCount
}

// mayBeOneName is false if text has a comma and a part that looks like a login or an id: one with a digit, or wholly in lower case.
func mayBeOneName(text string) bool {
	if !strings.Contains(text, ",") {
		return true
	}
	for part := range strings.SplitSeq(nameSuffixPattern.ReplaceAllString(text, ""), ",") {
		if strings.ContainsFunc(part, unicode.IsDigit) || part == strings.ToLower(part) && part != strings.ToUpper(part) {
			return false
		}
	}
	return true
}
