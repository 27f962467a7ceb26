package email

import (
	"regexp"
	"slices"
	"strings"
)

// People holds the addresses and the display names of one address field.
type People struct {
	Addresses, Names []string
	// LacksAddress is true if a party has a name, or a distinguished name of Exchange, and no address.
	LacksAddress bool
	// listsBareNames adds to Addresses the name of each party that has no address, or only a substitute.
	listsBareNames bool
}

// ListParties returns the addresses in the header field fieldName, and the names of the parties that lack one.
func (p *Part) ListParties(fieldName string) []string {
	people := People{listsBareNames: true}
	for _, value := range p.Header.Values(fieldName) {
		people.addField(p.transcodeValue(value))
	}
	return people.Addresses
}

var (
	// addressTokenPattern matches an encoded word, a quoted string, a comment, an angle address, a separator or another run. A
	// delimiter without its partner is a token of its own.
	addressTokenPattern = regexp.MustCompile(`=\?[^?\s]+\?[BbQq]\?[^?]*\?=|"(?:[^"\\]|\\.)*"|\((?:[^()\\]|\\.|\([^()]*\))*\)|` +
		`<(?:"(?:[^"\\]|\\.)*"|[^<>])*>|(?:\[[\w:.]*\]|[^\s"()<>,;:])+|\s+|.`)
	plainAddressPattern = regexp.MustCompile(`[^\s<>(),;:"'@\[\]][^\s<>(),;:"@\[\]]*@[^\s<>(),;:"'@\[\]]+`)
	// enclosedMailboxPattern matches the end of a mailbox that an unbalanced quote or parenthesis has made part of the next one's name.
	enclosedMailboxPattern = regexp.MustCompile(`<([^<>@]+@[^<>]+)>\s*[,;]`)
	// undisclosedPattern matches the placeholder that stands for no party.
	undisclosedPattern       = regexp.MustCompile(`(?i)^(undisclosed|unlisted)[ .-]recipients?\b|^no To-header`)
	substituteAddressPattern = regexp.MustCompile(`/.*(@[^.]+$|%[^.]+@)|@\.?(MISSING[_-](DOMAIN|HOST-NAME)|SYNTAX[_-]ERROR)`)
	// spacedAddressPattern matches an address with spaces around its @ and its dots, which RFC 5322 allows (sections 3.4.1 and 4.4).
	spacedAddressPattern = regexp.MustCompile(`^\s*[^\s.@]+(\s*\.\s*[^\s.@]+)*\s*@\s*[^\s.@]+(\s*\.\s*[^\s.@]+)+\s*$`)
)

// addField adds the mailboxes of a field. It accepts any text, because a mail client also displays a malformed
// field, which net/mail and the ENVELOPE of a server reduce to nothing or to its first address.
func (p *People) addField(value string) {
	var mailbox []string
	tokens, rest := splitAddressTokens(value)
	endMailbox := func(isGroupName bool) {
		addressCount, nameCount := len(p.Addresses), len(p.Names)
		p.addMailbox(mailbox)
		if address := joinSpacedAddress(mailbox); address != "" && !slices.Contains(p.Addresses[addressCount:], address) {
			p.Addresses = append(p.Addresses, address)
		}
		if !isGroupName && len(p.Addresses) == addressCount && len(p.Names) > nameCount {
			p.LacksAddress = p.LacksAddress || !undisclosedPattern.MatchString(p.Names[nameCount])
		}
		p.LacksAddress = p.LacksAddress || slices.ContainsFunc(p.Addresses[addressCount:], isSubstituteAddress)
		if p.listsBareNames && !isGroupName {
			hasAddress := slices.ContainsFunc(p.Addresses[addressCount:], func(address string) bool { return !isSubstituteAddress(address) })
			if !hasAddress || slices.Contains(mailbox, ",") { // A comma outside quotes may follow another party.
				p.Addresses = slices.Insert(p.Addresses, addressCount, p.Names[nameCount:]...)
			}
		}
		mailbox = mailbox[:0]
	}
	style := detectListStyle(tokens)
	for index, token := range tokens {
		isSeparator := token == ";" || token == ":" || (token == "," && !isCommaInName(mailbox, tokens[index+1:], style))
		if isSeparator {
			endMailbox(token == ":")
		} else {
			mailbox = append(mailbox, token)
		}
	}
	endMailbox(false)
	if rest != "" {
		// Its words stay searchable, and every address is a possible match.
		p.Names, p.LacksAddress = append(p.Names, DecodeWords(rest)), true
		if p.listsBareNames {
			p.Addresses = append(p.Addresses, DecodeWords(rest))
		}
	}
}

// isSubstituteAddress reports whether address is a name of Notes, or what a server has written in place of an address that it could not parse.
func isSubstituteAddress(address string) bool {
	return strings.ContainsAny(address, "/_-") && substituteAddressPattern.MatchString(address)
}

