// Package people reads the people file, which gives the identifiers of each name after person:.
package people

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/agnivade/levenshtein"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/linefile"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

const (
	maxFileBytes       = 16 << 20
	maxIdentifierCount = 100
	maxIdentifierBytes = 256
)

// Directory is the content of a people file. It is immutable.
type Directory struct {
	// entries is sorted by key.
	entries []entry
}

type entry struct {
	api.Person
	// key is the name as it is compared. words holds the words of the name and the identifiers, each after a space.
	key, words string
	line       int
}

// Load reads the file at path.
func Load(path string) (*Directory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("people_file: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	var directory *Directory
	if err == nil {
		directory, err = Parse(content)
	}
	if err != nil {
		return nil, fmt.Errorf("people_file %s: %w", path, err)
	}
	return directory, nil
}

// Parse parses a YAML list of people.
func Parse(content []byte) (*Directory, error) {
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", maxFileBytes)
	}
	lines, err := linefile.SplitLines(content)
	if err != nil {
		return nil, err
	}
	list, err := decodeList(lines)
	if err != nil {
		return nil, err
	}
	directory := new(Directory)
	for _, node := range list {
		person, err := decodePerson(node, lines)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", node.Line, err)
		}
		words := joinWords(person.Name + " " + strings.Join(person.Identifiers, " "))
		directory.entries = append(directory.entries, entry{Person: person, key: toKey(person.Name), words: words, line: node.Line})
	}
	slices.SortStableFunc(directory.entries, func(a, b entry) int { return cmp.Compare(a.key, b.key) })
	for index := 1; index < len(directory.entries); index++ {
		if first, second := directory.entries[index-1], directory.entries[index]; first.key == second.key {
			return nil, fmt.Errorf("line %d: duplicate name %q, first used on line %d", second.line, second.Name, first.line)
		}
	}
	return directory, nil
}

func decodeList(lines []string) ([]*yaml.Node, error) {
	var list []*yaml.Node
	for decoder := yaml.NewDecoder(strings.NewReader(strings.Join(lines, "\n"))); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return list, nil
		case err != nil:
			return nil, err
		}
		root := document.Content[0]
		if root.Kind != yaml.SequenceNode && root.Tag != "!!null" {
			return nil, fmt.Errorf("line %d: expected a list of {name: NAME, identifiers: [IDENTIFIER, ...]}", root.Line)
		}
		list = append(list, root.Content...)
	}
}

func decodePerson(node *yaml.Node, lines []string) (person api.Person, err error) {
	if node.Kind != yaml.MappingNode {
		return person, errors.New("expected {name: NAME, identifiers: [IDENTIFIER, ...]}")
	}
	for pair := range slices.Chunk(node.Content, 2) {
		switch key, value := pair[0].Value, pair[1]; {
		case key == "name" && person.Name == "":
			person.Name, err = decodeText(value)
		case key == "identifiers" && person.Identifiers == nil:
			person.Identifiers, err = decodeIdentifiers(value, lines)
		default:
			err = errors.New("the key is repeated, or is neither name nor identifiers")
		}
		if err != nil {
			return person, fmt.Errorf("%.64s: %w", pair[0].Value, err)
		}
	}
	if person.Name == "" || person.Identifiers == nil {
		return person, errors.New("name and identifiers are required")
	}
	return person, nil
}

func decodeIdentifiers(node *yaml.Node, lines []string) (identifiers []string, _ error) {
	for index, element := range node.Content {
		added, err := decodeElement(cmp.Or(element.Alias, element), lines)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", element.Line, err)
		}
		if index > 0 && node.Style == yaml.FlowStyle && isSplitName(node.Content[index-1], element) {
			added = append(added, node.Content[index-1].Value+", "+element.Value)
		}
		for _, identifier := range added {
			if len(identifiers) <= maxIdentifierCount && !slices.Contains(identifiers, identifier) {
				identifiers = append(identifiers, identifier)
			}
		}
	}
	if node.Kind != yaml.SequenceNode || len(identifiers) == 0 || len(identifiers) > maxIdentifierCount {
		return nil, fmt.Errorf("expected a list of 1 to %d values", maxIdentifierCount)
	}
	return identifiers, nil
}

