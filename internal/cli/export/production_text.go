package export

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Each word by which a row can be a hit is in a text of its family, or a document of the family has an exception.

const (
	// maxReadingContextBytes bounds the text on each side of an alternative that belongs to its word.
	maxReadingContextBytes = 100
	// maxCombinedAlternativeCount bounds the alternatives of one word that are combined in pairs.
	maxCombinedAlternativeCount = 4
	// maxChainedAlternativeCount bounds those that are all applied at once.
	maxChainedAlternativeCount = 32
)

// setText joins the texts of the file called name and of the files inside it, and then the words that only another reading has.
func (d *document) setText(name string, parts []extract.Text) {
	var text strings.Builder
	var readings []string
	for _, part := range parts {
		if part.Name != name {
			fmt.Fprintf(&text, "[%s]\n", part.Name)
		}
		text.WriteString(part.Text + "\n")
		alternatives := slices.DeleteFunc(slices.Clone(part.Alternatives), reading.Alternative.IsUnlisted)
		if len(alternatives) < len(part.Alternatives) {
			d.addExceptions(part.Name + ": too many readings")
		}
		for index := range alternatives {
			readings = append(readings, listReadings(part.Text, alternatives[index:])...)
		}
	}
	if d.text = text.String(); len(readings) == 0 {
		return
	}
	known := newWordSet(d.text)
	if readings = slices.DeleteFunc(readings, func(other string) bool { return !known.addWords(other) }); len(readings) > 0 {
		d.text += "[other readings]\n" + strings.Join(readings, "\n") + "\n"
	}
}

// listReadings returns the words of value that the first of alternatives touches as it reads them: alone, with each of the
// next alternatives in its word, and with all of those that do not split the word.
func listReadings(value string, alternatives []reading.Alternative) []string {
	isNotSpace := func(character rune) bool { return !unicode.IsSpace(character) }
	getWordEnd := func(start int) string {
		after := value[start:min(len(value), start+maxReadingContextBytes)]
		return strings.ToValidUTF8(after[:len(after)-len(strings.TrimLeftFunc(after, isNotSpace))], "")
	}
	first := alternatives[0]
	before := value[max(0, first.Start-maxReadingContextBytes):first.Start]
	start, rest := strings.ToValidUTF8(before[len(strings.TrimRightFunc(before, isNotSpace)):], "")+first.Text, getWordEnd(first.End)
	readings := []string{start + rest}
	for _, next := range alternatives[1:min(len(alternatives), maxCombinedAlternativeCount)] {
		if next.Start >= first.End && next.Start <= first.End+len(rest) {
			readings = append(readings, start+value[first.End:next.Start]+next.Text+getWordEnd(next.End))
		}
	}
	combined, end := start, first.End
	for _, next := range alternatives[1:min(len(alternatives), maxChainedAlternativeCount)] {
		if next.Start > first.End+len(rest) {
			break
		}
		if next.Start >= end && !strings.ContainsFunc(next.Text, unicode.IsSpace) {
			combined, end = combined+value[end:next.Start]+next.Text, next.End
		}
	}
	if end > first.End {
		readings = append(readings, combined+getWordEnd(end))
	}
	return readings
}

type wordSet map[string]bool

func newWordSet(text string) wordSet {
	words := wordSet{}
	words.addWords(text)
	return words
}

// addWords reports whether text has a word that s lacked.
func (s wordSet) addWords(text string) bool {
	wordCount := len(s)
	for _, word := range match.SplitWords(text) {
		s[word] = true
	}
	return len(s) > wordCount
}

