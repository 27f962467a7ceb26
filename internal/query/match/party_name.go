package match

import (
	"slices"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// partyNameNode is the OR of predicates with IsPartyName. A match that spans two parties, as "Dana Weiss" does in "Bob Weiss, Dana Lee",
// is only possible, since a comma may also lie inside a name.
type partyNameNode struct {
	field   string
	operand node
	// getPartyMatcher returns the matcher of a row whose field has one element for each party.
	getPartyMatcher func() *Matcher
	// nameWords holds the words of each name, with a space around each.
	nameWords []string
}

func (c *compiler) compilePartyNames(predicates []*query.Predicate) node {
	compiled := &partyNameNode{field: predicates[0].Field}
	plain, filter := make([]*query.Predicate, len(predicates)), query.Filter{Kind: query.KindOr}
	for index, predicate := range predicates {
		plain[index] = new(*predicate)
		plain[index].IsPartyName = false
		filter.Children = append(filter.Children, query.Filter{Kind: query.KindPredicate, Predicate: plain[index]})
		compiled.nameWords = append(compiled.nameWords, string(c.normalizer.splitWords([]byte(predicate.Value))))
	}
	compiled.operand = c.compilePredicates(plain)
	compiled.getPartyMatcher = sync.OnceValue(func() *Matcher { return Compile(filter) })
	c.hasAddressCondition = true // It makes MarkUnreadable seek a possible match.
	return compiled
}

func (n *partyNameNode) evaluate(state *evaluation) truthValue {
	if result := n.operand.evaluate(state); result != truthTrue {
		return result
	}
	parties, isList := []byte{'['}, false
	for scalar := range record.IterateScalars(state.getValue(n.field)) {
		split := n.splitParties(string(state.normalizer.unquoteScalar(scalar)), &state.normalizer)
		isList = isList || len(split) > 1
		for _, party := range split {
			parties = append(record.AppendString(parties, party), ',')
		}
	}
	if !isList {
		return truthTrue
	}
	parties[len(parties)-1] = ']'
	row := record.Record{Members: []record.Member{{Name: []byte(n.field), Value: parties}}}
	return max(truthUnknown, truthValue(n.getPartyMatcher().Evaluate(&row)))
}

// lineReplacer makes a separator of each line break. One before an indented line may also fold a name, so it becomes a comma.
var lineReplacer = strings.NewReplacer(",\r\n", ",", ",\n", ",", "\r\n ", ",", "\n ", ",", "\r\n\t", ",", "\n\t", ",", "\n", ";", "\r", ";", "，", ",")

// splitParties returns the names and addresses of text. A comma separates two unless it follows what may be a surname.
func (n *partyNameNode) splitParties(text string, buffers *normalizer) (parties []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(query.PartySeparators, character) }
	for list := range strings.FieldsFuncSeq(lineReplacer.Replace(text), isSeparator) {
		items := strings.Split(strings.Trim(list, ", "), ",")
		// An item of several words may be a full name or a surname. After one, only the last two items are known to be a pair.
		isPairingKnown := true
		for index := 0; index < len(items); index++ {
			party := items[index]
			if index+1 < len(items) && (isPairingKnown || index+2 == len(items)) && !startsWithAddress(items[index+1]) && n.mayBeSurname(party, buffers) {
				index++
				party += "," + items[index]
			}
			isPairingKnown = isPairingKnown && strings.Contains(party, ",") || strings.Contains(party, "@")
			parties = append(parties, party)
		}
	}
	return parties
}

func startsWithAddress(item string) bool {
	word, _, _ := strings.Cut(strings.TrimSpace(item), " ")
	return strings.Contains(word, "@")
}

// mayBeSurname is true for one word besides any titles, and for words that a name of n has in this order.
func (n *partyNameNode) mayBeSurname(item string, buffers *normalizer) bool {
	if strings.Contains(item, "@") {
		return false
	}
	isTitle := func(word string) bool { return strings.HasSuffix(word, ".") }
	if len(slices.DeleteFunc(strings.Fields(item), isTitle)) == 1 {
		return true
	}
	words := string(buffers.splitWords([]byte(item)))
	return slices.ContainsFunc(n.nameWords, func(name string) bool { return strings.Contains(name, words) && name != words })
}
