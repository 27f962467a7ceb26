package query

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// parser is a recursive descent parser for this grammar:
//
//	or       = and { "OR" and }
//	and      = unary { [ "AND" ] unary }
//	unary    = ( "NOT" | "-" ) unary | "*" | [ selector ] ( "(" or ")" | value )
//	selector = name ( ":" [ comparison ] | comparison )
//	value    = ( word | quoted ) [ "*" ]
//
// Grammar2 has these in place of the last alternative of unary (proximity.go, value.go):
//
//	near    = primary { ( "NEAR/" | "PRE/" ) digits primary }
//	primary = [ "~" ] [ selector [ "~" ] ] ( "(" or ")" | value { "," value } )
//
// Grammar6 also accepts "regex(" quoted ")" in place of the values (regex.go), and definitions at the end (person.go).
type parser struct {
	lexer
	// isNewQuery is false for the query of a token.
	isNewQuery bool
	grammar    Grammar
	terms      []*term
	// termCount also counts the operands of proximity operators, which leave terms.
	termCount int
	// notes holds the elements of Query.ListNotes.
	notes []string
}

const (
	singleQuotesMessage = "single quotes do not delimit a value; use double quotes"
	tooManyTermsMessage = "query exceeds the limit of %d terms"
	noWordMessage       = "term %q has no letter or digit"
)

// scope is what a node inherits from its ancestors.
type scope struct {
	selector       selector
	depth          int
	isNegated      bool
	ignoresAccents bool
}

// Grammar is a version of the query language. A token holds its query as text, so its format fixes the grammar.
type Grammar uint8

// The grammars.
const (
	Grammar1 Grammar = iota + 1
	Grammar2
	// Grammar3 has the syntax of Grammar2. It has more readings of a value, and refuses more ambiguous forms.
	Grammar3
	// Grammar4 differs from Grammar3 for a phrase with more amounts than maxRegroupedCount covers, and for an amount with an affix.
	// It also adds the angle brackets of a Message-ID.
	Grammar4
	// Grammar5 adds a quoted display name before an address in angle brackets, which is ignored.
	Grammar5
	// Grammar6 adds source:, sample:, person: with its definitions, and regex().
	Grammar6
	// Grammar7 has the syntax of Grammar6. It matches a name alike in every kind of term (people.go), ends a prefix at a
	// separator, reads typographic dashes as hyphens, keeps the order in a chain of PRE, knows the digit groups
	// of India, and has more notes.
	Grammar7

	// LatestGrammar is the greatest Grammar, and that of every new query.
	LatestGrammar = Grammar7
)

// Parse parses a new query: text in the current grammar, which may also hold pasted lists of addresses. Its error is an *Error.
func Parse(text string) (*Query, error) {
	if err := checkCharacters(text); err != nil {
		return nil, err
	}
	text, identifiersByName, err := cutDefinitions(text)
	if err != nil {
		return nil, err
	}
	rewritten, err := rewriteLists(text)
	if err != nil {
		return nil, err
	}
	p := parser{lexer: lexer{text: rewritten.text}, grammar: LatestGrammar, isNewQuery: true}
	parsed, err := p.parseQuery()
	if err != nil {
		return nil, rewritten.relocateError(err)
	}
	parsed.rewrittenText, parsed.identifiersByName = rewritten, identifiersByName
	if rewritten.namedText != rewritten.text {
		_, nameNotes := LatestGrammar.removeDisplayNames(rewritten.namedText)
		parsed.notes = append(nameNotes, parsed.notes...)
	}
	return parsed, nil
}

// Parse parses the query of a token. Its error is an *Error.
func (g Grammar) Parse(text string) (*Query, error) {
	var identifiersByName map[string][]string
	if g >= Grammar6 {
		text, identifiersByName, _ = cutDefinitions(text) // After an error, the parser refuses the text.
	}
	p := parser{lexer: lexer{text: text}, grammar: g}
	if g >= Grammar5 {
		p.text, p.notes = g.removeDisplayNames(text)
	}
	parsed, err := p.parseQuery()
	if err == nil {
		parsed.namedText, parsed.identifiersByName = text, identifiersByName
	}
	return parsed, err
}

func (p *parser) parseQuery() (*Query, error) {
	if err := checkCharacters(p.text); err != nil {
		return nil, err
	}
	p.skipSpace()
	if p.isAtEnd() {
		return nil, p.fail(0, "query is empty; * matches every row")
	}
	root, err := p.parseOr(scope{selector: selector{operator: OpEqual}})
	if err != nil {
		return nil, err
	}
	if !p.isAtEnd() {
		return nil, p.fail(p.offset, "unmatched closing parenthesis")
	}
	return &Query{
		rewrittenText: rewrittenText{text: p.text}, grammar: p.grammar, root: root, terms: p.terms, termCount: p.termCount, notes: p.notes,
		hasBuiltinName: slices.ContainsFunc(p.terms, func(parsed *term) bool { return parsed.builtinName != "" }),
	}, nil
}

