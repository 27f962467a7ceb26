package dataset

import (
	_ "embed"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

const (
	// corpusBytes is large enough that the rows of one reply rarely overlap, which would flatter compression.
	corpusBytes = 4 << 20
	titleCount  = 4096
)

// grammarText has one rule a line, "name: alternative|alternative". Alternatives are escaped as in a JSON string,
// {name} expands a rule, and {#} is a random number.
//
//go:embed grammar.txt
var grammarText string

// corpus is the prose from which all datasets cut their text. It is escaped as in a JSON string.
type corpus struct {
	text           string
	sentenceStarts []uint32
	titles         []string
}

var getCorpus = sync.OnceValue(buildCorpus)

func buildCorpus() *corpus {
	rules := parseGrammar(grammarText)
	random := rand.New(rand.NewPCG(1, 1))
	result := &corpus{}
	text := make([]byte, 0, corpusBytes+1024)
	for len(text) < corpusBytes {
		// Any slice that starts at a listed sentence fits, with room to reach the end of a word.
		if len(text) < corpusBytes-maxTextBytes-1024 {
			result.sentenceStarts = append(result.sentenceStarts, uint32(len(text)))
		}
		text = append(rules["sentence"].appendCapitalized(text, random), ' ')
	}
	result.text = string(text)
	for range titleCount {
		result.titles = append(result.titles, string(rules["title"].appendCapitalized(nil, random)))
	}
	return result
}

// sliceText returns at least byteCount bytes that start with a sentence and end with a word.
func (c *corpus) sliceText(sentence uint32, byteCount int) string {
	text := c.text[c.sentenceStarts[sentence%uint32(len(c.sentenceStarts))]:]
	text = text[:byteCount+strings.IndexByte(text[byteCount:], ' ')]
	return strings.TrimRight(text, ".,:?")
}

// rule is a nonterminal of the grammar. A rule without alternatives expands to a number.
type rule struct{ alternatives [][]symbol }

// symbol is a literal followed by an optional rule.
type symbol struct {
	literal string
	rule    *rule
}

func parseGrammar(text string) map[string]*rule {
	rules := map[string]*rule{}
	getRule := func(name string) *rule {
		if rules[name] == nil && name != "" {
			rules[name] = &rule{}
		}
		return rules[name]
	}
	for line := range strings.Lines(text) {
		name, body, _ := strings.Cut(strings.TrimSpace(line), ": ")
		target := getRule(name)
		for alternative := range strings.SplitSeq(body, "|") {
			var symbols []symbol
			for part := range strings.SplitSeq(alternative, "}") {
				literal, reference, _ := strings.Cut(part, "{")
				symbols = append(symbols, symbol{literal, getRule(reference)})
			}
			target.alternatives = append(target.alternatives, symbols)
		}
	}
	return rules
}

func (r *rule) appendCapitalized(buffer []byte, random *rand.Rand) []byte {
	start := len(buffer)
	buffer = r.appendExpansion(buffer, random)
	if buffer[start] <= unicode.MaxASCII {
		buffer[start] = byte(unicode.ToUpper(rune(buffer[start])))
	}
	return buffer
}

func (r *rule) appendExpansion(buffer []byte, random *rand.Rand) []byte {
	if len(r.alternatives) == 0 {
		return strconv.AppendInt(buffer, 100+random.Int64N(99_900), 10)
	}
	for _, next := range r.alternatives[random.IntN(len(r.alternatives))] {
		buffer = append(buffer, next.literal...)
		if next.rule != nil {
			buffer = next.rule.appendExpansion(buffer, random)
		}
	}
	return buffer
}
