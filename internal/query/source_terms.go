package query

import (
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// The built-in fields of Grammar6.
const (
	sourceField = "source"
	sampleField = "sample"
	personField = "person"
)

var (
	grammar6Fields = Schema{{Name: personField, Type: Keyword}, {Name: sampleField, Type: Keyword}, {Name: sourceField, Type: Keyword}}
	// samplePattern captures the percentage and the seed.
	samplePattern = regexp.MustCompile(`^(\d{1,3}(?:\.\d{1,9})?|\.\d{1,9})%(?:/(.{1,64}))?$`)
)

// markBuiltinName records which of grammar6Fields parsed names.
func (p *parser) markBuiltinName(parsed *term) {
	if p.grammar < Grammar6 || parsed.field == "" {
		return
	}
	if index := grammar6Fields.resolveName(parsed.field); index >= 0 {
		parsed.builtinName = grammar6Fields[index].Name
	}
}

// ForSource returns q for the source with this name. Without it, source: and sample: match no row.
func (q *Query) ForSource(name string) *Query {
	if !q.hasBuiltinName {
		return q
	}
	named := *q
	named.sourceName = name
	return &named
}

// GetSourceKey returns a value that is equal for two sources only if q binds to equal schemas of theirs in the same way.
func (q *Query) GetSourceKey(name string) string {
	if !q.hasBuiltinName {
		return ""
	}
	var key []byte
	for term := range q.iterateAllTerms() {
		switch {
		case term.builtinName == sampleField:
			return ":" + name
		case term.builtinName == sourceField && term.matchesSourceName(name):
			key = append(key, '1')
		case term.builtinName == sourceField:
			key = append(key, '0')
		}
	}
	return string(key)
}

func (t *term) matchesSourceName(name string) bool {
	return slices.ContainsFunc(t.keywords, func(keyword spelling) bool {
		if !keyword.isGlob && !keyword.isPrefix {
			return strings.EqualFold(keyword.text, name)
		}
		fragments, wildcards := SplitGlob(strings.ToLower(keyword.toGlob()))
		return matchFragments(strings.ToLower(name), fragments, wildcards)
	})
}

// matchFragments reports whether the ASCII text equals the glob that SplitGlob has divided.
func matchFragments(text string, fragments []string, wildcards []byte) bool {
	isReached := make([]bool, len(text)+1)
	isReached[0] = true
	for index, fragment := range fragments {
		next := make([]bool, len(isReached))
		for offset, isStart := range isReached {
			end := offset + len(fragment)
			switch {
			case !isStart || !strings.HasPrefix(text[offset:], fragment):
			case index == len(wildcards):
				next[end] = true
			case wildcards[index] == '*':
				copy(next[end:], slices.Repeat([]bool{true}, len(next)-end))
			case end < len(text):
				next[end+1] = true
			}
		}
		isReached = next
	}
	return isReached[len(text)]
}

// Sample is the Value of an OpSample predicate.
type Sample struct {
	// A row is in the sample if the first 63 bits of the SHA-256 of Salt and its id are below Threshold.
	Threshold uint64
	Salt      string
}

// ParseSample parses "5%", "5%/SEED" or the Value of an OpSample predicate, whose seed ends with the name of the source.
func ParseSample(text string) (_ Sample, isValid bool) {
	share, salt, _ := strings.Cut(text, "/")
	groups := samplePattern.FindStringSubmatch(share)
	if groups == nil {
		return Sample{}, false
	}
	percentage, _ := new(big.Rat).SetString(groups[1]) // The pattern accepts only decimals.
	threshold := new(big.Int).Lsh(percentage.Num(), 63)
	threshold.Div(threshold, new(big.Int).Mul(percentage.Denom(), big.NewInt(100)))
	return Sample{Threshold: threshold.Uint64(), Salt: salt + ":"}, percentage.Cmp(big.NewRat(100, 1)) <= 0
}

func (t *term) isSample() bool {
	_, isValid := ParseSample(t.text)
	return isValid && !t.isPrefix && samplePattern.MatchString(t.text)
}

func (b *binder) bindSample(term *term) Filter {
	share, seed, _ := strings.Cut(term.text, "/")
	filter := b.addPredicate(Field{Name: IDField, Type: Keyword}, OpSample, share+"/"+seed+":"+b.sourceName)
	filter.Predicate.Superset = &Filter{}
	return filter
}

// bindSourceName returns a constant if the source is known. Otherwise it returns a predicate that no row satisfies, which keeps
// the other terms from being folded away.
func (b *binder) bindSourceName(term *term) Filter {
	if b.sourceName != "" {
		return NewConstant(term.matchesSourceName(b.sourceName))
	}
	filter := b.addPredicate(Field{Name: IDField, Type: Keyword}, OpIdentical, "")
	filter.Predicate.Superset = &Filter{}
	return filter
}

// excludesSource reports whether the source: terms alone make current false, or with isNegated true.
func (b *binder) excludesSource(current node, isNegated bool) bool {
	excludes := func(child node) bool { return b.excludesSource(child, isNegated) }
	switch {
	case current.kind == KindPredicate:
		field, _ := current.term.findBuiltin(b.schema)
		return field.Name == sourceField && b.sourceName != "" && current.term.matchesSourceName(b.sourceName) == isNegated
	case current.kind == KindNot:
		return b.excludesSource(current.children[0], !isNegated)
	case current.kind == KindTrue:
		return false
	case applyDeMorgan(current.kind, isNegated) == KindAnd:
		return slices.ContainsFunc(current.children, excludes)
	default:
		return !slices.ContainsFunc(current.children, func(child node) bool { return !excludes(child) })
	}
}
