package rest

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// renderedTextField holds what a browser shows for each value of a text field that has HTML markup.
const renderedTextField = "rendered_text"

// rowOverheadBytes is the space in max_row_bytes for the id and punctuation.
const rowOverheadBytes = 4 << 10

// rowDraft is a row while its parts are collected.
type rowDraft struct {
	owner *connector
	item  gjson.Result
	// id is the API's own id, without that of the partition.
	id string
	// members come from the listed row unchanged. arrays are collected from it, and from details.
	members           []draftMember
	arrays            []draftArray
	attachments       []gjson.Result
	unsearchableParts []string
	unsearchedFields  []string
	// readings holds whole texts until fitTexts has reduced it to what the filter needs.
	readings match.Readings
	// convertedBytes is the memory of the results of convertHTML.
	convertedBytes int
	// isTruncated is true once fitTexts has shortened the arrays.
	isTruncated bool
	// detailMask has bit i set if the detail at index i takes a request for this row.
	detailMask uint
	// lackingDetails are known to be empty for this row.
	lackingDetails []*detailOptions
	// servedDetails gave a reply for this row, and refusedDetails refused their first request.
	servedDetails, refusedDetails []*detailOptions
}

type draftMember struct{ name, json string }

type draftArray struct {
	name string
	// elements holds JSON text.
	elements []string
}

// appendElement adds json to the array called name, unless it repeats the last element. A member of that name starts the array.
func (d *rowDraft) appendElement(name, json string) {
	index := slices.IndexFunc(d.arrays, func(array draftArray) bool { return array.name == name })
	if index < 0 {
		index = len(d.arrays)
		d.arrays = append(d.arrays, draftArray{name: name, elements: d.removeMember(name)})
	}
	if array := &d.arrays[index]; len(array.elements) == 0 || array.elements[len(array.elements)-1] != json {
		array.elements = append(array.elements, json)
	}
}

// removeMember removes the member called name, if there is one, and returns the JSON text of each of its values.
func (d *rowDraft) removeMember(name string) (elements []string) {
	index := slices.IndexFunc(d.members, func(member draftMember) bool { return member.name == name })
	if index < 0 {
		return nil
	}
	for _, element := range gjson.Get("["+d.members[index].json+"]", `@flatten:{"deep":true}`).Array() {
		elements = append(elements, element.Raw)
	}
	d.members = slices.Delete(d.members, index, index+1)
	return elements
}

// releaseLargeMembers turns each large member of text into an array, which fitTexts can shorten, and removes each that is not searched.
func (d *rowDraft) releaseLargeMembers() {
	capabilities := &d.owner.capabilities
	maxMemberBytes := capabilities.MaxRowBytes / 2 / max(len(d.members), 1)
	for _, member := range slices.Clone(d.members) {
		switch field, isDeclared := capabilities.Schema.Find(member.name); {
		case len(member.json) <= maxMemberBytes:
		case field.Type == query.Text:
			d.arrays = append(d.arrays, draftArray{name: member.name, elements: d.removeMember(member.name)})
		case !isDeclared:
			d.removeMember(member.name)
			d.isTruncated = true
		}
	}
}

func (d *rowDraft) appendTexts(name string, texts ...string) {
	for _, text := range texts {
		if text != "" {
			d.appendElement(name, formatString(text))
		}
	}
}

// appendAddedText fills a field that the connector adds, unless the entry has taken its name.
func (d *rowDraft) appendAddedText(name, text string) {
	if slices.Contains(d.owner.addedFields, name) {
		d.appendTexts(name, text)
	}
}

func (d *rowDraft) noteUnsearchable(part string) {
	if !slices.Contains(d.unsearchableParts, part) {
		d.unsearchableParts = append(d.unsearchableParts, part)
	}
}

// noteWithheld records that the API has refused values of the fields called names, which a later request may get.
func (d *rowDraft) noteWithheld(names ...string) {
	for _, name := range names {
		if _, isDeclared := d.owner.capabilities.Schema.Find(name); isDeclared && !slices.Contains(d.unsearchedFields, name) {
			d.unsearchedFields = append(d.unsearchedFields, name)
		}
	}
}

// noteUnsearchableParts notes each part whose path has a value in parent.
func (d *rowDraft) noteUnsearchableParts(pathByPart map[string]string, parent gjson.Result) {
	for _, part := range slices.Sorted(maps.Keys(pathByPart)) {
		if path := pathByPart[part]; path != "" && isTruthy(d.owner.getRowValue(parent, path)) {
			d.noteUnsearchable(part)
		}
	}
}

