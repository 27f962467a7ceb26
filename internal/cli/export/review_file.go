package export

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
)

const (
	maxReviewLineBytes = 1 << 20
	// conflictTag is what the web page adds to a row that two reviewers have tagged differently.
	conflictTag = "conflict"
)

// Selection holds the rows of a review file that have one tag.
type Selection struct {
	Tag string
	// Rows is sorted.
	Rows []api.RecordReference
	// SimilarTags lists the tags of the file that differ from Tag only in letter case.
	SimilarTags []string
	// reviewByRow omits the rows whose rowReview is the zero value.
	reviewByRow map[api.RecordReference]rowReview
}

// rowReview is what the line of a row says besides its reference.
type rowReview struct {
	hashes fieldHashes
	// hasConflict is true if the row has conflictTag beside the selected tag.
	hasConflict bool
	// hasNestedUIDValidity is true if the line has the UIDVALIDITY only in its fields, as a line of an export does.
	hasNestedUIDValidity bool
}

type reviewEntry struct {
	api.RecordReference
	Tags []string `json:"tags"`
	// Fields is nil once adoptFields has run.
	Fields json.RawMessage `json:"fields"`
	Hashes fieldHashes     `json:"field_hashes"`

	hasNestedUIDValidity bool
}

// adoptFields keeps what identifies the row in Fields, and the hashes of the others.
func (e *reviewEntry) adoptFields() {
	if e.UIDValidity == 0 {
		e.UIDValidity = (&api.Row{Fields: e.Fields}).GetUIDValidity()
		e.hasNestedUIDValidity = e.UIDValidity != 0
	}
	if e.Hashes == nil {
		e.Hashes = hashFields(e.ID, decodeFields(e.Fields))
	}
	e.Fields = nil
}

func (e *reviewEntry) hasTag(tag string) bool {
	return slices.ContainsFunc(e.Tags, func(name string) bool { return normalizeTag(name) == tag })
}

func (s *Selection) addRow(entry *reviewEntry) {
	s.Rows = append(s.Rows, entry.RecordReference)
	review := rowReview{hashes: entry.Hashes, hasConflict: s.Tag != conflictTag && entry.hasTag(conflictTag), hasNestedUIDValidity: entry.hasNestedUIDValidity}
	if review.hashes == nil && !review.hasConflict {
		return
	}
	if s.reviewByRow == nil {
		s.reviewByRow = map[api.RecordReference]rowReview{}
	}
	s.reviewByRow[entry.RecordReference] = review
}

// ReadSelection reads the review file at path. It is an error if no row has tag.
func ReadSelection(path, tag string) (*Selection, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := parseReview(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	selection, isUsedTag := &Selection{Tag: normalizeTag(tag)}, map[string]bool{}
	for _, entry := range entries {
		for _, name := range entry.Tags {
			isUsedTag[normalizeTag(name)] = true
		}
		if entry.hasTag(selection.Tag) {
			selection.addRow(&entry)
		}
	}
	tags := slices.Sorted(maps.Keys(isUsedTag))
	if selection.Rows == nil {
		return nil, fmt.Errorf("no row of %s has the tag %q%s", path, tag, suggest.FormatHint(tag, tags))
	}
	selection.SimilarTags = slices.DeleteFunc(tags, func(name string) bool { return name == selection.Tag || !strings.EqualFold(name, selection.Tag) })
	slices.SortFunc(selection.Rows, func(a, b api.RecordReference) int {
		return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.ID, b.ID), cmp.Compare(a.UIDValidity, b.UIDValidity))
	})
	return selection, nil
}

func normalizeTag(tag string) string { return norm.NFC.String(strings.TrimSpace(tag)) }

// isSameRow is false for one id under two values of UIDVALIDITY, which are two messages.
func isSameRow(a, b api.RecordReference) bool {
	return a.Source == b.Source && a.ID == b.ID && (a.UIDValidity == b.UIDValidity || a.UIDValidity == 0 || b.UIDValidity == 0)
}

// parseReview returns the last entry of each row.
func parseReview(reader io.Reader) ([]reviewEntry, error) {
	lines := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(nil, maxReviewLineBytes)
	entriesByKey := map[[2]string][]reviewEntry{}
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		entries, err := parseReviewLine(lines.Text())
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		for _, entry := range entries {
			key := [2]string{entry.Source, entry.ID}
			isReplaced := func(earlier reviewEntry) bool { return isSameRow(earlier.RecordReference, entry.RecordReference) }
			entriesByKey[key] = append(slices.DeleteFunc(entriesByKey[key], isReplaced), entry)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return slices.Concat(slices.Collect(maps.Values(entriesByKey))...), nil
}

// parseReviewLine also accepts what joining two files leaves in a line: a byte order mark, or a second object.
func parseReviewLine(line string) (entries []reviewEntry, _ error) {
	const expectedForm = `expected {"source": "NAME", "id": "ID", "tags": ["TAG"]}`
	for line = strings.Trim(line, "\uFEFF \t\r"); line != ""; {
		var entry reviewEntry
		decoder := json.NewDecoder(strings.NewReader(line))
		err := decoder.Decode(&entry)
		if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
			return nil, fmt.Errorf("%s is a JSON %s; %s", cmp.Or(strings.TrimPrefix(typeError.Field, "RecordReference."), "the line"), typeError.Value, expectedForm)
		}
		if err != nil {
			return nil, fmt.Errorf("%w; %s", err, expectedForm)
		}
		if entry.Source == "" || entry.ID == "" {
			return nil, errors.New("source or id is missing; " + expectedForm)
		}
		entry.adoptFields()
		entries, line = append(entries, entry), strings.TrimLeft(line[decoder.InputOffset():], "\uFEFF \t\r")
	}
	return entries, nil
}
