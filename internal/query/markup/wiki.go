package markup

import (
	"regexp"
	"strings"
)

// maxRuleBytes bounds the searches that could otherwise read the same bytes for each of many pieces of markup.
const maxRuleBytes = 2 << 10

const (
	linkSchemes = `([a-z]{3,8}://|mailto:)`
	// The markup that can stand inside a word, in the syntax that Go and PostgreSQL share.
	bbCodeInlineSyntax   = `\[/?[A-Za-z]+(=[^][]*)?\]`
	jiraInlineSyntax     = `\{color(:[^{}]*)?\}|\{[*_+^~-]\}`
	markdownTargetSyntax = `\]\([^()\s]*[/.:#][^()\s]*(\([^()\s]*\)[^()\s]*)?( "[^"]*"| '[^']*')?\)`
	bracketSyntax        = `\{\{|\}\}|\]\]|\[[*_]|[*_]\]`
	emphasisSyntax       = "[*~`]+|''+"
)

// wikiRule is one kind of wiki markup.
type wikiRule struct {
	// prefixes spares most texts the pattern. Every match starts with one of them.
	prefixes []string
	pattern  *regexp.Regexp
	kind     effect
	// isBBCode restricts the rule to a text with an end tag, since a[i] is no markup.
	isBBCode bool
	// isPunctuation is true if the markup has no word, so that it matters only inside one.
	isPunctuation bool
	isEmphasis    bool
	// isContainer is true if the other rules render the content of a match of the kind mayBeSkipped.
	isContainer bool
}

func newWikiRule(prefixes, syntax string, rule wikiRule) *wikiRule {
	rule.prefixes, rule.pattern = strings.Fields(prefixes), regexp.MustCompile(`^(?:`+syntax+`)`)
	return &rule
}

// wikiRulesByFirstByte holds the rules in the order in which they are tried. A match has no maximum length, since a
// target can be a data URL. Each repetition must therefore stop at a byte of its rule's prefix, or the time is quadratic.
var wikiRulesByFirstByte = indexWikiRules(
	// Images and deleted text whose delimiters are markup too
	newWikiRule("![", `!\[[^][]*\]\([^()]*\)`, wikiRule{kind: mayBeSkipped, isContainer: true}),
	newWikiRule("[[File: [[Image:", `\[\[[^][]*\]\]`, wikiRule{kind: mayBeSkipped, isContainer: true}),
	newWikiRule("[i [I [s [S", `(?i)\[img(=[^][]*)?\][^][]*\[/img\]|\[s\][^][]*\[/s\]`,
		wikiRule{kind: mayBeSkipped, isContainer: true, isBBCode: true}),
	newWikiRule("~~", `~~[^~\n]*[^~\s]~~`, wikiRule{kind: mayBeSkipped, isContainer: true}),
	// BBCode
	newWikiRule("[", `(?i)\[/?(b|i|u|s|color|colour|size|font|url|email|highlight|sub|sup)(=[^][]*)?\]`,
		wikiRule{kind: joins, isBBCode: true}),
	newWikiRule("[", `(?i)\[/?(quote|code|list|ul|ol|li|center|left|right|indent|img|table|tr|td|th|spoiler|h[1-6r]|p|br|\*)([= ][^][]*)?\]`,
		wikiRule{kind: separates, isBBCode: true}),
	// Jira
	newWikiRule("{color {* {_ {+ {^ {~ {-", jiraInlineSyntax, wikiRule{kind: joins}),
	newWikiRule("{q {c {n {p {a", `\{(quote|code|noformat|panel|anchor)(:[^{}]*)?\}`, wikiRule{kind: separates}),
	newWikiRule("{i {n {t {w {e {s {c {h", `\{(info|note|tip|warning|expand|excerpt|toc|section|column|status|html)(:[^{}]*)?\}`, wikiRule{kind: mayBeSkipped}),
	newWikiRule("|", `\|(`+linkSchemes+`|[#^])[^][|]*(\|[^][|]*){0,8}\]`, wikiRule{kind: separates}),
	newWikiRule("|", `\|[^][|\n]*\]`, wikiRule{kind: mayBeSkipped, isContainer: true}),
	// Markdown
	newWikiRule("](", markdownTargetSyntax, wikiRule{kind: joins}),
	newWikiRule("]( ][", `\]\([^()\s]+( "[^"]*")?\)|\]\(<[^<>]*>\)|\]\[[^][]*\]`, wikiRule{kind: mayBeSkipped}),
	// MediaWiki
	newWikiRule("[[", `\[\[[^][|]*\|`, wikiRule{kind: separates}),
	newWikiRule("[h [f [m", `\[`+linkSchemes+`[^][\s]* `, wikiRule{kind: separates}),
	newWikiRule("{{", `\{\{[^{}]*[| ][^{}]*\}\}`, wikiRule{kind: mayBeSkipped}),
	// Textile
	newWikiRule(`":`, `":(`+linkSchemes+`|/)[^\s<>"]*[\pL\pM\pN/]`, wikiRule{kind: separates}),
	newWikiRule("{ %(", `\{[a-z-]+:[^{}]*\}|%\([\w#-]+\)`, wikiRule{kind: mayBeSkipped}),
	// Images, footnotes and check boxes
	newWikiRule("!", `![^\s!]+\.[A-Za-z]{3,4}([|(][^!\n]*)?!`, wikiRule{kind: mayBeSkipped}),
	newWikiRule("[", `\[(\^[\w-]+|\d{1,3}|[xX])\]`, wikiRule{kind: mayBeSkipped}),
	// Emphasis
	newWikiRule("{{ }} ]] [* [_ *] _]", bracketSyntax, wikiRule{kind: joins, isPunctuation: true}),
	newWikiRule("* ~ ` ''", emphasisSyntax, wikiRule{isPunctuation: true, isEmphasis: true}),
)