func checkCharacters(text string) error {
	if len(text) > MaxBytes {
		return newError(text, MaxBytes, "query of %d bytes exceeds the limit of %d", len(text), MaxBytes)
	}
	for offset, character := range text {
		if character == utf8.RuneError && !strings.HasPrefix(text[offset:], "\uFFFD") {
			return newError(text, offset, "invalid UTF-8")
		}
		if unicode.IsControl(character) && !isSpace(character) {
			return newError(text, offset, "control character %U", character)
		}
	}
	return nil
}

func joinNodes(kind Kind, operands []node, last node) node {
	if len(operands) == 0 {
		return last
	}
	return node{kind: kind, children: append(operands, last)}
}

func (p *parser) parseOr(current scope) (node, error) {
	var operands []node
	for {
		operand, err := p.parseAnd(current)
		if err != nil || !p.hasKeyword("OR") {
			return joinNodes(KindOr, operands, operand), err
		}
		if err := p.consumeOperator("OR"); err != nil {
			return node{}, err
		}
		operands = append(operands, operand)
	}
}

func (p *parser) parseAnd(current scope) (node, error) {
	var operands []node
	var conjuncts []conjunct
	for hasOperator := false; ; {
		start, firstTermIndex := p.offset, len(p.terms)
		operand, err := p.parseUnary(current)
		if err != nil {
			return node{}, err
		}
		p.skipSpace()
		isLast := !p.hasOperand() && !p.hasKeyword("AND")
		if p.grammar >= Grammar7 && (!isLast || operands != nil) {
			conjuncts = append(conjuncts, conjunct{
				node: operand, text: p.text[start:p.offset], offset: start, terms: p.terms[firstTermIndex:], followsOperator: hasOperator,
			})
		}
		if isLast {
			return joinNodes(KindAnd, operands, operand), p.checkConjuncts(conjuncts)
		}
		if hasOperator = p.hasKeyword("AND"); hasOperator {
			if err := p.consumeOperator("AND"); err != nil {
				return node{}, err
			}
		}
		operands = append(operands, operand)
	}
}

// hasOperand reports whether an operand starts at the current offset.
func (p *parser) hasOperand() bool {
	return !p.isAtEnd() && p.peekCharacter() != ')' && !p.hasKeyword("AND") && !p.hasKeyword("OR")
}

// consumeOperator consumes operator, which is at the current offset, and requires an operand after it.
func (p *parser) consumeOperator(operator string) error {
	start := p.offset
	p.offset += len(operator)
	p.skipSpace()
	if !p.hasOperand() {
		return p.fail(start, "missing term after %s", operator)
	}
	return nil
}

func (p *parser) parseUnary(current scope) (node, error) {
	start, first := p.offset, p.peekCharacter()
	switch {
	case first == ')':
		return node{}, p.fail(start, "unmatched closing parenthesis")
	case !p.hasOperand():
		return node{}, p.fail(start, "missing term before %s", p.peekWord())
	case p.hasKeyword("NOT"):
		return p.parseNot(current, "NOT")
	// In amount:(-5 OR 5) the minus sign belongs to the number.
	case strings.ContainsRune(minusSigns, first) && (current.selector.field == "" || formatNumber(p.peekWord()) == ""):
		if after := (lexer{p.text, start + utf8.RuneLen(first)}); isSpace(after.peekCharacter()) {
			return node{}, p.fail(start, "missing term directly after %c", first)
		}
		if p.isNewQuery && p.mayBeHyphen() {
			return node{}, p.fail(start, "%c is either a hyphen or NOT; quote the whole term, or put a space before it", first)
		}
		return p.parseNot(current, string(first))
	case current.selector.field == "" && p.hasKeyword("*"):
		p.noteDetachedWildcard()
		p.offset++
		return node{kind: KindTrue}, nil
	case p.grammar == Grammar1:
		return p.parsePrimary(current)
	default:
		return p.parseProximity(current)
	}
}

func (p *parser) parseNot(current scope, operator string) (node, error) {
	if err := p.enterScope(&current); err != nil {
		return node{}, err
	}
	if err := p.consumeOperator(operator); err != nil {
		return node{}, err
	}
	if length := p.peekProximity().length; p.isNewQuery && length > 0 && operator == "NOT" {
		return node{}, p.failForeign("NOT "+p.getRest()[:length], "write a NOT (a W/5 b) for the rows in which no a is near b")
	}
	current.isNegated = !current.isNegated
	firstTermIndex, isGroup := len(p.terms), p.peekCharacter() == '('
	operand, err := p.parseUnary(current)
	if operator != "NOT" && !isGroup {
		p.noteExcludedPair(p.terms[firstTermIndex:])
	}
	if err == nil && p.isNewQuery && p.isTermContinued() {
		return node{}, p.fail(p.offset, "NOT would end at the parenthesis; quote the whole term, or put a space there")
	}
	return node{kind: KindNot, children: []node{operand}}, err
}

func (p *parser) enterScope(current *scope) error {
	current.depth++
	if current.depth > MaxDepth {
		return p.fail(p.offset, "nesting of parentheses and NOT exceeds the limit of %d levels", MaxDepth)
	}
	return nil
}