// addRowContent adds to the first of documents what the row has beyond its original, and what the row says that it lacks.
func (p *producer) addRowContent(ctx context.Context, current *family, fields *record.Record, documents []*document) error {
	root := documents[0]
	isDerivedRow := ledger.GetUIDValidity(ledger.ParsedFields{Record: fields}) != 0 || readObjectVersion(current.item.ID, fields.GetValue) != nil
	holdsAttachments := len(documents) > 1 || fields.GetValue(email.FieldMessageID) != nil || countElements(fields.GetValue(email.FieldAttachments)) == 0
	switch {
	case isDerivedRow && root.originalPath != "":
		// The source may have read more, by OCR or by a declared charset.
		root.text += formatUncoveredValues(documents, slices.DeleteFunc(slices.Clone(fields.Members), func(member record.Member) bool {
			return string(member.Name) != email.FieldText && string(member.Name) != email.FieldAttachmentText
		}))
	case root.isMessage && holdsAttachments:
		root.text += formatUncoveredValues(documents, fields.Members)
	default:
		return p.addRecordContent(ctx, current, fields, root)
	}
	return nil
}

// addRecordContent is addRowContent for a row whose original, if any, holds only a part of it, such as a ticket.
func (p *producer) addRecordContent(ctx context.Context, current *family, fields *record.Record, root *document) error {
	text := formatFields(fields.Members)
	root.addRowExceptions(fields)
	if p.hasAttachmentField(current.item.Source) {
		if mayLackAttachments(&current.item, fields) {
			var err error
			if fields, err = p.fetchRecordFields(ctx, current, fields, root); err != nil {
				return err
			}
			text += formatFields([]record.Member{{Name: []byte(email.FieldAttachmentText), Value: fields.GetValue(email.FieldAttachmentText)}})
			root.addRowExceptions(fields)
		}
		for name := range record.IterateScalars(fields.GetValue(email.FieldAttachments)) {
			root.addExceptions(record.FormatValue(name) + ": no native")
			current.missingAttachmentCount++
		}
	}
	// An original that repeats the row as JSON adds nothing.
	if root.text != "" && (!json.Valid(root.content) || newWordSet(text).addWords(root.text)) {
		text += "\n" + root.text
	}
	root.text = text
	return nil
}

func (d *document) addRowExceptions(fields *record.Record) {
	for part := range record.IterateScalars(fields.GetValue(query.UnsearchablePartsField)) {
		d.addExceptions(record.FormatValue(part))
	}
	for name := range record.IterateScalars(fields.GetValue(query.UnsearchedFieldsMember)) {
		d.addExceptions(record.FormatValue(name) + ": withheld by the source")
	}
	if string(fields.GetValue(truncatedField)) == "true" {
		d.addExceptions("the text was cut at max_row_bytes")
	}
}

// formatUncoveredValues returns a line for each value of members with a word that the texts of documents lack.
func formatUncoveredValues(documents []*document, members []record.Member) string {
	var text strings.Builder
	var known wordSet
	for _, member := range members {
		for scalar := range record.IterateScalars(member.Value) {
			value := record.FormatValue(scalar)
			if slices.ContainsFunc(documents, func(each *document) bool {
				return strings.HasPrefix(each.text, value) || strings.Contains(each.text, "\n"+value+"\n")
			}) {
				continue
			}
			if known == nil {
				known = wordSet{}
				for _, each := range documents {
					known.addWords(each.text)
				}
			}
			if known.addWords(value) {
				fmt.Fprintf(&text, "%s: %s\n", member.Name, value)
			}
		}
	}
	return text.String()
}

// formatFields returns a line for each of members that has a value.
func formatFields(members []record.Member) string {
	var text strings.Builder
	for _, member := range members {
		value := joinScalars(member.Value, "\n")
		if bytes.HasPrefix(member.Value, []byte("{")) || bytes.HasPrefix(member.Value, []byte("[")) && bytes.Contains(member.Value, []byte(`{"`)) {
			value = string(record.AppendUnescaped(nil, member.Value)) // An escape would alter the word that follows it.
		}
		if value != "" {
			fmt.Fprintf(&text, "%s: %s\n", member.Name, value)
		}
	}
	return text.String()
}