func indexWikiRules(rules ...*wikiRule) (rulesByFirstByte [256][]*wikiRule) {
	for _, rule := range rules {
		for _, prefix := range rule.prefixes {
			if listed := rulesByFirstByte[prefix[0]]; len(listed) == 0 || listed[len(listed)-1] != rule {
				rulesByFirstByte[prefix[0]] = append(listed, rule)
			}
		}
	}
	return rulesByFirstByte
}

// measureMatch returns the length of the markup at the start of text, or 0.
func (w *wikiRule) measureMatch(text string) int {
	for _, prefix := range w.prefixes {
		if strings.HasPrefix(text, prefix) {
			return len(w.pattern.FindString(text))
		}
	}
	return 0
}

// readWikiMarkup renders the markup at start, and returns its length, or 0.
func (r *renderer) readWikiMarkup(start int) int {
	if start+1 == len(r.stored) || r.stored[start+1] <= ' ' {
		return 0
	}
	for _, rule := range wikiRulesByFirstByte[r.stored[start]] {
		if rule.isBBCode && !r.hasBBCode {
			continue
		}
		length := rule.measureMatch(r.stored[start:])
		switch end := start + length; {
		case length == 0:
			continue
		case rule.isPunctuation && (start == 0 || end == len(r.stored) || r.stored[start-1] <= ' ' || r.stored[end] <= ' '):
			return length
		case rule.isEmphasis:
			return r.readEmphasis(start, length)
		case rule.isContainer || rule.kind == mayBeSkipped && strings.ContainsAny(r.stored[start:end], "<&"):
			r.openOptionalRange(start, length) // The text may have further markup.
			continue
		}
		return r.applyEffect(start, length, rule.kind)
	}
	return 0
}

// readEmphasis renders a run of delimiters that touches text on both sides. One that is single, as in a*b, or has no partner is
// displayed.
func (r *renderer) readEmphasis(start, length int) int {
	end := start + length
	if r.stored[start-1]-'0' <= 9 && r.stored[end]-'0' <= 9 && length == 1 {
		return length
	}
	delimiter := r.stored[start:end]
	hasPartner := strings.Contains(r.stored[max(0, start-maxRuleBytes):start], delimiter) ||
		strings.Contains(r.stored[end:min(len(r.stored), end+maxRuleBytes)], delimiter)
	if hasPartner && (length > 1 || delimiter == "`") {
		return r.applyEffect(start, length, joins)
	}
	offset := r.getOutputOffset(start)
	r.addOptionalJoin(offset, offset+length)
	return length
}