// isSplitName reports whether two consecutive elements between square brackets may be one name, as in [Weiss, Dana].
func isSplitName(first, second *yaml.Node) bool {
	return first.Style|second.Style == 0 && first.Line == second.Line && surnameFirstPattern.MatchString(first.Value+", "+second.Value) &&
		!slices.Contains(strings.Fields(second.Value), first.Value)
}

// decodeElement returns the identifiers in one element of a list. YAML joins the lines of a value without quotes by spaces.
func decodeElement(node *yaml.Node, lines []string) ([]string, error) {
	errInvalidText := fmt.Errorf("expected one line of 1 to %d bytes", maxIdentifierBytes)
	isControl := func(character rune) bool { return unicode.IsControl(character) && character != '\t' }
	if node.Kind != yaml.ScalarNode || strings.TrimSpace(node.Value) == "" || strings.ContainsFunc(strings.TrimSpace(node.Value), isControl) {
		return nil, errInvalidText
	}
	isQuoted := node.Style&^yaml.TaggedStyle != 0
	isFolded := !isQuoted && strings.Contains(node.Value, " ") && node.Line <= len(lines) && !strings.Contains(lines[node.Line-1], node.Value)
	identifiers, err := splitIdentifiers(strings.ReplaceAll(node.Value, "\t", ";"), isQuoted, isFolded)
	if slices.ContainsFunc(identifiers, func(identifier string) bool { return len(identifier) > maxIdentifierBytes }) {
		return nil, errInvalidText
	}
	return identifiers, err
}

// decodeText returns a scalar as it is written, so that the identifier 0417 keeps its zero.
func decodeText(node *yaml.Node) (string, error) {
	node = cmp.Or(node.Alias, node)
	text := strings.TrimSpace(node.Value)
	if node.Kind != yaml.ScalarNode || text == "" || len(text) > maxIdentifierBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return "", fmt.Errorf("expected one line of 1 to %d bytes", maxIdentifierBytes)
	}
	return text, nil
}

func toKey(name string) string {
	return match.FoldText(strings.ReplaceAll(strings.Join(strings.Fields(name), " "), "’", "'"))
}

func joinWords(text string) string { return " " + strings.Join(match.SplitWords(text), " ") }

// FindIdentifiers implements query.Directory.FindPerson. A name ignores letter case.
func (d *Directory) FindIdentifiers(name string) ([]string, error) {
	key := toKey(name)
	if index, isFound := slices.BinarySearchFunc(d.entries, key, func(e entry, key string) int { return cmp.Compare(e.key, key) }); isFound {
		return d.entries[index].Identifiers, nil
	}
	if len(d.entries) == 0 {
		return nil, fmt.Errorf("unknown person %.64q: the people file is empty", name)
	}
	return nil, fmt.Errorf("unknown person %.64q (did you mean %q?)", name, d.findNearestName(key))
}

// findNearestName prefers a person who has the words of key, as in an identifier, to one with a similar name.
func (d *Directory) findNearestName(key string) (nearest string) {
	const maxComparedBytes = 64
	if found := d.Search(key, 1); len(found) > 0 {
		return found[0].Name
	}
	key = key[:min(len(key), maxComparedBytes)]
	nearestDistance := 0
	for _, candidate := range d.entries {
		if distance := levenshtein.ComputeDistance(key, candidate.key); nearest == "" || distance < nearestDistance {
			nearest, nearestDistance = candidate.Name, distance
		}
	}
	return nearest
}

// Search returns up to limit people in whose name or identifiers a word starts with text, first those who have text as their
// name or as an identifier. d may be nil.
func (d *Directory) Search(text string, limit int) []api.Person {
	exact, others := []api.Person{}, []api.Person(nil)
	if d == nil {
		return exact
	}
	key, words := toKey(text), joinWords(text)
	isText := func(identifier string) bool { return strings.EqualFold(identifier, text) }
	for _, candidate := range d.entries {
		switch {
		case !strings.Contains(candidate.words, words):
		case candidate.key == key || slices.ContainsFunc(candidate.Identifiers, isText):
			exact = append(exact, candidate.Person)
		case len(others) < limit:
			others = append(others, candidate.Person)
		}
	}
	found := slices.Concat(exact, others)
	return append([]api.Person{}, found[:min(len(found), limit)]...)
}
