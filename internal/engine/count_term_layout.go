package engine

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	listNumberSyntax  = `\d{1,4}(?:\.\d{1,3})*`
	listCounterSyntax = `(?:` + listNumberSyntax + `[a-z]?|[a-zA-Z]|[ivx]{2,5})`
	listNumberDetail  = "the term starts with a list number or a bullet; remove it, or quote it to search for it"
)

// termLayoutRules find the layout of a document or a spreadsheet in a term. The query language would read a list number, another
// column or a second line as further required words, so the report would count almost no row. Each first group is the fault.
var termLayoutRules = []struct {
	pattern *regexp.Regexp
	detail  string
}{
	{regexp.MustCompile(`^\s*(` + listNumberSyntax + `[.):]|` + listCounterSyntax + `\)|\(` + listCounterSyntax + `\)|\[` + listCounterSyntax + `\])[\s\pZ]+\S`), listNumberDetail},
	{regexp.MustCompile(`^\s*(\d{1,4}[):]|\(\d{1,4}\)|\d{1,4}[,;] *|"\d{1,4}"[,;])[\pL"“(]`), listNumberDetail},
	{regexp.MustCompile(`^[^:@"]*[\pL*]([,;])\d`), "the term has a number after a separator, as in a second column; keep only the column of the terms, or quote the term"},
	{regexp.MustCompile(`\S *(\t)\s*\S`), "the term has a tab, as between two columns; keep only the column of the terms, or write a space"},
	{regexp.MustCompile(`\S *([\v\f\x{85}\x{2028}\x{2029}])\s*\S`), "the term has a manual line break; put each term on its own line, or write a space"},
}

// findMarkedTerms returns the set of terms whose neighbor shows that their query.FindListMarker is no part of them.
func findMarkedTerms(terms []string) (isMarked map[string]bool) {
	isMarked = map[string]bool{}
	previous := ""
	for index, term := range terms {
		marker := query.FindListMarker(term)
		if query.IsNextListMarker(previous, marker) {
			isMarked[terms[index-1]], isMarked[term] = true, true
		}
		previous = marker
	}
	return isMarked
}

// parseTerm is parse for one term of a report.
func (p *queryParser) parseTerm(term string) (*query.Query, *api.Problem) {
	for _, rule := range termLayoutRules {
		if offsets := rule.pattern.FindStringSubmatchIndex(term); offsets != nil {
			problem := api.NewProblem(api.CodeInvalidQuery, "%s", rule.detail)
			problem.Position = utf8.RuneCountInString(term[:offsets[2]]) + 1
			return nil, problem
		}
	}
	if p.isMarkedTerm[term] {
		problem := api.NewProblem(api.CodeInvalidQuery, "%s", listNumberDetail)
		problem.Position = 1
		return nil, problem
	}
	parsed, problem := p.parse(term)
	if problem != nil && strings.HasPrefix(term, `"`) && strings.Count(term, `""`) >= 2 {
		problem.Detail += "; a spreadsheet doubles quotes when it saves a file, so copy the column into a text editor instead"
	}
	return parsed, problem
}
