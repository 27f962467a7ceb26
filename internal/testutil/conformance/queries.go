package conformance

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxValuesPerField exceeds the number of values of each kind in the documents.
	maxValuesPerField = 32
	combinationCount  = 80
	listCount         = 12
)

var comparisons = []string{":", "<", "<=", ">", ">="}

// generateQueries derives queries from the values of rows, so that many match and many just miss.
func generateQueries(schema query.Schema, rows []Row) []string {
	random := rand.New(rand.NewPCG(2, 2))
	var queries []string
	for _, field := range schema {
		if field.Traits&query.TraitRowID != 0 {
			continue // testRecords covers it.
		}
		values := listValues(rows, field)
		random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
		for _, value := range values[:min(len(values), maxValuesPerField)] {
			queries = append(queries, generatePredicates(random, field, value)...)
		}
	}
	predicates := slices.Clone(queries)
	templates := []string{"NOT %[1]s", "%[1]s %[2]s", "%s OR %s OR %s", "%s OR (%s NOT %s)", "NOT (%[1]s OR %[2]s)", "NOT (%s %s) %s"}
	for range combinationCount {
		operands := pickValues(random, predicates, 3)
		queries = append(queries, fmt.Sprintf(pickValue(random, templates), operands[0], operands[1], operands[2]))
	}
	return append(queries, generateLists(random, predicates)...)
}

// generateLists returns long ORs, which connectors send in another form: of the predicates on one field, and of pairs.
func generateLists(random *rand.Rand, predicates []string) (lists []string) {
	const termCount = 30
	for range listCount {
		field, _, _ := strings.Cut(pickValue(random, predicates), ":")
		candidates := slices.DeleteFunc(slices.Clone(predicates), func(text string) bool { return !strings.HasPrefix(text, field) })
		terms := pickValues(random, candidates, 3)
		for index := len(terms); index < termCount; index++ {
			terms = append(terms, terms[index%3])
			if strings.HasPrefix(terms[index], field+`:"`) {
				terms[index] = fmt.Sprintf(`%s:"absent%d"`, field, index)
			}
		}
		pairs := make([]string, len(terms)/3)
		for index := range pairs {
			pairs[index] = terms[index] + " " + pickValue(random, candidates)
		}
		lists = append(lists, strings.Join(terms, " OR "), strings.Join(pairs, " OR "))
	}
	return lists
}

// listValues returns the distinct values of a field, sorted. Those of a text field are its words and phrases.
func listValues(rows []Row, field query.Field) []string {
	var values []string
	for _, row := range rows {
		if field.Name == "id" {
			values = append(values, string(row.ID))
		}
		for scalar := range record.IterateScalars(row.GetValue(field.Name)) {
			value := string(scalar)
			_ = json.Unmarshal(scalar, &value) // A number or a boolean stays as it is written.
			if field.Type != query.Text {
				values = append(values, value)
				continue
			}
			for phrase := range strings.FieldsFuncSeq(markerPattern.ReplaceAllString(value, ""), isPhraseSeparator) {
				if words := match.SplitWords(phrase); len(words) > 0 {
					values = append(values, strings.Join(words[:min(len(words), 3)], " "))
				}
			}
		}
	}
	slices.Sort(values)
	return slices.DeleteFunc(slices.Compact(values), func(value string) bool { return strings.TrimSpace(value) == "" })
}

func isPhraseSeparator(character rune) bool { return character == ',' || character == '\n' }

func generatePredicates(random *rand.Rand, field query.Field, value string) []string {
	var operands []string
	switch field.Type {
	case query.Keyword:
		respelled := pickValue(random, []string{strings.ToUpper(value), norm.NFD.String(value), match.FoldText(value)})
		operands = []string{":" + quoteTerm(respelled), ":" + quoteTerm(pickPrefix(random, value)) + "*"}
	case query.Text:
		word := pickValue(random, strings.Fields(value))
		operands = []string{":" + quoteTerm(strings.ToUpper(value)), ":" + quoteTerm(pickPrefix(random, word)) + "*"}
		if word != value {
			operands = append(operands, ":"+quoteTerm(word))
		}
	case query.Number:
		if value = strings.TrimSpace(value); json.Valid([]byte(value)) && strings.ContainsAny(value, "0123456789") {
			operands = []string{":" + value, pickValue(random, comparisons[1:3]) + value, pickValue(random, comparisons[3:]) + value}
		}
	default:
		if instant, ok := record.ParseTime([]byte(value)); ok {
			for _, text := range []string{instant.Format(time.RFC3339Nano), instant.Format(time.DateOnly)} {
				operands = append(operands, ":"+text, pickValue(random, comparisons[1:])+text)
			}
		}
	}
	for index, operand := range operands {
		operands[index] = field.Name + operand
	}
	return operands
}

func pickPrefix(random *rand.Rand, text string) string {
	characters := []rune(match.FoldText(text))
	return string(characters[:1+random.IntN(min(len(characters), 8))])
}

// generateEngineQueries returns a sample of generateQueries, and every form of term that no source applies.
func generateEngineQueries(schema query.Schema, rows []Row) []string {
	random := rand.New(rand.NewPCG(3, 3))
	id := quoteTerm(string(rows[len(rows)/2].ID))
	queries := append([]string{"*", "unsearchable:true", "unsearchable:false", "id:" + id, "id:" + id + "*", "participants:@example.com"},
		pickValues(random, generateQueries(schema, rows), engineQueryCount)...)
	for _, field := range schema {
		values := slices.DeleteFunc(listValues(rows, field), func(value string) bool { return len(match.SplitWords(value)) == 0 })
		if len(values) == 0 || field.Type != query.Text && field.Type != query.Keyword {
			continue
		}
		words := match.SplitWords(pickValue(random, values))
		templates := []string{"%[1]s:*%[3]s", "%[1]s:~%[2]s*", `participants:"%[2]s"`, `"%[2]s %[3]s"`}
		if field.Type == query.Text {
			templates = []string{"~%[2]s", "*%[3]s", "%[2]s NEAR/3 %[3]s", "%[1]s:%[2]s?"}
		}
		for _, template := range templates {
			queries = append(queries, fmt.Sprintf(template, field.Name, words[0], words[len(words)-1]))
		}
	}
	return queries
}

// GenerateQueries returns queries that are derived from the rows of connector, and the negation of every third one.
func GenerateQueries(t *testing.T, connector source.Connector) []string {
	queries := generateQueries(connector.Capabilities().Schema, ReadRows(t, connector, source.PageRequest{}))
	for index, text := range queries {
		if index%3 == 0 {
			queries = append(queries, "NOT ("+text+")")
		}
	}
	return queries
}