func (p *parser) parsePrimary(current scope) (node, error) {
	p.acceptTilde(&current)
	if start := p.offset; p.grammar >= Grammar6 && p.acceptRegexOpener() {
		return p.parseRegex(current, start)
	}
	if p.isNewQuery && current.selector.field == "" {
		if err := p.rejectForeignConstruct(); err != nil {
			return node{}, err
		}
	}
	start := p.offset
	parsed, hasSelector, err := p.readSelector()
	switch {
	case err != nil:
		return node{}, err
	case hasSelector && current.selector.field != "":
		return node{}, p.fail(start, "field %q is inside the parentheses of field %q; quote a value that contains a colon", parsed.field, current.selector.field)
	case hasSelector && (isSpace(p.peekCharacter()) || p.peekCharacter() == ')'):
		return node{}, p.fail(start, "missing value directly after %q", strings.TrimSpace(p.text[start:p.offset]))
	case hasSelector:
		current.selector = parsed
		p.acceptTilde(&current)
	default:
		if err := p.rejectForeignSyntax(); err != nil {
			return node{}, err
		}
	}
	return p.parseOperand(current, hasSelector)
}

// parseOperand parses what follows the selector of a primary, if it has one.
func (p *parser) parseOperand(current scope, hasSelector bool) (node, error) {
	switch start := p.offset; {
	case p.peekCharacter() == '(':
		return p.parseGroup(current)
	case p.grammar >= Grammar6 && p.acceptRegexOpener():
		return p.parseRegex(current, start)
	case p.isNewQuery && hasSelector && unquotedRegexPattern.MatchString(p.getRest()):
		return node{}, p.failForeign(p.peekWord(), regexpHint)
	case p.grammar == Grammar1:
		return p.parseTerm(current)
	}
	if err := p.rejectForeignOperator(&current, hasSelector); err != nil {
		return node{}, err
	}
	if p.grammar >= Grammar3 {
		if err := p.rejectAmbiguousWord(hasSelector); err != nil {
			return node{}, err
		}
	}
	return p.parseValues(current)
}

// acceptTilde consumes the ~ that makes a word, a phrase or a group ignore accents.
func (p *parser) acceptTilde(current *scope) {
	after := p.lexer
	if p.grammar == Grammar1 || !after.accept("~") {
		return
	}
	startsWithDigit := p.grammar >= Grammar3 && unicode.IsDigit(after.peekCharacter()) && strings.ContainsFunc(after.peekWord(), unicode.IsLetter)
	if next := after.peekCharacter(); startsWithDigit || unicode.IsLetter(next) || isQuote(next) || strings.ContainsRune("(*?@", next) {
		p.lexer = after
		current.ignoresAccents = true
	}
}

// readSelector consumes a field name and its operator, or nothing.
func (p *parser) readSelector() (parsed selector, ok bool, err error) {
	parsed.fieldOffset = p.offset
	if isQuote(p.peekCharacter()) {
		parsed.field, err = p.readQuoted()
		if err != nil {
			return parsed, false, err
		}
	} else {
		parsed.field = p.readName()
	}
	if parsed.field != "" {
		if strings.HasPrefix(p.getRest(), "!=") {
			return parsed, false, p.fail(p.offset, "!= is not an operator; write NOT %s:value", parsed.field)
		}
		hasColon := p.accept(":")
		parsed.operator, ok = p.acceptComparison()
		if ok || hasColon {
			return parsed, true, nil
		}
	}
	p.offset = parsed.fieldOffset
	return parsed, false, nil
}

// rejectForeignSyntax refuses a word that is an operator in other query languages. Searching for it as text, or
// reading it as an operator, would each give some users a wrong result with no sign of it.
func (p *parser) rejectForeignSyntax() error {
	word := p.peekWord()
	isWholeQuery := len(p.terms) == 0 && word == strings.TrimFunc(p.text, isSpace)
	for _, keyword := range []string{"AND", "OR", "NOT"} {
		if strings.EqualFold(word, keyword) && !isWholeQuery {
			return p.fail(p.offset, "%s is ambiguous; write %s for the operator or %q for the word", word, keyword, word)
		}
	}
	switch first := p.peekCharacter(); {
	case first == '!' || first == '&' || first == '|':
		return p.fail(p.offset, "%c is not an operator; write AND, OR or NOT, or quote the term", first)
	case strings.ContainsRune(":<>=≤≥", first):
		return p.fail(p.offset, "missing field name directly before %c", first)
	}
	return nil
}

func (p *parser) parseGroup(current scope) (node, error) {
	start := p.offset
	if err := p.enterScope(&current); err != nil {
		return node{}, err
	}
	p.offset++
	p.skipSpace()
	if p.accept(")") {
		return node{}, p.fail(start, "empty parentheses")
	}
	if !p.isAtEnd() {
		group, err := p.parseOr(current)
		if err != nil || p.accept(")") {
			return group, err
		}
	}
	return node{}, p.fail(start, "unclosed parenthesis")
}
