package engine

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// termLayoutRules find the layout of a document or a spreadsheet in a term. The query language would read a list number, another
// column or a second line as further required words, so the report would count almost no row. Each first group is the fault.
var termLayoutRules = []struct {
	pattern *regexp.Regexp
	detail  string
}{
	{regexp.MustCompile(`^\s*(\d{1,4}[.)]|\(\d{1,4}\))[\s\pZ]+\S`), "the term starts with a list number; remove the number, or quote it to search for it"},
	{regexp.MustCompile(`\S *(\t)\s*\S`), "the term has a tab, as between two columns; keep only the column of the terms, or write a space"},
	{regexp.MustCompile(`\S *([\v\f\x{85}\x{2028}\x{2029}])\s*\S`), "the term has a manual line break; put each term on its own line, or write a space"},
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
	parsed, problem := p.parse(term)
	if problem != nil && strings.HasPrefix(term, `"`) && strings.Count(term, `""`) >= 2 {
		problem.Detail += "; a spreadsheet doubles quotes when it saves a file, so copy the column into a text editor instead"
	}
	return parsed, problem
}