func formatArray(elements []string) string { return "[" + strings.Join(elements, ",") + "]" }

func (a draftArray) countBytes() int {
	byteCount := len(a.name)
	for _, element := range a.elements {
		byteCount += len(element) + len(",")
	}
	return byteCount
}

// countBytes returns the size of the row, without rowOverheadBytes.
func (d *rowDraft) countBytes() (byteCount int) {
	for _, member := range d.members {
		byteCount += len(member.name) + len(member.json)
	}
	for _, array := range d.arrays {
		byteCount += array.countBytes()
	}
	for _, part := range slices.Concat(d.unsearchableParts, d.unsearchedFields) {
		byteCount += len(part)
	}
	return byteCount + len(d.readings.Encode())
}

// fitTexts shortens the text fields if the row exceeds max_row_bytes, which the engine would refuse. Every predicate
// of residual keeps its value. Where that is impossible, the arrays are left out and noted. guard may be nil.
func (d *rowDraft) fitTexts(guard *match.Guard, residual query.Filter) {
	capabilities := &d.owner.capabilities
	maxBytes := capabilities.MaxRowBytes - min(rowOverheadBytes, capabilities.MaxRowBytes/4)
	d.addEncodedReadings(guard, residual)
	d.readings = d.readings.Reduce(guard, residual, maxBytes/4)
	if d.countBytes() > maxBytes {
		d.releaseLargeMembers()
	}
	freeBytes := maxBytes - d.countBytes()
	if freeBytes >= 0 {
		return
	}
	var document rowfit.Document
	d.arrays = slices.DeleteFunc(d.arrays, func(array draftArray) bool {
		if field, _ := capabilities.Schema.Find(array.name); field.Type != query.Text {
			return false
		}
		member := rowfit.Member{Name: array.name, IsText: true, Guard: guard}
		for _, element := range array.elements {
			member.Values = append(member.Values, gjson.Parse(element).String())
		}
		document.Members, freeBytes = append(document.Members, member), freeBytes+array.countBytes()
		return true
	})
	var fitted record.Record
	if len(document.Members) == 0 || document.Encode(&fitted) != nil {
		return
	}
	isFitted := freeBytes > 0 && document.BuildRow(&fitted, freeBytes, pinPredicates(residual, &fitted)) == nil
	for _, member := range document.Members {
		if !isFitted {
			d.noteUnsearchable(extract.ReasonTooLarge.FormatPart(member.Name))
			continue
		}
		for _, element := range gjson.Parse(string(fitted.GetValue(member.Name))).Array() {
			d.appendElement(member.Name, element.Raw)
		}
	}
	d.isTruncated = true
}

// pinPredicates returns the filter that a row satisfies if each predicate of filter has the value that it has for row.
func pinPredicates(filter query.Filter, row *record.Record) query.Filter {
	var operands []query.Filter
	filter.MapPredicates(func(leaf query.Filter) query.Filter {
		if match.Compile(leaf).Match(row) {
			operands = append(operands, leaf)
		} else {
			operands = append(operands, query.Filter{Kind: query.KindNot, Children: []query.Filter{leaf}})
		}
		return leaf
	})
	return query.And(operands...)
}

// buildRecord writes the row to target.
func (d *rowDraft) buildRecord(builder *record.Builder, target *record.Record) error {
	builder.Reset(d.owner.formatRowID(d.id))
	for _, member := range d.members {
		builder.AddJSON(member.name, []byte(member.json))
	}
	for _, array := range d.arrays {
		builder.AddJSON(array.name, []byte(formatArray(array.elements)))
	}
	if len(d.unsearchableParts) > 0 {
		builder.AddStrings(query.UnsearchablePartsField, d.unsearchableParts)
	}
	if len(d.unsearchedFields) > 0 {
		builder.AddStrings(query.UnsearchedFieldsMember, d.unsearchedFields)
	}
	if readings := d.readings.Encode(); readings != nil {
		builder.AddJSON(query.ReadingsMember, readings)
	}
	if d.isTruncated {
		builder.AddJSON("truncated", []byte("true"))
	}
	if builder.Finish(target) != nil {
		return newInvalidReplyError("response.fields maps a row to invalid JSON")
	}
	return nil
}