// joinSpacedAddress returns the address in the tokens of one mailbox if it contains comments or spaces, without those. Otherwise it returns "".
func joinSpacedAddress(tokens []string) string {
	if index := slices.IndexFunc(tokens, isAngleAddress); index >= 0 {
		tokens = tokens[index : index+1]
	}
	text := strings.Trim(strings.Join(tokens, ""), "<> \t")
	if !strings.ContainsAny(text, " \t(") {
		return ""
	}
	text = unquoteReplacer.Replace(replaceComments(text))
	if words := strings.Fields(text); len(words) > 1 && spacedAddressPattern.MatchString(text) {
		return strings.Join(words, "")
	}
	return ""
}

// isCommaInName reports whether a comma belongs to a name that lacks its quotes, as in: Weiss, Dana <dana@example.com>.
func isCommaInName(before, after []string, style listStyle) bool {
	isWord := func(token string) bool { return strings.TrimSpace(token) != "" }
	isExchangeAddress := func(token string) bool { return strings.HasPrefix(token, "</") }
	endsName := func(token string) bool {
		return token == "," || token == ";" || token == ":" || strings.Contains(token, "@") || isExchangeAddress(token)
	}
	end := slices.IndexFunc(after, endsName)
	if end < 0 {
		end = len(after)
	}
	lacksAddress := end == len(after) || after[end] == ";"
	isName := lacksAddress && style.isInvertedName(before, after[:end]) ||
		!lacksAddress && (isAngleAddress(after[end]) || isExchangeAddress(after[end]))
	return isName && slices.ContainsFunc(after[:end], isWord) &&
		slices.ContainsFunc(before, isWord) && !slices.ContainsFunc(before, endsName)
}

func (p *People) addMailbox(tokens []string) {
	addressCount, hasAngleAddress := len(p.Addresses), slices.ContainsFunc(tokens, isAngleAddress)
	var name, word strings.Builder
	isWordAnAddress, hasQuotedLocalPart := false, strings.Contains(strings.Join(tokens, ""), `"@`)
	addAddress := func(encoded string) {
		address := DecodeWords(encoded)
		p.Addresses = append(p.Addresses, address)
		// A quoted local part may hold any character.
		if strings.ContainsAny(address, " \t<>(),;:\"'[]") && !hasQuotedLocalPart {
			p.Addresses = append(p.Addresses, listEnclosedAddresses(address)...)
		}
	}
	endWord := func() {
		if isWordAnAddress && !hasAngleAddress {
			addAddress(word.String())
		} else {
			name.WriteString(word.String())
		}
		word.Reset()
		isWordAnAddress = false
	}
	for _, token := range tokens {
		switch {
		case isAngleAddress(token):
			endWord()
			address := parseAngleAddress(token)
			addAddress(address)
			for start, end := range iterateComments(address) {
				name.WriteString(" " + strings.Trim(address[start:end], "()"))
			}
		case len(token) > 1 && token[0] == '"':
			word.WriteString(quotedPairReplacer.Replace(token[1 : len(token)-1]))
		case strings.ContainsAny(token[:1], "()<>\" \t"):
			endWord()
			name.WriteString(" " + strings.Trim(token, `()<>"`))
		default:
			isWordAnAddress = isWordAnAddress || (strings.Contains(token, "@") && !strings.HasPrefix(token, "=?") && word.Len()+len(token) > 1)
			word.WriteString(token)
		}
	}
	endWord()
	if text := strings.Join(strings.Fields(DecodeWords(name.String())), " "); text != "" {
		p.Names = append(p.Names, text)
		if len(p.Addresses) == addressCount {
			// The sender has quoted or encoded the address together with the name.
			p.Addresses = append(p.Addresses, plainAddressPattern.FindAllString(text, -1)...)
			return
		}
		for _, groups := range enclosedMailboxPattern.FindAllStringSubmatch(text, -1) {
			addAddress(groups[1])
		}
	}
}

// listEnclosedAddresses returns the addresses without the delimiters that text has, as in 'a@x', [a@x] and mailto:a@x.
func listEnclosedAddresses(text string) []string {
	return slices.DeleteFunc(plainAddressPattern.FindAllString(text, -1), func(address string) bool { return address == text })
}

func isAngleAddress(token string) bool { return token[0] == '<' && strings.Contains(token, "@") }

// parseAngleAddress removes the brackets, the quotes and an obsolete route.
func parseAngleAddress(token string) string {
	address := strings.Trim(token, "<> \t")
	if _, rest, hasRoute := strings.Cut(address, ":"); hasRoute && address[0] == '@' {
		address = rest
	}
	return unquoteReplacer.Replace(address)
}

var unquoteReplacer = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `"`, "")
